// Which files a publish is for, and which name, texts and collection its arguments give to each.
#pragma once

#include "app/client/image_commands.h"
#include "app/client/manifest.h"
#include "app/client/remote/download.h"
#include "app/client/sync/plan.h"

namespace mosaic::app::client::sync {

class Selection {
 public:
  struct WholeFolder {
    std::filesystem::path path;
    // Empty if all of it could be listed.
    std::filesystem::path unreadable_part;
    // It is no folder, but the URLs of a manifest, of which there may be none.
    bool is_of_urls = false;
  };

  // Reports to the batch the rows that do not fit, and the files that have none. Throws std::runtime_error if nothing
  // may be published.
  Selection(const PublishOptions& options, Batch& batch);

  Link link_to(const std::string& url) const;
  // The whole network runs on loopback, so it shows a picture from there to nobody who could not fetch it.
  void note_network_on_loopback() { stays_on_this_machine_ = true; }
  // Zero if there is none.
  Place manifest() const { return manifest_; }
  Collection collection_of_urls() const;
  bool is_one_file() const { return is_one_file_; }
  // Such a file keeps the name and the collection that a sync of a folder above it gave it. Throws Rejected
  // if it might replace another file's listing. REQUIRES: its pages.
  void rejoin_folder(const std::function<std::vector<Entry>(NameTag)>& entries_named);
  // Those that have no pages by now.
  void note_unread_files();
  bool may_be_of_unread_file(const Entry& entry) const;

  // The collections of which no file was left out of the command.
  const std::map<Collection, WholeFolder>& whole_folders() const { return whole_folders_; }
  bool has_file_at(Place place) const { return places_.contains(place); }
  bool has_file_named(const std::string& name) const { return names_.contains(name); }
  // With --take-over, the manifest takes the place of each other one of whose files it has over half.
  void note_predecessors(const Holdings& holdings);
  // Whether it is a claim of one of those folders, and of no other manifest than the command's or its predecessors.
  bool speaks_for(const Claim& claim) const;
  // Whether it is a claim of one of those folders, which no longer has its file.
  bool has_lost_file_of(const Claim& claim) const;
  // The claims on a live listing that no file of the command has, with those lapsed whose file or row is gone.
  std::vector<Claim> review_claims(const std::vector<Claim>& before) const;
  // Reads one of those folders anew, wherever these listings' files may have lain. Files that are hidden, or have come
  // since the command began, then count as there. Returns such a folder that is unreadable, empty or a link, if any.
  std::filesystem::path look_for(const Entries& missing, Collection collection,
                                 const std::filesystem::path& below = {});
  // Pictures that have come since the command began then count as there. Returns what could not be read.
  std::vector<std::string> read_iiif_again();
  bool has_manifest_changed() const;

  // A collection has one hash while its manifest gives names, and another while it gives none. This leads from those
  // that the command's collections do not have now to those that they have.
  const std::map<Collection, Collection>& other_hashes() const { return other_hashes_; }
  Note with_own_hashes(Note note) const;

  // These three go together.
  std::vector<InputFile> inputs;
  std::vector<File> files;
  // The folder of each one's collection. A URL has none.
  std::vector<std::filesystem::path> folders;

  // What a row may have stood for before, by its file's position.
  // For a bare name of a file in a subfolder: the name and the place that the file would have at the top.
  std::map<size_t, std::pair<std::string, Place>> namesakes;
  // For a part of a IIIF picture: the name of the whole, which is what version 0.5.0 published.
  std::map<size_t, std::string> names_of_wholes;

  // As EarlierUrls has found, once the files are read.
  bool may_hide_placeholder = false;

 private:
  void find_inputs();
  void take_manifest(Batch& batch);
  void take_iiif(Batch& batch);
  // Returns the lines that must not be used.
  std::set<size_t> apply_rows(const Manifest& manifest, Batch& batch);
  // Returns whether no row contradicts another.
  bool add_urls(std::span<const ManifestRow> rows, Batch& batch);
  void add_url(const std::string& url, const ManifestRow* row);
  void note_whole_folders();
  void note_other_hashes();
  void note_presence(const std::filesystem::path& file);
  bool may_have_lain_in(const std::filesystem::path& below, Collection collection, const Entry& entry) const;
  // All of its rows, and not only those of the given files.
  bool takes_whole_table() const;
  void note_names_in(const Manifest& manifest);
  void note_shared_names();
  File file_for(size_t position, const ManifestRow* row) const;
  std::string prefixed(const std::string& name) const;

  const PublishOptions& options_;
  // The given files and folders.
  std::vector<std::filesystem::path> paths_;
  std::set<std::string> urls_;
  std::set<std::string> untrusted_urls_;
  std::map<std::filesystem::path, std::filesystem::path> unreadable_parts_;
  bool is_one_file_ = false;
  bool stays_on_this_machine_ = false;
  std::string naming_;
  std::string other_naming_;
  std::map<Collection, Collection> other_hashes_;
  Place manifest_{};
  std::set<Place> predecessors_;
  std::filesystem::file_time_type manifest_time_;
  bool has_bad_rows_ = false;
  bool has_undo_file_ = false;
  // Nothing if no row has a name.
  std::optional<Naming> naming_by_rows_;
  std::map<Collection, WholeFolder> whole_folders_;
  // The folders of which only some files were given.
  std::map<Collection, std::filesystem::path> folders_in_part_;
  std::set<std::string> unread_names_;
  // Of the command's files, and of the others that its folders have.
  std::set<Place> places_;
  std::set<Place> unread_places_;
  std::set<std::string> names_;
};

}  // namespace mosaic::app::client::sync
