#include "tools/load/seed_vocabulary.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <span>
#include <vector>

#include "dht/config.h"

namespace mosaic::tools::load {
namespace {

// Peers only estimate their limit, again and again, so a word that starts just under it would soon be split.
constexpr double kShareOfLimit = 0.8;
// Few enough words for some order of them to suit the ring, and enough for there to be many orders.
constexpr size_t kFamily = 8;
constexpr size_t kOrdersTried = 2000;

// How many postings lie near each place on the ring. A founding deals each team one stretch of it, and has to move
// ranges wherever words crowd. With under two words for each team, chance alone would crowd a fifth of them.
class Crowding {
 public:
  explicit Crowding(size_t teams) : near_(std::max<size_t>(teams, 1) * kPlacesForEachTeam) {}

  double at(index::Word word) const { return near_[place_of(word)]; }

  // A place counts as much as it is likely to share the word's team.
  void add(index::Word word, size_t postings) {
    for (ptrdiff_t away = 1 - kPlacesForEachTeam; away < kPlacesForEachTeam; ++away) {
      near_[(place_of(word) + near_.size() + away) % near_.size()] +=
          static_cast<double>(postings) * static_cast<double>(kPlacesForEachTeam - std::abs(away));
    }
  }

 private:
  static constexpr ptrdiff_t kPlacesForEachTeam = 8;

  size_t place_of(index::Word word) const { return ((static_cast<uint64_t>(word) >> 32) * near_.size()) >> 32; }

  std::vector<double> near_;
};

class SeedTrainer {
 public:
  SeedTrainer(const SeedOptions& options, size_t postings)
      : limits_(options.limits_for(postings)), crowding_(options.peers / dht::kHolders) {
    limits_.lasting_postings *= options.split_at ? 1 : kShareOfLimit;
  }

  // REQUIRES: `codes` are in random order.
  void divide(index::Word word, std::vector<vision::Code> codes) {
    if (!is_long(codes)) {
      return;
    }
    const size_t fanout = fanout_for(codes.size());
    const auto sample = std::span(codes).first(std::min(codes.size(), index::sample_size_for(fanout)));
    index::Plan plan = index::plan_for_length(word, codes.size(), fanout, sample, 1);
    if (plan.rule() != index::Rule::split) {
      return;
    }
    Parts parts(plan.fanout());
    for (const vision::Code& code : std::exchange(codes, {})) {
      parts[plan.centres().nearest(code).index].push_back(code);
    }
    if (limits_.has_teams) {
      spread_over_teams(plan, parts);
    }
    vocabulary_.add(plan);
    for (size_t part = 0; part < parts.size(); ++part) {
      divide(plan.successor(part), std::move(parts[part]));
    }
  }

  index::Vocabulary vocabulary() && { return std::move(vocabulary_); }

 private:
  using Parts = std::vector<std::vector<vision::Code>>;

  bool is_long(std::span<const vision::Code> codes) const {
    return static_cast<double>(codes.size()) >= limits_.lasting_postings;
  }

  size_t fanout_for(size_t length) const {
    const size_t fanout = index::fanout_for(length, limits_);
    return limits_.has_teams && fanout >= 2 * kFamily ? fanout / kFamily : fanout;
  }

  // The successors' keys follow from the order of the centres, so this looks for an order that crowds them little.
  void spread_over_teams(index::Plan& plan, Parts& parts) {
    std::vector<size_t> order(parts.size());
    std::iota(order.begin(), order.end(), 0);
    const auto reordered = [&] {
      std::vector<vision::Code> centres(order.size());
      std::ranges::transform(order, centres.begin(), [&](size_t part) { return plan.centres()[part]; });
      return index::Plan::split(plan.word(), vision::Centres(std::move(centres)), plan.cause(), plan.postings());
    };
    const auto staying = [&](size_t place) { return is_long(parts[order[place]]) ? 0 : parts[order[place]].size(); };

    std::pair<double, std::vector<size_t>> best{INFINITY, order};
    for (size_t tried = 0; tried < kOrdersTried && best.first > 0; ++tried) {
      std::ranges::shuffle(order, random_);
      const index::Plan candidate = reordered();
      double cost = 0;
      for (size_t place = 0; place < order.size(); ++place) {
        cost += static_cast<double>(staying(place)) * std::pow(crowding_.at(candidate.successor(place)), 2);
      }
      if (cost < best.first) {
        best = {cost, order};
      }
    }

    order = best.second;
    plan = reordered();
    Parts in_order(parts.size());
    for (size_t place = 0; place < order.size(); ++place) {
      crowding_.add(plan.successor(place), staying(place));
      in_order[place] = std::move(parts[order[place]]);
    }
    parts = std::move(in_order);
  }

  index::Limits limits_;
  Crowding crowding_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc51-cpp,cert-msc32-c): the same codes give the same seed
  index::Vocabulary vocabulary_;
};

}  // namespace

index::Limits SeedOptions::limits_for(size_t postings) const {
  const double mean = static_cast<double>(dht::kHolders * postings) / static_cast<double>(peers);
  index::Limits limits = index::Limits::from({.postings = mean}, {}, peers, {.split_at = split_at});
  limits.lasting_postings = std::max(limits.lasting_postings, kLeastSplit);
  return limits;
}

index::Vocabulary train_seed_vocabulary(std::vector<vision::Code> codes, const SeedOptions& options) {
  std::ranges::shuffle(codes, std::mt19937_64(codes.size()));
  SeedTrainer trainer(options, codes.size());
  trainer.divide(index::kFirstWord, std::move(codes));
  return std::move(trainer).vocabulary();
}

index::Vocabulary train_seed_vocabulary(const Corpus& corpus, const SeedOptions& options) {
  std::vector<vision::Code> codes;
  for (uint64_t number = 0; number < corpus.preloaded(); ++number) {
    std::ranges::transform(corpus.image(number).descriptors, std::back_inserter(codes), &vision::encode);
  }
  return train_seed_vocabulary(std::move(codes), options);
}

}  // namespace mosaic::tools::load
