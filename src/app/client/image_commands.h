// The commands about images. Those that return a bool say whether every input succeeded.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "app/client/batch.h"
#include "app/client/label_change.h"
#include "app/client/peer_client.h"
#include "search/image_id.h"

namespace mosaic::app::client {

// A write mostly waits for its holders' next batch. A peer takes twice this many.
inline constexpr unsigned kWritesAtATime = 64;
inline constexpr unsigned kSearchesAtATime = 20;

struct PublishOptions {
  std::vector<std::filesystem::path> paths;
  // For every file, where the manifest says nothing.
  LabelChange label;
  std::string name_prefix;
  // The one whose sync the files that are given singly belong to.
  std::filesystem::path folder;
  std::filesystem::path manifest;
  // The URL of a IIIF manifest or collection, in the place of `manifest`.
  std::string iiif;
  // As in a Link.
  std::vector<std::string> allowed_hosts;
  std::string manifest_encoding = "UTF-8";
  bool is_only_encoding = false;
  bool is_as_written = false;
  bool replace = false;
  std::set<search::ImageId> earlier_scans;
  std::set<search::ImageId> only_pages;
  bool force = false;
  bool deletes = false;
  bool deletes_despite_doubts = false;
  bool takes_over = false;
  bool dry_run = false;
  bool no_thumbnails = false;
  unsigned jobs = kWritesAtATime;
};

struct SearchOptions {
  std::vector<std::filesystem::path> paths;
  std::vector<std::string> allowed_hosts;
  // Passed on to the peer, which checks them.
  std::string k;
  std::string min_score;
  std::string region;
  std::string deadline_ms;
  std::vector<std::string> publishers;
  std::string text;
  std::string rights;
  std::optional<std::string> since;
  // Of a picture file. Zero means the first that shows something.
  uint32_t page = 0;
  bool exhaustive = false;
  bool related = false;
  bool others_only = false;
  bool mine = false;
  bool profiles = false;
  unsigned jobs = kSearchesAtATime;
};

struct RemoveOptions {
  // Ids, paths, or the names of files that are gone.
  std::vector<std::filesystem::path> targets;
  std::vector<std::string> names;
  // The targets lose only their listings of this name.
  std::optional<std::string> under;
  // A target that has no listing is no failure.
  bool keep_out = false;
  unsigned jobs = kWritesAtATime;
};

bool publish_files(const PeerOptions& peer, const PublishOptions& options);
bool search_files(const PeerOptions& peer, const SearchOptions& options);
bool remove_images(const PeerOptions& peer, const RemoveOptions& options);
void show_image(const PeerOptions& peer, const std::filesystem::path& id_or_path,
                const std::filesystem::path& thumbnail_file);
void show_audit(const PeerOptions& peer, const std::filesystem::path& id_or_path);
void show_listings(const PeerOptions& peer, const std::string& name, const std::string& publisher, bool csv);

}  // namespace mosaic::app::client
