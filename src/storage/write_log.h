// Appends frames to the current log file, and makes them durable in groups.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "runtime/future.h"
#include "storage/log_frames.h"
#include "storage/store_files.h"

namespace mosaic::storage {

// After any failure the log is broken: it takes nothing and every sync fails, until a new file is started. What was
// not durable by then may never be, so the owner must save it again.
class WriteLog {
 public:
  WriteLog(Clock& clock, StoreFiles& files, std::function<void()> on_failure)
      : clock_(clock), files_(files), on_failure_(std::move(on_failure)) {}

  // Later frames go to a new file. Unless the log is broken, `sync` still covers those in the old one.
  void start_file(FileNumber number);
  // Gives up the frames that are not yet durable, so that no later `sync` fails on their files or vouches for them.
  // REQUIRES: nobody waits for a sync, and `start_file` follows.
  void abandon();
  void append(Frame frame);
  // True once every frame appended so far is durable. One disk sync serves all who wait.
  Future<bool> sync();

  bool broken() const { return !file_; }
  uint64_t syncs() const { return syncs_; }

 private:
  struct Waiter {
    uint64_t frames = 0;
    Promise<bool> done;
  };

  void write_out();
  void fail();
  Task<> sync_while_wanted();

  Clock& clock_;
  StoreFiles& files_;
  std::function<void()> on_failure_;
  FileNumber number_ = 0;
  std::shared_ptr<AppendFile> file_;
  uint64_t written_bytes_ = 0;
  std::string unwritten_;
  // The files that have been written to since they were last synced, oldest first.
  std::vector<std::shared_ptr<AppendFile>> unsynced_;
  uint64_t appended_frames_ = 0;
  uint64_t durable_frames_ = 0;
  uint64_t syncs_ = 0;
  std::deque<Waiter> waiters_;
  TaskScope syncing_;
};

}  // namespace mosaic::storage
