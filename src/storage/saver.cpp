#include "storage/saver.h"

#include <algorithm>

namespace mosaic::storage {
namespace {

constexpr Duration kFirstRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 8s;
// In log files. Beyond the first writers are slowed, and beyond the second refused if checkpoints are failing.
constexpr uint64_t kUnflushedBeforeWaiting = 2;
constexpr uint64_t kUnflushedBeforeRefusing = 3;
// Without its manifest the whole store would be lost, so every log starts with it twice.
constexpr int kHeadCopies = 2;
// A disk loses whole pages, so one lies between the two copies of a new manifest. A tiny log can spare only a part.
constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kGapsInALog = 64;

// The payload of a `note` frame that changes nothing, since it erases the note without a name.
std::string filler_of(uint64_t bytes) {
  std::string payload;
  while (payload.size() < bytes) {
    append_note(payload, {}, {});
  }
  return payload;
}

}  // namespace

Saver::Saver(Runtime& runtime, StoreFiles& files, Contents& contents, FileWriter& writer, const StoreOptions& options,
             const Recovery& recovery, std::function<void()> on_checkpoint)
    : runtime_(runtime),
      files_(files),
      contents_(contents),
      writer_(writer),
      options_(options),
      on_checkpoint_(std::move(on_checkpoint)),
      log_(runtime.clock, files, [this] { on_log_failure(); }),
      first_log_(recovery.first_log),
      logged_manifest_(contents.describe(first_log_).bytes()),
      recorded_bytes_(recovery.replayed_bytes),
      retry_delay_(kFirstRetryDelay),
      retry_(runtime.clock) {
  const bool had_logs = !files_.logs().empty();
  start_log();
  if (had_logs) {
    request_checkpoint();
  }
}

void Saver::record(Frame frame) {
  log_.append(frame);
  recorded_bytes_ += frame.payload.size();
  note_waiting_ = note_waiting_ || frame.kind == FrameKind::note;
  if (bytes_since_checkpoint() >= options_.log_file_bytes) {
    request_checkpoint();
  }
}

Future<bool> Saver::sync() {
  const bool urgent = std::exchange(note_waiting_, false);
  const bool checkpointing = checkpointing_.size() > 0;
  const bool behind = unflushed_bytes() >= kUnflushedBeforeWaiting * options_.log_file_bytes;
  if (safe_ && (urgent || !behind || !checkpointing)) {
    return log_.sync();
  }
  const Promise<bool> done(runtime_.clock);
  if (checkpointing) {
    held_syncs_.push_back(done);
  } else {
    done.set(false);
  }
  return done.future();
}

bool Saver::accepts_entries() const {
  const bool overfull = unflushed_bytes() >= kUnflushedBeforeRefusing * options_.log_file_bytes;
  return safe_ && !(checkpoint_failed_ && overfull);
}

void Saver::request_checkpoint() {
  checkpoint_wanted_ = true;
  if (checkpointing_.size() == 0 && !retry_.pending()) {
    checkpointing_.spawn(checkpoint_while_wanted());
  }
}

Task<bool> Saver::commit_files() {
  if (!safe_) {
    co_return false;
  }
  co_return co_await save_manifest();
}

Task<> Saver::checkpoint_while_wanted() {
  while (checkpoint_wanted_ && !retry_.pending()) {
    co_await Sleep(runtime_.clock, Duration::zero());
    checkpoint_failed_ = !co_await checkpoint();
    files_.measure_disk();
    if (checkpoint_failed_) {
      retry_later();
    } else {
      retry_delay_ = kFirstRetryDelay;
      on_checkpoint_();
    }
    while (!held_syncs_.empty()) {
      const std::vector<Promise<bool>> held = std::exchange(held_syncs_, {});
      const bool durable = safe_ && co_await log_.sync();
      for (const Promise<bool>& done : held) {
        done.set(durable);
      }
      if (checkpoint_wanted_ && !retry_.pending()) {
        break;
      }
    }
  }
}

Task<bool> Saver::checkpoint() {
  checkpoint_wanted_ = false;
  const FileNumber log = start_log();
  frozen_bytes_ = recorded_bytes_;
  if (!co_await flush()) {
    co_return false;
  }
  flushed_bytes_ = frozen_bytes_;
  first_log_ = log;
  if (!co_await save_manifest() || log_.broken()) {
    co_return false;
  }
  if (!std::exchange(safe_, true)) {
    runtime_.log.info("The disk works again, and the store takes writes.");
  }
  trial_log_.reset();
  for (const FileNumber old : files_.logs()) {
    if (old < log) {
      files_.remove(old);
    }
  }
  co_return true;
}

Task<bool> Saver::flush() {
  ValueTable::Frozen values = contents_.values().freeze();
  std::vector<MergePlan> tails;
  co_await contents_.visit_lists([&](PostingList& list) {
    const auto recalled = contents_.recall();
    if (std::optional<MergePlan> plan = list.plan_flush()) {
      tails.push_back(std::move(*plan));
    }
    return true;
  });

  std::optional<WrittenSegments> segments = co_await writer_.write_segments(writer_.finalize(std::move(tails)));
  if (!segments) {
    co_return false;
  }
  std::vector<std::shared_ptr<const StoredFile>> value_files;
  for (const ValueFile& draft : values.drafts) {
    value_files.push_back(co_await writer_.write_values(draft));
    if (!value_files.back()) {
      co_return false;
    }
  }

  contents_.values().finish_freeze(values, value_files);
  const bool complete = co_await contents_.install(*segments);
  // Freeing megabytes would hold up the peer's thread.
  std::ignore = runtime_.workers.run([plans = std::move(segments->plans), values = std::move(values)] {});
  co_return complete;
}

Task<bool> Saver::save_manifest() {
  const std::vector<FileNumber> unused = files_.unused();
  std::string manifest = contents_.describe(first_log_).bytes();
  const uint64_t number = ++manifests_described_;
  // It leaves out what has been superseded or deleted, so the changes that did so must be durable before it is.
  if (!co_await log_.sync()) {
    co_return false;
  }
  if (number > logged_manifest_number_) {
    logged_manifest_number_ = number;
    logged_manifest_ = std::move(manifest);
    // No earlier one can stand in for it, once the files that it supersedes are removed.
    log_.append({FrameKind::manifest, logged_manifest_});
    log_.append({FrameKind::note, filler_of(std::min(kPageBytes, options_.log_file_bytes / kGapsInALog))});
    log_.append({FrameKind::manifest, logged_manifest_});
  }
  if (!co_await log_.sync()) {
    co_return false;
  }
  files_.remove_if_unused(unused);
  co_return true;
}

FileNumber Saver::start_log() {
  const FileNumber number = files_.take_number();
  const bool was_safe = safe_;
  // The checkpoint saves everything again from memory. A log that filled the disk would only fail its sync.
  if (!was_safe) {
    log_.abandon();
  }
  log_.start_file(number);
  if (!was_safe) {
    if (const std::optional<FileNumber> failed_trial = std::exchange(trial_log_, number)) {
      files_.remove(*failed_trial);
    }
  }
  std::string notes;
  for (const auto& [name, value] : contents_.notes()) {
    append_note(notes, name, value);
  }
  for (int copy = 0; copy < kHeadCopies; ++copy) {
    log_.append({FrameKind::manifest, logged_manifest_});
    log_.append({FrameKind::all_notes, notes});
  }
  return number;
}

void Saver::on_log_failure() {
  if (std::exchange(safe_, false)) {
    runtime_.log.warn(
        "The disk is full or failing. This peer acknowledges no writes until it has saved its data again.");
  }
  retry_later();
}

void Saver::retry_later() {
  if (!retry_.pending()) {
    retry_.set(runtime_.clock.now() + retry_delay_, [this] { request_checkpoint(); });
    retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
  }
}

}  // namespace mosaic::storage
