// What a report of copies consists of.
#pragma once

#include <string>
#include <vector>

#include "app/client/peer_client.h"

namespace mosaic::app::client::copies {

// Two listings of one picture, each with its image's "id". The first is the user's own.
struct Match {
  Json listing;
  Json copy;
  // "identical" or "copy".
  std::string verdict;
  double score = 0;
  bool mirrored = false;
  // From 1, and the same for all of the user's own listings that matches link. Zero if the copy is another's.
  size_t group = 0;

  bool is_duplicate() const { return listing["publisher"] == copy["publisher"]; }
};

// From an answer of /v1/images/ID/copies.
void add_matches(const Json& listing, const Json& answer, std::vector<Match>& matches);
// Sorts them by name and then by the copy's date, drops those that were found from both sides, and numbers the groups.
void arrange(std::vector<Match>& matches);
// The listings of each group, by name. REQUIRES: they are arranged.
std::vector<Json> groups_in(const std::vector<Match>& matches);

}  // namespace mosaic::app::client::copies
