#include "app/client/stranded_texts.h"

#include <algorithm>
#include <vector>

#include "app/client/file_listings.h"
#include "app/client/label_change.h"

namespace mosaic::app::client {

bool has_stranded_texts(PeerClient& peer, const PublishedFiles& published, const FolderSurvey& survey,
                        const Json& listing) {
  const std::string id = listing["id"];
  const std::string name = listing["name"];
  const bool predates_upgrade = published.had_heard_of_before_upgrade(id);
  const bool has_texts =
      std::ranges::any_of(kLabelTexts, [&](const auto& text) { return !text_of(listing, text.first).empty(); });
  // Without the cache, any version may have made the listing.
  if (!has_texts || (!predates_upgrade && published.state_listed_as(id, name) != nullptr)) {
    return false;
  }
  const Json record = peer.own_record(id);
  const std::vector<Json> all = record.at("listings");
  const auto own = std::ranges::find(all, name, [](const Json& one) { return text_of(one, "name"); });
  if (all.empty() || (all.size() == 1 && own != all.end() && record.at("any_name_removed") == false)) {
    return false;
  }
  // Those of the files that hold the image stay. Otherwise the latest with the text does, for lack of a later one.
  std::vector<Json> staying = all;
  std::erase_if(staying, [&](const Json& one) { return !survey.is_held(id, one["name"]); });
  if (staying.empty()) {
    staying.assign(all.begin(), own);
  }
  const bool may_have_corrections = published.has_corrections(id, name);
  return std::ranges::any_of(kLabelTexts, [&](const auto& text) {
    const auto has_it = [&](const Json& one) {
      const std::string theirs = text_of(one, text.first);
      return !theirs.empty() && (!may_have_corrections || theirs == text_of(listing, text.first));
    };
    const bool has_been_carried = !predates_upgrade && all.size() > 1 && std::ranges::all_of(all, has_it);
    return has_it(listing) && std::ranges::none_of(staying, has_it) && !has_been_carried;
  });
}

}  // namespace mosaic::app::client
