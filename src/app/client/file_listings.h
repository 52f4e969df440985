// What one file holds, and what the network and the cache say of its pages and of the other images of its name.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "app/client/batch.h"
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
  // It has a listing of ours, or had one until this command replaced it.
  bool is_published_under_any_name = false;
  bool is_withdrawn_under_any_name = false;
  bool stays_removed = false;
  // Its record shows a removal, but the image was put back since, or has only changed names.
  bool outlives_removal = false;

  bool is_listed() const { return !listing.is_null(); }
  bool is_new() const { return !is_listed() && !stays_removed; }
};

// It writes nothing. Its methods throw Rejected.
class FileListings {
 public:
  struct Rules {
    // By the user, so that every image of the name is an earlier one.
    bool name_is_chosen = false;
    // Otherwise no page stays removed.
    bool keeps_removals = false;
    // Then the earlier images' records are read even if no page is new.
    bool replaces = false;
  };

  FileListings(BatchWorker& worker, const InputFile& file, const std::string& name, const PublishedFiles& published,
               Rules rules);

  // Sets `features` and `ids`.
  void read();
  // Sets `pages` and all below it. REQUIRES: the file is known, or has been read.
  void look();
  // If the cache does not know the path, any namesake may be an earlier scan.
  bool may_continue_a_withdrawn_namesake() const;

  const uint64_t fingerprint;
  // One for each page.
  std::vector<search::ImageId> ids;
  // Whether the cache had them.
  const bool is_known;
  // Empty until the file has been read.
  std::vector<vision::Features> features;

  std::vector<Page> pages;
  // What the cache is to say that the path held: `ids`, but a removed page keeps its place against its rescans.
  std::vector<search::ImageId> state;
  // The other images that have the name: this file under former ids, its earlier states (the latest first), the rest.
  std::vector<EarlierImage> former;
  std::vector<EarlierImage> earlier;
  std::vector<std::string> unrelated;

 private:
  bool was_removed(const Json& record) const;
  bool is_still_published(const Json& record) const;
  bool has_moved_here(search::ImageId id, const Json& catalogue) const;
  bool is_earlier(const std::string& id) const;
  const FormerId* as_former(const std::string& id);
  size_t index_of(const FormerId& old) const;
  void sort_namesakes(const Json& catalogue);
  Json listing_in_record(const std::string& id) const;
  EarlierImage read_earlier(Json listing, const PublishedFiles::State* then, bool is_of_this_file) const;
  void find_removals_in_catalogue(const Json& removed);
  const PublishedFiles::State* find_last_state(const Json& catalogue, const Json& removed) const;
  std::vector<size_t> pages_without_earlier_scan() const;
  void find_rescans_of_removed_pages(const PublishedFiles::State& last);

  BatchWorker& worker_;
  const InputFile& file_;
  const std::string& name_;
  const PublishedFiles& published_;
  const Rules rules_;
  // Nothing until they are needed.
  std::optional<std::vector<FormerId>> former_ids_;
};

}  // namespace mosaic::app::client
