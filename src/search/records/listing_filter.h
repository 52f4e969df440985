// Which listings a request is about. An image that has none of them is left out.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "search/records/record.h"

namespace mosaic::search {

namespace wire {
class ListingFilter;
}  // namespace wire

// A listing must meet every part that is set.
struct ListingFilter {
  // The filter goes with each read of a record.
  static constexpr size_t kMaxPublishers = 16;
  static constexpr size_t kMaxTextBytes = 200;

  // Any of these.
  std::set<PublisherId> publishers;
  std::optional<PublisherId> excluded_publisher;
  // Each of its words is somewhere in the title or the name. It is `folded`.
  std::string words;
  // It is somewhere in the rights. It is `folded`.
  std::string rights;
  // The earliest date.
  Stamp since = Stamp::none;

  bool passes(const Listing& listing) const;
  void apply_to(Record& record) const {
    std::erase_if(record.listings, [this](const Listing& listing) { return !passes(listing); });
  }
  // One listing of a publisher does not tell whether another passes.
  bool looks_at_each_listing() const { return !words.empty() || !rights.empty() || since != Stamp::none; }
  bool empty() const { return publishers.empty() && !excluded_publisher && !looks_at_each_listing(); }

  wire::ListingFilter encode() const;
  static ListingFilter parse(const wire::ListingFilter& encoded);
};

// Without case, accents and compatibility forms, and with single spaces between its words. Empty unless it is UTF-8.
std::string folded(std::string_view text);

}  // namespace mosaic::search
