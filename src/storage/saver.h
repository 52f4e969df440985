// Keeps the contents durable. Changes go to the log; a checkpoint moves what is only in memory to files, and then
// removes the old logs.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "storage/contents.h"
#include "storage/file_writer.h"
#include "storage/log_records.h"
#include "storage/write_log.h"

namespace mosaic::storage {

// After the log fails, nothing is acknowledged until a checkpoint has saved everything again from memory.
class Saver {
 public:
  Saver(Runtime& runtime, StoreFiles& files, Contents& contents, FileWriter& writer, const StoreOptions& options,
        const Recovery& recovery, std::function<void()> on_checkpoint);

  // Logs a change that has been made to the contents.
  void record(Frame frame);
  // True once all that was recorded is durable. It waits longer while checkpoints are behind, unless a note is waiting.
  Future<bool> sync();
  // Whether new entries can be taken: the log works, and failing checkpoints have not let memory fill up.
  bool accepts_entries() const;

  void request_checkpoint();
  bool is_checkpointing() const { return checkpointing_.size() > 0; }
  // Saves which files make up the store, and then removes the others. False if the disk failed.
  Task<bool> commit_files();

  // Since the store was opened.
  // What is in the logs and in no other file yet.
  uint64_t unflushed_bytes() const { return recorded_bytes_ - flushed_bytes_; }
  uint64_t recorded_bytes() const { return recorded_bytes_; }
  uint64_t bytes_since_checkpoint() const { return recorded_bytes_ - frozen_bytes_; }
  uint64_t syncs() const { return log_.syncs(); }

 private:
  Task<> checkpoint_while_wanted();
  Task<bool> checkpoint();
  Task<bool> flush();
  Task<bool> save_manifest();
  FileNumber start_log();
  void on_log_failure();
  void retry_later();

  Runtime& runtime_;
  StoreFiles& files_;
  Contents& contents_;
  FileWriter& writer_;
  const StoreOptions& options_;
  std::function<void()> on_checkpoint_;
  WriteLog log_;
  FileNumber first_log_;
  std::string logged_manifest_;
  // A checkpoint and a merge may each be saving a manifest, and the older must not be logged last.
  uint64_t manifests_described_ = 0;
  uint64_t logged_manifest_number_ = 0;
  // Of all bytes recorded: how many the latest checkpoint took on, and how many are in files.
  uint64_t recorded_bytes_;
  uint64_t frozen_bytes_ = 0;
  uint64_t flushed_bytes_ = 0;
  bool checkpoint_wanted_ = false;
  bool checkpoint_failed_ = false;
  bool note_waiting_ = false;
  // False from a failure of the log until the end of a checkpoint that began after it.
  bool safe_ = true;
  // A log that was started while unsafe, and so holds nothing acknowledged.
  std::optional<FileNumber> trial_log_;
  std::vector<Promise<bool>> held_syncs_;
  Duration retry_delay_;
  Timer retry_;
  TaskScope checkpointing_;
};

}  // namespace mosaic::storage
