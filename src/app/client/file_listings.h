// What one file holds, and what the network and the cache say of its pages and of the other images of its name.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "app/client/batch.h"
#include "app/client/folder_survey.h"
#include "app/client/page_heirs.h"
#include "app/client/published_files.h"

namespace mosaic::app::client {

// Of a listing in a record, or null.
inline bool is_withdrawn(const Json& listing) { return !listing.is_null() && listing["thumbnail_withdrawn"] == true; }

// Of a listing, or null.
inline std::string text_of(const Json& listing, const char* key) {
  return listing.is_null() ? "" : listing.value(key, "");
}

// Among listings, the one whose `key` has that value, or null.
Json listing_with(const auto& listings, const char* key, const std::string& value) {
  const auto found = std::find_if(listings.begin(), listings.end(), [&](const Json& one) { return one[key] == value; });
  return found == listings.end() ? Json() : *found;
}

// What the network says of one image of the file. The record decides, since the catalogue is written after it.
struct Page {
  std::string id;
  // Under the file's name, or null.
  Json listing;
  Json in_catalogue;
  // All ours under other names, the latest first, and how many of those are later than `listing`.
  std::vector<Json> other_listings;
  size_t later_listings = 0;
  // The one of those from which it has moved here, and whose texts it brings along, or null.
  Json source;
  // The names of those whose files have given it up to this one.
  std::vector<std::string> names_left;
  // The file did not hold it under this name at the last sync, or that is not known.
  bool has_arrived = false;
  // Other files hold it too, and it has its `source` from the document that it has moved with.
  bool follows_its_document = false;
  // An earlier version listed it from this path last, and moved no texts. So `source` only fills those that are empty.
  bool predates_moves = false;
  Proof proof = Proof::position;
  // It has a listing of ours, or had one until this command replaced it.
  bool is_published_under_any_name = false;
  bool is_withdrawn_under_any_name = false;
  bool stays_removed = false;
  // Its record shows a removal, but the image was put back since, or has only changed names.
  bool outlives_removal = false;
  // The last name that the cache has for the file was removed.
  bool has_lost_last_name = false;
  // It has no listing here, or a leftover, and its record alone does not keep it out.
  bool depends_on_its_past = false;
  bool has_lost_any_name = false;

  bool is_listed() const { return !listing.is_null(); }
  bool is_new() const { return !is_listed() && !stays_removed; }
  bool is_unheard_of() const { return is_new() && !is_published_under_any_name; }
};

struct FileContents {
  uint64_t fingerprint = 0;
  // One for each page.
  std::vector<search::ImageId> ids;
  // Whether the cache had them.
  bool is_known = false;
  // Empty until the file has been read.
  std::vector<vision::Features> features;
  // Nothing until they are needed.
  std::optional<std::vector<FormerId>> former_ids;
};

// What the cache knows of a file before it is read.
FileContents known_contents(const InputFile& file, const PublishedFiles& published);

// It writes nothing. Its methods throw Rejected.
class FileListings : public FileContents {
 public:
  struct Rules {
    // By the user, so that every image of the name is an earlier one.
    bool name_is_chosen = false;
    // Otherwise no page stays removed.
    bool keeps_removals = false;
    // Then the earlier images' records are read even if no page is new.
    bool replaces = false;
    // Otherwise only the cache tells what other files hold.
    bool is_sync = false;
    // The keys of those that the user has left out.
    std::vector<const char*> inherited_texts;
  };

  FileListings(BatchWorker& worker, const InputFile& file, const std::string& name, const PublishedFiles& published,
               Rules rules, FileContents contents);

  // Sets `features` and `ids`.
  void read();
  // Sets `pages` and all below it. REQUIRES: the file is known, or has been read.
  void look();
  // The rest REQUIRE a look.
  void add_to(FolderSurvey& survey) const;
  // Whether what is to be done depends on what the other files hold.
  bool needs_survey() const;
  // For a file that is put off, so that others learn of a rescan which is not published yet.
  void add_copies_to(FolderSurvey& survey) const;
  // Why only the user can tell which file this is, and so whether it was removed or what its texts are, or nothing.
  std::optional<std::string> doubt_about_past() const;
  void find_moves(const FolderSurvey& survey);
  // Notes which earlier images may have been both rescanned and moved, or have given way to a picture that was.
  // REQUIRES: `find_moves`, and the file has been read if a page is new or may replace an image.
  void find_confusable_images(const FolderSurvey& survey);
  // Returns the id of a removed image of which only the user can tell whether this is its rescan, or an empty one.
  // REQUIRES: `find_moves`, and the file has been read if a page is new.
  [[nodiscard]] std::string find_rescans_of_removed_pages(const FolderSurvey& survey);
  void find_heirs(std::span<EarlierImage> images) const;
  bool has_copy_of(search::ImageId image) const;
  // What the file has held in place of its pages, as far as this look shows. REQUIRES: `find_moves`.
  std::vector<search::ImageId> latest_scans() const;
  // Those that the file has outgrown, and whose thumbnails are not withdrawn: of its pages under names that they have
  // left, and of its earlier scans under any name that it has had. Each image's oldest is first.
  // REQUIRES: `find_moves`.
  std::vector<Json> find_old_listings_with_thumbnails(const FolderSurvey& survey) const;
  // A namesake may be an earlier scan if this path has held it, or if the cache does not know the path.
  bool may_continue_a_withdrawn_namesake() const;

