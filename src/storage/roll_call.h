// A roll call lists every image that has a posting near a code, however many do.
#pragma once

#include <cstdint>
#include <vector>

#include "dht/key.h"

namespace mosaic::storage {

// The first three bytes of an image's key. They tell nearly all of a crowd apart.
enum class Initials : uint32_t {};
inline constexpr int kBitsAfterInitials = 40;

inline Initials initials_of(dht::Key image) { return Initials(static_cast<uint64_t>(image) >> kBitsAfterInitials); }
inline dht::Key first_key_with(Initials initials) {
  return dht::Key{static_cast<uint64_t>(initials) << kBitsAfterInitials};
}
inline bool is_named(dht::Key image) { return image != first_key_with(initials_of(image)); }

// These keep an answer within one message.
inline constexpr uint16_t kLongestRoll = 32768;
inline constexpr uint16_t kLongestNamedRoll = 4096;
// No posting that is farther says anything.
inline constexpr uint16_t kWidestRoll = 500;

struct RollCall {
  // Postings must be nearer. At most kWidestRoll.
  uint16_t limit = 0;
  // So many postings are read at most. Up to kLongestRoll.
  uint16_t most = 0;
  // A longer roll travels with initials in the place of keys. At most kLongestNamedRoll.
  uint16_t most_named = 0;
  // What `Member::scale` is to be.
  bool by_keypoints = false;
  // If there are any, only such images are listed. Sorted.
  std::vector<Initials> among{};

  bool operator==(const RollCall&) const = default;
};

// One posting of a roll. An image can have several, and they come in no order.
struct Member {
  // An ordinal is a place among an image's descriptors, so the greatest of several tells how many it has.
  static constexpr float kScaleForRootOfOrdinal = 8;

  // Or only the first key with its initials.
  dht::Key image{};
  uint16_t distance = 0;
  // The keypoint's `log_size`, or else the square root of the ordinal times kScaleForRootOfOrdinal.
  uint8_t scale = 0;

  bool operator==(const Member&) const = default;
};

struct Roll {
  std::vector<Member> members{};
  // It has read all the postings that it may, so further ones are missing.
  bool is_full = false;
};

}  // namespace mosaic::storage
