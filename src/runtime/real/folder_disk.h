#pragma once

#include <filesystem>

#include "runtime/disk.h"
#include "runtime/real/backlog.h"
#include "runtime/real/helper_threads.h"
#include "runtime/runtime.h"

namespace mosaic::real {

class Descriptor;

// A folder of the file system, which no other process may use at the same time.
class FolderDisk final : public Disk {
 public:
  // The peer's thread waits for the disk once that is this far behind. It then falls silent and is replaced, which is
  // the only end to the writes that wait for a disk that has hung. This wait and a lease fit a publish's deadline.
  static constexpr Duration kLongestBacklog = 5s;
  static constexpr size_t kMaxBacklogBytes = size_t{4} << 20;

  // Makes durable whatever an earlier run left unsynced, since this run will read it and rely on it.
  // Throws std::runtime_error if the folder cannot be used.
  FolderDisk(EventLoop& loop, Log& log, std::filesystem::path folder);
  ~FolderDisk() override;

  std::vector<std::string> list() override;
  std::unique_ptr<AppendFile> create(const std::string& name) override;
  std::shared_ptr<const MappedFile> map(const std::string& name) override;
  Future<bool> replace(const std::string& name, std::string contents) override;
  void remove(const std::string& name) override;
  uint64_t free_bytes() override;

 private:
  class Appender;

  void change_soon(std::string name, size_t bytes, std::function<void()> change);
  void watch_backlog();
  void finish_changes_to(const std::string& name);
  void unlink(const std::string& name);

  EventLoop& loop_;
  Log& log_;
  std::filesystem::path path_;
  std::shared_ptr<const Descriptor> folder_;
  Backlog backlog_;
  // No helper has been given the latest changes yet.
  bool needs_helper_ = false;
  Timer backlog_timer_;
  // Whoever lets go of a removed file last waits, for up to tens of milliseconds, while the kernel frees it.
  std::shared_ptr<HelperThreads> releases_;
  // The log's syncs must not wait behind a large file's.
  HelperThreads syncs_;
  // One thread, so that replacements of a file keep their order.
  HelperThreads replacements_;
};

}  // namespace mosaic::real
