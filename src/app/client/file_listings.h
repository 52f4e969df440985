// What one file holds, and what the network and the cache say of its pages and of the other images of its name.
#pragma once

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
  // The names of those whose files, in this folder, have given it up to this one.
  std::vector<std::string> names_left;
  // The file did not hold it at the last sync, or that is not known.
  bool has_arrived = false;
  Proof proof = Proof::position;
  // It has a listing of ours, or had one until this command replaced it.
  bool is_published_under_any_name = false;
  bool is_withdrawn_under_any_name = false;
  bool stays_removed = false;
  // Its record shows a removal, but the image was put back since, or has only changed names.
  bool outlives_removal = false;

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
    // Otherwise no picture is taken to have moved here.
    bool is_sync = false;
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
  void find_moves(const FolderSurvey& survey);
  // REQUIRES: `find_moves`, and the file has been read if a page is new.
  void find_rescans_of_removed_pages();
  void find_heirs(std::span<EarlierImage> images) const;
  // If the cache does not know the path, any namesake may be an earlier scan.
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
  bool has_withdrawal(const Json& record) const;
  bool was_removed(const Json& record) const;
  bool is_still_published(const Json& record) const;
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
  bool is_name_of_vanished_file(const std::string& id, const std::string& name) const;
  Json find_source(const Page& page, const FolderSurvey& survey) const;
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
};

}  // namespace mosaic::app::client
