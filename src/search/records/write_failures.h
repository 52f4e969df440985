// What a coordinator answers when a write could not be done for now.
#pragma once

#include <fmt/format.h>

#include <string_view>

#include "dht/dht.h"
#include "search/outcome.h"
#include "search/records/rank.h"

namespace mosaic::search {

inline bool is_saved(const dht::WriteResult& result) {
  return result.status == dht::WriteResult::Status::saved && result.refusals.empty();
}

inline Failure refusal(const dht::Ticket& ticket) { return {Failure::Kind::busy, std::string(ticket.reason())}; }

inline Failure unread() {
  return {Failure::Kind::busy, "no holder of the image's record answered; it is safe to repeat"};
}

inline Failure not_saved(std::string_view what) {
  return {Failure::Kind::busy, fmt::format("{} could not be saved at every holder in time. It is safe to repeat; if "
                                           "that keeps failing, see whether peers are down or their disks are full",
                                           what)};
}

inline Failure not_seen(Rank rank, bool is_ending) {
  return {.kind = Failure::Kind::not_found,
          .message =
              fmt::format("this listing was {} at a version that you have not seen; add it to `seen` to override that",
                          is_ending ? "removed or replaced" : "changed"),
          .unseen_version = rank.text(),
          .unseen_is_ending = is_ending};
}

inline Failure abandoned() {
  return {Failure::Kind::busy,
          "the write was dropped, since its client had closed the connection or its time limit had passed; it is safe "
          "to repeat"};
}

}  // namespace mosaic::search
