#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "index/vocabulary/word.h"
#include "runtime/clock.h"
#include "runtime/future.h"
#include "vision/code.h"

namespace mosaic::index {

// The lookups that this peer serves, by word.
class TrafficMeter {
 public:
  struct Traffic {
    // Smoothed over about ten seconds.
    double per_second = 0;
    // Over about two, or since the last update if that counts enough, so that it shows when a burst has ended.
    double per_second_lately = 0;
    bool is_surging = false;
    uint64_t since_update = 0;
    bool is_sampled = false;
    uint64_t sampled = 0;
    std::vector<vision::Code> sample;
  };

  explicit TrafficMeter(Time now) : updated_(now) {}

  void count(Word word, const vision::Code& code);
  // Brings the rates up to date, and forgets words that have gone quiet.
  void update(Time now);
  // So many lookups of one word between two updates are a surge, and fulfil the promise.
  void watch_for_surge(uint64_t lookups, Promise<> seen);

  double per_second(Word word) const;
  double total_per_second() const;
  const std::map<Word, Traffic>& words() const { return words_; }

  // Begins to keep the latest codes that the word is asked for, unless that has begun.
  void start_sample(Word word) { words_[word].is_sampled = true; }
  // Whether there are enough to train a split, which is the wider the hotter the word is.
  bool has_sample(Word word) const;
  // Also stops the sampling.
  std::vector<vision::Code> take_sample(Word word);

 private:
  std::map<Word, Traffic> words_;
  Time updated_;
  uint64_t surge_ = UINT64_MAX;
  std::optional<Promise<>> surge_seen_;
};

}  // namespace mosaic::index
