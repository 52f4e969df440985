#pragma once

#include <map>
#include <vector>

#include "dht/config.h"

namespace mosaic::dht {

// What a range's members have said that bears on its floor. See Config::needs_two_machines.
class FloorEvidence {
 public:
  void hear(const wire::SurveyReply& reply);
  // Config::steady_peers for the epoch after `current`. `present` are the runs that have answered for it.
  std::vector<PeerId> steady_peers(const Config& current, const std::vector<PeerInfo>& present) const;

 private:
  // Peers that the network has had and that are not `present`, each labelled with the machine that it may be on.
  std::vector<PeerInfo> absentees(const Config& current, const std::vector<PeerInfo>& present) const;

  bool allows_one_machine_ = false;
  // Some member remembers as many addresses as it can.
  bool may_have_forgotten_ = false;
  std::map<Address, PeerInfo> remembered_;
};

}  // namespace mosaic::dht
