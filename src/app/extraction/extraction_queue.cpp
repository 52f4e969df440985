#include "app/extraction/extraction_queue.h"

#include <optional>
#include <utility>

namespace mosaic::app {
namespace {

vision::Refusal crowded() {
  return {vision::Refusal::Kind::busy, "too many pictures are waiting to be read; try again in a moment"};
}

}  // namespace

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
  Job job{std::move(picture), std::move(done), reading, std::chrono::steady_clock::now() + options_.longest_wait};
  if (!enqueue(job)) {
    job.done(crowded());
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
  if (!refuser_.joinable() && running_ + waiting_.size() > workers_.size()) {
    refuser_ = std::jthread([this](const std::stop_token& stop) { refuse_overdue(stop); });
  }
  arrived_.notify_all();
  return true;
}

std::optional<ExtractionQueue::Job> ExtractionQueue::dequeue(const std::stop_token& stop, bool give_up_when_idle) {
  std::unique_lock lock(mutex_);
  const auto has_work = [this] { return !waiting_.empty(); };
  if (!(give_up_when_idle ? arrived_.wait_for(lock, stop, options_.idle_time, has_work)
                          : arrived_.wait(lock, stop, has_work))) {
    return std::nullopt;
  }
  ++running_;
  return take_first();
}

ExtractionQueue::Job ExtractionQueue::take_first() {
  Job job = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= job.picture.size();
  return job;
}

void ExtractionQueue::refuse_overdue(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested() && arrived_.wait(lock, stop, [this] { return !waiting_.empty(); })) {
    if (const auto deadline = waiting_.front().deadline; std::chrono::steady_clock::now() < deadline) {
      arrived_.wait_until(lock, stop, deadline, [] { return false; });
      continue;
    }
    const Job overdue = take_first();
    lock.unlock();
    overdue.done(crowded());
    lock.lock();
  }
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
