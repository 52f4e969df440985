// Turns the hits of a search's lookups into candidates.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "storage/lookup.h"

namespace mosaic::search {

// A lookup asks for so many until it is widened.
inline constexpr uint8_t kFirstHits = 4;
// Chance seldom brings an image near in so many lookups.
inline constexpr size_t kLeastRecurrence = 3;

// From 1 at no distance to 0 at the limit and beyond.
float nearness(uint16_t distance, float limit);

// What the index said about one query descriptor.
struct Findings {
  // Its position in the query.
  uint16_t descriptor = 0;
  uint16_t wanted_hits = 0;
  uint16_t background = 0;
  // The descriptor lies on a caption, a frame or a backdrop that an unrelated image has too, and so it does not vote.
  bool on_overlay = false;
  // Its roll has been called, so its hits hide no copy.
  bool is_rolled = false;
  // They may still hide a related picture.
  bool seeks_relatives = false;
  // Nearest first, one for each image, and at most `wanted_hits`.
  boost::container::small_vector<storage::Hit, size_t{2} * kFirstHits> hits;

  // Merges in an answer from another word, or a longer one from the same.
  void add(std::span<const storage::Hit> more, uint16_t their_background);
  // Whether the index may hold further hits.
  bool full() const { return hits.size() == wanted_hits; }
  // Whether those may be near enough to say anything.
  bool may_hide_matches() const;
  // Whether all the hits are far nearer than the background, so that they may be copies which keep each other from
  // standing out.
  bool is_all_near() const { return full() && !on_overlay && hits.back().distance < limit_of_near(); }
  uint16_t limit_of_near() const;
  // Whether all the hits are as near as copies, and the background is hardly farther. Either the collection is dense
  // here, or thousands of copies make up the background.
  bool may_be_swamped() const;
  bool may_hide_copies() const { return is_all_near() || may_be_swamped(); }
  // How far the copies that it may hide would be.
  uint16_t limit_of_hidden() const;
  // From 0 to 1: how far the hit stands out from the last one. Unrelated images give about 0.1.
  float distinction(const storage::Hit& hit) const;
  // From 0 to 1: how much nearer the hit is than unrelated postings tend to come, whatever the other hits.
  float closeness(const storage::Hit& hit) const;
  // The closeness of the last hit. It is high if the descriptor is in many copies, or in many unrelated images.
  float crowding() const { return full() && !on_overlay ? closeness(hits.back()) : 0; }
  // Whether all the hits are closer than strangers come, even those of a common texture.
  bool is_packed() const;
};

// How far the other hits of one crowd may be.
uint16_t farthest_beside(uint16_t distance);
// Whether two hits could well be of one crowd, given that `distance` is not the less.
bool is_about_as_near(uint16_t distance, uint16_t other);
// REQUIRES: there is one at least.
uint16_t median_of(std::vector<uint16_t> distances);

struct Candidate {
  dht::Key image{};
  // The sum of its hits' squared distinction. Chance seldom gives 0.7.
  float distinct_votes = 0;
  // Also counts, at a discount, close hits that other images share, hits whose keypoints agree, and having several.
  float votes = 0;
};

// The images with at least `least_votes`, best first. An image gets one vote at most from each query descriptor, and
// one for each of its own. `keypoints` are the query's, or none.
std::vector<Candidate> count_votes(std::span<const Findings> findings, std::span<const vision::Keypoint> keypoints,
                                   float least_votes);

struct Recurrence {
  dht::Key image{};
  size_t lookups = 0;
};

// The images of the hits that count, those in most lookups first.
std::vector<Recurrence> count_recurrences(std::span<const Findings> findings,
                                          const std::function<bool(const Findings&, const storage::Hit&)>& counts);

}  // namespace mosaic::search
