// The forms in which `mosaic copies` prints what it has found.
#pragma once

#include "app/client/copies/matches.h"
#include "app/client/profiles.h"

namespace mosaic::app::client::copies {

struct Report {
  std::vector<Match> matches;
  // Of all duplicates. Only those that `matches` name are shown.
  std::vector<Json> groups;
  // Own listings whose images may have further copies.
  Json partial = Json::array();
  // The ids of those of them whose copies fill an answer. That does not pass, as other causes do.
  std::set<std::string> overflowing;
  size_t images = 0;
  // Of those who list the copies.
  Profiles profiles;

  Json json() const;
  std::string csv() const;
  std::string text() const;
};

}  // namespace mosaic::app::client::copies
