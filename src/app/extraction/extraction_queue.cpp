#include "app/extraction/extraction_queue.h"

#include <optional>
#include <utility>

namespace mosaic::app {

ExtractionQueue::ExtractionQueue(ExtractionQueueOptions options) : options_(std::move(options)) {}

ExtractionQueue::~ExtractionQueue() {
  const std::scoped_lock lock(mutex_);
  waiting_.clear();
}

bool ExtractionQueue::available() const {
  std::error_code unreadable;
  return std::filesystem::exists(options_.extractor.program, unreadable);
}

void ExtractionQueue::submit(std::string picture, Done done, vision::Reading reading) {
  Job job{std::move(picture), std::move(done), reading};
  if (!enqueue(job)) {
    job.done(vision::Refusal{vision::Refusal::Kind::busy,
                             "too many pictures are waiting to be read; try again in a moment"});
  }
}

bool ExtractionQueue::enqueue(Job& job) {
  const std::scoped_lock lock(mutex_);
  if (waiting_.size() >= options_.max_waiting_pictures ||
      (!waiting_.empty() && waiting_bytes_ + job.picture.size() > options_.max_waiting_bytes)) {
    return false;
  }
  waiting_bytes_ += job.picture.size();
  waiting_.push_back(std::move(job));
  if (running_ + waiting_.size() > workers_.size() && workers_.size() < options_.max_processes) {
    workers_.emplace_back([this](const std::stop_token& stop) { work(stop); });
  }
  arrived_.notify_one();
  return true;
}

std::optional<ExtractionQueue::Job> ExtractionQueue::dequeue(const std::stop_token& stop, bool give_up_when_idle) {
  std::unique_lock lock(mutex_);
  const auto has_work = [this] { return !waiting_.empty(); };
  if (!(give_up_when_idle ? arrived_.wait_for(lock, stop, options_.idle_time, has_work)
                          : arrived_.wait(lock, stop, has_work))) {
    return std::nullopt;
  }
  Job job = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= job.picture.size();
  ++running_;
  return job;
}

void ExtractionQueue::work(const std::stop_token& stop) {
  std::optional<Extractor> extractor;
  while (!stop.stop_requested()) {
    std::optional<Job> job = dequeue(stop, extractor.has_value());
    if (!job) {
      extractor.reset();
      continue;
    }
    if (!extractor) {
      extractor.emplace(options_.extractor);
    }
    vision::Extraction extraction = extractor->extract(job->picture, job->reading);
    --running_;
    job->done(std::move(extraction));
  }
}

}  // namespace mosaic::app
