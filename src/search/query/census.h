// What a search's lookups and verdicts so far say of a crowd: the images that share the query, or one part of it.
//
// No distance tells a crowd from its background, since thousands of copies are the background. But a copy is in many
// lookups, unless others like it push it out. So `strays`, which are known to belong and yet hardly recur, betray a
// crowd of any size. Its end has not been seen until wider lookups meet them again. See journal/sounding-the-crowd.md.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <span>
#include <vector>

#include "search/query/shortlist.h"

namespace mosaic::search {

class Census {
 public:
  // Images that have the standing `kind` are known to belong, and withheld ones may. `sharers` are those of Verdicts.
  // The findings and the shortlist must outlive this.
  Census(std::span<const Findings> findings, const Shortlist& shortlist, Standing kind, std::vector<uint16_t> sharers);

  // Whether the verdicts were by codes alone.
  bool is_bare() const { return least_sharers_ > 0; }
  // The positions of the lookups whose first hits were seen to be taken up by the crowd.
  const std::vector<size_t>& surely_filled() const { return surely_filled_; }
  bool is_sure(size_t position) const { return std::ranges::binary_search(surely_filled_, position); }
  // Those, and the lookups that look like them.
  std::vector<size_t> filled() const;
  // Those whose first hits end in a member, whatever the verdicts.
  std::vector<size_t> filled_by_members() const;
  // Those of the `followed` lookups whose hits end before the crowd does.
  std::vector<size_t> unfinished(std::vector<size_t> followed) const;

  // The images that may match in kLeastRecurrence lookups or more, those in most of them first.
  const std::vector<dht::Key>& members() const { return members_; }
  bool may_match(const Findings& found, const storage::Hit& hit) const;

 private:
  using Images = boost::unordered_flat_set<dht::Key, std::hash<dht::Key>>;

  bool may_be_shared(const Findings& found) const { return sharers_[found.descriptor] >= least_sharers_; }
  bool is_as_near_as_strays(const storage::Hit& hit) const;
  bool is_in_crowd(const Findings& found, const storage::Hit& hit) const;
  // In a dense collection that is true of strangers too, so it cannot tell where a crowd ends.
  bool may_be_in_crowd(const Findings& found, const storage::Hit& hit) const {
    return is_in_crowd(found, hit) || is_as_near_as_strays(hit);
  }
  bool is_surely_filled(const Findings& found) const;
  // `counts` is given each position whose lookup had all its first hits, and the last of those.
  std::vector<size_t> lookups_where(const std::function<bool(size_t, const storage::Hit&)>& counts) const;
  void find_strays();
  void find_members();
  size_t count_strays_met_again() const;

  std::span<const Findings> findings_;
  const Shortlist& shortlist_;
  Standing kind_;
  std::vector<uint16_t> sharers_;
  size_t least_sharers_ = 0;
  // None, or at least kFirstHits.
  Images strays_;
  std::vector<size_t> surely_filled_;
  // The distance at which the first hits of those lookups tend to end.
  uint16_t usual_end_ = 0;
  std::vector<dht::Key> members_;
  Images member_set_;
};

}  // namespace mosaic::search
