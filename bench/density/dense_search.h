// A whole search, with the product's plan, votes, shortlist and verdicts, whose lookups' answers are drawn from those
// that were measured in full lists.
#pragma once

#include <random>

#include "bench/density/full_lists.h"

namespace mosaic::bench {

// How the streamed strangers stand for a larger collection.
class Density {
 public:
  struct Assumptions {
    // The collection over the streamed strangers.
    double growth = 1;
    // See Falloff.
    double bend = 0.6;
    // Pairs fare alike if they are as far apart, instead of as far in proportion to their strangers.
    bool by_distance = false;
  };

  Density(std::span<const Outcome> outcomes, const Assumptions& assumptions);

  const Assumptions& assumptions() const { return assumptions_; }
  // The mean of all outcomes.
  double slope() const { return slope_; }
  const Outcome& without_truth(std::mt19937_64& random) const { return others_[random() % others_.size()]; }
  // That of a measured pair which is about as far apart. Null if none was so far.
  const Outcome* with_truth(double distance, double scale, std::mt19937_64& random) const;

 private:
  double farness(double distance, double scale) const { return assumptions_.by_distance ? distance : distance / scale; }

  Assumptions assumptions_;
  // By farness.
  std::vector<Outcome> pairs_;
  std::vector<Outcome> others_;
  double slope_ = 0;
};

// What is near each descriptor of one query.
struct Surroundings {
  std::span<const Neighbours> companions;
  std::span<const Neighbours> strangers;
  std::span<const Falloff> falloffs;
};

// Of one search, or sums over many.
struct SearchTally {
  double found = 0;
  double called_copy = 0;
  double false_copies = 0;
  double true_hits = 0;
  // It is among the results of the same search when a light copy of the query is published too.
  double found_beside_a_copy = 0;
  double words = 0;
  double lookups = 0;
  double signatures = 0;
  double records = 0;
};

// Without a density nothing is extrapolated: the lists are the streamed ones, and are scanned whole.
SearchTally search_for(const Setting& setting, const Copy& copy, const search::SearchOptions& options,
                       const Surroundings& surroundings, const Density* density);

}  // namespace mosaic::bench
