// What the promises allow a read of one image to see, given the writes that users have made.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace mosaic::simulator {

// Counts beginnings and ends of requests, so that no two are simultaneous.
using Moment = uint64_t;
inline constexpr Moment kNever = UINT64_MAX;

struct Span {
  Moment began = 0;
  // For a write: when it was answered, or its coordinator stopped.
  Moment ended = kNever;
};

struct ListingId {
  size_t publisher = 0;
  std::string name;

  bool operator==(const ListingId&) const = default;
};

struct Write {
  enum class Kind { publish, remove_one, remove_all, remove_by_name };

  Kind kind = Kind::publish;
  ListingId listing;
  Span span;
  bool acknowledged = false;
};

// Ordered, so that an image's is the highest of its listings'.
enum class Expected { absent, either, present };

// A write may decide what a read sees unless it began after the read ended, or an acknowledged write came wholly
// between the two. That holds for a write that was answered `busy` too.
class History {
 public:
  // Returns the write's number.
  size_t begin(Write write);
  void end(size_t write, Moment now, bool acknowledged);

  Expected of_listing(const ListingId& listing, Span read) const;
  Expected of_image(Span read) const;
  bool any_acknowledged() const;
  size_t write_count() const { return writes_.size(); }
  // Those that were ever published.
  const std::vector<ListingId>& listings() const { return listings_; }
  std::string text() const;

 private:
  std::vector<Write> writes_;
  std::vector<ListingId> listings_;
};

}  // namespace mosaic::simulator
