// URLs that are signed anew in each export do not say which row they stand for. A placeholder among them then looks
// like one row that was dropped and another that was added.
#pragma once

#include "app/client/sync/plan.h"

namespace mosaic::app::client::sync {

class EarlierUrls {
 public:
  // REQUIRES: the sync has written nothing yet.
  EarlierUrls(const Holdings& holdings, Collection collection);

  // Whether one URL is new and another is missing, without which no placeholder can end a listing.
  bool are_exchanged_in(std::span<const File> files) const;
  // Whether the URLs have changed, and a new one is blank or shows a picture that none had. REQUIRES: their pages.
  bool may_hide_placeholder(std::span<const File> files, const std::function<bool(ImageId)>& is_removed) const;

 private:
  // Those of the files that have neither an earlier URL, nor such a path to themselves.
  std::vector<const File*> new_among(std::span<const File> files) const;

  std::set<std::string, std::less<>> names_;
  // Without their queries.
  std::set<std::string, std::less<>> paths_;
  std::multiset<ImageId> images_;
};

}  // namespace mosaic::app::client::sync
