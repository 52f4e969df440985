#include "app/peer/reach_rules.h"

#include <algorithm>

namespace mosaic::app {

namespace {

constexpr int kPortBits = 16;
constexpr int kBitsOfNeighbours = 8;
constexpr size_t kRoundsToGiveUpData = 6;
constexpr Duration kTimeToGiveUpData = 30s;

}  // namespace

std::vector<Address> choose_strangers(Address self, const std::vector<Address>& candidates, size_t most) {
  std::vector<Address> chosen;
  const auto fill_up_to = [&](size_t count, int least_bits_apart) {
    for (const Address other : candidates) {
      if (chosen.size() < std::min(count, most) && (other.packed() ^ self.packed()) >> least_bits_apart != 0 &&
          std::ranges::count(chosen, other.host, &Address::host) == 0) {
        chosen.push_back(other);
      }
    }
  };
  fill_up_to(most, kPortBits + kBitsOfNeighbours);
  fill_up_to(2, kPortBits);
  fill_up_to(1, 0);
  return chosen;
}

void ReachJudge::add(const Round& round, Time now, bool is_in_network) {
  failures_ = round.fails() ? failures_ + 1 : 0;
  sound_failures_ = round.fails() && round.port_is_sound ? sound_failures_ + 1 : 0;
  if (sound_failures_ == 1) {
    first_sound_failure_ = now;
  }
  const bool is_proven = sound_failures_ >= kRoundsToGiveUpData && now - first_sound_failure_ >= kTimeToGiveUpData;
  if (round.passes()) {
    verdict_ = Verdict::reachable;
  } else if (is_in_network ? is_proven : has_doubts()) {
    verdict_ = Verdict::unreachable;
  }
}

}  // namespace mosaic::app
