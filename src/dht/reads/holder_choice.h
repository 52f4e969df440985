#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "dht/directory/directory.h"
#include "dht/directory/route_table.h"
#include "dht/reads/latency_model.h"

namespace mosaic::dht {

// The holders that a read has been sent to, as bits for their places in the route of one epoch.
struct TriedHolders {
  Epoch epoch = 0;
  uint64_t places = 0;
  uint64_t last = 0;
  // Those that gave Verdict::long_unable.
  uint64_t unable = 0;

  void take_back_last() { places &= ~last; }
};

// Shares reads out among their holders: the quickest ones, and of those the fewest.
class HolderChoice {
 public:
  struct Wish {
    Key key{};
    TriedHolders* tried = nullptr;
    // The result: an index for `peer`, or kNobody if there is no route or every holder has been tried.
    uint32_t chosen = 0;
  };
  static constexpr uint32_t kNobody = ~uint32_t{0};

  HolderChoice(const Directory& directory, LatencyModel& latency, Random& random)
      : directory_(directory), latency_(latency), random_(random) {}

  // Also marks the chosen holders as tried.
  void choose(std::span<Wish> wishes);
  // Of the last choice.
  const PeerInfo& peer(uint32_t index) const { return candidates_[index].info; }

 private:
  struct Candidate {
    PeerInfo info;
    Duration expected;
    // How many undecided reads it is among the quickest for.
    uint32_t open_reads = 0;
    uint32_t luck = 0;
  };
  struct Option {
    uint32_t candidate;
    uint32_t place;
  };
  // Reads with the same route and history, which go to the same holder.
  struct Group {
    const RouteRow* route;
    uint64_t tried;
    uint32_t reads = 0;
    uint32_t first_option = 0;
    uint32_t option_count = 0;
    Option chosen{kNobody, 0};
  };

  uint32_t group_for(const RouteRow& route, uint64_t tried);
  uint32_t candidate_for(PeerId id);
  Duration lag_of(const PeerInfo& holder);
  void list_options(Group& group);
  void keep_quickest(Group& group);
  std::span<const Option> options(const Group& group) const;
  void decide(Group& group);
  void take(uint32_t candidate, std::span<Group> groups);

  const Directory& directory_;
  LatencyModel& latency_;
  Random& random_;
  // All kept between choices for their capacity.
  std::vector<Candidate> candidates_;
  std::vector<Option> options_;
  std::vector<Group> groups_;
  // Open hash tables of indexes into `candidates_` and `groups_`.
  std::vector<uint32_t> candidate_slots_;
  std::vector<uint32_t> group_slots_;
};

}  // namespace mosaic::dht
