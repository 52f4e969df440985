#pragma once

#include <map>
#include <vector>

#include "dht/config.h"
#include "dht/directory/peer_table.h"

namespace mosaic::dht {

inline constexpr size_t kMostSteadyPeers = kVoters;

// Whether these runs, which have answered together, are on three machines that stay up.
bool earn_a_floor(const std::vector<PeerInfo>& together);

// What a range's members and other peers have said that bears on its floor. See Config::needs_two_machines.
class FloorEvidence {
 public:
  FloorEvidence() = default;
  // `census` are runs from anywhere in the network that have just answered together. The table must outlive this.
  FloorEvidence(const PeerTable& peers, std::vector<PeerInfo> census) : peers_(&peers), census_(std::move(census)) {}

  void hear(const wire::SurveyReply& reply);
  // Config::steady_peers for the epoch after `current`. `present` are the runs that have answered for it.
  std::vector<PeerId> steady_peers(const Config& current, const std::vector<PeerInfo>& present) const;
  // The same for any list, whatever an operator allows.
  std::vector<PeerId> updated(std::vector<PeerId> known, const std::vector<PeerInfo>& present) const;

 private:
  const PeerRow* row_of(PeerId id) const { return peers_ == nullptr ? nullptr : peers_->find(id); }
  // If the runs earn a floor, `known` comes to have one peer for each of their machines.
  void add_machines(const std::vector<PeerInfo>& together, std::vector<PeerId>& known) const;
  // Peers that the network has had and that are not `present`, each labelled with the machine that it may be on.
  std::vector<PeerInfo> absentees(const Config& current, const std::vector<PeerInfo>& present) const;

  const PeerTable* peers_ = nullptr;
  std::vector<PeerInfo> census_;
  bool allows_one_machine_ = false;
  // Some member remembers as many addresses as it can.
  bool may_have_forgotten_ = false;
  std::map<Address, PeerInfo> remembered_;
};

}  // namespace mosaic::dht
