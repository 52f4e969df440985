#include "members/cuts.h"

#include <map>

#include "dht/config.h"

namespace mosaic::members {
namespace {

using Range = wire::Seats::Range;

bool works_without(const Range& range, const std::function<bool(uint64_t)>& is_lost) {
  const auto lost_copies = std::ranges::count_if(range.serving(), is_lost);
  const auto lost = lost_copies + std::ranges::count_if(range.others(), is_lost);
  // Some members may have no vote, so this stays well within a minority.
  const int bearable = std::cmp_less(range.serving_size() + range.others_size(), dht::kVoters) ? 1 : 2;
  return !range.unanimous() && lost <= bearable &&
         std::cmp_greater_equal(range.serving_size() - lost_copies, dht::kMinCopies);
}

}  // namespace

void cut_what_can_go(Bans& bans, std::span<const Range> ranges, const std::function<bool(dht::PeerId)>& is_down,
                     const std::set<dht::PeerId>& handing_in) {
  std::map<dht::PeerId, std::vector<const Range*>> seats;
  for (const Range& range : ranges) {
    for (const auto* members : {&range.serving(), &range.others()}) {
      for (const uint64_t member : *members) {
        seats[dht::PeerId{member}].push_back(&range);
      }
    }
  }
  std::set<dht::PeerId> cut;
  std::ranges::transform(bans.cut, std::inserter(cut, cut.end()), &Dismissed::peer);
  std::erase_if(bans.spared, [&](const Dismissed& holder) {
    const auto is_lost = [&](uint64_t member) {
      const dht::PeerId id{member};
      return id == holder.peer || cut.contains(id) || is_down(id);
    };
    if (handing_in.contains(holder.peer) ||
        !std::ranges::all_of(seats[holder.peer], [&](const Range* range) { return works_without(*range, is_lost); })) {
      return false;
    }
    cut.insert(holder.peer);
    bans.cut.insert(holder);
    return true;
  });
  std::erase_if(bans.cut, [&](const Dismissed& holder) { return seats[holder.peer].empty(); });
}

}  // namespace mosaic::members
