// Whom to ask for knocks, and what their outcomes prove. journal/strangers-must-reach-a-holder.md
#pragma once

#include <vector>

#include "runtime/network.h"

namespace mosaic::app {

// Up to `most` of the candidates, on different hosts. Neighbours may be behind the same firewall, so they only make up
// two, and the peer's own host serves only if there is no other. Among equals the earlier wins.
std::vector<Address> choose_strangers(Address self, const std::vector<Address>& candidates, size_t most);

// Only helpers that report count. So a partition, which silences them, proves nothing.
class ReachJudge {
 public:
  enum class Verdict : uint8_t { none, reachable, unreachable };

  struct Round {
    size_t reached = 0;
    size_t missed = 0;
    // Meanwhile the port took other datagrams, without a queue. Otherwise the knocks may have been lost like any.
    bool port_is_sound = true;

    bool passes() const { return reached > 0 && reached >= missed; }
    bool fails() const { return missed > reached; }
  };

  // A peer that is in the network has data to give up, so it takes much more to find that one unreachable.
  void add(const Round& round, Time now, bool is_in_network);
  Verdict verdict() const { return verdict_; }
  // The latest round has failed, and the latest two, whatever the reason.
  bool is_failing() const { return failures_ >= 1; }
  bool has_doubts() const { return failures_ >= 2; }

 private:
  Verdict verdict_ = Verdict::none;
  // Both count the latest rounds in a row.
  size_t failures_ = 0;
  size_t sound_failures_ = 0;
  Time first_sound_failure_{};
};

}  // namespace mosaic::app
