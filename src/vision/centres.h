// A partition of codes by nearest centre: a word's split, or the cells inside a word.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "vision/code.h"

namespace mosaic::vision {

struct Neighbour {
  uint32_t index = 0;
  uint32_t distance = 0;

  bool operator==(const Neighbour&) const = default;
};

struct NearestTwo {
  Neighbour first;
  // With a single centre: that centre again, at kMaxDistance.
  Neighbour second;

  // Small for a code near a border, which an edit may push across.
  uint32_t margin() const { return second.distance - first.distance; }
};

inline constexpr size_t kMaxCentres = 65536;

// These take 1 to kMaxCentres codes, and give ties to the lower index. They suit owners that pack centres themselves.
Neighbour nearest(const Code& code, std::span<const Code> centres);
NearestTwo nearest_two(const Code& code, std::span<const Code> centres);

// Centres are codes themselves, and take 64 bytes each in memory and when serialized. Default-constructed, it is empty
// and must not be searched.
class Centres {
 public:
  Centres() = default;
  explicit Centres(std::vector<Code> codes);

  // Seeded k-means. The result depends only on the arguments, and each of its centres is the nearest of some code of
  // the sample. So it has fewer than `count` if the sample has too few distinct codes: one, if they are all the same.
  // Takes about 5 ns for each pair of code and centre; 50 to 200 codes a centre are enough.
  // REQUIRES: a sample that is not empty, and a count from 1 to kMaxCentres.
  static Centres train(std::span<const Code> sample, size_t count, uint64_t seed);
  // k-means at less than half the cost, for when there are many centres and none matters much. It starts from the
  // sample's first codes, so those should be in no particular order, and may leave a centre that is the nearest of
  // none. REQUIRES: a count from 1 to the sample's size and to kMaxCentres.
  static Centres train_roughly(std::span<const Code* const> sample, size_t count);

  // Nothing unless `bytes` holds 1 to kMaxCentres whole codes.
  static std::optional<Centres> parse(std::string_view bytes);
  std::string_view bytes() const;
  // Gives up its own codes for a copy of `bytes()` that starts at `copy`.
  void use_copy(const std::shared_ptr<const char>& copy);

  size_t size() const { return size_; }
  std::span<const Code> codes() const { return {codes_.get(), size_}; }
  const Code& operator[](size_t index) const { return codes()[index]; }

  Neighbour nearest(const Code& code) const { return vision::nearest(code, codes()); }
  NearestTwo nearest_two(const Code& code) const { return vision::nearest_two(code, codes()); }

  bool operator==(const Centres& other) const { return bytes() == other.bytes(); }

 private:
  std::shared_ptr<const Code> codes_;
  size_t size_ = 0;
};

}  // namespace mosaic::vision
