#include "dht/placement/floor.h"

#include <algorithm>
#include <set>

#include "dht/common_wire.h"

namespace mosaic::dht {

void FloorEvidence::hear(const wire::SurveyReply& reply) {
  allows_one_machine_ |= reply.allows_one_machine();
  for (const wire::Peer& told : reply.remembered()) {
    const PeerInfo peer = from_wire(told);
    if (PeerInfo& known = remembered_[peer.address]; known.id == PeerId{}) {
      known = peer;
    }
  }
}

std::vector<PeerInfo> FloorEvidence::absentees(const Config& current, const std::vector<PeerInfo>& present) const {
  // The stored labels can be compared only with each other.
  const auto is_up = [&](uint32_t stored_label) {
    return std::ranges::any_of(present, [&](const PeerInfo& run) {
      const std::optional<size_t> seat = current.seat_of(run);
      return seat && current.members[*seat].peer.machine == stored_label;
    });
  };
  std::vector<PeerInfo> absent;
  std::map<Address, PeerInfo> others = remembered_;
  for (const Member& member : current.members) {
    others.erase(member.peer.address);
    if (!is_up(member.peer.machine)) {
      absent.push_back(member.peer);
    }
  }
  for (const PeerInfo& run : present) {
    others.erase(run.address);
  }
  // A machine that has been off for long has left nothing but its address.
  for (const auto& [address, peer] : others) {
    absent.push_back(peer.id != PeerId{} ? peer : PeerInfo{.id = PeerId{address.host}, .machine = address.host});
  }
  return absent;
}

// As a rule only those count that answer together, because a machine may come back from a reboot under another label.
// And only a peer's own word takes it off the list, because silence may be a partition.
std::vector<PeerId> FloorEvidence::steady_peers(const Config& current, const std::vector<PeerInfo>& present) const {
  std::vector<PeerInfo> counted = present;
  if (current.predates_floor) {
    std::ranges::copy(absentees(current, present), std::back_inserter(counted));
  }
  std::vector<PeerId> known = current.steady_peers;
  std::vector<PeerId> found;
  std::set<uint32_t> machines;
  for (const PeerInfo& peer : counted) {
    if (peer.is_part_time) {
      std::erase(known, peer.id);
    } else if (machines.size() < kVoters && machines.insert(peer.machine).second) {
      found.push_back(peer.id);
    }
  }
  const std::vector<PeerId>& most = found.size() > known.size() ? found : known;
  return most.size() < kMachinesToSpareOne || allows_one_machine_ ? std::vector<PeerId>() : most;
}

}  // namespace mosaic::dht