  std::vector<Page> pages;
  // The other images that have the name: this file under former ids, its earlier states (the latest first), the rest.
  std::vector<EarlierImage> former;
  std::vector<EarlierImage> earlier;
  std::vector<std::string> unrelated;
  // If a page is new: what the file last held, and holds no more, that does not have the name.
  std::vector<EarlierImage> departed;
  // The pages that are skipped since they may show a removed image, and those images.
  std::vector<search::ImageId> stand_ins;
  std::vector<search::ImageId> stood_for;

 private:
  // What stands before the part that the file's path and name share.
  struct Naming {
    std::string folder;
    std::string prefix;
  };

  bool has_withdrawal(const Json& record) const;
  bool was_removed(const Json& record) const;
  bool is_still_published(const Json& record) const;
  bool has_lost_its_last_name(search::ImageId id, const Json& record) const;
  bool has_moved_here(search::ImageId id, const Json& catalogue) const;
  bool is_earlier(const std::string& id) const;
  const std::vector<FormerId>& read_former_ids();
  const FormerId* as_former(const std::string& id);
  size_t index_of(const FormerId& old) const;
  void sort_namesakes(const Json& catalogue);
  Json listing_in_record(const std::string& id) const;
  EarlierImage read_earlier(Json listing, const PublishedFiles::State* then, bool is_of_this_file) const;
  void find_removals_in_catalogue(const Json& removed);
  const PublishedFiles::State* find_last_listed_state(const Json& catalogue, const Json& removed) const;
  std::map<search::ImageId, const PublishedFiles::State*> find_last_images(const Json& catalogue, const Json& removed);
  void read_departed(search::ImageId id, const PublishedFiles::State* then);
  void find_forgotten_removal(const Json& catalogue, const Json& removed);
  std::optional<Naming> find_naming() const;
  std::optional<std::filesystem::path> path_named(const std::string& name) const;
  std::optional<std::string> name_at(const std::filesystem::path& place) const;
  bool has_moved_away(search::ImageId id, const PublishedFiles::State* then) const;
  std::optional<bool> has_lost_name_in_this_folder(search::ImageId id, const Json& listings) const;
  bool had_lost_name_before_replacement(const std::string& id, const PublishedFiles::State& last) const;
  bool differ_for(const Page& page, std::span<const PublishedFiles::Link> links) const;
  std::optional<std::string> name_brought_to_a_twins_path() const;
  std::vector<search::ImageId> ids_at(const std::filesystem::path& path) const;
  bool holds(const std::filesystem::path& path, const std::string& id) const;
  bool has_left(const Page& page, const std::string& name, const FolderSurvey& survey) const;
  bool is_gone_from(const std::string& id, const std::string& name, const FolderSurvey& survey) const;
  Json listing_at_last_path(const Page& page) const;
  Json find_source(const Page& page, const FolderSurvey& survey) const;
  Json find_texts_left_behind(const Page& page, const FolderSurvey& survey) const;
  void follow_document(const FolderSurvey& survey);
  bool differ_in_texts(const Json& listing, const Json& other) const;
  bool may_hand_on_texts() const;
  bool has_returned_since_upgrade(const Page& page, const FolderSurvey& survey) const;
  std::string name_of_file_with_copy_of(const EarlierImage& image, const FolderSurvey& survey) const;
  std::string name_left_by_original_of_a_page(const FolderSurvey& survey) const;
  void require_own_texts_of_shared_pages(const FolderSurvey& survey) const;
  std::vector<Proof> proofs() const;

  BatchWorker& worker_;
  const InputFile& file_;
  const std::string& name_;
  const PublishedFiles& published_;
  const Rules rules_;
  // Those of `departed` that were removed, those that have lost only this name, and those that never had it.
  std::vector<search::ImageId> removed_before_;
  std::set<std::string> removed_by_name_;
  std::set<std::string> listed_elsewhere_;
  std::vector<std::string> forgotten_removals_;
  // By fingerprint, since every page may ask about the same file.
  mutable std::map<uint64_t, std::vector<search::ImageId>> held_by_others_;
};

}  // namespace mosaic::app::client
