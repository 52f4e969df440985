// What the real disk does about syncs, against the kernel's own behaviour.
#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <linux/fs.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "runtime/real/folder_disk.h"
#include "tests/open_bug.h"
#include "tests/runtime/real_process.h"

namespace {

thread_local std::vector<std::filesystem::path> synced_by_this_thread;
// What the sync of any folder fails with, unless it is zero.
std::atomic<int> error_of_folders = 0;

}  // namespace

// Stands before the C library's, since no file system shows which folders were synced.
extern "C" int fsync(int fd) {
  synced_by_this_thread.push_back(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd)));
  if (error_of_folders != 0 && std::filesystem::is_directory(synced_by_this_thread.back())) {
    errno = error_of_folders;
    return -1;
  }
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace mosaic::real {
namespace {

TEST_F(RealProcess, SyncsTheNameOfEveryFolderThatItMakes) {
  synced_by_this_thread.clear();
  process.emplace(Options{.data = folder / "a/b/c/", .listen = kAnyLoopbackPort});
  for (const std::filesystem::path& parent : {folder, folder / "a", folder / "a/b"}) {
    EXPECT_GT(std::ranges::count(synced_by_this_thread, std::filesystem::canonical(parent)), 0) << parent;
  }
}

TEST_F(RealProcess, WorksWhereFoldersHaveNoSyncButNotWhereItFails) {
  error_of_folders = EINVAL;
  process.emplace(Options{.data = folder / "shared", .listen = kAnyLoopbackPort});
  for (const int error : {EINVAL, EIO}) {
    error_of_folders = error;
    const std::unique_ptr<AppendFile> file = runtime().disk.create(fmt::format("log{}", error));
    EXPECT_EQ(file->append("saved") && wait(file->sync()), error == EINVAL);
    EXPECT_EQ(wait(runtime().disk.replace("note", "saved")), error == EINVAL);
  }
  error_of_folders = 0;
}

// A file system on a device that promises more room than it has, so that the kernel's own writes can fail.
class ThinDisk : public RealProcess {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNS) != 0 ||
        !run("mount --make-rprivate / && mkdir room disk && mount -t tmpfs -o size=8M tmpfs room && "
             "truncate -s 32M room/image && mkfs.ext4 -q -b 4096 -O ^has_journal -E lazy_itable_init=0 room/image && "
             "mount -o loop room/image disk")) {
      GTEST_SKIP() << "this needs root, mkfs.ext4 and a loop device";
    }
    start();
  }

  void TearDown() override {
    process.reset();
    run("umount -ql disk; umount -ql room");
  }

  void start() { process.emplace(Options{.data = folder / "disk/data", .listen = kAnyLoopbackPort}); }
  bool run(std::string_view command) {
    return std::system(fmt::format("cd '{}' && {{ {}; }}", folder.string(), command).c_str()) == 0;
  }

  // Returns with "log" ending in bytes that the device has no room for.
  std::unique_ptr<AppendFile> overfill() {
    std::unique_ptr<AppendFile> file = runtime().disk.create("log");
    EXPECT_TRUE(file->append("saved") && wait(file->sync()));
    run("sync -f disk; cat /dev/zero > room/filler 2> /dev/null");
    EXPECT_TRUE(file->append(std::string(size_t{1} << 20, '!')));
    return file;
  }

  void expect_a_restart_to_see_only_what_is_on_the_device() {
    run("rm room/filler");
    start();
    EXPECT_TRUE(
        run("cp disk/data/log seen && dd if=disk/data/log iflag=nocache count=0 status=none && "
            "cmp disk/data/log seen && grep -q ^saved seen"));
  }
};

TEST_F(ThinDisk, ARestartDoesNotTakeWhatAFailedSyncLostForSaved) {
  EXPECT_FALSE(wait(overfill()->sync()));
  expect_a_restart_to_see_only_what_is_on_the_device();
}

