// Fits a search's lookups into few datagrams. A datagram costs ten to forty times as much as a further lookup inside
// it. See journal/packing.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "index/vocabulary/word.h"

namespace mosaic::search {

// So many questions fit one datagram on any path, and so do their first answers.
inline constexpr size_t kLookupsInDatagram = 8;

struct PlannedLookup {
  enum class Role : uint8_t {
    // It is made whatever it is worth.
    certain,
    // It is made, unless spare ones that promise as much take fewer datagrams.
    wanted,
    spare,
  };

  index::Word word{};
  // Its chance to find an original, give or take a factor.
  float worth = 0;
  // Of its descriptor in the query.
  uint16_t position = 0;
  Role role = Role::spare;
};

// The certain lookups come first, and then the others, worthiest first.
using LookupPlan = std::vector<PlannedLookup>;

// Equal for words that one message can ask.
using TeamOf = std::function<uint64_t(index::Word)>;

// For each lookup, whether it is in the `count` worthiest datagrams, if no two words can share one.
std::vector<bool> in_worthiest_datagrams(std::span<const PlannedLookup> lookups, size_t count);

// Leaves the lookups of few datagrams. They promise at least as much as the certain and wanted ones together, and ask
// every descriptor that the plan has. So teams change what a search costs, but not what it prunes.
void pack_by_team(LookupPlan& plan, const TeamOf& team_of);

}  // namespace mosaic::search
