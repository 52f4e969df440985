#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <span>

#include "runtime/clock.h"
#include "runtime/network.h"

namespace mosaic::transport {

// The latest figure from each of the last few peers that gave one.
template <typename Figure>
class LatestFigures {
 public:
  void add(Address peer, Figure figure, Time now) {
    const auto replaced = std::ranges::find(samples_, peer, &Sample::peer);
    if (replaced != samples_.end() || samples_.size() == samples_.capacity()) {
      samples_.erase(replaced != samples_.end() ? replaced : samples_.begin());
    }
    samples_.push_back({peer, figure, now});
  }

  size_t size() const { return samples_.size(); }
  size_t count_since(Time since) const {
    return std::ranges::count_if(samples_, [since](const Sample& sample) { return sample.taken >= since; });
  }
  Time last_taken() const { return samples_.empty() ? Time::min() : samples_.back().taken; }

  Figure highest_of_last(size_t count) const {
    Figure highest{};
    for (const Sample& sample : std::span(samples_.data(), samples_.size()).last(std::min(count, samples_.size()))) {
      highest = std::max(highest, sample.figure);
    }
    return highest;
  }

  // What more than half of so many peers have reached since then. Those that have said nothing count as zero.
  Figure reached_by_most(size_t peers, Time since) const {
    boost::container::static_vector<Figure, kPeers> figures;
    for (const Sample& sample : samples_) {
      if (sample.taken >= since) {
        figures.push_back(sample.figure);
      }
    }
    std::ranges::sort(figures, std::greater());
    return peers / 2 < figures.size() ? figures[peers / 2] : Figure{};
  }

 private:
  static constexpr size_t kPeers = 7;

  struct Sample {
    Address peer;
    Figure figure;
    Time taken;
  };

  boost::container::static_vector<Sample, kPeers> samples_;
};

}  // namespace mosaic::transport
