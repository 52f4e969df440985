#include "app/client/sync/changed_rows.h"

#include <fmt/format.h>

#include "app/client/sync/situation.h"

namespace mosaic::app::client::sync {
namespace {

// By the row of any manifest, since each export may have another name.
std::vector<ImageId> images_from(const Survey& survey, const std::string& name, Place place) {
  std::vector<ImageId> images;
  const auto is_its = [&](const Claim& claim) { return claim.manifest != Place{} && claim.place == place; };
  for (const Entry& entry : survey.named(tag_of(name))) {
    if (entry.note && std::ranges::any_of(entry.note->claims, is_its)) {
      images.push_back(entry.key.image);
    }
  }
  return images;
}

void require_no_row_of_namesake(const File& file, const std::string& name, Place place, const Survey& survey) {
  const std::vector<ImageId> images = images_from(survey, name, place);
  const bool has_moved = std::ranges::find_first_of(file.pages, images, &Page::is) != file.pages.end();
  if (!images.empty() && !has_moved && images_from(survey, file.name, file.place).empty()) {
    throw Rejected("bad_request",
                   "its row was that of another file of that name, which is gone. Delete the row, or add its folder if "
                   "it is for this file");
  }
}

void require_public_whole(const File& file, const std::string& name_of_whole, const Run& run, Survey& survey,
                          PeerClient& peer) {
  const ImageId part = file.pages.front().id;
  if (run.is_vouched_for() || std::ranges::any_of(survey.named(tag_of(file.name)), &Entry::was_listed) ||
      std::ranges::any_of(survey.of(part), &Entry::was_listed)) {
    return;
  }
  File whole = file;
  whole.name = name_of_whole;
  survey.read_endings(peer, whole);
  const std::vector<Entry> wholes = survey.named(tag_of(name_of_whole));
  const auto was_withdrawn = [](const Entry& one) {
    return one.live ? is_withdrawn(one) : one.ended_withdrawn || (one.note && one.note->is_withdrawn);
  };
  if (std::ranges::any_of(wholes, &Entry::is_removed)) {
    throw Rejected("bad_request",
                   fmt::format("it is a part of a picture that you removed. Give its URL alone to publish "
                               "it, or else run `mosaic remove --keep-out {}`",
                               part.text()));
  }
  if (!run.no_thumbnails && std::ranges::any_of(wholes, was_withdrawn)) {
    throw Rejected("bad_request",
                   "it is a part of a picture whose thumbnail you withdrew. Give its URL alone, with or "
                   "without --no-thumbnails");
  }
}

}  // namespace

void require_row_to_mean_file(const Selection& selection, size_t position, const Run& run, Survey& survey,
                              PeerClient& peer) {
  const File& file = selection.files[position];
  if (const auto found = selection.namesakes.find(position);
      found != selection.namesakes.end() && !selection.has_file_at(found->second.second)) {
    require_no_row_of_namesake(file, found->second.first, found->second.second, survey);
  }
  if (const auto found = selection.names_of_wholes.find(position); found != selection.names_of_wholes.end()) {
    require_public_whole(file, found->second, run, survey, peer);
  }
}

}  // namespace mosaic::app::client::sync
