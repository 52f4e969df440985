#include "tests/simulator/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace mosaic::simulator {
namespace {

bool touches(const Write& write, const ListingId& listing) {
  return write.kind == Write::Kind::remove_all ? write.listing.publisher == listing.publisher
                                               : write.listing == listing;
}

}  // namespace

size_t History::begin(Write write) {
  if (write.kind == Write::Kind::publish && std::ranges::count(listings_, write.listing) == 0) {
    listings_.push_back(write.listing);
  }
  writes_.push_back(std::move(write));
  return writes_.size() - 1;
}

void History::end(size_t write, Moment now, bool acknowledged) {
  writes_.at(write).span.ended = now;
  writes_.at(write).acknowledged = acknowledged;
}

Expected History::of_listing(const ListingId& listing, Span read) const {
  std::optional<Moment> settled_from;
  for (const Write& write : writes_) {
    if (touches(write, listing) && write.acknowledged && write.span.ended < read.began) {
      settled_from = std::max(settled_from.value_or(0), write.span.began);
    }
  }
  bool may_be_absent = !settled_from;
  bool may_be_present = false;
  for (const Write& write : writes_) {
    if (touches(write, listing) && write.span.began < read.ended && write.span.ended > settled_from.value_or(0)) {
      (write.kind == Write::Kind::publish ? may_be_present : may_be_absent) = true;
    }
  }
  if (!may_be_present) {
    return Expected::absent;
  }
  return may_be_absent ? Expected::either : Expected::present;
}

Expected History::of_image(Span read) const {
  Expected expected = Expected::absent;
  for (const ListingId& listing : listings_) {
    expected = std::max(expected, of_listing(listing, read));
  }
  return expected;
}

bool History::any_acknowledged() const { return std::ranges::any_of(writes_, &Write::acknowledged); }

std::string History::text() const {
  constexpr std::array kKinds = {"publish", "remove", "remove all", "remove by name"};
  std::string text;
  for (const Write& write : writes_) {
    text += fmt::format("[{} {}/{} #{}..{} {}]", kKinds.at(static_cast<size_t>(write.kind)), write.listing.publisher,
                        write.listing.name, write.span.began,
                        write.span.ended == kNever ? "" : std::to_string(write.span.ended),
                        write.acknowledged ? "acknowledged" : "unknown");
  }
  return text;
}

}  // namespace mosaic::simulator
