#include "app/client/file_listings.h"

#include <algorithm>

#include "app/client/label_change.h"

namespace mosaic::app::client {
namespace {

using Replaced = PublishedFiles::Replaced;

// A name that more images have says nothing about any one of them.
constexpr size_t kMostNamesakesAsked = 16;

// Among listings, the one whose `key` has that value, or null.
Json listing_with(const Json& listings, const char* key, const std::string& value) {
  const auto found = std::find_if(listings.begin(), listings.end(), [&](const Json& one) { return one[key] == value; });
  return found == listings.end() ? Json() : *found;
}

bool has_all_postings(PeerClient& peer, const std::string& id) {
  try {
    return peer.get("/v1/images/" + id + "/audit").at("min_copies") > 0;
  } catch (const Rejected& rejected) {
    if (rejected.code != "not_found") {
      throw;
    }
    return false;
  }
}

}  // namespace

FileListings::FileListings(BatchWorker& worker, const InputFile& file, const std::string& name,
                           const PublishedFiles& published, Rules rules)
    : fingerprint(PublishedFiles::fingerprint(file.path)),
      ids(published.find(fingerprint)),
      is_known(!ids.empty()),
      worker_(worker),
      file_(file),
      name_(name),
      published_(published),
      rules_(rules) {}

void FileListings::read() {
  features = read_pages(file_, worker_.extractors);
  ids = ids_of(features);
  if (PublishedFiles::fingerprint(file_.path) != fingerprint) {
    throw Rejected("bad_request", "the file changed while it was read; publish it once it is complete");
  }
}

void FileListings::look() {
  const Json catalogue = worker_.peer.listings(name_);
  pages.clear();
  state = ids;
  for (const search::ImageId id : ids) {
    const Json record = worker_.peer.own_record(id.text(), name_);
    const Json& listings = record.at("listings");
    const Replaced replaced = published_.replaced(id.text());
    const bool shows_removal = rules_.keeps_removals && was_removed(record);
    const bool outlives_removal = shows_removal && is_still_published(record) &&
                                  (!record.value("name_removed", false) || has_moved_here(id, catalogue));
    pages.push_back({.id = id.text(),
                     .listing = listing_with(listings, "name", name_),
                     .in_catalogue = listing_with(catalogue, "id", id.text()),
                     .is_published_under_any_name = !listings.empty() || replaced != Replaced::no,
                     .is_withdrawn_under_any_name = std::any_of(listings.begin(), listings.end(), is_withdrawn) ||
                                                    replaced == Replaced::without_thumbnail,
                     .stays_removed = shows_removal && !outlives_removal,
                     .outlives_removal = outlives_removal});
    if (Page& page = pages.back(); is_known && page.is_listed() && record.value("needs_audit", false)) {
      page.listing["done"] = page.listing["done"] == true && has_all_postings(worker_.peer, page.id);
    }
  }
  sort_namesakes(catalogue);
  if (rules_.keeps_removals && std::ranges::any_of(pages, &Page::is_new)) {
    const Json removed = worker_.peer.removed_listings(name_);
    find_removals_in_catalogue(removed);
    if (const PublishedFiles::State* last = find_last_state(catalogue, removed)) {
      find_rescans_of_removed_pages(*last);
    }
  }
}

// From this name, or from another and so from the network: the file may have been renamed since.
bool FileListings::was_removed(const Json& record) const {
  const Json& listings = record.at("listings");
  return listing_with(listings, "name", name_).is_null() &&
         (record.at("removed") == true || record.value("name_removed", false) ||
          (listings.empty() && record.at("any_name_removed") == true &&
           published_.replaced(record.at("id")) == Replaced::no));
}

// Under another name, or it was until a replacement took that one. Then the file may be all that still shows it.
bool FileListings::is_still_published(const Json& record) const {
  const std::string id = record.at("id");
  return !record.at("listings").empty() ||
         (published_.replaced(id) != Replaced::no && !published_.was_replaced_under(id, name_) &&
          (record.at("removed") == false || published_.was_replaced_after_removal(id)));
}

// Whether the file has held something else since the image lost this name. If not, the user took the name away.
bool FileListings::has_moved_here(search::ImageId id, const Json& catalogue) const {
  const PublishedFiles::State* last = published_.last_state(file_.path);
  const auto is_successor = [&](const Json& listing) {
    const std::string other = listing["id"];
    return std::ranges::count(ids, other, &search::ImageId::text) == 0 && is_earlier(other);
  };
  return (last != nullptr && std::ranges::count(last->ids, id) == 0) ||
         std::count_if(catalogue.begin(), catalogue.end(), is_successor) >= std::ssize(ids);
}

// Another folder may hold an unrelated file of the same name, however alike the two look. An image is an earlier
// state of this file only if it was published from the same path, or if the user chose the name.
bool FileListings::is_earlier(const std::string& id) const {
  return rules_.name_is_chosen || published_.state_with(file_.path, id) != nullptr;
}

// Null unless an earlier version gave the file this id. A document must have been read, to tell its pages apart.
const FormerId* FileListings::as_former(const std::string& id) {
  if (features.empty() && pages.size() > 1) {
    return nullptr;
  }
  if (!former_ids_) {
    former_ids_ = former_ids_of(file_, worker_.extractors);
  }
  const auto found = std::ranges::find(*former_ids_, id, [](const FormerId& old) { return old.id.text(); });
  return found == former_ids_->end() ? nullptr : &*found;
}

// What is no page any more belongs to the first.
size_t FileListings::index_of(const FormerId& old) const {
  const auto found =
      std::ranges::find(features, old.page, [](const vision::Features& page) { return page.paging.page; });
  return found == features.end() ? 0 : found - features.begin();
}

void FileListings::sort_namesakes(const Json& catalogue) {
  earlier.clear();
  former.clear();
  unrelated.clear();
  // A file is remembered once its former listing is gone, but that may have been under another name or network.
  const bool has_moved = is_known && std::ranges::any_of(pages, &Page::is_listed);
  for (const Json& listing : catalogue) {
    const std::string id = listing["id"];
    if (std::ranges::count(pages, id, &Page::id) > 0) {
      continue;
    }
    const PublishedFiles::State* then = published_.state_with(file_.path, id);
    if (const FormerId* found = has_moved ? nullptr : as_former(id)) {
      former.emplace_back(read_earlier(listing, then, true)).heir = index_of(*found);
    } else if (is_earlier(id)) {
      earlier.push_back({.listing = listing, .state = then});
    } else {
      unrelated.push_back(id);
    }
  }
  if (rules_.replaces || std::ranges::any_of(pages, &Page::is_new)) {
    for (EarlierImage& image : earlier) {
      image = read_earlier(image.listing, image.state, image.state != nullptr);
    }
  }
  std::ranges::sort(earlier, std::greater(),
                    [](const EarlierImage& image) { return image.state != nullptr ? image.state->order + 1 : 0; });
}

// The listing of the file's name in that image's record, or null.
Json FileListings::listing_in_record(const std::string& id) const {
  return listing_with(worker_.peer.own_record(id).at("listings"), "name", name_);
}

EarlierImage FileListings::read_earlier(Json listing, const PublishedFiles::State* then, bool is_of_this_file) const {
  const Json record = worker_.peer.own_record(listing["id"]);
  const Json& listings = record.at("listings");
  const Json saved = listing_with(listings, "name", name_);
  if (saved.is_null()) {
    return {.listing = std::move(listing), .state = then};
  }
  for (const auto& [key, text] : kLabelTexts) {
    listing[key] = saved[key];
  }
  std::set<std::string> names;
  for (const Json& own : listings) {
    names.insert(own["name"].get<std::string>());
  }
  // Version 0.4.0 kept no note of a withdrawal.
  return {.listing = std::move(listing),
          .is_thumbnail_withdrawn = is_withdrawn(saved) || (is_of_this_file && saved["has_thumbnail"] == false),
          .was_once_removed = record.at("removed") == true,
          .names = std::move(names),
          .state = then};
}

// The catalogue also knows of former ids, and of records that a recovery has lost.
void FileListings::find_removals_in_catalogue(const Json& removed) {
  for (const Json& listing : removed) {
    const auto page = std::ranges::find(pages, listing["id"].get<std::string>(), &Page::id);
    if (page != pages.end()) {
      page->stays_removed = !page->is_listed() && !page->outlives_removal;
    } else if (const FormerId* found = as_former(listing["id"])) {
      const bool is_whole_file = found->page == 0 && std::ranges::none_of(pages, &Page::is_listed);
      for (size_t index = 0; index < pages.size(); ++index) {
        pages[index].stays_removed |=
            !pages[index].is_listed() && !pages[index].outlives_removal && (is_whole_file || index == index_of(*found));
      }
    }
  }
}

// A cache may know only which images the path has held. Those have, or had, the file's name.
const PublishedFiles::State* FileListings::find_last_state(const Json& catalogue, const Json& removed) const {
  const PublishedFiles::State* last = published_.last_state(file_.path);
  for (const Json* listings : {&catalogue, &removed}) {
    for (const Json& listing : *listings) {
      const PublishedFiles::State* then = published_.state_with(file_.path, listing["id"]);
      if (then != nullptr && (last == nullptr || then->order > last->order)) {
        last = then;
      }
    }
  }
  return last;
}

// The new pages in whose position no earlier image is listed. None if those of unknown position may account for them.
std::vector<size_t> FileListings::pages_without_earlier_scan() const {
  std::vector<size_t> found;
  for (size_t page = 0; page < pages.size(); ++page) {
    if (pages[page].is_new()) {
      found.push_back(page);
    }
  }
  size_t of_unknown_position = former.size();
  for (const EarlierImage& image : earlier) {
    if (image.state != nullptr && image.state->ids.size() == ids.size()) {
      std::erase_if(found, [&](size_t page) { return image.state->ids[page].text() == image.id(); });
    } else {
      ++of_unknown_position;
    }
  }
  return found.size() > of_unknown_position ? found : std::vector<size_t>();
}

// Where an earlier scan of the page is still listed, what was removed was only a bad scan.
void FileListings::find_rescans_of_removed_pages(const PublishedFiles::State& last) {
  const auto is_removed = [&](search::ImageId id) { return was_removed(worker_.peer.own_record(id.text(), name_)); };
  const std::vector<size_t> candidates = pages_without_earlier_scan();
  // With another number of pages, positions say nothing.
  if (candidates.empty() || (last.ids.size() != ids.size() && !std::ranges::all_of(last.ids, is_removed))) {
    return;
  }
  for (const size_t page : candidates) {
    const search::ImageId before = last.ids[std::min(page, last.ids.size() - 1)];
    if (!pages[page].is_published_under_any_name && std::ranges::count(ids, before) == 0 && is_removed(before)) {
      pages[page].stays_removed = true;
      state[page] = before;
    }
  }
}

bool FileListings::may_continue_a_withdrawn_namesake() const {
  return published_.last_state(file_.path) == nullptr && unrelated.size() <= kMostNamesakesAsked &&
         std::ranges::any_of(unrelated, [&](const std::string& id) { return is_withdrawn(listing_in_record(id)); });
}

}  // namespace mosaic::app::client