TEST_F(ThinDisk, NorDoesTheStartAfterOneThatFailedToSync) {
  overfill();
  EXPECT_THROW(start(), std::runtime_error);
  expect_a_restart_to_see_only_what_is_on_the_device();
}

TEST_F(ThinDisk, AWriteThatFindsNoRoomLaterFailsTheSyncAndLeavesNoHole) {
  const std::unique_ptr<AppendFile> file = runtime().disk.create("log");
  file->append_soon("saved");
  ASSERT_TRUE(wait(file->sync()));
  ASSERT_TRUE(run("fallocate -l $(($(stat -f -c '%f * %S' disk) - 1048576)) disk/ballast"));
  file->append_soon(std::string(size_t{2} << 20, '!'));
  EXPECT_FALSE(wait(file->sync()));
  run("rm disk/ballast");
  file->append_soon("later");
  EXPECT_FALSE(wait(file->sync()));
  EXPECT_TRUE(run("grep -q ^saved disk/data/log && ! grep -q later disk/data/log"));
}

// The kernel's folder /proc, like any on squashfs, has no sync.
TEST_F(ThinDisk, MayBeMountedOnAFileSystemWithoutSyncs) {
  ASSERT_TRUE(run("mount --bind disk /proc/fs"));
  EXPECT_NO_THROW(process.emplace(Options{.data = "/proc/fs", .listen = kAnyLoopbackPort}));
  process.reset();
  run("umount -l /proc/fs");
}

// Every change to the file system waits until it thaws.
class FrozenDisk : public ThinDisk {
 protected:
  void TearDown() override {
    thawing = {};
    ThinDisk::TearDown();
  }

  // It thaws sooner if the test lets go of `thawing`.
  void freeze_for(Duration longest) {
    ASSERT_TRUE(run("fsfreeze -f disk"));
    thawing = std::jthread([this, longest](const std::stop_token& stop) {
      std::mutex mutex;
      std::unique_lock lock(mutex);
      std::condition_variable_any().wait_for(lock, stop, longest, [] { return false; });
      frozen = false;
      run("fsfreeze -u disk");
    });
  }

  // Whether the disk was still frozen when a timer ran.
  bool timer_runs_while_frozen(Duration from_now) {
    const Promise<bool> seen(runtime().clock);
    runtime().clock.schedule(runtime().clock.now() + from_now, [this, seen] { seen.set(frozen); });
    return wait(seen.future());
  }

  bool catches_up_within(Duration longest) {
    for (const Time until = runtime().clock.now() + longest;
         runtime().disk.has_stalled() && runtime().clock.now() < until;) {
      timer_runs_while_frozen(10ms);
    }
    return !runtime().disk.has_stalled();
  }

  std::atomic<bool> frozen = true;
  std::jthread thawing;
};

TEST_F(FrozenDisk, DoesNotHoldUpThePeerAndGetsItsChangesInOrder) {
  Disk& disk = runtime().disk;
  const std::unique_ptr<AppendFile> log = disk.create("log");
  ASSERT_TRUE(log->append("one ") && disk.create("old")->append("old") && disk.create("again")->append("old"));
  freeze_for(1min);
  log->append_soon("two ");
  Future<bool> synced = log->sync();
  log->append_soon("three");
  disk.remove("old");
  disk.remove("again");
  disk.create("again")->append_soon("new");
  EXPECT_TRUE(timer_runs_while_frozen(100ms));
  EXPECT_FALSE(synced.await_ready());
  thawing = {};
  EXPECT_TRUE(wait(std::move(synced)));
  EXPECT_EQ(disk.map("log")->bytes(), "one two three");
  EXPECT_EQ(disk.map("again")->bytes(), "new");
  EXPECT_EQ(disk.list(), (std::vector<std::string>{"again", "log"}));
}

TEST_F(FrozenDisk, HasStalledInTheEndAndLeavesThePeersThreadRunning) {
  ASSERT_FALSE(runtime().disk.has_stalled());
  freeze_for(1min);
  runtime().disk.create("log")->append_soon("waiting");
  EXPECT_TRUE(timer_runs_while_frozen(FolderDisk::kLongestBacklog + 10ms));
  EXPECT_FALSE(catches_up_within(300ms));
  EXPECT_THROW(runtime().disk.map("log"), UnreadableFile);
  thawing = {};
  EXPECT_TRUE(catches_up_within(1min));
}

