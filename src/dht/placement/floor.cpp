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

std::vector<PeerInfo> one_for_each_steady_machine(std::vector<PeerInfo> runs) {
  std::set<uint32_t> machines;
  std::erase_if(runs, [&](const PeerInfo& run) { return run.is_part_time || !machines.insert(run.machine).second; });
  return runs;
}

}  // namespace

bool earn_a_floor(const std::vector<PeerInfo>& together) {
  return one_for_each_steady_machine(together).size() >= kMachinesToSpareOne;
}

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

std::vector<PeerId> FloorEvidence::steady_peers(const Config& current, const std::vector<PeerInfo>& present) const {
  std::vector<PeerInfo> counted = present;
  if (current.predates_floor) {
    std::ranges::copy(absentees(current, present), std::back_inserter(counted));
  }
  return allows_one_machine_ ? std::vector<PeerId>() : updated(current.steady_peers, counted);
}

// As a rule only those count that answer together, because a machine may come back from a reboot under another label.
// And only a peer's own word takes its machine off the list, because silence may be a partition.
std::vector<PeerId> FloorEvidence::updated(std::vector<PeerId> known, const std::vector<PeerInfo>& present) const {
  const auto says_part_time = [&](PeerId id) {
    const auto run = std::ranges::find(present, id, &PeerInfo::id);
    const PeerRow* row = row_of(id);
    return run != present.end() ? run->is_part_time : row != nullptr && row->alive() && row->is_part_time();
  };
  add_machines(census_, known);
  std::erase_if(known, says_part_time);
  add_machines(present, known);
  return known.size() < kMachinesToSpareOne ? std::vector<PeerId>() : known;
}

void FloorEvidence::add_machines(const std::vector<PeerInfo>& together, std::vector<PeerId>& known) const {
  if (!earn_a_floor(together)) {
    return;
  }
  for (const PeerInfo& run : one_for_each_steady_machine(together)) {
    // A listed peer keeps its place while it runs, so that the list seldom changes.
    std::optional<PeerId> kept;
    std::erase_if(known, [&](PeerId id) {
      const auto answer = std::ranges::find(together, id, &PeerInfo::id);
      const bool has_answered = answer != together.end();
      const PeerRow* row = row_of(id);
      if (has_answered ? answer->machine != run.machine : row == nullptr || row->info.machine != run.machine) {
        return false;
      }
      if (!kept && (has_answered || row->alive())) {
        kept = id;
      }
      return kept != id;
    });
    if (!kept && known.size() < kMostSteadyPeers) {
      known.push_back(run.id);
    }
  }
}

}  // namespace mosaic::dht
