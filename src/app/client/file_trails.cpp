#include "app/client/file_trails.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <iomanip>
#include <sstream>

#include "runtime/hash.h"

// A line is `ORIGIN 0 "PLACE"`. That of a link goes on with "INODE ENTRY STANDING".

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;

// These two are 0 where the file system cannot tell.
uint64_t inode_of(const fs::path& file) {
  const std::string identity = identity_of(file);
  return identity.empty() ? 0 : hash64(identity);
}

uint64_t entry_of(const fs::path& file) {
  const std::string folder = identity_of(fs::absolute(file).parent_path() / ".");
  return folder.empty() ? 0 : hash64(fmt::format("{} holds {}", folder, file.filename().string()));
}

std::string start_of_line(uint64_t origin, const std::string& place) {
  std::ostringstream line;
  line << origin << " 0 " << std::quoted(place.find('\n') == std::string::npos ? place : "");
  return line.str();
}

}  // namespace

std::string place_of(const fs::path& file) {
  std::error_code ignored;
  return fs::weakly_canonical(fs::absolute(file).parent_path(), ignored) / file.filename();
}

std::string identity_of(const fs::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0 || status.stx_btime.tv_sec == 0) {
    return "";
  }
  return fmt::format("inode {} born {}.{}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

struct FileTrails::Sighting {
  std::string place;
  uint64_t inode = 0;
  uint64_t entry = 0;
  size_t link_count = 0;
};

FileTrails::Sighting FileTrails::sight(const fs::path& file) {
  struct stat status{};
  const bool is_there = lstat(file.c_str(), &status) == 0;
  return {.place = place_of(file),
          .inode = is_there ? inode_of(file) : 0,
          .entry = entry_of(file),
          .link_count = status.st_nlink};
}

std::string FileTrails::line_of(uint64_t origin, const Sighting& file, Standing standing) {
  return fmt::format("{} {} {} {}\n", start_of_line(origin, file.place), file.inode, file.entry,
                     static_cast<char>(standing));
}

void FileTrails::load(uint64_t origin, std::istream& words) {
  std::string place;
  if (!(words >> std::quoted(place))) {
    return;
  }
  Trail& trail = trails_[origin];
  std::erase(trail.places, place);
  trail.places.push_back(std::move(place));
  uint64_t inode = 0;
  uint64_t entry = 0;
  char standing = 0;
  if (words >> inode >> entry >> standing) {
    if (inode != origin && trail.entry == 0 && std::ranges::count(further_links_[inode], origin) == 0) {
      further_links_[inode].push_back(origin);
    }
    trail.entry = entry;
    trail.standing = static_cast<Standing>(standing);
  }
}

void FileTrails::note_present(const fs::path& file) {
  if (const uint64_t inode = further_links_.empty() ? 0 : inode_of(file); further_links_.contains(inode)) {
    if (const uint64_t entry = entry_of(file); entry != 0) {
      present_links_.emplace(inode, entry);
    }
  }
}

std::span<const std::string> FileTrails::places_of(uint64_t origin) const {
  const auto found = trails_.find(origin);
  return found == trails_.end() ? std::span<const std::string>() : found->second.places;
}

std::vector<uint64_t> FileTrails::links_of(uint64_t inode) const {
  const auto further = further_links_.find(inode);
  std::vector<uint64_t> links = further == further_links_.end() ? std::vector<uint64_t>() : further->second;
  if (inode != 0 && trails_.contains(inode)) {
    links.push_back(inode);
  }
  std::erase_if(links, [&](uint64_t link) { return trails_.at(link).standing == Standing::ended; });
  return links;
}

bool FileTrails::is_in_place(uint64_t link, uint64_t inode) const { return inode_of(places_of(link).back()) == inode; }

// Nothing has moved while its old path still holds the file. So a file at a new path is one of the links that have
// left theirs, or else a new link.
FileTrails::Match FileTrails::match(const Sighting& file) const {
  const std::vector<uint64_t> links = links_of(file.inode);
  const auto own = std::ranges::find(links, file.place, [&](uint64_t link) { return places_of(link).back(); });
  if (own != links.end()) {
    return {.origin = *own};
  }
  std::vector<uint64_t> missing;
  std::vector<uint64_t> guessed;
  for (const uint64_t link : links) {
    const Trail& trail = trails_.at(link);
    const bool has_this_entry = file.entry != 0 && trail.entry == file.entry;
    if (!is_in_place(link, file.inode)) {
      if (has_this_entry) {
        return {.origin = link, .has_moved = !trail.places.back().empty()};
      }
      if (!present_links_.contains({file.inode, trail.entry})) {
        missing.push_back(link);
      }
    } else if (place_of(trail.places.back()) == file.place) {
      return {.origin = link};
    } else if (trail.standing == Standing::guessed) {
      guessed.push_back(link);
    }
  }
  if (missing.empty()) {
    return {.rivals = std::move(guessed)};
  }
  return {
      .origin = missing.back(), .has_moved = true, .rivals = missing.size() > 1 ? missing : std::vector<uint64_t>()};
}

// One folder may be mounted in two places.
bool FileTrails::owns_entry(const Sighting& file) const {
  const std::span<const std::string> places = places_of(file.entry);
  return file.entry != 0 && (places.empty() || places.back().empty() || places.back() == file.place ||
                             place_of(places.back()) == file.place || entry_of(places.back()) != file.entry);
}

std::vector<uint64_t> FileTrails::origins_of(const fs::path& file) const {
  const Sighting seen = sight(file);
  std::vector<uint64_t> origins{match(seen).origin, owns_entry(seen) ? seen.entry : 0};
  std::erase(origins, 0);
  return origins;
}

std::vector<uint64_t> FileTrails::rivals_of(const fs::path& file) const { return match(sight(file)).rivals; }

bool FileTrails::has_moved(const fs::path& file) const { return match(sight(file)).has_moved; }

// Of two new links that may continue one trail, only the first does.
bool FileTrails::claim(uint64_t link, const std::string& place) {
  const std::lock_guard lock(mutex_);
  return moved_in_this_run_.try_emplace(link, place).first->second == place;
}

std::string FileTrails::end_deleted_links(const Sighting& file, uint64_t own, std::span<const uint64_t> links) const {
  std::set<uint64_t> entries_in_place{file.entry};
  std::string lines;
  for (const uint64_t link : links) {
    const std::string& place = places_of(link).back();
    if (is_in_place(link, file.inode)) {
      entries_in_place.insert(entry_of(place));
    } else if (link != own) {
      lines += line_of(link, {.place = place, .inode = file.inode}, Standing::ended);
    }
  }
  return entries_in_place.size() == file.link_count ? lines : "";
}

FileTrails::Step FileTrails::step_to(const fs::path& file) {
  const Sighting seen = sight(file);
  Step step;
  if (seen.inode != 0) {
    const Match found = match(seen);
    const std::vector<uint64_t> links = links_of(seen.inode);
    const bool continues =
        found.origin != 0 && found.rivals.empty() && (!found.has_moved || claim(found.origin, seen.place));
    uint64_t origin = continues ? found.origin : seen.link_count == 1 ? seen.inode : hash64(seen.place, seen.inode);
    while (!continues && trails_.contains(origin)) {
      origin = hash64(seen.place, origin);
    }
    const bool is_guess = continues && seen.link_count > links.size() &&
                          (trails_.at(origin).standing == Standing::guessed ||
                           (found.has_moved && trails_.at(origin).entry != seen.entry));
    step = {.origins = {origin}, .lines = line_of(origin, seen, is_guess ? Standing::guessed : Standing::sure)};
    if (links.size() + (continues ? 0 : 1) > seen.link_count) {
      step.lines += end_deleted_links(seen, origin, links);
    }
  }
  if (owns_entry(seen)) {
    step.origins.push_back(seen.entry);
    step.lines += start_of_line(seen.entry, seen.place) + '\n';
  }
  return step;
}

}  // namespace mosaic::app::client
