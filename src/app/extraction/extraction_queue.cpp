#include "app/extraction/extraction_queue.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "runtime/real/start_thread.h"

namespace mosaic::app {
namespace {

vision::Refusal crowded() {
  return {vision::Refusal::Kind::busy,
          "too many pictures are waiting to be read, or this machine is at its limit on tasks; try again in a moment"};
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

void ExtractionQueue::submit(std::string picture, Done done, vision::Reading reading, double client_share,
                             std::string tenant) {
  Job job{std::move(picture), std::move(done),   reading,
          client_share,       std::move(tenant), std::chrono::steady_clock::now() + options_.longest_wait};
  for (const Job& refused : enqueue(std::move(job))) {
    refused.done(crowded());
  }
}

std::vector<ExtractionQueue::Job> ExtractionQueue::enqueue(Job job) {
  const std::scoped_lock lock(mutex_);
  waiting_bytes_ += job.picture.size();
  const auto place =
      std::ranges::find_if(waiting_, [&](const Job& other) { return other.client_share > 2 * job.client_share; });
  waiting_.insert(place, std::move(job));
  std::vector<Job> refused;
  for (auto surplus = least_wanted(); surplus != waiting_.end(); surplus = least_wanted()) {
    refused.push_back(take(surplus));
  }
  if (running_ + waiting_.size() > workers_.size() && workers_.size() < options_.max_processes) {
    real::start_thread(workers_, [this](const std::stop_token& stop) { work(stop); });
  }
  if (refusers_.empty() && running_ + waiting_.size() > workers_.size() &&
      !real::start_thread(refusers_, [this](const std::stop_token& stop) { refuse_overdue(stop); })) {
    // Nothing would end its wait.
    refused.push_back(take(std::prev(waiting_.end())));
  }
  arrived_.notify_all();
  return refused;
}

std::optional<ExtractionQueue::Job> ExtractionQueue::dequeue(const std::stop_token& stop, bool give_up_when_idle) {
  std::unique_lock lock(mutex_);
  const auto has_work = [this] { return !waiting_.empty(); };
  if (!(give_up_when_idle ? arrived_.wait_for(lock, stop, options_.idle_time, has_work)
                          : arrived_.wait(lock, stop, has_work))) {
    return std::nullopt;
  }
  ++running_;
  const auto unserved = first_unserved();
  Job job = take(unserved != waiting_.end() ? unserved : waiting_.begin());
  served_.insert(job.tenant);
  return job;
}

std::deque<ExtractionQueue::Job>::iterator ExtractionQueue::first_unserved() {
  return std::ranges::find_if(waiting_, [this](const Job& job) { return !served_.contains(job.tenant); });
}

std::deque<ExtractionQueue::Job>::iterator ExtractionQueue::least_wanted() {
  const auto lacks_token = [](const Job& job) { return !job.tenant.empty(); };
  const auto without_token = std::ranges::count_if(waiting_, lacks_token);
  size_t pictures = waiting_.size();
  size_t bytes = waiting_bytes_;
  // A lone one waits beyond the bounds, or a bulk publisher would shut out all searches.
  if (without_token == 1) {
    --pictures;
    bytes -= std::ranges::find_if(waiting_, lacks_token)->picture.size();
  }
  const bool are_too_many = pictures > options_.max_waiting_pictures;
  auto chosen = waiting_.end();
  if (!are_too_many && (pictures <= 1 || bytes <= options_.max_waiting_bytes)) {
    return chosen;
  }
  std::map<std::string_view, size_t> held;
  for (auto job = waiting_.begin(); job != waiting_.end(); ++job) {
    if (lacks_token(*job) == (without_token > 1)) {
      held[job->tenant] += are_too_many ? 1 : job->picture.size();
      chosen = chosen == waiting_.end() || held[job->tenant] >= held[chosen->tenant] ? job : chosen;
    }
  }
  return chosen;
}

bool ExtractionQueue::gives_way(std::optional<std::string>& tenant) {
  const std::scoped_lock lock(mutex_);
  const auto unserved = first_unserved();
  if (tenant && !tenant->empty() && served_.count(*tenant) > 1 && unserved != waiting_.end() &&
      std::chrono::steady_clock::now() >= unserved->deadline - options_.longest_wait + options_.wait_for_a_turn) {
    served_.extract(*std::exchange(tenant, std::nullopt));
  }
  return !tenant;
}

ExtractionQueue::Job ExtractionQueue::take(const std::deque<Job>::iterator& waiting) {
  Job job = std::move(*waiting);
  waiting_.erase(waiting);
  waiting_bytes_ -= job.picture.size();
  return job;
}

void ExtractionQueue::refuse_overdue(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested() && arrived_.wait(lock, stop, [this] { return !waiting_.empty(); })) {
    const auto oldest = std::ranges::min_element(waiting_, {}, &Job::deadline);
    if (const auto deadline = oldest->deadline; std::chrono::steady_clock::now() < deadline) {
      arrived_.wait_until(lock, stop, deadline, [] { return false; });
      continue;
    }
    const Job overdue = take(oldest);
    lock.unlock();
    overdue.done(crowded());
    lock.lock();
  }
}

void ExtractionQueue::work(const std::stop_token& stop) {
  std::optional<std::string> tenant;
  ExtractorOptions options = options_.extractor;
  options.must_give_way = [&] { return gives_way(tenant); };
  std::optional<Extractor> extractor;
  while (!stop.stop_requested()) {
    std::optional<Job> job = dequeue(stop, extractor.has_value());
    if (!job) {
      extractor.reset();
      continue;
    }
    if (!extractor) {
      extractor.emplace(options);
    }
    tenant = job->tenant;
    vision::Extraction extraction = extractor->extract(job->picture, job->reading);
    if (const std::scoped_lock lock(mutex_); tenant) {
      served_.extract(*tenant);
    }
    --running_;
    job->done(std::move(extraction));
  }
}

}  // namespace mosaic::app
