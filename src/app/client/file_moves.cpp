// The part of FileListings that tells, from the survey of a sync, which pictures have changed files.
#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <tuple>

#include "app/client/file_listings.h"
#include "app/client/output.h"
#include "app/http/text.h"

namespace mosaic::app::client {

void FileListings::add_to(FolderSurvey& survey) const {
  for (const Page& page : pages) {
    survey.note_held(page.id, name_);
    if (page.has_arrived) {
      survey.note_arrived(page.id);
    }
    if (pages.size() > 1 && page.is_listed() && !page.other_listings.empty()) {
      survey.note_shared(page.id, name_, {page.listing, published_.state_with(file_.path, page.id)});
    }
  }
  for (const EarlierImage& image : earlier) {
    survey.note_vacated(image.id(), name_);
    if (image.is_thumbnail_withdrawn || differ_in_texts(image.listing, nullptr)) {
      survey.note_texts_at_stake();
    }
  }
}

bool FileListings::needs_survey() const {
  const auto may_have_moved = [](const Page& page) {
    return page.has_arrived ? !page.other_listings.empty() : !page.stays_removed && page.later_listings > 0;
  };
  return !earlier.empty() || !departed.empty() || !forgotten_removals_.empty() ||
         std::ranges::any_of(pages, may_have_moved);
}

// Nothing unless the file is named after its path.
std::optional<FileListings::Naming> FileListings::find_naming() const {
  const std::string own = as_utf8(file_.name);
  const std::string path = file_.path;
  if (!name_.ends_with(own) || !path.ends_with(file_.name)) {
    return std::nullopt;
  }
  return Naming{.folder = path.substr(0, path.size() - file_.name.size()),
                .prefix = name_.substr(0, name_.size() - own.size())};
}

// The path that would get that name in the same folder as this file.
std::optional<std::filesystem::path> FileListings::path_named(const std::string& name) const {
  const std::optional<Naming> naming = find_naming();
  if (!naming || !name.starts_with(naming->prefix)) {
    return std::nullopt;
  }
  return naming->folder + name.substr(naming->prefix.size());
}

// The name that this command would give a file there. REQUIRES: a path without links in its folders, or an empty one.
std::optional<std::string> FileListings::name_at(const std::filesystem::path& place) const {
  const std::optional<Naming> naming = find_naming();
  if (!naming || place.empty()) {
    return std::nullopt;
  }
  std::error_code ignored;
  const std::filesystem::path folder = std::filesystem::canonical(naming->folder + ".", ignored);
  return naming->prefix + as_utf8(place.lexically_relative(folder).string());
}

// Whether the image, which this path held `then`, was seen to go to another file while it was still published. What
// becomes of it there says nothing of a newcomer here.
bool FileListings::has_moved_away(search::ImageId id, const PublishedFiles::State* then) const {
  const PublishedFiles::State* moved = published_.last_state_of_moved(file_.path);
  const bool came_with_it = moved != nullptr && std::ranges::count(moved->ids, id) > 0;
  if (then == nullptr || (came_with_it && published_.has_moved(file_.path))) {
    return false;
  }
  const auto has_left_path = [&](const std::filesystem::path& path, const std::optional<std::string>& name) {
    return name && published_.has_left(id.text(), *name) &&
           published_.state_with(path, id.text()) != published_.latest_state_with(id.text());
  };
  const std::filesystem::path old = published_.last_path_of_moved(file_.path);
  const bool came_with_its_folder = came_with_it && !old.empty() && old != place_of(file_.path);
  return came_with_its_folder ? has_left_path(old, name_at(old)) : has_left_path(file_.path, name_);
}

// Whether the last name under which this command has had the file's image is not among the listings, or nothing if that
// does not decide. A sync under another name does not change the answer.
std::optional<bool> FileListings::has_lost_name_in_this_folder(search::ImageId id, const Json& listings) const {
  const std::vector<std::filesystem::path> paths = published_.paths_of_moved(file_.path);
  for (const std::filesystem::path& old : paths) {
    const std::optional<std::string> name = name_at(old);
    const PublishedFiles::State* then = name ? published_.state_named(old, *name) : nullptr;
    if (then == nullptr) {
      continue;
    }
    if (std::ranges::count(then->ids, id) == 0) {
      break;
    }
    const bool is_lost =
        listing_with(listings, "name", *name).is_null() && !published_.was_replaced_in(*then, id.text());
    // The name of an earlier path may be a leftover, which says nothing, whether it is listed or was tidied away.
    if (old == paths.front() || (is_lost && !published_.has_left(id.text(), *name))) {
      return is_lost;
    }
    break;
  }
  return std::nullopt;
}

// Whether the replacements that took all the image's listings found the name of this file's `last` state gone already.
bool FileListings::had_lost_name_before_replacement(const std::string& id, const PublishedFiles::State& last) const {
  const std::optional<std::string> name = name_at(published_.last_path_of_moved(file_.path));
  return name && published_.state_listed_as(id, *name) == &last && !published_.was_replaced_under(id, *name) &&
         !published_.was_replaced_in(last, id);
}

// Whether it may matter to the page which of the links the file is.
bool FileListings::differ_for(const Page& page, std::span<const PublishedFiles::Link> links) const {
  const Json* first = nullptr;
  return std::ranges::any_of(links, [&](const PublishedFiles::Link& link) {
    const auto listing = std::ranges::find_if(
        page.other_listings, [&](const Json& one) { return published_.was_last_named(link, one["name"]); });
    if (listing == page.other_listings.end()) {
      return page.has_lost_any_name || std::ranges::count(link.last_state->ids, page.id, &search::ImageId::text) == 0;
    }
    first = first == nullptr ? &*listing : first;
    return differ_in_texts(*listing, *first);
  });
}

// The file's last name, if it has other texts than the one that a second file with the same pictures has left here.
std::optional<std::string> FileListings::name_brought_to_a_twins_path() const {
  for (const Page& page : pages) {
    if (page.has_arrived || !page.is_listed() || page.other_listings.empty() || !published_.has_moved(file_.path)) {
      continue;
    }
    for (const Json& listing : page.other_listings) {
      if (differ_in_texts(listing, page.listing) && published_.was_last_named(file_.path, listing["name"]) &&
          published_.last_state(file_.path)->ids == ids) {
        return listing["name"];
      }
    }
  }
  return std::nullopt;
}

std::optional<std::string> FileListings::doubt_about_past() const {
  if (const std::optional<std::string> name = name_brought_to_a_twins_path()) {
    return fmt::format(
        "it was \"{}\", and has taken the name of a file with the same picture and other texts. Give it "
        "alone, with its texts",
        *name);
  }
  if (std::ranges::none_of(pages, &Page::depends_on_its_past)) {
    return std::nullopt;
  }
  const std::vector<PublishedFiles::Link> links = published_.rival_links_of(file_.path);
  if (std::ranges::none_of(pages,
                           [&](const Page& page) { return page.depends_on_its_past && differ_for(page, links); })) {
    return std::nullopt;
  }
  return fmt::format(
      "it is or was a hard link of {}, and which link has moved here cannot be told. It may be one that was "
      "removed, or that has other texts. Give it alone, with its texts, or take it out of the folder",
      as_utf8(links.front().last_path.string()));
}

bool FileListings::holds(const std::filesystem::path& path, const std::string& id) const {
  const uint64_t other = PublishedFiles::fingerprint(path);
  if (!held_by_others_.contains(other)) {
    held_by_others_[other] = ids_at(path);
  }
  return std::ranges::count(held_by_others_[other], id, &search::ImageId::text) > 0;
}

// Reads the file unless the cache knows it, since a mere chmod makes it unknown.
std::vector<search::ImageId> FileListings::ids_at(const std::filesystem::path& path) const {
  std::vector<search::ImageId> held = published_.find(PublishedFiles::fingerprint(path));
  try {
    held = held.empty() ? ids_of(read_pages({.path = path}, worker_.extractors)) : held;
  } catch (const Rejected& rejected) {
    if (rejected.code == "busy") {
      throw;
    }
  }
  return held;
}

// Whether the file of that name once had the image, and has it no more, even if this command is not for that file.
bool FileListings::is_gone_from(const std::string& id, const std::string& name, const FolderSurvey& survey) const {
  if (survey.is_vacated(id, name) || survey.is_held(id, name)) {
    return survey.is_vacated(id, name);
  }
  const std::optional<std::filesystem::path> old = path_named(name);
  return old && published_.state_with(*old, id) != nullptr && !holds(*old, id);
}

// It has also left the name that this very file had at another path.
bool FileListings::has_left(const Page& page, const std::string& name, const FolderSurvey& survey) const {
  return page.has_arrived &&
         (is_gone_from(page.id, name, survey) ||
          (!survey.is_held(page.id, name) && published_.was_last_named(file_.path, name) &&
           published_.is_listed_from_elsewhere(file_.path, page.id, name) &&
           published_.last_state_of_moved(file_.path) == published_.state_listed_as(page.id, name) &&
           !holds(published_.last_path_of_moved(file_.path), page.id)));
}

// The one that this very picture had before its file moved, whatever twin has that name now or had this one, or null.
Json FileListings::listing_at_last_path(const Page& page) const {
  if (pages.size() > 1 || !page.depends_on_its_past || !published_.has_moved(file_.path)) {
    return nullptr;
  }
  const std::optional<std::string> name = name_at(published_.last_path_of_moved(file_.path));
  const PublishedFiles::State* last = published_.last_state_of_moved(file_.path);
  const bool is_still_its_own = name && last != nullptr && last == published_.state_listed_as(page.id, *name);
  return is_still_its_own ? listing_with(page.other_listings, "name", *name) : Json();
}

// Where two files hold the picture, each has a listing of its own. A file that has kept its picture keeps its texts.
Json FileListings::find_source(const Page& page, const FolderSurvey& survey) const {
  if (Json own = rules_.is_sync ? listing_at_last_path(page) : Json(); !own.is_null()) {
    return own;
  }
  if (page.is_listed() && (!page.has_arrived || survey.holders(page.id) > 1)) {
    return nullptr;
  }
  if (page.predates_moves) {
    return find_texts_left_behind(page, survey);
  }
  // Documents may share a page, such as a cover sheet.
  const PublishedFiles::State* latest = published_.latest_state_with(page.id);
  const PublishedFiles::State* last = published_.last_state(file_.path);
  const bool may_be_same_file = rules_.is_sync && !page.is_listed() &&
                                (latest == nullptr || latest->ids == ids || (last != nullptr && last->ids == ids));
  // The lower, the surer it is that the listing was this file's until now.
  constexpr int kAnothers = 4;
  const auto doubt_of = [&](const Json& listing) {
    const std::string name = listing["name"];
    const bool is_left = std::ranges::count(page.names_left, name) > 0;
    if (!is_left && (!may_be_same_file || survey.is_held(page.id, name))) {
      return kAnothers;
    }
    return published_.was_last_named(file_.path, name) ? 0 : !is_left ? 3 : published_.has_left(page.id, name) ? 2 : 1;
  };
  const auto later = std::span(page.other_listings).first(page.later_listings);
  const auto found = std::ranges::min_element(later, {}, doubt_of);
  return found == later.end() || doubt_of(*found) == kAnothers ? Json() : *found;
}

// The latest name that it has left with a text that it lacks, or null. Beside texts of its own, only a name that
// another picture has taken counts, which a replacement will end. Any other may be that of a deleted copy.
Json FileListings::find_texts_left_behind(const Page& page, const FolderSurvey& survey) const {
  const auto has_text = [](const Json& listing, const char* key) { return !text_of(listing, key).empty(); };
  const bool has_texts = differ_in_texts(page.listing, nullptr);
  const auto found = std::ranges::find_if(page.other_listings, [&](const Json& listing) {
    const std::string name = listing["name"];
    return std::ranges::count(page.names_left, name) > 0 && (!has_texts || survey.is_vacated(page.id, name)) &&
           std::ranges::any_of(rules_.inherited_texts,
                               [&](const char* key) { return has_text(listing, key) && !has_text(page.listing, key); });
  });
  return found == page.other_listings.end() ? Json() : *found;
}

// Its listing here is then a leftover, and the one that it has left to another picture has its texts.
bool FileListings::has_returned_since_upgrade(const Page& page, const FolderSurvey& survey) const {
  return !published_.is_untouched_since_upgrade(fingerprint) &&
         published_.went_elsewhere_before_upgrade(file_.path, page.id) &&
         std::ranges::any_of(page.other_listings, [&](const Json& listing) {
           return survey.is_vacated(page.id, listing["name"]) && differ_in_texts(listing, nullptr);
         });
}

void FileListings::find_moves(const FolderSurvey& survey) {
  for (EarlierImage& image : earlier) {
    const std::string id = image.id();
    const bool is_held = survey.holders(id) > 0;
    const bool may_be_unread =
        !is_held && (survey.has_failed_file() || published_.had_at_one_of(file_.path, id, survey.skipped_lengths()));
    // A mark is made before the new name is, and outlasts a restore that undoes that name. So it does not show that the
    // image can spare the old one.
    const bool can_spare_name =
        is_held || image.names.size() > 1 || (rules_.is_sync && !may_be_unread && !image.has_had_one_name);
    image.has_moved_on = (is_held && survey.has_arrived(id)) || (published_.has_left(id, name_) && can_spare_name);
    image.may_have_moved_on = image.has_moved_on || may_be_unread;
  }
  for (EarlierImage& image : departed) {
    image.may_have_moved_on = image.has_moved_on = survey.holders(image.id()) > 0;
  }
  for (Page& page : pages) {
    page.names_left.clear();
    for (const Json& listing : page.other_listings) {
      if (const std::string name = listing["name"]; has_left(page, name, survey)) {
        page.names_left.push_back(name);
      }
    }
    page.predates_moves = page.predates_moves && !has_returned_since_upgrade(page, survey);
    page.source = find_source(page, survey);
  }
  follow_document(survey);
  for (Page& page : pages) {
    const auto is_left_behind = [&](const Json& one) { return !survey.is_held(page.id, one["name"]); };
    if (!page.source.is_null() && page.has_arrived) {
      page.proof = Proof::copy_of_what_is_gone;
    } else if (rules_.is_sync &&
               (std::ranges::any_of(page.other_listings, is_left_behind) || published_.was_replaced(page.id))) {
      page.proof = Proof::copy;
    }
  }
}

// Where a document has come from, its own pages tell. One that other files hold too, such as a cover sheet, does not.
void FileListings::follow_document(const FolderSurvey& survey) {
  const auto is_shared = [&](const Page& page) { return survey.holders(page.id) > 1; };
  auto moved = std::views::filter(pages, [](const Page& page) { return page.has_arrived && !page.source.is_null(); });
  const auto guide = std::ranges::min_element(moved, {}, [&](const Page& page) {
    return std::tuple(survey.holders(page.id), page.other_listings.size() + (page.is_listed() ? 1 : 0),
                      page.is_listed());
  });
  if (guide == moved.end() || std::ranges::all_of(pages, is_shared)) {
    return;
  }
  if (is_shared(*guide)) {
    std::ranges::for_each(pages, [](Page& page) { page.source = page.has_arrived ? Json() : page.source; });
    return;
  }
  const std::string origin = guide->source["name"];
  const auto source_of = [&](const Page& page) { return listing_with(page.other_listings, "name", origin); };
  if (std::ranges::any_of(pages, [&](const Page& page) { return page.is_listed() && source_of(page).is_null(); })) {
    return;
  }
  for (Page& page : pages) {
    if (page.id == guide->id || page.stays_removed || source_of(page).is_null()) {
      continue;
    }
    const FolderSurvey::SharedListing* shared = survey.shared_listing(page.id, origin);
    page.follows_its_document = shared != nullptr || page.is_listed() || is_shared(page);
    page.source = shared != nullptr ? shared->listing : source_of(page);
    // A sync that broke off may have written the next document's texts there.
    if (shared != nullptr && differ_in_texts(page.source, guide->source) &&
        (shared->state == nullptr || std::ranges::count(shared->state->ids, guide->id, &search::ImageId::text) == 0)) {
      throw Rejected("bad_request", fmt::format("it was \"{}\", and shares page {} with the file that now has that "
                                                "name, whose texts those may be. Give it alone, with its texts",
                                                origin, page.id));
    }
  }
}

std::vector<search::ImageId> FileListings::latest_scans() const {
  std::vector<search::ImageId> scans;
  const auto add = [&](const EarlierImage& image) { scans.push_back(*search::ImageId::parse(image.id())); };
  std::ranges::for_each(former, add);
  for (const EarlierImage& image : earlier) {
    // One that only has the name, and stays, may be an unrelated work.
    if (image.state != nullptr ? !image.has_moved_on : rules_.replaces && !image.may_have_moved_on) {
      add(image);
    }
  }
  for (const EarlierImage& image : departed) {
    if (image.state != nullptr && !image.has_moved_on &&
        !has_moved_away(*search::ImageId::parse(image.id()), image.state)) {
      add(image);
    }
  }
  return scans;
}

bool FileListings::has_copy_of(search::ImageId image) const {
  if (features.empty()) {
    const std::map<std::string, double> copies =
        find_copies(worker_.peer, EarlierImage{.listing = {{"id", image.text()}}});
    return std::ranges::any_of(pages, [&](const Page& page) { return copies.contains(page.id); });
  }
  return std::ranges::any_of(
      features, [&](const vision::Features& page) { return find_copies(worker_.peer, page).contains(image.text()); });
}

std::vector<Json> FileListings::find_old_listings_with_thumbnails(const FolderSurvey& survey) const {
  std::vector<Json> found;
  const auto add = [&](const std::string& id, const std::vector<Json>& listings,
                       std::span<const std::string> names_left) {
    for (const Json& listing : std::views::reverse(listings)) {
      const std::string name = listing["name"];
      if (!is_withdrawn(listing) && (name == name_ || std::ranges::count(names_left, name) > 0 ||
                                     published_.has_left(id, name) || is_gone_from(id, name, survey))) {
        found.push_back({{"id", id}, {"name", name}});
      }
    }
  };
  for (const Page& page : pages) {
    add(page.id, page.other_listings, page.names_left);
  }
  for (const search::ImageId scan : published_.all_earlier_scans(ids, latest_scans())) {
    const std::vector<Json> listings = worker_.peer.own_record(scan.text()).at("listings");
    // One path may serve for many works in turn.
    if (std::ranges::all_of(listings, is_withdrawn) || !has_copy_of(scan)) {
      continue;
    }
    std::vector<std::string> names_left;
    for (const Json& listing : listings) {
      const std::string name = listing["name"];
      const auto has_left_it = [&](const Page& page) {
        return std::ranges::count(page.names_left, name) > 0 || published_.has_left(page.id, name);
      };
      if (std::ranges::any_of(pages, has_left_it) || published_.was_last_named(file_.path, name)) {
        names_left.push_back(name);
      }
    }
    add(scan.text(), listings, names_left);
  }
  return found;
}

// In those that the user has left out. Either may be null.
bool FileListings::differ_in_texts(const Json& listing, const Json& other) const {
  return std::ranges::any_of(rules_.inherited_texts,
                             [&](const char* key) { return text_of(listing, key) != text_of(other, key); });
}

// From an earlier image, or from a page beside it.
bool FileListings::may_hand_on_texts() const { return rules_.is_sync && (rules_.replaces || pages.size() > 1); }

void FileListings::add_copies_to(FolderSurvey& survey) const {
  for (size_t index = 0; index < features.size() && may_hand_on_texts(); ++index) {
    if (pages[index].is_unheard_of()) {
      for (const auto& [id, score] : find_copies(worker_.peer, features[index])) {
        survey.note_copy(id, name_);
      }
    }
  }
}

// The name of another file that may hold its rescan, or an empty one.
std::string FileListings::name_of_file_with_copy_of(const EarlierImage& image, const FolderSurvey& survey) const {
  std::set<std::string> names = survey.names_of_copies(image.id());
  // What followed it in this file may be its rescan, however it looks.
  for (const EarlierImage& later : earlier) {
    if (later.has_moved_on && later.state != nullptr && image.state != nullptr &&
        later.state->order > image.state->order) {
      names.merge(survey.names_of_holders(later.id()));
    }
  }
  for (const auto& [id, score] : find_copies(worker_.peer, image)) {
    names.merge(survey.names_of_holders(id));
  }
  names.erase(name_);
  return names.empty() ? "" : *names.begin();
}

// The name of another file that has lost a picture of which this one has a copy, or an empty one.
std::string FileListings::name_left_by_original_of_a_page(const FolderSurvey& survey) const {
  for (size_t index = 0; index < features.size(); ++index) {
    if (pages[index].proof != Proof::position) {
      continue;
    }
    for (const auto& [id, score] : find_copies(worker_.peer, features[index])) {
      const Json listings = survey.holders(id) > 0 ? Json::array() : worker_.peer.own_record(id).at("listings");
      for (const Json& listing : listings) {
        std::string name = listing["name"];
        const std::optional<std::filesystem::path> old = path_named(name);
        std::error_code ignored;
        const bool may_be_gone = !published_.has_heard_of(id) && old && !std::filesystem::exists(*old, ignored);
        if (name != name_ && (may_be_gone || is_gone_from(id, name, survey))) {
          return name;
        }
      }
    }
  }
  return "";
}

void FileListings::find_confusable_images(const FolderSurvey& survey) {
  if (!may_hand_on_texts() || features.empty() || earlier.empty()) {
    return;
  }
  std::vector<EarlierImage> unexplained;
  std::ranges::copy_if(earlier, std::back_inserter(unexplained), [&](const EarlierImage& image) {
    return survey.has_texts_at_stake() && !image.has_moved_on && !survey.names_of_copies(image.id()).contains(name_);
  });
  find_heirs_by_copy(worker_.peer, features, proofs(), unexplained);
  std::erase_if(unexplained, [](const EarlierImage& image) { return image.heir.has_value(); });
  const std::string origin = unexplained.empty() ? "" : name_left_by_original_of_a_page(survey);
  for (EarlierImage& image : earlier) {
    if (std::ranges::count(unexplained, image.id(), &EarlierImage::id) > 0) {
      const std::string destination = name_of_file_with_copy_of(image, survey);
      image.confusable_with = destination.empty() ? origin : destination;
      image.may_have_moved_on = image.may_have_moved_on || !image.confusable_with.empty();
    }
  }
  require_own_texts_of_shared_pages(survey);
}

// A file that has lost a page to another, and gained one, may be another document with the same cover sheet.
void FileListings::require_own_texts_of_shared_pages(const FolderSurvey& survey) const {
  const auto is_lost = [&](const EarlierImage& image) {
    return !image.confusable_with.empty() ||
           (image.has_moved_on && !survey.names_of_copies(image.id()).contains(name_));
  };
  const auto kept = std::ranges::find_if(pages, [&](const Page& page) {
    return !page.follows_its_document && survey.holders(page.id) > 1 && differ_in_texts(page.listing, nullptr);
  });
  if (kept != pages.end() && std::ranges::any_of(earlier, is_lost) &&
      std::ranges::any_of(pages, &Page::is_unheard_of)) {
    throw Rejected("bad_request", fmt::format("it may be another document than before, and page {} would keep that "
                                              "one's texts. Give it alone, with its own",
                                              kept->id));
  }
}

}  // namespace mosaic::app::client
