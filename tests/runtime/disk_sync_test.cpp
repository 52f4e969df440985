// What the real disk does about syncs, against the kernel's own behaviour.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "tests/runtime/real_process.h"

namespace {

thread_local std::vector<std::filesystem::path> synced_by_this_thread;

}  // namespace

// Stands before the C library's, since no file system shows which folders were synced.
extern "C" int fsync(int fd) {
  synced_by_this_thread.push_back(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd)));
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

}  // namespace
}  // namespace mosaic::real
