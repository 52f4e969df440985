// Remembers the ids of each file whose publish was acknowledged, so that an unchanged file need not be read again, and
// what each path has held, so that a changed file can be told from a namesake. It is only a cache: whether an image is
// listed is for the network to say.
#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "app/client/file_trails.h"
#include "runtime/hash.h"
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

  // A hard link, as it was last published.
  struct Link {
    std::filesystem::path last_path;
    const State* last_state = nullptr;
    uint64_t origin = 0;
  };

  // In $XDG_CACHE_HOME/mosaic or ~/.cache/mosaic.
  PublishedFiles();

  // Changes whenever the file is written or replaced.
  static uint64_t fingerprint(const std::filesystem::path& file);

  // For each file of a sync, before other threads ask.
  void note_present(const std::filesystem::path& file) { trails_.note_present(file); }

  // An id for each page, or none.
  std::vector<search::ImageId> find(uint64_t fingerprint) const;
  // The latest state of the file at this path that had the image, or null.
  const State* state_with(const std::filesystem::path& file, const std::string& id) const;
  const State* last_state(const std::filesystem::path& file) const { return state_with(file, ""); }
  // Those of all its last states so far.
  std::set<search::ImageId> images_once_at(const std::filesystem::path& file) const;
  // The latest state of any file that had the image, or null.
  const State* latest_state_with(const std::string& id) const;
  bool has_heard_of(const std::string& id) const { return first_by_image_.contains(hash64(id)); }
  bool had_heard_of_before_upgrade(const std::string& id) const {
    return by_image_before_upgrade_.contains(hash64(id));
  }
  bool is_untouched_since_upgrade(uint64_t fingerprint) const { return earlier_fingerprints_.contains(fingerprint); }
  // The last state of the file that is now at this path, wherever it or its folder was then. Null if the file system
  // cannot tell, or if it is still there too.
  const State* last_state_of_moved(const std::filesystem::path& file) const;
  // Where it was then, or an empty path.
  std::filesystem::path last_path_of_moved(const std::filesystem::path& file) const;
  // Wherever it has been published from, the latest first.
  std::vector<std::filesystem::path> paths_of_moved(const std::filesystem::path& file) const;
  // Whether this very file was last published from another path.
  bool has_moved(const std::filesystem::path& file) const { return trails_.has_moved(file); }
  // The links that the file may be, if that cannot be told. What is said of it as a moved file is then a guess.
  std::vector<Link> rival_links_of(const std::filesystem::path& file) const;
  bool was_last_named(const Link& link, const std::string& name) const;
  // The last state in which the file at this path had that name, or null.
  const State* state_named(const std::filesystem::path& file, const std::string& name) const;
  // Whether that was the name of `last_state_of_moved`.
  bool was_last_named(const std::filesystem::path& file, const std::string& name) const;
  // The last state of any file that had the image under that name, or null.
  const State* state_listed_as(const std::string& id, const std::string& name) const;
  // Whether that file had another path.
  bool is_listed_from_elsewhere(const std::filesystem::path& file, const std::string& id,
                                const std::string& name) const;
  // Whether an earlier version, whose cache has no names, published the image from another path after this one, and
  // this version has not seen it here since.
  bool went_elsewhere_before_upgrade(const std::filesystem::path& file, const std::string& id) const;
  // The latest state that had the image, or that followed it as a rescan, of the file that is now at this path.
  const State* state_with_or_after(const std::filesystem::path& file, const std::string& id) const;
  // Whether the file is no newer than the cache of a version that gave other ids.
  bool predates_upgrade(const std::filesystem::path& file) const;
  // Whether the file is just as long as one that had the image, and is compressed or has that one's time too, with its
  // name or inode.
  bool may_have_rotted_since(const std::filesystem::path& file, const std::string& id) const;
  // Whether all of them were seen before that image first was.
  bool are_older_than(std::span<const search::ImageId> ids, const std::string& id) const;
  // Whether the file at this path has had the image in one of these numbers of bytes.
  bool had_at_one_of(const std::filesystem::path& file, const std::string& id,
                     const std::set<uintmax_t>& lengths) const;

  // Before anything is written for the file, which may then fail. It is unknown to `find` until `acknowledge`, which
  // alone makes this the path's last state.
  void begin(const std::filesystem::path& file, uint64_t fingerprint, std::span<const search::ImageId> ids);
  void acknowledge(const std::filesystem::path& file, const std::string& name, uint64_t fingerprint,
                   std::span<const search::ImageId> ids, std::span<const std::string> earlier_scans);

  // A sync has left it to the user whether to publish the file under that name. It holds until the file changes.
  void note_refused(const std::filesystem::path& file, const std::string& name, std::span<const search::ImageId> ids);
  bool was_refused(const std::filesystem::path& file) const;

  // An image that was skipped, since it may show one of the `removed` ones, stands for them wherever it goes.
  void note_stand_in(search::ImageId id, std::span<const search::ImageId> removed);
  std::vector<search::ImageId> stood_in_for(search::ImageId id) const;

  // A file that holds `ids` has held these before, in their place. Theirs are handed on too, so they outlast any number
  // of moves and rescans.
  void note_earlier_scans(std::span<const search::ImageId> ids, std::span<const search::ImageId> scans);
  // What is noted for `ids` and `scans`, and `scans` themselves, without `ids`.
  std::vector<search::ImageId> all_earlier_scans(std::span<const search::ImageId> ids,
                                                 std::span<const search::ImageId> scans) const;

  // The network does not tell a name that a picture has left from that of a second file with the same picture.
  void note_left(const std::string& id, const std::string& name, bool has_left);
  bool has_left(const std::string& id, const std::string& name) const;

  // Nor does it tell a text that was cleared from one that an earlier version left behind under another name. `key` is
  // one of kLabelTexts, which a file has had with the image.
  void note_had_text(const std::string& id, const char* key);
  bool has_had_text(const std::string& id, const char* key) const;

  // The picture has gone back to a name from before the upgrade, whose texts differ from those under this later one.
  void note_corrections(const std::string& id, const std::string& name);
  bool has_corrections(const std::string& id, const std::string& name) const;

  // The network forgets a withdrawal with the image's last listing.
  void note_thumbnail(const std::string& id, bool is_withdrawn);
  bool was_withdrawn(const std::string& id) const;

  // The network does not tell a replaced listing from a removed one, but a replaced image may only have moved to
  // another name. These answer for this run too.
  struct Replacement {
    std::string name;
    // The record shows a removal for good, even once the image is back.
    bool follows_removal = false;
  };
  // After a listing was replaced. It counts once that was called for all the image's `names`, and then holds until the
  // image is saved again.
  void note_replaced(const std::string& id, const std::set<std::string>& names, const Replacement& replacement);
  void note_saved(const std::string& id);
  bool was_replaced(const std::string& id) const;
  // Of the replacement that `was_replaced` tells of.
  bool was_replaced_under(const std::string& id, const std::string& name) const;
  bool was_replaced_after_removal(const std::string& id) const;
  // Whether an earlier run replaced the listing that the image had in that state, whatever other names it has.
  bool was_replaced_in(const State& state, const std::string& id) const;

 private:
  void load(const std::filesystem::path& log, bool has_current_ids);
  void set_mark(uint64_t mark, const std::string& id, bool is_set);
  const State* state_of(uint64_t origin) const;
  bool has_detail(const std::string& id, uint64_t detail) const;
  void append(const std::string& lines);

  std::vector<State> states_;
  // Positions in `states_`.
  std::unordered_map<uint64_t, size_t> by_fingerprint_;
  std::unordered_map<uint64_t, size_t> by_origin_;
  // What `by_origin_` had before, where that had other images.
  std::unordered_multimap<uint64_t, size_t> earlier_by_origin_;
  std::unordered_map<uint64_t, size_t> by_image_;
  std::unordered_map<uint64_t, size_t> first_by_image_;
  std::unordered_map<uint64_t, size_t> by_image_before_upgrade_;
  std::unordered_set<uint64_t> earlier_fingerprints_;
  FileTrails trails_;
  std::filesystem::file_time_type upgraded_after_ = std::filesystem::file_time_type::min();
  mutable std::recursive_mutex mutex_;
  std::unordered_map<std::string, std::optional<Replacement>> replaced_in_this_run_;
  std::unordered_map<std::string, std::set<std::string>> names_lost_in_this_run_;
  std::ofstream log_;
};

}  // namespace mosaic::app::client
