#include "runtime/real/folder_disk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <thread>

#include "runtime/real/folders.h"
#include "runtime/real/mapping_faults.h"

namespace mosaic::real {

class Descriptor {
 public:
  Descriptor(int folder, const std::string& name, int flags)
      : handle_(openat(folder, name.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() {
    if (valid()) {
      close(handle_);
    }
  }

  bool valid() const { return handle_ >= 0; }
  int handle() const { return handle_; }

 private:
  int handle_;
};

namespace {

constexpr std::string_view kUnfinishedSuffix = ".unfinished";
constexpr size_t kRewriteBytes = size_t{256} * 1024;
constexpr size_t kMostPaddingBytes = size_t{256} * 1024;
// Padding must last for this many appends like the last, or it would only double what is written.
constexpr size_t kLeastAppendsInPadding = 8;

std::string last_error() { return std::generic_category().message(errno); }

UnreadableFile unreadable(const std::filesystem::path& path, int error) {
  std::string_view advice = "Check the disk, and start the peer again";
  if (error == EACCES || error == EPERM) {
    advice = "Give the folder and its files to the user who runs the peer, with chown -R, and start it again";
  } else if (error == ENOMEM || error == EMFILE || error == ENFILE) {
    advice = "Raise the limits on memory, mappings or open files, and start the peer again";
  }
  return UnreadableFile{fmt::format("cannot read {}: {}. It was left as it is. {}", path.string(),
                                    std::generic_category().message(error), advice)};
}

// Returns how many bytes were written.
size_t write_all(const Descriptor& file, std::string_view bytes) {
  size_t written = 0;
  while (written < bytes.size()) {
    const ssize_t count = write(file.handle(), bytes.data() + written, bytes.size() - written);
    if (count > 0) {
      written += count;
    } else if (count == 0 || errno != EINTR) {
      break;
    }
  }
  return written;
}

// What a failed sync could not write stays in the kernel's cache, marked as clean. The next run would read it from
// there, sync it with success and take it for durable. Writing it again makes that sync save it or fail.
void write_again(const Descriptor& folder, const std::string& name) {
  const Descriptor file(folder.handle(), name, O_RDWR);
  std::string piece(kRewriteBytes, '\0');
  for (off_t offset = 0;;) {
    const ssize_t count = pread(file.handle(), piece.data(), piece.size(), offset);
    if (count <= 0 || pwrite(file.handle(), piece.data(), count, offset) != count) {
      return;
    }
    offset += count;
  }
}

// The result stands for `object`, which is destroyed on the helper thread unless the disk has gone.
template <typename T>
std::shared_ptr<T> released_by(const std::shared_ptr<HelperThreads>& helper, std::shared_ptr<T> object) {
  T* const pointer = object.get();
  return {pointer, [weak_helper = std::weak_ptr(helper), object = std::move(object)](T*) mutable {
            if (const std::shared_ptr<HelperThreads> running = weak_helper.lock()) {
              running->release(std::move(object));
            }
          }};
}

class Mapping final : public MappedFile {
 public:
  Mapping(void* start, const struct stat& status, std::filesystem::path file) : start_(start), size_(status.st_size) {
    if (size_ > 0) {
      watch_mapping(bytes(), std::move(file), status.st_ino);
    }
  }
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping() override {
    if (size_ > 0) {
      forget_mapping(bytes());
      munmap(start_, size_);
    }
  }

  std::string_view bytes() const override { return {static_cast<const char*>(start_), size_}; }
  void expect_scattered_reads() const override { madvise(start_, size_, MADV_RANDOM); }
  void expect_unchecked_reads() const override { forbid_zeros_in(bytes()); }

  void read_ahead(std::string_view part) const override {
    // Linux cuts a request down to the disk's read-ahead size, which is seldom less than this.
    constexpr size_t kMostAtOnce = size_t{128} * 1024;
    const size_t first = part.data() - bytes().data();
    const size_t end = first + part.size();
    for (size_t at = first - (first % getpagesize()); at < end; at += kMostAtOnce) {
      madvise(static_cast<char*>(start_) + at, std::min(kMostAtOnce, end - at), MADV_WILLNEED);
    }
  }

  bool is_cached(const char* byte) const override {
    const size_t at = byte - bytes().data();
    unsigned char flags = 0;
    return mincore(static_cast<char*>(start_) + (at - (at % getpagesize())), 1, &flags) == 0 && (flags & 1) != 0;
  }

 private:
  void* start_;
  size_t size_;
};

std::shared_ptr<const Descriptor> open_and_lock(const std::filesystem::path& path) {
  make_private_folder(path);
  auto folder = std::make_shared<const Descriptor>(AT_FDCWD, path, O_RDONLY | O_DIRECTORY);
  if (!folder->valid() || access(path.c_str(), W_OK) != 0) {
    throw std::runtime_error(fmt::format("cannot use the data folder {}: {}", path.string(), last_error()));
  }
  // A peer that was killed a moment ago still has the lock, and its ports.
  for (int tries_left = 100; flock(folder->handle(), LOCK_EX | LOCK_NB) != 0; --tries_left) {
    if (errno != EWOULDBLOCK || tries_left == 0) {
      throw std::runtime_error(fmt::format("cannot lock the data folder {}: {}", path.string(),
                                           errno == EWOULDBLOCK ? "another peer is using it" : last_error()));
    }
    std::this_thread::sleep_for(10ms);
  }
  return folder;
}

}  // namespace

class FolderDisk::Appender final : public AppendFile {
 public:
  Appender(FolderDisk& disk, const std::string& name)
      : disk_(disk), shared_(released_by(disk.releases_, std::make_shared<Shared>(disk, name))) {
    disk_.change_soon(name, 0, [shared = shared_] { shared->open(); });
  }

  bool append(std::string_view bytes) override {
    size_ += bytes.size();
    disk_.finish_changes_to(shared_->name);
    return shared_->write(bytes);
  }

  void append_soon(std::string bytes) override {
    size_ += bytes.size();
    const size_t held = bytes.capacity();
    disk_.change_soon(shared_->name, held, [shared = shared_, bytes = std::move(bytes), least = least_padding_] {
      if (shared->write(bytes)) {
        shared->pad_for(bytes.size(), least);
      }
    });
  }

  void keep_a_zero_ahead() override { least_padding_ = 1; }

  Future<bool> sync() override {
    disk_.needs_helper_ = false;
    return disk_.syncs_.run<bool>([shared = shared_] {
      shared->disk.backlog_.finish();
      return shared->sync();
    });
  }

  uint64_t size() const override { return size_; }

 private:
  struct Shared {
    Shared(FolderDisk& on_disk, std::string named) : disk(on_disk), name(std::move(named)) {}

    void open() {
      // A new file and not a truncated one, since the old one may be mapped.
      disk.unlink(name);
      if (!file.emplace(disk.folder_->handle(), name, O_WRONLY | O_CREAT | O_EXCL).valid()) {
        disk.log_.warn(fmt::format("cannot create {}: {}", (disk.path_ / name).string(), last_error()));
        write_failed = true;
      } else {
        disk.kept_.add(name, file->handle());
      }
    }

    bool write(std::string_view bytes) {
      if (!write_failed && write_all(*file, bytes) != bytes.size()) {
        write_failed = true;
      }
      written += bytes.size();
      return !write_failed;
    }

    // Writes zeros ahead, since a sync costs a third less if the file has not grown. A failure costs only that gain.
    void pad_for(size_t append_bytes, size_t least) {
      const size_t most = std::min<uint64_t>(written, kMostPaddingBytes);
      const size_t padding = name_durable && most >= kLeastAppendsInPadding * append_bytes ? most : least;
      if (written >= padded_to && padding > 0) {
        std::ignore = pwrite(file->handle(), std::string(padding, '\0').data(), padding, static_cast<off_t>(written));
        padded_to = written + padding;
      }
    }

    // The kernel reports a lost write only once, so syncs take turns and a failure is remembered.
    bool sync() {
      if (write_failed) {
        return false;
      }
      const std::lock_guard lock(mutex);
      if (!sync_failed &&
          (fdatasync(file->handle()) != 0 || (!name_durable && !sync_open_folder(disk.folder_->handle())))) {
        sync_failed = true;
        write_again(*disk.folder_, name);
      }
      if (!sync_failed && disk.kept_.is_deleted(name, file->handle())) {
        sync_failed = true;
        disk.end_for_loss_of(name);
      }
      name_durable = true;
      return !sync_failed;
    }

    FolderDisk& disk;
    const std::string name;
    std::optional<Descriptor> file;
    std::atomic<bool> write_failed = false;
    uint64_t written = 0;
    uint64_t padded_to = 0;
    std::mutex mutex;
    std::atomic<bool> name_durable = false;
    bool sync_failed = false;
  };

  FolderDisk& disk_;
  std::shared_ptr<Shared> shared_;
  uint64_t size_ = 0;
  size_t least_padding_ = 0;
};

FolderDisk::FolderDisk(EventLoop& loop, Log& log, std::filesystem::path folder)
    : loop_(loop),
      log_(log),
      path_(std::move(folder)),
      folder_(open_and_lock(path_)),
      roll_call_timer_(loop),
      backlog_timer_(loop),
      releases_(std::make_shared<HelperThreads>(
          loop, HelperThreads::Options{.name = "mosaic-release", .max_threads = 1, .niceness = 0})),
      syncs_(loop, {.name = "mosaic-sync", .max_threads = 3, .niceness = 0}),
      replacements_(loop, {.name = "mosaic-replace", .max_threads = 1, .niceness = 0}) {
  const auto sync = [this](const std::string& name) {
    if (const Descriptor file(folder_->handle(), name, O_RDONLY); file.valid() && fsync(file.handle()) != 0) {
      const std::string cause = last_error();
      write_again(*folder_, name);
      throw std::runtime_error(fmt::format("cannot sync {}: {}", (path_ / name).string(), cause));
    }
  };
  std::ranges::for_each(list(), sync);
  sync_folder(path_);
  sync_name_of(path_);
  roll_call_timer_.set(loop_.now() + kRollCallInterval, [this] { watch_for_deletions(); });
}

FolderDisk::~FolderDisk() { backlog_.finish(); }

void FolderDisk::change_soon(std::string name, size_t bytes, std::function<void()> change) {
  backlog_.add({std::move(name), bytes, loop_.now(), std::move(change)});
  if (backlog_.bytes() > kMaxBacklogBytes) {
    catch_up(kPatience);
  }
  // A sync usually follows at once, and its helper then does the work without a second wake-up.
  if (!std::exchange(needs_helper_, true)) {
    loop_.post([this] {
      if (std::exchange(needs_helper_, false)) {
        releases_->start([this] { backlog_.finish(); });
      }
    });
  }
  if (!backlog_timer_.pending()) {
    watch_backlog();
  }
}

void FolderDisk::watch_backlog() {
  constexpr Duration kStallCheckInterval = 100ms;
  if (has_stalled() && catching_up_.wait_for(0s) == std::future_status::ready) {
    catching_up_ = {};
    // Not earlier, since the log may be on the same disk.
    log_.warn("The disk had stalled, and this peer was silent to the others until it caught up.");
  }
  const std::optional<Time> since = backlog_.waiting_since();
  if (has_stalled()) {
    backlog_timer_.set(loop_.now() + kStallCheckInterval, [this] { watch_backlog(); });
  } else if (since && loop_.now() >= *since + kLongestBacklog) {
    catch_up(kPatience);
  } else if (since) {
    backlog_timer_.set(*since + kLongestBacklog, [this] { watch_backlog(); });
  }
}

bool FolderDisk::catch_up(Duration patience) {
  if (has_stalled()) {
    return false;
  }
  std::future<void> done = std::async(std::launch::async | std::launch::deferred, [this] { backlog_.finish(); });
  if (const std::future_status status = done.wait_for(patience); status == std::future_status::deferred) {
    // The system has refused a thread.
    done.get();
  } else if (status == std::future_status::timeout) {
    catching_up_ = std::move(done);
    backlog_timer_.set(loop_.now(), [this] { watch_backlog(); });
  }
  return !has_stalled();
}

void FolderDisk::watch_for_deletions() {
  roll_call_timer_.set_loosely(loop_.now() + kRollCallInterval, kRollCallInterval / 5,
                               [this] { watch_for_deletions(); });
  struct stat status{};
  fstat(folder_->handle(), &status);
  if (const std::pair changed_at(status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
      std::exchange(folder_changed_at_, changed_at) != changed_at) {
    releases_->start([this] {
      if (const std::optional<std::string> name = kept_.find_deleted(folder_->handle())) {
        end_for_loss_of(*name);
      }
    });
  }
}

void FolderDisk::end_for_loss_of(const std::string& name) {
  boost::asio::post(loop_.io(), [path = path_ / name] {
    throw std::runtime_error(
        fmt::format("{} was deleted while the peer was using it, so the peer has stopped. Start it again, with --join "
                    "INVITE if the whole folder is gone, and other peers will supply what it held",
                    path.string()));
  });
}

void FolderDisk::finish_changes_to(const std::string& name) {
  if (backlog_.touches(name)) {
    backlog_.finish();
  }
}

std::vector<std::string> FolderDisk::list() {
  backlog_.finish();
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end; entry.increment(error)) {
    // What cannot be examined may be a file, and then `map` says why it cannot be read.
    std::error_code unknown;
    if (std::string name = entry->path().filename();
        (entry->is_regular_file(unknown) || unknown) && !name.ends_with(kUnfinishedSuffix)) {
      names.push_back(std::move(name));
    }
  }
  if (error) {
    throw unreadable(path_, error.value());
  }
  std::ranges::sort(names);
  return names;
}

std::unique_ptr<AppendFile> FolderDisk::create(const std::string& name) {
  return std::make_unique<Appender>(*this, name);
}

std::shared_ptr<const MappedFile> FolderDisk::map(const std::string& name) {
  if (backlog_.touches(name) && !catch_up(kLongestBacklog)) {
    throw unreadable(path_ / name, ETIMEDOUT);
  }
  const Descriptor file(folder_->handle(), name, O_RDONLY);
  struct stat status{};
  if (file.valid() && fstat(file.handle(), &status) == 0) {
    void* start =
        status.st_size == 0 ? nullptr : mmap(nullptr, status.st_size, PROT_READ, MAP_SHARED, file.handle(), 0);
    if (start != MAP_FAILED) {
      kept_.add(name, file.handle());
      return released_by(releases_, std::make_shared<Mapping>(start, status, path_ / name));
    }
  }
  // A link to a disk that is not mounted gives ENOENT too.
  const int error = errno;
  if (error == ENOENT && fstatat(folder_->handle(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0 &&
      errno == ENOENT) {
    return nullptr;
  }
  throw unreadable(path_ / name, error);
}

Future<bool> FolderDisk::replace(const std::string& name, std::string contents) {
  return replacements_.run<bool>([this, name, contents = std::move(contents)] {
    finish_changes_to(name);
    kept_.forget(name);
    const int folder = folder_->handle();
    const std::string unfinished = name + std::string(kUnfinishedSuffix);
    const Descriptor file(folder, unfinished, O_WRONLY | O_CREAT | O_TRUNC);
    if (file.valid() && write_all(file, contents) == contents.size() && fdatasync(file.handle()) == 0 &&
        renameat(folder, unfinished.c_str(), folder, name.c_str()) == 0 && sync_open_folder(folder)) {
      return true;
    }
    log_.warn(fmt::format("cannot write {}: {}", (path_ / name).string(), last_error()));
    unlink(unfinished);
    return false;
  });
}

void FolderDisk::remove(const std::string& name) {
  change_soon(name, 0, [this, name] { unlink(name); });
}

void FolderDisk::unlink(const std::string& name) {
  kept_.forget(name);
  auto file = std::make_shared<Descriptor>(folder_->handle(), name, O_PATH);
  if (unlinkat(folder_->handle(), name.c_str(), 0) == 0) {
    releases_->release(std::move(file));
  }
}

uint64_t FolderDisk::free_bytes() {
  struct statvfs status{};
  return fstatvfs(folder_->handle(), &status) == 0 ? status.f_bavail * status.f_frsize : 0;
}

}  // namespace mosaic::real
