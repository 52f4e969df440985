#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>

namespace mosaic::dht {

// How many peers have each label, or are in each area.
class Headcount {
 public:
  using Groups = boost::unordered_flat_map<uint32_t, uint32_t>;

  void add(uint32_t group) {
    ++groups_[group];
    ++total_;
  }
  // REQUIRES: it was added.
  void remove(uint32_t group) {
    if (--groups_.at(group) == 0) {
      groups_.erase(group);
    }
    --total_;
  }

  size_t of(uint32_t group) const { return groups_.contains(group) ? groups_.at(group) : 0; }
  size_t total() const { return total_; }
  // None is empty. Their order is not the same in each run.
  const Groups& groups() const { return groups_; }

 private:
  Groups groups_;
  size_t total_ = 0;
};

}  // namespace mosaic::dht
