// Adds up a search's rolls, and ranks the images in them by the score that their postings promise.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "storage/roll_call.h"

namespace mosaic::search {

class Muster {
 public:
  enum class Measure : uint8_t {
    // For a score by codes: how much an image has of the query, for its size.
    bare,
    // For a score by geometry: how much it has.
    picture,
    // Where all have the same part of a picture: the less else one shows, the larger are the part's keypoints in it.
    part,
  };

  struct Ranked {
    float promise = 0;
    // The member's, so it may lack its name.
    dht::Key image{};
  };

  // Each roll has a number, from zero. It may come in parts, one for each word.
  void add(size_t roll, std::span<const storage::Member> members);
  // An image that had only its initials keeps all that the rolls say of those.
  void add_name(dht::Key image) { index_of(image); }
  // From now on these initials stand for no image, until one is named. Returns few rolls that have them all.
  std::vector<size_t> give_up_on_nameless(std::span<const storage::Initials> wanted);

  // In images.
  size_t length(size_t roll) const { return roll < rolls_.size() ? rolls_[roll].size() : 0; }
  size_t longest() const;
  // The images that are in at least `least_rolls`, in no order. Each roll counts by its weight.
  std::vector<Ranked> rank(Measure measure, std::span<const float> weights, size_t least_rolls) const;

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Entry {
    dht::Key image{};
    // Of a named one: the entry of its initials, whose rolls are its own too.
    uint32_t nameless = kNone;
    uint32_t rolls = 0;
    // The last roll that has it, and its place there.
    uint32_t last_roll = kNone;
    uint32_t last_place = 0;
    bool is_dropped = false;
  };

  struct Showing {
    uint32_t entry = 0;
    uint16_t distance = 0;
    uint8_t scale = 0;
  };

  uint32_t index_of(dht::Key image);

  boost::unordered_flat_map<dht::Key, uint32_t, std::hash<dht::Key>> indexes_;
  std::vector<Entry> entries_;
  // An image's nearest posting in each.
  std::vector<std::vector<Showing>> rolls_;
};

}  // namespace mosaic::search
