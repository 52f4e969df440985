// The many images that fill a query's lookups. Hits say which of them are nearest in a few places, and not which are
// the best copies. So a search that meets a crowd calls its roll, and reads those who promise most:
//
// 1. The first verdicts say which of the query's descriptors the crowd has, and how near.
// 2. Some of those lookups list every image that is as near.
// 3. If the rolls were too long to have names, further lookups list only the finalists, with theirs.
// 4. The best are read, and more of them while results are lacking.
//
// See journal/calling-the-roll.md.
#pragma once

#include <span>
#include <vector>

#include "search/query/kin.h"
#include "search/query/muster.h"
#include "search/query/shortlist.h"
#include "search/query/verdicts.h"

namespace mosaic::search {

class Crowd {
 public:
  struct Call {
    // Calls are numbered from zero.
    size_t number = 0;
    // In the findings.
    size_t position = 0;
    storage::RollCall roll;
  };

  // It has calls or images, or neither once the crowd needs no more.
  struct Step {
    std::vector<Call> calls;
    std::vector<dht::Key> to_read;
  };

  // All three must outlive this.
  Crowd(std::vector<Findings>& findings, const Shortlist& shortlist, const Verdicts& verdicts)
      : findings_(findings), shortlist_(shortlist), verdicts_(verdicts) {}

  // Takes each verdict, also of an image that cannot be returned.
  void note(const Verdicts::Compared& compared);
  // By all that is known now. It marks the lookups that it calls. REQUIRES: the last step has ended.
  Step next();
  // For a search that would end without a copy. It has calls if the kin tell of a crowd, and `next` then goes on.
  Step look_behind(const Kin& kin);
  // Takes one word's answer to a call.
  void add(size_t call, const storage::Roll& roll);

  size_t position_of(size_t call) const { return called_[call].position; }
  // It has read as many images in vain as a search may, and others were still to come.
  bool has_given_up() const { return has_given_up_; }
  // A better result may be unseen.
  bool is_cut_short() const;

 private:
  // What the verdicts say of one of the query's descriptors.
  struct Sharers {
    size_t all = 0;
    // Those that geometry has shown to be other pictures.
    size_t others = 0;
    size_t sum_of_distances = 0;
  };

  enum class Purpose : uint8_t { all, finalists, names };

  struct Called {
    size_t position = 0;
    Purpose purpose{};
    bool is_full = false;
  };

  const Sharers& sharers_of(const Findings& found) const;
  uint16_t usual_distance(const Findings& found) const;
  // Whether it is of copies, as far as is known.
  bool has_copies() const;
  bool is_by_geometry() const { return 2 * by_geometry_ > sharers_noted_; }
  // Whether it has so much of the query that its own images may hide a copy, whatever they are.
  bool fills_all() const;
  bool is_of_the_picture() const;
  // Whether it should be read on for as long as results are lacking.
  bool may_fill_results() const;

  // The positions of the lookups that the crowd fills, and that are not yet called.
  std::vector<size_t> uncalled() const;
  Step call_all(std::span<const size_t> positions);
  Step call_finalists(std::span<const Muster::Ranked> ranking, size_t wanted);
  Call call(size_t position, Purpose purpose, storage::RollCall roll);

  // For each call.
  std::vector<float> weights() const;
  // Best first.
  std::vector<Muster::Ranked> rank(Muster::Measure measure, std::span<const float> weights) const;
  Step read_best();
  size_t count_compared() const;
  // The reads that should find the best of a picture's copies, and fill the results.
  size_t count_wanted(bool is_picture);
  // The unread images that promise clearly more than the last result does.
  size_t count_leaders(std::span<const Muster::Ranked> ranking) const;
  std::vector<dht::Key> best_unread(std::span<const Muster::Ranked> ranking, size_t count) const;

  std::vector<Findings>& findings_;
  const Shortlist& shortlist_;
  const Verdicts& verdicts_;
  // By the descriptor's position in the query, as far as any is matched.
  std::vector<Sharers> sharers_;
  size_t sharers_noted_ = 0;
  size_t by_geometry_ = 0;
  // The most lookups that it has been seen to fill.
  size_t filled_ = 0;
  std::vector<Called> called_;
  size_t rolled_ = 0;
  uint16_t longest_roll_ = 0;
  Muster muster_;
  // Zero until it turns out to be the picture's.
  size_t most_compared_ = 0;
  // The other pictures that were read share something that most of the crowd lacks, so they say little of the rest.
  bool has_overlay_ = false;
  bool has_given_up_ = false;
};

}  // namespace mosaic::search
