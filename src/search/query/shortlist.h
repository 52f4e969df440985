// Decides what a search does next: which candidates' records to read, and which lookups to ask for more hits. It
// spends little on a query that matches nothing, and goes on for as long as reading turns up copies.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "search/query/standing.h"
#include "search/query/votes.h"

namespace mosaic::search {

class Shortlist {
 public:
  // No candidate with fewer votes is ever read.
  static constexpr float kFaintVotes = 0.01F;
  // Keys are hashes, so hardly ever do more of so many fall in one slice than its answer holds.
  static constexpr size_t kWidestHits = storage::kMaxHits * storage::kSlices * 3 / 4;

  // For `reads_widely` see LookupBudget.
  Shortlist(size_t wanted_results, bool exhaustive, bool reads_widely = false)
      : wanted_results_(wanted_results), exhaustive_(exhaustive), reads_widely_(reads_widely) {}

  size_t wanted_results() const { return wanted_results_; }
  bool is_exhaustive() const { return exhaustive_; }
  Standing standing(dht::Key image) const;
  void set_standing(dht::Key image, Standing standing) { images_[image].standing = standing; }
  size_t count(Standing standing) const;
  size_t count_withheld() const { return count(Standing::removed) + count(Standing::excluded); }
  // The convincing images, and the withheld ones beyond those that may well be strangers.
  size_t count_possible_copies() const;

  // Takes one lookup's answer, and returns the images that it makes obvious enough to read before the others answer.
  std::vector<dht::Key> obvious_after(const Findings& found);
  // Marks the lookups that an overlay explains, and returns whether any is new.
  bool mark_overlays(std::span<Findings> findings) const;
  // `candidates` come best first.
  std::vector<dht::Key> worth_reading(std::span<const Candidate> candidates, std::span<const Findings> findings) const;
  // Images that lack votes, but may be copies that hide each other. They count as probed from then on.
  std::vector<dht::Key> take_probes(std::span<const Findings> findings, bool is_last_resort = false);
  bool has_probes_left() const;
  // Until then a probe may be dismissed by a sample, and its image stays unread.
  bool has_probe_paid() const { return tally_probes().have_paid(); }
  // Whether the reads under way all but surely fill the results.
  bool expects_enough(std::span<const Candidate> candidates) const {
    return expected_copies(candidates) >= wanted_results_;
  }
  bool has_enough() const { return count(Standing::convincing) >= wanted_results_; }
  // Takes the convincing images that are not among `copies`, which is sorted, for overlays. Returns whether there are
  // any.
  bool demote_all_but(std::span<const dht::Key> copies);
  // The positions of crowded lookups that the next round should ask for more hits.
  std::vector<size_t> worth_widening(std::span<const Findings> findings) const;
  // The crowded lookups that may hide a result if the search ends now.
  size_t count_cut_short(std::span<const Findings> findings) const;
  // How many hits a crowded lookup should ask for. More than storage::kMaxHits must be asked for in slices.
  uint16_t widened_hits(const Findings& found) const;

 private:
  struct Image {
    Standing standing = Standing::unread;
    uint8_t clear_hits = 0;
    bool is_probed = false;
    // It was probed without a sample.
    bool is_probed_whole = false;
  };

  struct ProbeTally {
    size_t earned() const;
    bool have_paid() const;

    size_t all = 0;
    size_t copies = 0;
    size_t withheld = 0;
    // Of those that were read whole.
    size_t strangers = 0;
  };

  // Every candidate with `likely_votes` is read, and `places` more that have `least_votes`.
  struct Reach {
    float likely_votes = 0;
    float least_votes = 0;
    size_t places = 0;
  };

  // The positions of lookups whose hits are taken up by copies, by images that cannot be returned, or by ones that are
  // being read, while results are still lacking: others may hide behind those hits.
  std::vector<size_t> crowded_lookups(std::span<const Findings> findings) const;
  // For the images that may become results, and for the reads of one round.
  size_t places() const;
  // How many further reads should fill the results, where most prove copies.
  size_t count_lacking() const;
  size_t places_for_withheld() const;
  ProbeTally tally_probes() const;
  size_t expected_copies(std::span<const Candidate> candidates) const;
  Reach reach(std::span<const Candidate> candidates, std::span<const Findings> findings) const;

  size_t wanted_results_;
  bool exhaustive_;
  bool reads_widely_;
  boost::unordered_flat_map<dht::Key, Image, std::hash<dht::Key>> images_;
  size_t obvious_ = 0;
};

}  // namespace mosaic::search