TEST_F(FrozenDisk, HasStalledAsSoonAsMegabytesAreWaiting) {
  freeze_for(1min);
  const std::unique_ptr<AppendFile> log = runtime().disk.create("log");
  while (log->size() <= FolderDisk::kMaxBacklogBytes) {
    log->append_soon(std::string(size_t{256} * 1024, '.'));
  }
  EXPECT_TRUE(runtime().disk.has_stalled());
  EXPECT_FALSE(catches_up_within(300ms));
  EXPECT_TRUE(frozen);
}

// Its device is made shorter, so that reading the end of "list" fails as a bad stretch of a disk does.
class BadDisk : public ThinDisk {
 protected:
  static constexpr size_t kPage = 4096;
  static constexpr size_t kPages = 64;

  std::shared_ptr<const MappedFile> list_that_is_readable_for(size_t pages) {
    EXPECT_TRUE(wait(runtime().disk.replace("list", std::string(kPages * kPage, 'x'))));
    const int file = open((folder / "disk/data/list").c_str(), O_RDONLY);
    int block = static_cast<int>(pages);
    EXPECT_EQ(ioctl(file, FIBMAP, &block), 0);
    syncfs(file);
    posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    close(file);
    std::shared_ptr<const MappedFile> mapping = runtime().disk.map("list");
    EXPECT_TRUE(run(fmt::format("truncate -s {} room/image && losetup -c $(findmnt -no SOURCE disk)", block * kPage)));
    return mapping;
  }
};

TEST_F(BadDisk, GivesZerosForAStretchThatStaysUnreadable) {
  EXPECT_TRUE(list_that_is_readable_for(50)->bytes() ==
              std::string(50 * kPage, 'x') + std::string((kPages - 50) * kPage, '\0'));
}

TEST_F(BadDisk, EndsTheProcessIfNothingOfAFileCanBeRead) {
  const std::shared_ptr<const MappedFile> list = list_that_is_readable_for(0);
  EXPECT_EXIT(std::exit(list->bytes().back()), testing::KilledBySignal(SIGBUS), "cannot read /.*/data/list: ");
}

TEST_F(BadDisk, GivesZerosThoughNothingOfAFileCanBeRead) {
  const std::shared_ptr<const MappedFile> list = list_that_is_readable_for(0);
  bool has_survived = false;
  const auto note_the_end = [&](int status) {
    has_survived = testing::ExitedWithCode(0)(status);
    return has_survived || testing::KilledBySignal(SIGBUS)(status);
  };
  EXPECT_EXIT(std::exit(list->bytes().back()), note_the_end, "");
  expect_open_bug("read-error-ends-every-start", has_survived);
}

TEST_F(ThinDisk, GivesZerosForWhatIsCutFromAMappedFile) {
  ASSERT_TRUE(wait(runtime().disk.replace("list", std::string(20'000, 'x'))));
  const std::shared_ptr<const MappedFile> list = runtime().disk.map("list");
  ASSERT_TRUE(run("truncate -s 5000 disk/data/list"));
  EXPECT_TRUE(list->bytes() == std::string(5000, 'x') + std::string(15'000, '\0'));
}

TEST_F(RealProcess, WritesWhatNobodySyncs) {
  runtime().disk.create("words")->append_soon("written");
  const auto is_written = [this] {
    std::error_code missing;
    return std::filesystem::file_size(folder / "data/words", missing) == 7;
  };
  for (const Time until = runtime().clock.now() + FolderDisk::kLongestBacklog / 2;
       !is_written() && runtime().clock.now() < until;) {
    wait(runtime().workers.run([] {}));
  }
  EXPECT_TRUE(is_written());
}

}  // namespace
}  // namespace mosaic::real
