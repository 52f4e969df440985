// Probes are reads of images that lack votes, but may be copies that keep each other from standing out.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "search/query/votes.h"
#include "search/records/record_reader.h"

namespace mosaic::search {

using ImageTest = std::function<bool(dht::Key image)>;

// The unread images to probe while none has proved a copy, likeliest first. One may be listed twice.
// As a last resort, it takes no more than a few lookups that are full of near hits.
std::vector<dht::Key> first_suspects(std::span<const Findings> findings, const ImageTest& is_unread,
                                     bool is_last_resort);
// The same afterwards: the neighbours of those that have paid, then images from lookups like theirs, then all others.
std::vector<dht::Key> further_suspects(std::span<const Findings> findings, const ImageTest& is_unread,
                                       const ImageTest& has_paid);

// Most images that a search probes only share some texture with the query. Their holders can tell that from a few of
// the query's codes, and then send one datagram in the place of seventeen. See journal/two-rounds.md.
class ProbeSamples {
 public:
  // Both must outlive this. `codes` are the query's.
  ProbeSamples(std::span<const Findings> findings, std::span<const vision::Code> codes);

  // Codes whose lookups were full of other images, behind which this one hides if it is a copy. None if its own hits
  // are reason enough to read it.
  CodeSample sample_for(dht::Key image) const;

 private:
  struct FullLookup {
    const Findings* found = nullptr;
    // From its code to the nearest other one of the query.
    uint32_t isolation = 0;
  };

  std::span<const vision::Code> codes_;
  // Those that may hide copies. The least like a texture come first.
  std::vector<FullLookup> lookups_;
};

}  // namespace mosaic::search
