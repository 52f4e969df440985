#include "index/postings/traffic_meter.h"

#include <algorithm>
#include <utility>

namespace mosaic::index {
namespace {

constexpr double kSmoothingSeconds = 10;
constexpr double kLatelySeconds = 2;
constexpr double kShortestSeconds = 0.02;
constexpr double kQuietPerSecond = 0.05;
constexpr size_t kSampleSize = 1024;
// At full size a hot word draws only a few lookups a second at each holder.
constexpr size_t kLeastSampleSize = 128;
// Lookups for words that do not exist must not fill the memory.
constexpr size_t kMaxWords = 65'536;

}  // namespace

void TrafficMeter::count(Word word, const vision::Code& code) {
  if (words_.size() >= kMaxWords && !words_.contains(word)) {
    return;
  }
  Traffic& traffic = words_[word];
  if (++traffic.since_update >= surge_ && surge_seen_) {
    surge_seen_->set();
  }
  if (traffic.is_sampled) {
    traffic.sample.resize(std::min<size_t>(traffic.sampled + 1, kSampleSize));
    traffic.sample[traffic.sampled++ % kSampleSize] = code;
  }
}

void TrafficMeter::update(Time now) {
  const double seconds = std::chrono::duration<double>(now - std::exchange(updated_, now)).count();
  for (auto& [word, traffic] : words_) {
    const auto counted = static_cast<double>(std::exchange(traffic.since_update, 0));
    traffic.per_second = (traffic.per_second * kSmoothingSeconds + counted) / (kSmoothingSeconds + seconds);
    traffic.is_surging = counted >= static_cast<double>(surge_);
    const bool is_noisy = std::max(counted, traffic.per_second_lately * seconds) < kLeastSampleSize;
    const double memory = is_noisy ? kLatelySeconds : kShortestSeconds;
    traffic.per_second_lately = (traffic.per_second_lately * memory + counted) / (memory + seconds);
  }
  std::erase_if(words_, [](const auto& word) { return word.second.per_second < kQuietPerSecond; });
}

void TrafficMeter::watch_for_surge(uint64_t lookups, Promise<> seen) {
  surge_ = std::max<uint64_t>(lookups, kLeastSampleSize);
  surge_seen_ = std::move(seen);
}

double TrafficMeter::per_second(Word word) const {
  const auto found = words_.find(word);
  return found == words_.end() ? 0 : found->second.per_second;
}

double TrafficMeter::total_per_second() const {
  double total = 0;
  for (const auto& [word, traffic] : words_) {
    total += traffic.per_second;
  }
  return total;
}

bool TrafficMeter::has_sample(Word word) const {
  const auto found = words_.find(word);
  return found != words_.end() && found->second.sample.size() >=
                                      std::clamp(static_cast<size_t>(found->second.per_second_lately * kLatelySeconds),
                                                 kLeastSampleSize, kSampleSize);
}

std::vector<vision::Code> TrafficMeter::take_sample(Word word) {
  Traffic& traffic = words_[word];
  traffic.is_sampled = false;
  traffic.sampled = 0;
  return std::exchange(traffic.sample, {});
}

}  // namespace mosaic::index
