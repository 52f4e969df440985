#pragma once

#include <vector>

#include "dht/config.h"

namespace mosaic::dht {

// The whole ring, dealt out among a founding's peers evenly and always in the same way. It keeps only the teams, since
// the configurations of a large network's ranges would not fit a peer's memory.
class Deal {
 public:
  // REQUIRES: at least 3 peers.
  explicit Deal(std::vector<PeerInfo> roster);

  size_t team_count() const { return teams_.size(); }
  // With its witnesses.
  const std::vector<Member>& members_of(size_t team) const { return teams_[team].members; }
  // In ring order, within a team and from one team to the next.
  std::vector<Config> ranges_of(size_t team) const;

 private:
  size_t peer_count_;
  std::vector<Config> teams_;
};

}  // namespace mosaic::dht
