#include "app/client/file_listings.h"

#include <algorithm>
#include <ranges>

#include "app/client/label_change.h"

namespace mosaic::app::client {
namespace {

// A name that more images have says nothing about any one of them.
constexpr size_t kMostNamesakesAsked = 16;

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

FileContents known_contents(const InputFile& file, const PublishedFiles& published) {
  FileContents contents{.fingerprint = PublishedFiles::fingerprint(file.path)};
  contents.ids = published.find(contents.fingerprint);
  contents.is_known = !contents.ids.empty();
  return contents;
}

FileListings::FileListings(BatchWorker& worker, const InputFile& file, const std::string& name,
                           const PublishedFiles& published, Rules rules, FileContents contents)
    : FileContents(std::move(contents)),
      worker_(worker),
      file_(file),
      name_(name),
      published_(published),
      rules_(std::move(rules)) {}

void FileListings::read() {
  features = read_pages(file_, worker_.extractors);
  ids = ids_of(features);
  if (PublishedFiles::fingerprint(file_.path) != fingerprint) {
    throw Rejected("bad_request", "the file changed while it was read; publish it once it is complete");
  }
}

void FileListings::look() {
  const Json catalogue = worker_.peer.listings(name_);
  const PublishedFiles::State* last = published_.last_state(file_.path);
  // An earlier version's cache has no last states, and no names.
  const PublishedFiles::State* last_listed =
      last == nullptr ? find_last_listed_state(catalogue, Json::array()) : nullptr;
  pages.clear();
  for (const search::ImageId id : ids) {
    const Json record = worker_.peer.own_record(id.text(), name_);
    const Json& listings = record.at("listings");
    const bool shows_removal = rules_.keeps_removals && was_removed(record);
    const bool outlives_removal = shows_removal && is_still_published(record) &&
                                  (!record.value("name_removed", false) || has_moved_here(id, catalogue));
    pages.push_back({.id = id.text(),
                     .listing = listing_with(listings, "name", name_),
                     .in_catalogue = listing_with(catalogue, "id", id.text()),
                     .is_published_under_any_name = !listings.empty() || published_.was_replaced(id.text()),
                     .is_withdrawn_under_any_name = has_withdrawal(record),
                     .stays_removed = shows_removal && !outlives_removal,
                     .outlives_removal = outlives_removal});
    Page& page = pages.back();
    page.depends_on_its_past = page.is_new() || (page.is_listed() && published_.has_left(page.id, name_));
    page.has_lost_any_name = record.at("any_name_removed");
    page.has_lost_last_name = has_lost_its_last_name(id, record);
    page.stays_removed = page.stays_removed || (rules_.keeps_removals && page.has_lost_last_name && !page.is_listed());
    page.has_arrived = page.is_new() || last == nullptr || std::ranges::count(last->ids, id) == 0 ||
                       published_.has_left(page.id, name_);
    page.predates_moves = page.is_listed() && last_listed != nullptr && std::ranges::count(last_listed->ids, id) > 0;
    std::copy_if(listings.begin(), listings.end(), std::back_inserter(page.other_listings),
                 [&](const Json& one) { return one != page.listing; });
    page.later_listings = std::find(listings.begin(), listings.end(), page.listing) - listings.begin();
    if (is_known && page.is_listed() && record.value("needs_audit", false)) {
      page.listing["done"] = page.listing["done"] == true && has_all_postings(worker_.peer, page.id);
    }
  }
  sort_namesakes(catalogue);
  departed.clear();
  stand_ins.clear();
  stood_for.clear();
  removed_before_.clear();
  forgotten_removals_.clear();
  removed_by_name_.clear();
  listed_elsewhere_.clear();
  if (std::ranges::any_of(pages, &Page::is_new)) {
    const Json removed = rules_.keeps_removals ? worker_.peer.removed_listings(name_) : Json::array();
    find_removals_in_catalogue(removed);
    for (const auto& [id, then] : find_last_images(catalogue, removed)) {
      read_departed(id, then);
    }
    find_forgotten_removal(catalogue, removed);
  }
}

bool FileListings::has_withdrawal(const Json& record) const {
  const Json& listings = record.at("listings");
  // The cache also serves other networks, in which the image may never have been.
  const bool is_gone = listings.empty() && (record.at("removed") == true || record.at("any_name_removed") == true);
  return is_gone ? published_.was_withdrawn(record.at("id"))
                 : std::any_of(listings.begin(), listings.end(), is_withdrawn);
}

// From this name, or from another and so from the network: the file may have been renamed since.
bool FileListings::was_removed(const Json& record) const {
  const Json& listings = record.at("listings");
  return listing_with(listings, "name", name_).is_null() &&
         (record.at("removed") == true || record.value("name_removed", false) ||
          (listings.empty() && record.at("any_name_removed") == true && !published_.was_replaced(record.at("id"))));
}

// Under another name, or it was until a replacement took that one. Then the file may be all that still shows it.
bool FileListings::is_still_published(const Json& record) const {
  const std::string id = record.at("id");
  return !record.at("listings").empty() ||
         (published_.was_replaced(id) && !published_.was_replaced_under(id, name_) &&
          (record.at("removed") == false || published_.was_replaced_after_removal(id)));
}

// Whether this very file had the image, or a skipped rescan of it, under a name that has been removed since, whatever
// other listings it has.
bool FileListings::has_lost_its_last_name(search::ImageId id, const Json& record) const {
  const Json& listings = record.at("listings");
  if ((listings.empty() && !published_.was_replaced(id.text())) || record.at("any_name_removed") == false) {
    return false;
  }
  const PublishedFiles::State* last = published_.last_state_of_moved(file_.path);
  const bool is_listed = !listing_with(listings, "name", name_).is_null();
  const auto shows_it = [&](search::ImageId page) {
    return page == id || (!is_listed && std::ranges::count(published_.stood_in_for(page), id) > 0);
  };
  if (last == nullptr || std::ranges::none_of(last->ids, shows_it) ||
      (!is_listed && record.value("name_removed", false))) {
    return false;
  }
  if (listings.empty()) {
    return had_lost_name_before_replacement(id.text(), *last);
  }
  const bool has_lost_last = !published_.was_replaced_in(*last, id.text()) &&
                             std::none_of(listings.begin(), listings.end(), [&](const Json& one) {
                               return published_.was_last_named(file_.path, one["name"]);
                             });
  return is_listed ? has_lost_last : has_lost_name_in_this_folder(id, listings).value_or(has_lost_last);
}

// Whether the image was elsewhere when it lost this name. If not, the user took the name away.
bool FileListings::has_moved_here(search::ImageId id, const Json& catalogue) const {
  const PublishedFiles::State* last = published_.last_state(file_.path);
  const auto last_seen = [&](const std::string& image) -> size_t {
    const PublishedFiles::State* listed = published_.state_listed_as(image, name_);
    const PublishedFiles::State* held = published_.state_with(file_.path, image);
    return std::max(listed != nullptr ? listed->order + 1 : 0, held != nullptr ? held->order + 1 : 0);
  };
  const auto is_successor = [&](const Json& listing) {
    const std::string other = listing["id"];
    return std::ranges::count(ids, other, &search::ImageId::text) == 0 && is_earlier(other) &&
           last_seen(other) >= last_seen(id.text());
  };
  const auto missing = std::ranges::count_if(
      ids, [&](search::ImageId page) { return listing_with(catalogue, "id", page.text()).is_null(); });
  return (last != nullptr && std::ranges::count(last->ids, id) == 0) || published_.has_left(id.text(), name_) ||
         std::count_if(catalogue.begin(), catalogue.end(), is_successor) >= std::max<ptrdiff_t>(missing, 1);
}

// Another folder may hold an unrelated file of the same name, however alike the two look. An image is an earlier
// state of this file only if it last got the name from the same path, or if the user chose the name.
bool FileListings::is_earlier(const std::string& id) const {
  if (rules_.name_is_chosen) {
    return true;
  }
  if (published_.state_with(file_.path, id) == nullptr || published_.is_listed_from_elsewhere(file_.path, id, name_)) {
    return false;
  }
  if (!published_.went_elsewhere_before_upgrade(file_.path, id)) {
    return true;
  }
  // The other path may have given it this very name, unless it is the path of another name in this folder.
  const Json listings = worker_.peer.own_record(id).at("listings");
  return std::any_of(listings.begin(), listings.end(), [&](const Json& listing) {
    const std::optional<std::filesystem::path> path = path_named(listing["name"]);
    return path && published_.state_with(*path, id) != nullptr && !published_.went_elsewhere_before_upgrade(*path, id);
  });
}

const std::vector<FormerId>& FileListings::read_former_ids() {
  if (!former_ids) {
    former_ids = former_ids_of(file_, worker_.extractors);
  }
  return *former_ids;
}

// Null unless an earlier version gave the file this id. A document must have been read, to tell its pages apart.
const FormerId* FileListings::as_former(const std::string& id) {
  if (features.empty() && pages.size() > 1) {
    return nullptr;
  }
  const std::vector<FormerId>& all = read_former_ids();
  const auto found = std::ranges::find(all, id, [](const FormerId& old) { return old.id.text(); });
  return found == all.end() ? nullptr : &*found;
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
          .has_had_one_name = listings.size() == 1 && record.at("any_name_removed") == false,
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
        if (pages[index].is_new() && !pages[index].outlives_removal && (is_whole_file || index == index_of(*found))) {
          pages[index].stays_removed = true;
          stand_ins.push_back(ids[index]);
          stood_for.push_back(found->id);
        }
      }
    }
  }
}

