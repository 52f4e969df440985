// Follows files through moves, by their inodes. Each hard link has a trail of its own, as a copy has.
#pragma once

#include <cstdint>
#include <filesystem>
#include <istream>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

namespace mosaic::app::client {

// The absolute path, with no link in its folders. The file and its folder may be gone.
std::string place_of(const std::filesystem::path& file);

// Empty without a time of birth, since an inode's number is used again. A symbolic link has its own.
std::string identity_of(const std::filesystem::path& path);

// A trail is known by an origin, the key under which PublishedFiles notes what the file held. Thread-safe once it is
// loaded. Questions are answered from earlier runs alone.
class FileTrails {
 public:
  // Takes what follows "ORIGIN 0" in a line of the log.
  void load(uint64_t origin, std::istream& words);

  // Of a file of this command. A link that has moved here with its folder is no other file's past.
  // REQUIRES: no other thread uses the trails yet.
  void note_present(const std::filesystem::path& file);

  // First one that survives a move of the file and writes into it, then one that survives a move of its folder and a
  // new file of its name. Either may be missing.
  std::vector<uint64_t> origins_of(const std::filesystem::path& file) const;
  // If it cannot be told which link of its inode the file is, those that it may be.
  std::vector<uint64_t> rivals_of(const std::filesystem::path& file) const;
  // Whether the file is known to have come to its path since it was last noted.
  bool has_moved(const std::filesystem::path& file) const;
  // The latest last. A path with a line break is not kept, and is empty here.
  std::span<const std::string> places_of(uint64_t origin) const;

  struct Step {
    std::vector<uint64_t> origins;
    // For the log.
    std::string lines;
  };
  // Leads the file's trails to its path. Where it has rivals, it begins a new one, and leaves theirs to them.
  Step step_to(const std::filesystem::path& file);

 private:
  // These are written to the log.
  enum class Standing : char {
    sure = 's',
    // It was led to a new path while the inode had unknown links, of which another may be the one that moved.
    guessed = 'g',
    // The link is deleted: all of the inode's were seen elsewhere.
    ended = 'e',
  };

  struct Trail {
    std::vector<std::string> places;
    // Stands for its last folder and its name there.
    uint64_t entry = 0;
    Standing standing = Standing::sure;
  };

  struct Sighting;
  struct Match {
    // Or 0. Beside rivals, it is just one of them.
    uint64_t origin = 0;
    bool has_moved = false;
    std::vector<uint64_t> rivals;
  };

  static Sighting sight(const std::filesystem::path& file);
  static std::string line_of(uint64_t origin, const Sighting& file, Standing standing);
  std::vector<uint64_t> links_of(uint64_t inode) const;
  bool is_in_place(uint64_t link, uint64_t inode) const;
  Match match(const Sighting& file) const;
  bool owns_entry(const Sighting& file) const;
  bool claim(uint64_t link, const std::string& place);
  std::string end_deleted_links(const Sighting& file, uint64_t own, std::span<const uint64_t> links) const;

  std::unordered_map<uint64_t, Trail> trails_;
  // By inode. A file that was first seen without links has its inode for its origin, and is not in here.
  std::unordered_map<uint64_t, std::vector<uint64_t>> further_links_;
  // Each an inode and an entry.
  std::set<std::pair<uint64_t, uint64_t>> present_links_;
  std::mutex mutex_;
  std::unordered_map<uint64_t, std::string> moved_in_this_run_;
};

}  // namespace mosaic::app::client
