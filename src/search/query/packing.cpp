#include "search/query/packing.h"

#include <algorithm>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

namespace mosaic::search {
namespace {

using Role = PlannedLookup::Role;

struct Datagram {
  float worth = 0;
  bool is_certain = false;
  // Their places in the plan.
  boost::container::static_vector<uint32_t, kLookupsInDatagram> lookups;
};

// A receiver's worthiest lookups share its first datagram.
template <typename ReceiverOf>
std::vector<Datagram> fill_datagrams(std::span<const PlannedLookup> lookups, const ReceiverOf& receiver_of) {
  boost::unordered_flat_map<uint64_t, uint32_t> last_to(lookups.size());
  std::vector<Datagram> datagrams;
  datagrams.reserve(lookups.size());
  for (uint32_t place = 0; const PlannedLookup& lookup : lookups) {
    const auto [last, is_first] = last_to.try_emplace(receiver_of(lookup.word));
    if (is_first || datagrams[last->second].lookups.size() == kLookupsInDatagram) {
      last->second = datagrams.size();
      datagrams.emplace_back();
    }
    Datagram& datagram = datagrams[last->second];
    datagram.worth += lookup.worth;
    datagram.is_certain |= lookup.role == Role::certain;
    datagram.lookups.push_back(place++);
  }
  return datagrams;
}

// The places of those that are not certain.
std::vector<uint32_t> least_worthy_first(std::span<const Datagram> datagrams) {
  // Floats that are not negative compare as their bits do.
  std::vector<uint64_t> ranks;
  ranks.reserve(datagrams.size());
  for (uint32_t place = 0; place < datagrams.size(); ++place) {
    if (!datagrams[place].is_certain) {
      ranks.push_back((uint64_t{std::bit_cast<uint32_t>(datagrams[place].worth)} << 32) | place);
    }
  }
  boost::sort::pdqsort_branchless(ranks.begin(), ranks.end());
  return {ranks.begin(), ranks.end()};
}

}  // namespace

std::vector<bool> in_worthiest_datagrams(std::span<const PlannedLookup> lookups, size_t count) {
  const std::vector<Datagram> datagrams =
      fill_datagrams(lookups, [](index::Word word) { return static_cast<uint64_t>(word); });
  std::vector<uint32_t> left_out = least_worthy_first(datagrams);
  left_out.resize(std::min(left_out.size(), datagrams.size() - std::min(count, datagrams.size())));
  std::vector<bool> is_in(lookups.size(), true);
  for (const uint32_t datagram : left_out) {
    for (const uint32_t lookup : datagrams[datagram].lookups) {
      is_in[lookup] = false;
    }
  }
  return is_in;
}

void pack_by_team(LookupPlan& plan, const TeamOf& team_of) {
  float surplus = 0;
  for (const PlannedLookup& lookup : plan) {
    surplus += lookup.role == Role::spare ? lookup.worth : 0;
  }
  if (surplus == 0) {
    return;
  }
  std::vector<uint16_t> lookups_left(std::ranges::max(plan, {}, &PlannedLookup::position).position + 1);
  for (const PlannedLookup& lookup : plan) {
    ++lookups_left[lookup.position];
  }

  const std::vector<Datagram> datagrams = fill_datagrams(plan, team_of);
  std::vector<bool> is_dropped(plan.size());
  for (const uint32_t place : least_worthy_first(datagrams)) {
    const Datagram& datagram = datagrams[place];
    if (datagram.worth > surplus) {
      break;
    }
    bool is_needed = false;
    for (const uint32_t lookup : datagram.lookups) {
      is_needed |= --lookups_left[plan[lookup].position] == 0;
    }
    surplus -= is_needed ? 0 : datagram.worth;
    for (const uint32_t lookup : datagram.lookups) {
      lookups_left[plan[lookup].position] += is_needed ? 1 : 0;
      is_dropped[lookup] = !is_needed;
    }
  }
  size_t kept = 0;
  for (size_t place = 0; place < plan.size(); ++place) {
    plan[kept] = plan[place];
    kept += is_dropped[place] ? 0 : 1;
  }
  plan.resize(kept);
}

}  // namespace mosaic::search
