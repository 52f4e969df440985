#include "dht/placement/floor.h"

#include <algorithm>
#include <set>
#include <utility>

#include "dht/common_wire.h"
#include "dht/directory/address_book.h"

namespace mosaic::dht {
namespace {

// A peer that is started late leaves an unused address on a host that is up, which proves no other machine.
bool surely_has_had_two_machines(const std::vector<PeerInfo>& present, const std::vector<PeerInfo>& absent) {
  std::set<uint32_t> machines;
  std::set<uint32_t> hosts;
  for (const PeerInfo& run : present) {
    hosts.insert(run.address.host);
    if (!run.is_part_time) {
      machines.insert(run.machine);
    }
  }
  for (const PeerInfo& peer : absent) {
    if (peer.incarnation != Incarnation::unknown || !hosts.contains(peer.address.host)) {
      machines.insert(peer.machine);
    }
  }
  return machines.size() > 1;
}

}  // namespace

void FloorEvidence::hear(const wire::SurveyReply& reply) {
  allows_one_machine_ |= reply.allows_one_machine();
  may_have_forgotten_ |= std::cmp_greater_equal(reply.remembered_size(), kMaxRemembered);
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
    absent.push_back(
        peer.id != PeerId{} ? peer : PeerInfo{.id = PeerId{address.host}, .address = address, .machine = address.host});
  }
  // A large network keeps not even that. So if it has had two machines, it is taken to have had a third.
  if (may_have_forgotten_ && surely_has_had_two_machines(present, absent)) {
    absent.emplace_back();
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
