#include "search/query/muster.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mosaic::search {
namespace {

constexpr float kSizeStepsInOctave = 16;

struct Sum {
  void add(const Sum& more) {
    nearness += more.nearness;
    scale = std::max(scale, more.scale);
    size_steps += more.size_steps;
  }

  float nearness = 0;
  // The greatest.
  float scale = 0;
  // Over the mean of each roll.
  float size_steps = 0;
};

float promise_of(const Sum& sum, float rolls, Muster::Measure measure) {
  switch (measure) {
    case Muster::Measure::bare:
      // The greatest of a few ordinals falls short of the size.
      return sum.nearness / ((sum.scale + storage::Member::kScaleForRootOfOrdinal) * std::sqrt(1 + (2 / rolls)));
    case Muster::Measure::part:
      return sum.nearness * std::exp2(sum.size_steps / (rolls + 1) / kSizeStepsInOctave);
    default:
      return sum.nearness;
  }
}

}  // namespace

uint32_t Muster::index_of(dht::Key image) {
  const auto [found, is_new] = indexes_.try_emplace(image, entries_.size());
  const uint32_t index = found->second;
  if (is_new) {
    entries_.push_back({.image = image});
    if (storage::is_named(image)) {
      const uint32_t nameless = index_of(storage::first_key_with(storage::initials_of(image)));
      entries_[index].nameless = nameless;
      entries_[nameless].is_dropped = true;
    }
  }
  return index;
}

void Muster::add(size_t roll, std::span<const storage::Member> members) {
  if (members.empty()) {
    return;
  }
  rolls_.resize(std::max(rolls_.size(), roll + 1));
  std::vector<Showing>& showings = rolls_[roll];
  for (uint32_t place = 0; place < showings.size(); ++place) {
    entries_[showings[place].entry].last_roll = roll;
    entries_[showings[place].entry].last_place = place;
  }
  showings.reserve(showings.size() + members.size());
  for (const storage::Member& member : members) {
    const Showing showing{index_of(member.image), member.distance, member.scale};
    if (Entry& entry = entries_[showing.entry]; entry.last_roll != roll) {
      ++entry.rolls;
      entry.last_roll = roll;
      entry.last_place = showings.size();
      showings.push_back(showing);
    } else if (showing.distance < showings[entry.last_place].distance) {
      showings[entry.last_place] = showing;
    }
  }
}

std::vector<size_t> Muster::give_up_on_nameless(std::span<const storage::Initials> wanted) {
  std::vector<uint8_t> is_lacking(entries_.size());
  for (const storage::Initials initials : wanted) {
    const uint32_t index = indexes_.at(storage::first_key_with(initials));
    is_lacking[index] = std::exchange(entries_[index].is_dropped, true) ? 0 : 1;
  }
  std::vector<std::vector<uint32_t>> offers(rolls_.size());
  for (size_t roll = 0; roll < rolls_.size(); ++roll) {
    for (const Showing& showing : rolls_[roll]) {
      if (is_lacking[showing.entry] != 0) {
        offers[roll].push_back(showing.entry);
      }
    }
  }
  std::vector<size_t> chosen;
  for (;;) {
    const auto best = std::ranges::max_element(offers, {}, &std::vector<uint32_t>::size);
    if (best == offers.end() || best->empty()) {
      return chosen;
    }
    chosen.push_back(best - offers.begin());
    for (const uint32_t index : *best) {
      is_lacking[index] = 0;
    }
    for (std::vector<uint32_t>& offer : offers) {
      std::erase_if(offer, [&](uint32_t index) { return is_lacking[index] == 0; });
    }
  }
}

size_t Muster::longest() const {
  return rolls_.empty() ? 0 : std::ranges::max_element(rolls_, {}, &std::vector<Showing>::size)->size();
}

std::vector<Muster::Ranked> Muster::rank(Measure measure, std::span<const float> weights, size_t least_rolls) const {
  std::vector<Sum> sums(entries_.size());
  for (size_t roll = 0; roll < rolls_.size(); ++roll) {
    float usual_scale = 0;
    for (const Showing& showing : measure == Measure::part ? rolls_[roll] : std::span<const Showing>()) {
      usual_scale += static_cast<float>(showing.scale) / static_cast<float>(rolls_[roll].size());
    }
    for (const Showing& showing : rolls_[roll]) {
      const float nearness = 1 - (static_cast<float>(showing.distance) * (1.0F / storage::kWidestRoll));
      const auto scale = static_cast<float>(showing.scale);
      sums[showing.entry].add(
          {weights[roll] * nearness * (measure == Measure::bare ? nearness : 1), scale, scale - usual_scale});
    }
  }
  std::vector<Ranked> ranking;
  for (size_t i = 0; i < entries_.size(); ++i) {
    const Entry& entry = entries_[i];
    uint32_t rolls = entry.rolls;
    if (entry.nameless != kNone) {
      rolls += entries_[entry.nameless].rolls;
      sums[i].add(sums[entry.nameless]);
    }
    if (!entry.is_dropped && rolls >= least_rolls) {
      ranking.push_back({promise_of(sums[i], static_cast<float>(rolls), measure), entry.image});
    }
  }
  return ranking;
}

}  // namespace mosaic::search
