#pragma once

#include <deque>
#include <map>
#include <string_view>
#include <vector>

#include "runtime/runtime.h"

namespace mosaic::dht {

// The peers that this one has caught saying what is not so. It tells only its operator, since a liar could turn any
// verdict that spreads against the honest.
class FalseWords {
 public:
  explicit FalseWords(Runtime& runtime) : runtime_(runtime) {}

  // `what` continues "The peer at ADDRESS".
  void note(Address peer, std::string_view what);
  // Those that have been caught several times within the last hour.
  std::vector<Address> repeaters() const;

 private:
  Runtime& runtime_;
  // The last few times of each.
  std::map<Address, std::deque<Time>> caught_at_;
  Time next_warning_ = Time::min();
};

}  // namespace mosaic::dht
