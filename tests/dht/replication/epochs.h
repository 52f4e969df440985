#pragma once

#include <functional>

#include "dht/placement/config_draft.h"
#include "runtime/simulated/world.h"

namespace mosaic::dht::testing {

// One range's epochs, without a network.
class Epochs {
 public:
  Epochs(std::string_view regions, size_t machines_in_each, size_t percent_part_time = 0) {
    for (const char region : regions) {
      const auto number = static_cast<uint32_t>(candidates_.size() + 1);
      const auto machine =
          static_cast<uint32_t>((1000 * size_t{static_cast<uint8_t>(region)}) + random_.below(machines_in_each));
      candidates_.push_back(
          {{PeerId{number}, Incarnation{number}, {number, 1}, machine, static_cast<uint32_t>(region)}});
      candidates_.back().peer.is_part_time = percent_part_time > 0 && random_.below(100) < percent_part_time;
    }
    config = ConfigDraft::found({}, candidates_, {kVoters, kRegionsToSpareOne});
  }

  // False if nothing changes.
  bool decide(const std::function<void(ConfigDraft&)>& change) {
    std::ranges::shuffle(candidates_, random_);
    ConfigDraft draft(config, {kVoters, kRegionsToSpareOne});
    change(draft);
    if (draft.lacks_members()) {
      draft.recruit(candidates_);
    }
    const std::optional<Config> next = draft.finish();
    config = next.value_or(config);
    return next.has_value();
  }

  void change_anything(ConfigDraft& draft) {
    const size_t member = random_.below(config.members.size());
    if (config.members[member].retiring) {
      draft.release(member);
    } else if (config.members[member].role == Role::filling) {
      draft.promote(member);
    } else if (random_.below(3) == 0) {
      draft.dismiss(member, ConfigDraft::Absence::lasting);
    } else if (config.count(Role::serving) == draft.staying_holders() && !draft.any_filling()) {
      const std::vector<PeerInfo> team = {candidates_[0].peer, candidates_[1].peer, candidates_[2].peer,
                                          candidates_[3].peer};
      if (random_.below(4) == 0) {
        draft.set_extra_holders(random_.below(2) * 3);
      } else if (Landscape().spread_of(team).steady == kSteadyHolders) {  // The balancer wishes for no other.
        draft.hand_over(team);
      }
    }
  }

  // Rules that pull different ways must not hand a vote back and forth.
  bool comes_to_rest() {
    for (size_t epochs = 0; epochs <= kVoters; ++epochs) {
      if (!decide([](ConfigDraft& /*unchanged*/) {})) {
        return true;
      }
    }
    return false;
  }

  Config config;

 private:
  simulated::SeededRandom random_{1};
  std::vector<Candidate> candidates_;
};

}  // namespace mosaic::dht::testing
