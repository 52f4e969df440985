// Remembers the ids of each file whose publish was acknowledged, so that an unchanged file need not be read again, and
// what each path has held, so that a changed file can be told from a namesake. It is only a cache: whether an image is
// listed is for the network to say.
#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "search/image_id.h"

namespace mosaic::app::client {

// Thread-safe. Questions about files are answered from earlier runs alone. If its file cannot be read or written, it
// remembers nothing.
class PublishedFiles {
 public:
  // What a file held at one time.
  struct State {
    // One for each page.
    std::vector<search::ImageId> ids;
    // Higher for a later one.
    size_t order = 0;
  };

  // In $XDG_CACHE_HOME/mosaic or ~/.cache/mosaic.
  PublishedFiles();

  // Changes whenever the file is written or replaced.
  static uint64_t fingerprint(const std::filesystem::path& file);

  // An id for each page, or none.
  std::vector<search::ImageId> find(uint64_t fingerprint) const;
  // The latest state of the file at this path that had the image, or null.
  const State* state_with(const std::filesystem::path& file, const std::string& id) const;
  const State* last_state(const std::filesystem::path& file) const { return state_with(file, ""); }
  // Whether the file at this path has had the image in just as many bytes as it has now.
  bool had_at_this_length(const std::filesystem::path& file, const std::string& id) const;

  // Before anything is written for the file. It is unknown to `find` from then until `acknowledge`.
  void begin(const std::filesystem::path& file, uint64_t fingerprint, std::span<const search::ImageId> state);
  void acknowledge(uint64_t fingerprint, std::span<const search::ImageId> ids);

  // The network does not tell a replaced listing from a removed one, but a replaced image may only have moved to
  // another name. These answer for this run too.
  enum class Replaced : uint8_t { no, with_thumbnail, without_thumbnail };
  struct Replacement {
    std::string name;
    Replaced how = Replaced::no;
    // The record shows a removal for good, even once the image is back.
    bool follows_removal = false;
  };
  // Before a listing is replaced. It counts once that was called for all the image's `names`, and then holds until the
  // image is saved again.
  void note_replaced(const std::string& id, const std::set<std::string>& names, const Replacement& replacement);
  void note_saved(const std::string& id);
  Replaced replaced(const std::string& id) const;
  // Of the replacement that `replaced` tells of.
  bool was_replaced_under(const std::string& id, const std::string& name) const;
  bool was_replaced_after_removal(const std::string& id) const;

 private:
  void load(const std::filesystem::path& log, bool has_current_ids);
  bool has_detail(const std::string& id, uint64_t detail) const;
  void append(const std::string& lines);

  std::vector<State> states_;
  // Positions in `states_`.
  std::unordered_map<uint64_t, size_t> by_fingerprint_;
  std::unordered_map<uint64_t, size_t> by_origin_;
  mutable std::recursive_mutex mutex_;
  std::unordered_map<std::string, Replacement> replaced_in_this_run_;
  std::unordered_map<std::string, std::set<std::string>> names_lost_in_this_run_;
  std::ofstream log_;
};

}  // namespace mosaic::app::client
