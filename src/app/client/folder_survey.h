// Which pictures the files of one sync hold. Only that tells a picture that has moved from one that was rescanned.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <utility>

#include "app/client/peer_client.h"
#include "app/client/published_files.h"

namespace mosaic::app::client {

// Thread-safe. Files are known by their listings' names. An answer is final once every file has been noted.
class FolderSurvey {
 public:
  void note_held(const std::string& id, const std::string& name);
  // In a file that did not hold it at the last sync.
  void note_arrived(const std::string& id);
  // The image still has that name, but the file no longer holds it.
  void note_vacated(const std::string& id, const std::string& name);
  // Under the name of a file that holds it.
  void note_listed(const std::string& id);
  // A file that holds it was refused, and any of its old names may have that file's texts.
  void note_in_doubt(const std::string& id);
  // The file has a new page that is a copy of the image.
  void note_copy(const std::string& id, const std::string& name);
  // An image that has left its file has texts, or a withdrawal, that another could take over.
  void note_texts_at_stake() { has_texts_at_stake_ = true; }
  // The listing of a page that has others too, before this sync can overwrite it. Only the first call counts.
  struct SharedListing {
    Json listing;
    // The file for which it was last written, or null if that is not known.
    const PublishedFiles::State* state = nullptr;
  };
  void note_shared(const std::string& id, const std::string& name, SharedListing shared);
  // Such a file may hold any picture.
  void note_failed_file() { has_failed_file_ = true; }
  // One that is not read, since it is not to be published. REQUIRES: no other thread uses the survey yet.
  void note_skipped_file(uintmax_t length) { skipped_lengths_.insert(length); }

  bool has_failed_file() const { return has_failed_file_; }
  bool has_texts_at_stake() const { return has_texts_at_stake_; }
  const std::set<uintmax_t>& skipped_lengths() const { return skipped_lengths_; }
  bool has_arrived(const std::string& id) const;
  std::set<std::string> names_of_holders(const std::string& id) const;
  size_t holders(const std::string& id) const;
  std::set<std::string> names_of_copies(const std::string& id) const;
  // Null unless it was noted.
  const SharedListing* shared_listing(const std::string& id, const std::string& name) const;
  bool is_held(const std::string& id, const std::string& name) const;
  bool is_vacated(const std::string& id, const std::string& name) const;
  // Whether a file holds it, and it may have no other listing or texts for that file.
  bool needs_old_names(const std::string& id) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::set<std::string>> names_of_holders_;
  std::map<std::string, std::set<std::string>> names_of_copies_;
  std::map<std::pair<std::string, std::string>, SharedListing> shared_;
  std::set<std::pair<std::string, std::string>> vacated_;
  std::set<std::string> listed_;
  std::set<std::string> in_doubt_;
  std::set<std::string> arrived_;
  std::atomic<bool> has_failed_file_ = false;
  std::atomic<bool> has_texts_at_stake_ = false;
  std::set<uintmax_t> skipped_lengths_;
};

}  // namespace mosaic::app::client
