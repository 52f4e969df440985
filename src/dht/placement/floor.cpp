#include "dht/placement/floor.h"

#include <algorithm>
#include <set>
#include <utility>

#include "dht/common_wire.h"
#include "dht/directory/address_book.h"
#include "dht/placement/shape.h"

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

std::pair<PeerId, PeerId> pair_of(PeerId one, PeerId other) { return std::minmax(one, other); }

bool have_met(const SteadyPeers& known, PeerId one, PeerId other) {
  return one != other && std::ranges::count(known.never_together, pair_of(one, other)) == 0;
}

bool three_have_met(const SteadyPeers& known) {
  static_assert(kMachinesToSpareOne == 3);
  for (const PeerId first : known.ids) {
    for (const PeerId second : known.ids) {
      const auto has_met_both = [&](PeerId id) { return have_met(known, id, first) && have_met(known, id, second); };
      if (have_met(known, first, second) && std::ranges::any_of(known.ids, has_met_both)) {
        return true;
      }
    }
  }
  return false;
}

size_t count_among(const std::vector<PeerId>& ids, const std::pair<PeerId, PeerId>& pair) {
  return std::ranges::count(ids, pair.first) + std::ranges::count(ids, pair.second);
}

}  // namespace

bool earn_a_floor(const std::vector<PeerInfo>& together) {
  return one_for_each_steady_machine(together).size() >= kMachinesToSpareOne;
}

SteadyPeers SteadyPeers::of_founders(const std::vector<PeerInfo>& roster) {
  std::vector<PeerInfo> listed = one_for_each_steady_machine(roster);
  listed.resize(std::min(listed.size(), kMostSteadyPeers));
  return FloorEvidence().updated({}, listed);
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

SteadyPeers FloorEvidence::steady_peers(const Config& current, const std::vector<PeerInfo>& present) const {
  std::vector<PeerInfo> counted = present;
  if (current.predates_floor) {
    std::ranges::copy(absentees(current, present), std::back_inserter(counted));
  }
  return allows_one_machine_ ? SteadyPeers() : updated(SteadyPeers::of(current), counted);
}

// As a rule only those count that answer together, because a machine may come back from a reboot under another label.
// And only a peer's own word takes its machine off the list, because silence may be a partition.
SteadyPeers FloorEvidence::updated(SteadyPeers known, const std::vector<PeerInfo>& present) const {
  const auto says_part_time = [&](PeerId id) {
    const auto run = std::ranges::find(present, id, &PeerInfo::id);
    const PeerRow* row = row_of(id);
    return run != present.end() ? run->is_part_time : row != nullptr && row->alive() && row->is_part_time();
  };
  if (std::ranges::count(known.ids, kFurtherMachines) > 0) {
    return known;
  }
  add_machines(census_, known);
  std::erase_if(known.ids, says_part_time);
  add_machines(present, known);
  if (const size_t running = peers_ == nullptr ? 0 : peers_->steady_machine_count();
      known.ids.size() >= kVoters && std::max(known.ids.size(), running) >= kMostSteadyPeers) {
    known.ids.resize(kVoters);
    known.ids.back() = kFurtherMachines;
  }
  // A long list would have too many pairs, so all of its machines are taken to have met.
  std::erase_if(known.never_together,
                [&](const auto& pair) { return known.ids.size() >= kVoters || count_among(known.ids, pair) < 2; });
  std::ranges::sort(known.never_together);
  return three_have_met(known) ? known : SteadyPeers();
}

void FloorEvidence::add_machines(const std::vector<PeerInfo>& together, SteadyPeers& known) const {
  if (!earn_a_floor(together)) {
    return;
  }
  std::vector<PeerId> met;
  for (const PeerInfo& run : one_for_each_steady_machine(together)) {
    met.push_back(add_machine(run, together, known));
  }
  std::erase_if(known.never_together, [&](const auto& pair) { return count_among(met, pair) >= 2; });
}

PeerId FloorEvidence::add_machine(const PeerInfo& run, const std::vector<PeerInfo>& together,
                                  SteadyPeers& known) const {
  const auto is_running = [&](PeerId id) {
    const PeerRow* row = row_of(id);
    return includes(together, id) || (row != nullptr && row->alive());
  };
  std::vector<PeerId> mates;
  std::vector<PeerId> others;
  std::ranges::partition_copy(known.ids, std::back_inserter(mates), std::back_inserter(others), [&](PeerId id) {
    const auto answer = std::ranges::find(together, id, &PeerInfo::id);
    const PeerRow* row = row_of(id);
    return answer != together.end() ? answer->machine == run.machine
                                    : row != nullptr && row->info.machine == run.machine;
  });
  // A listed peer keeps its place while it runs, so that the list seldom changes.
  const auto kept = std::ranges::find_if(mates, is_running);
  const PeerId chosen = kept != mates.end() ? *kept : run.id;

  // It has met whoever its machine has met. A new machine has met those that run now.
  std::erase_if(others, [&](PeerId other) {
    return mates.empty() ? is_running(other)
                         : std::ranges::any_of(mates, [&](PeerId mate) { return have_met(known, mate, other); });
  });
  std::erase_if(known.never_together, [&](const auto& pair) { return count_among(mates, pair) > 0; });
  for (const PeerId stranger : others) {
    known.never_together.push_back(pair_of(chosen, stranger));
  }

  std::erase_if(known.ids, [&](PeerId id) { return id != chosen && std::ranges::count(mates, id) > 0; });
  if (kept == mates.end() && known.ids.size() < kMostSteadyPeers) {
    known.ids.push_back(chosen);
  }
  return chosen;
}

}  // namespace mosaic::dht