// A publish may have arrived without being acknowledged. Its images have, or had, the file's name.
const PublishedFiles::State* FileListings::find_last_listed_state(const Json& catalogue, const Json& removed) const {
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

// All that the file may have held before, with the state in which it did, if that is known.
std::map<search::ImageId, const PublishedFiles::State*> FileListings::find_last_images(const Json& catalogue,
                                                                                       const Json& removed) {
  std::map<search::ImageId, const PublishedFiles::State*> images;
  const PublishedFiles::State* last = published_.last_state(file_.path);
  for (const PublishedFiles::State* then :
       {last, find_last_listed_state(catalogue, removed), published_.last_state_of_moved(file_.path)}) {
    for (const search::ImageId id : then != nullptr ? then->ids : std::vector<search::ImageId>()) {
      images.emplace(id, then);
    }
  }
  if (last == nullptr && former.empty() && std::ranges::any_of(pages, &Page::is_unheard_of) &&
      published_.predates_upgrade(file_.path)) {
    for (const FormerId& old : read_former_ids()) {
      images.emplace(old.id, nullptr);
    }
  }
  std::vector<search::ImageId> all = ids;
  std::ranges::copy(std::views::keys(images), std::back_inserter(all));
  for (const search::ImageId id : all) {
    for (const search::ImageId original : published_.stood_in_for(id)) {
      if (auto& then = images[original]; has_moved_away(original, then)) {
        then = nullptr;
      }
    }
  }
  std::erase_if(images, [&](const auto& image) {
    return std::ranges::count(ids, image.first) > 0 || !listing_with(catalogue, "id", image.first.text()).is_null();
  });
  return images;
}

void FileListings::read_departed(search::ImageId id, const PublishedFiles::State* then) {
  const Json record = worker_.peer.own_record(id.text(), name_);
  if (record.at("listings").empty() && has_moved_away(id, then)) {
    return;
  }
  departed.push_back({.listing = {{"id", id.text()}}, .is_thumbnail_withdrawn = has_withdrawal(record), .state = then});
  if (!record.at("listings").empty()) {
    const bool has_lost_name =
        record.value("name_removed", false) ||
        (listing_with(record.at("listings"), "name", name_).is_null() && has_lost_its_last_name(id, record));
    (has_lost_name ? removed_by_name_ : listed_elsewhere_).insert(id.text());
  } else if (was_removed(record) && !is_still_published(record)) {
    removed_before_.push_back(id);
  }
}

// Without the cache, any image that was removed from the name may be what this file held.
void FileListings::find_forgotten_removal(const Json& catalogue, const Json& removed) {
  if (published_.last_state(file_.path) != nullptr || std::ranges::none_of(pages, &Page::is_unheard_of)) {
    return;
  }
  for (const Json& listing : removed) {
    const std::string id = listing["id"];
    if (!published_.has_heard_of(id) && std::ranges::count(pages, id, &Page::id) == 0) {
      // The name's other removals look like replacements, which leave it to another image.
      const Json record = worker_.peer.own_record(id);
      if (record.at("listings").empty() && (catalogue.empty() || record.at("removed") == true)) {
        forgotten_removals_.push_back(id);
      }
    }
  }
}

std::vector<Proof> FileListings::proofs() const {
  std::vector<Proof> all;
  std::ranges::transform(pages, std::back_inserter(all), &Page::proof);
  return all;
}

void FileListings::find_heirs(std::span<EarlierImage> images) const {
  find_heirs_by_copy(worker_.peer, features, proofs(), images);
  find_heirs_by_position(ids, proofs(), images);
}

// No search finds a removed image, and pages may be in any order. So once the file has lost a removed one, each page
// that was never published may be its rescan, unless it proves to be that of an image which is still listed.
std::string FileListings::find_rescans_of_removed_pages(const FolderSurvey& survey) {
  const auto forgotten =
      std::ranges::find_if(forgotten_removals_, [&](const std::string& id) { return survey.holders(id) == 0; });
  if (!rules_.keeps_removals ||
      (removed_before_.empty() && removed_by_name_.empty() && forgotten == forgotten_removals_.end()) ||
      std::ranges::none_of(pages, &Page::is_unheard_of)) {
    return "";
  }
  std::vector<EarlierImage> listed = former;
  listed.insert(listed.end(), earlier.begin(), earlier.end());
  std::ranges::copy_if(departed, std::back_inserter(listed), [&](const EarlierImage& image) {
    return listed_elsewhere_.contains(image.id()) || removed_by_name_.contains(image.id());
  });
  find_heirs_by_copy(worker_.peer, features, proofs(), listed);
  for (size_t index = 0; index < pages.size(); ++index) {
    const auto original = std::ranges::find(listed, index, &EarlierImage::heir);
    if (pages[index].is_unheard_of() &&
        (original == listed.end() ? !removed_before_.empty() : removed_by_name_.contains(original->id()))) {
      pages[index].stays_removed = true;
      stand_ins.push_back(ids[index]);
      if (original != listed.end()) {
        stood_for.push_back(*search::ImageId::parse(original->id()));
      }
    } else if (pages[index].is_unheard_of() && original == listed.end() && forgotten != forgotten_removals_.end()) {
      return *forgotten;
    }
  }
  stood_for.insert(stood_for.end(), removed_before_.begin(), removed_before_.end());
  return "";
}

bool FileListings::may_continue_a_withdrawn_namesake() const {
  const bool may_be_any = published_.last_state(file_.path) == nullptr && unrelated.size() <= kMostNamesakesAsked;
  return std::ranges::any_of(unrelated, [&](const std::string& id) {
    return (may_be_any || published_.state_with(file_.path, id) != nullptr) && is_withdrawn(listing_in_record(id));
  });
}

}  // namespace mosaic::app::client
