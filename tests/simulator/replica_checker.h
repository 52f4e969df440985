#pragma once

#include <map>
#include <set>
#include <tuple>

#include "tests/simulator/checker.h"

namespace mosaic::simulator {

// Looks inside the peers for what would make a read wrong, without waiting for one to fall into the gap.
class ReplicaChecker {
 public:
  ReplicaChecker(Cluster& cluster, const std::deque<Image>& images, Checker& checker)
      : cluster_(cluster), images_(images), checker_(checker) {}

  // No epoch of a key is decided twice, no dropped holder's lease outlasts the fence, and whoever begins to answer for
  // a range has all its records.
  void check_ranges(Moment now);
  // Every peer whose answer for the image would be believed, even a paused one, has all its acknowledged writes.
  void check_image(const Image& image, Moment now);
  // At a restore, after which the epochs since the backup are decided anew.
  void forget_decisions() {
    decisions_.clear();
    told_ = {};
  }

 private:
  void record_decision(const Peer& peer, const dht::RangeStatus& status);
  // Whether it would answer, with a lease that ends after every time that is known to be told.
  bool is_believed(Peer& holder, dht::Key key);
  void check_lease(Peer& peer, const dht::RangeStatus& status);
  void check_record(Peer& peer, const Image& image, Moment now);

  Cluster& cluster_;
  const std::deque<Image>& images_;
  Checker& checker_;
  Duration told_{};
  std::map<dht::Epoch, std::vector<dht::RangeStatus>> decisions_;
  std::set<std::tuple<dht::Incarnation, dht::Range, dht::Epoch>> replicas_read_;
};

}  // namespace mosaic::simulator
