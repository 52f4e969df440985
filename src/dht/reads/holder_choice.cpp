#include "dht/reads/holder_choice.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "dht/config.h"
#include "dht/directory/peer_table.h"
#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr Duration kGonePenalty = 10s;
// A holder's worth is scaled by a number between this and twice this. Without it, the peers with the most ranges
// would draw far more than their share.
constexpr uint32_t kLeastLuck = 256;

// The slot of the entry that matches, or the empty one where it belongs.
template <typename Matches>
uint32_t& probe(std::vector<uint32_t>& slots, uint64_t value, Matches matches) {
  for (size_t index = hash64(bytes_of(value));; ++index) {
    uint32_t& slot = slots[index & (slots.size() - 1)];
    if (slot == HolderChoice::kNobody || matches(slot)) {
      return slot;
    }
  }
}

}  // namespace

void HolderChoice::choose(std::span<Wish> wishes) {
  candidates_.clear();
  options_.clear();
  groups_.clear();
  group_slots_.assign(std::bit_ceil(2 * wishes.size()), kNobody);
  for (const Wish& wish : wishes) {
    directory_.routes().rows().expect({static_cast<uint64_t>(wish.key), 0});
  }
  size_t holders = 0;
  for (Wish& wish : wishes) {
    const RouteRow* route = directory_.routes().find(wish.key);
    wish.chosen = kNobody;
    if (route != nullptr) {
      if (wish.tried->epoch != route->epoch) {
        *wish.tried = {route->epoch, 0};
      }
      wish.chosen = group_for(*route, wish.tried->places);
      holders += groups_[wish.chosen].reads++ == 0 ? route->holder_count : 0;
    }
  }

  candidate_slots_.assign(std::bit_ceil(2 * holders), kNobody);
  for (Group& group : groups_) {
    list_options(group);
  }
  const PeerId self = directory_.self().id;
  // In a loop of their own, these waits for memory overlap.
  for (Candidate& candidate : candidates_) {
    candidate.expected += candidate.info.id == self ? 0us : latency_.expected(candidate.info) + lag_of(candidate.info);
  }
  for (Group& group : groups_) {
    keep_quickest(group);
  }
  const auto own = std::ranges::find(candidates_, self, [](const Candidate& candidate) { return candidate.info.id; });
  if (own != candidates_.end()) {
    take(own - candidates_.begin(), groups_);
  }
  for (Group& group : groups_) {
    decide(group);
  }

  for (Wish& wish : wishes) {
    if (wish.chosen != kNobody) {
      const Option option = groups_[wish.chosen].chosen;
      wish.chosen = option.candidate;
      wish.tried->last = option.candidate != kNobody ? uint64_t{1} << option.place : 0;
      wish.tried->places |= wish.tried->last;
    }
  }
}

uint32_t HolderChoice::group_for(const RouteRow& route, uint64_t tried) {
  uint32_t& slot = probe(group_slots_, static_cast<uint64_t>(route.first), [&](uint32_t index) {
    return groups_[index].route == &route && groups_[index].tried == tried;
  });
  if (slot == kNobody) {
    slot = groups_.size();
    groups_.push_back({&route, tried});
    for (const PeerId holder : directory_.routes().holders(route)) {
      directory_.peers().rows().expect({static_cast<uint64_t>(holder), 0});
    }
  }
  return slot;
}

uint32_t HolderChoice::candidate_for(PeerId id) {
  uint32_t& slot = probe(candidate_slots_, static_cast<uint64_t>(id),
                         [&](uint32_t index) { return candidates_[index].info.id == id; });
  if (slot == kNobody) {
    if (const PeerRow* row = directory_.peers().find(id)) {
      const auto luck = static_cast<uint32_t>(static_cast<double>(kLeastLuck + random_.below(kLeastLuck)) *
                                              latency_.favour(row->info));
      slot = candidates_.size();
      candidates_.push_back(
          {.info = row->info, .expected = row->gone() || row->condition.slow ? kGonePenalty : 0us, .luck = luck});
    }
  }
  return slot;
}

// Readers that all took a grade at its word would move between two slow holders as a herd.
Duration HolderChoice::lag_of(const PeerInfo& holder) {
  const Duration lag = directory_.grades().lag_of(holder);
  return lag > 0us ? random_.jitter(lag) : 0us;
}

void HolderChoice::list_options(Group& group) {
  group.first_option = options_.size();
  const std::span<const PeerId> holders = directory_.routes().holders(*group.route);
  for (uint32_t place = 0; place < holders.size(); ++place) {
    const uint32_t candidate = (group.tried >> place & 1) == 0 ? candidate_for(holders[place]) : kNobody;
    if (candidate != kNobody) {
      options_.push_back({candidate, place});
      ++group.option_count;
    }
  }
}

void HolderChoice::keep_quickest(Group& group) {
  const std::span<Option> all = std::span(options_).subspan(group.first_option, group.option_count);
  if (all.empty()) {
    return;
  }
  const auto expected = [this](Option option) { return candidates_[option.candidate].expected; };
  const Duration quickest = expected(std::ranges::min(all, {}, expected));
  const auto slower = [&](Option option) { return expected(option) > quickest + (quickest / 4) + latency_.slack(); };
  group.option_count -= std::ranges::remove_if(all, slower).size();
  // Where peers share no other ranges, batching would give one holder of a hot range all its reads, and its team's.
  if (group.route->holder_count > kHolders && directory_.peer_count() >= kLeastPeersForTeams) {
    all.front() = all[random_.below(std::exchange(group.option_count, 1))];
  }
  for (const Option option : options(group)) {
    candidates_[option.candidate].open_reads += group.reads;
  }
}

std::span<const HolderChoice::Option> HolderChoice::options(const Group& group) const {
  return std::span(options_).subspan(group.first_option, group.option_count);
}

void HolderChoice::decide(Group& group) {
  if (group.chosen.candidate != kNobody || group.option_count == 0) {
    return;
  }
  const auto open_reads = [this](Option option) { return candidates_[option.candidate].open_reads; };
  std::array<Option, 2> best{};
  const auto last = std::ranges::partial_sort_copy(options(group), best, std::greater(), open_reads, open_reads).out;
  // A peer that stands in at a second team would draw all the reads of both, so among teams the runner-up sets the bar.
  const uint32_t most = open_reads(directory_.peer_count() >= kLeastPeersForTeams ? *std::prev(last) : best[0]);
  // Luck alone decides among those with nearly the most, or one with a range more than its team would draw half its
  // reads.
  const auto worth = [&](Option option) {
    return 3 * open_reads(option) >= 2 * most ? candidates_[option.candidate].luck : 0;
  };
  take(std::ranges::max(options(group), {}, worth).candidate, {&group, groups_.data() + groups_.size()});
}

// Gives the candidate every undecided group that it is an option for.
void HolderChoice::take(uint32_t candidate, std::span<Group> groups) {
  for (Group& group : groups) {
    if (candidates_[candidate].open_reads == 0) {
      return;
    }
    const std::span<const Option> offered = options(group);
    const auto option = std::ranges::find(offered, candidate, &Option::candidate);
    if (group.chosen.candidate == kNobody && option != offered.end()) {
      group.chosen = *option;
      for (const Option other : offered) {
        candidates_[other.candidate].open_reads -= group.reads;
      }
    }
  }
}

}  // namespace mosaic::dht
