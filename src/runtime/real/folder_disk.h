#pragma once

#include <filesystem>
#include <future>

#include "runtime/disk.h"
#include "runtime/real/backlog.h"
#include "runtime/real/helper_threads.h"
#include "runtime/real/kept_files.h"
#include "runtime/runtime.h"

namespace mosaic::real {

class Descriptor;

// A folder of the file system, which no other process may use at the same time.
class FolderDisk final : public Disk {
 public:
  // A disk that is this far behind gets `kPatience` to catch up, and has then stalled. Those two waits and a lease fit
  // a publish's deadline.
  static constexpr Duration kLongestBacklog = 5s;
  static constexpr size_t kMaxBacklogBytes = size_t{4} << 20;
  static constexpr Duration kPatience = 500ms;
  // How often it looks whether its files are still there. A sync looks at its own file at once.
  static constexpr Duration kRollCallInterval = 5s;

  // Makes durable whatever an earlier run left unsynced, since this run will read it and rely on it.
  // Throws std::runtime_error if the folder cannot be used. The loop's `run` throws that if a file in use is deleted,
  // since the peer is then no copy of its data.
  FolderDisk(EventLoop& loop, Log& log, std::filesystem::path folder);
  ~FolderDisk() override;

  std::vector<std::string> list() override;
  std::unique_ptr<AppendFile> create(const std::string& name) override;
  std::shared_ptr<const MappedFile> map(const std::string& name) override;
  Future<bool> replace(const std::string& name, std::string contents) override;
  void remove(const std::string& name) override;
  uint64_t free_bytes() override;
  bool has_stalled() const override { return catching_up_.valid(); }

 private:
  class Appender;

  void change_soon(std::string name, size_t bytes, std::function<void()> change);
  void watch_backlog();
  // Has a helper make all changes, and waits for that at most so long. False if the disk has stalled.
  bool catch_up(Duration patience);
  // For helpers, since it waits for as long as it takes.
  void finish_changes_to(const std::string& name);
  void unlink(const std::string& name);
  void watch_for_deletions();
  // May be called from any thread.
  void end_for_loss_of(const std::string& name);

  EventLoop& loop_;
  Log& log_;
  std::filesystem::path path_;
  std::shared_ptr<const Descriptor> folder_;
  KeptFiles kept_;
  Timer roll_call_timer_;
  std::pair<time_t, int64_t> folder_changed_at_;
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
  // The other helpers may all be in slow syncs, which are no stall.
  std::future<void> catching_up_;
};

}  // namespace mosaic::real
