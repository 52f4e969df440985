#include "storage/write_log.h"

namespace mosaic::storage {
namespace {

constexpr size_t kMaxUnwrittenBytes = size_t{256} * 1024;

}  // namespace

void WriteLog::start_file(FileNumber number) {
  write_out();
  number_ = number;
  written_bytes_ = 0;
  file_ = files_.create(number, FileKind::log, 0);
  file_->keep_a_zero_ahead();
  append({.kind = FrameKind::ends_in_zero});
}

void WriteLog::abandon() {
  file_.reset();
  unwritten_.clear();
  unsynced_.clear();
}

void WriteLog::append(Frame frame) {
  if (broken()) {
    return;
  }
  const size_t before = unwritten_.size();
  append_frame(unwritten_, frame, number_, written_bytes_ + before);
  files_.count_append(number_, unwritten_.size() - before);
  ++appended_frames_;
  if (unwritten_.size() >= kMaxUnwrittenBytes) {
    write_out();
  }
}

Future<bool> WriteLog::sync() {
  const Promise<bool> done(clock_);
  if (broken() || durable_frames_ == appended_frames_) {
    done.set(!broken());
  } else {
    waiters_.push_back({appended_frames_, done});
    if (syncing_.size() == 0) {
      syncing_.spawn(sync_while_wanted());
    }
  }
  return done.future();
}

void WriteLog::write_out() {
  if (unwritten_.empty()) {
    return;
  }
  written_bytes_ += unwritten_.size();
  file_->append_soon(std::exchange(unwritten_, {}));
  if (unsynced_.empty() || unsynced_.back() != file_) {
    unsynced_.push_back(file_);
  }
}

void WriteLog::fail() {
  abandon();
  for (const Waiter& waiter : std::exchange(waiters_, {})) {
    waiter.done.set(false);
  }
  on_failure_();
}

Task<> WriteLog::sync_while_wanted() {
  while (!waiters_.empty()) {
    // Writes whose datagrams have already arrived join this sync.
    co_await Sleep(clock_, Duration::zero());
    write_out();
    const uint64_t frames = appended_frames_;
    const std::vector<std::shared_ptr<AppendFile>> files = std::exchange(unsynced_, {});
    bool synced = !broken();
    for (size_t i = 0; synced && i < files.size(); ++i) {
      ++syncs_;
      synced = co_await files[i]->sync();
      if (!synced) {
        fail();
      }
    }
    if (synced) {
      durable_frames_ = frames;
    }
    for (; !waiters_.empty() && waiters_.front().frames <= durable_frames_; waiters_.pop_front()) {
      waiters_.front().done.set(true);
    }
  }
}

}  // namespace mosaic::storage
