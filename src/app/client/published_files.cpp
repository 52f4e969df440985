#include "app/client/published_files.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <sstream>

#include "app/client/input_files.h"
#include "app/user_folders.h"
#include "runtime/hash.h"
#include "vision/extraction.h"

// Each line of the log is "KEY COUNT ID...". With ids, the key is a fingerprint, a mark, or kNoFingerprint. Without, it
// is an origin that belongs to the next line with ids, or a key that is to be forgotten. An origin that moves with its
// file is followed by what FileTrails notes of it.

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kNoFingerprint = 0;

uint64_t origin_of(const fs::path& file, const std::string& id) {
  return hash64(fmt::format("{} {}", place_of(file), id));
}

uint64_t sized_origin_of(const std::string& place, const std::string& id, uintmax_t length) {
  return hash64(fmt::format("{} {} in {} bytes", place, id, length));
}

uint64_t named_origin_of(const fs::path& file, const std::string& name) { return origin_of(file, "named " + name); }

// What damage leaves as it was, in any folder: a file is often first read again when it has been moved. Other pictures
// have the same length unless they are compressed, and those that were copied together may have one time too. So such a
// file is known by its name or its inode.
std::vector<uint64_t> outward_origins_of(const fs::path& file, const std::string& id) {
  std::error_code ignored;
  const uintmax_t length = fs::file_size(file, ignored);
  if (is_compressed_without_checksum(file)) {
    return {sized_origin_of("", id, length)};
  }
  const auto time = fs::last_write_time(file, ignored).time_since_epoch().count();
  std::vector<uint64_t> origins;
  for (const std::string& sign : {file.filename().string(), identity_of(file)}) {
    if (!sign.empty()) {
      origins.push_back(sized_origin_of(fmt::format("{} written at {}", sign, time), id, length));
    }
  }
  return origins;
}

uint64_t detail_of(uint64_t origin, const std::string& detail) { return hash64(detail, origin); }

uint64_t listing_origin_of(const std::string& id, const std::string& name) {
  return hash64(fmt::format("{} listed as {}", id, name));
}

uint64_t stand_in_mark_of(search::ImageId id) { return hash64("stands in " + id.text()); }
uint64_t scans_mark_of(search::ImageId id) { return hash64("scans before " + id.text()); }
uint64_t refusal_mark_of(const fs::path& file) { return hash64("refused", PublishedFiles::fingerprint(file)); }
uint64_t withdrawal_mark_of(const std::string& id) { return hash64("withdrawn " + id); }
uint64_t correction_mark_of(const std::string& id, const std::string& name) {
  return hash64("corrected " + id + " " + name);
}

uint64_t text_mark_of(const std::string& id, const char* key) { return hash64(fmt::format("had {} {}", key, id)); }
uint64_t mark_of(const std::string& id) { return hash64("replaced 1 " + id); }

uint64_t departure_mark_of(const std::string& id, const std::string& name) {
  return hash64(fmt::format("has left {} {}", id, name));
}

uint64_t listing_mark_of(const PublishedFiles::State& state, const std::string& id) {
  return hash64("listing replaced " + id, state.order);
}

// These two are details of the mark that they follow.
uint64_t name_mark_of(const std::string& id, const std::string& name) {
  return hash64(fmt::format("replaced under {} {}", id, name));
}

uint64_t removal_mark_of(const std::string& id) { return hash64("replaced after removal " + id); }

std::string line_of(uint64_t key, std::span<const search::ImageId> ids = {}) {
  std::string line = fmt::format("{} {}", key, ids.size());
  for (const search::ImageId id : ids) {
    line += ' ' + id.text();
  }
  return line + '\n';
}

}  // namespace

PublishedFiles::PublishedFiles() {
  const fs::path folder = user_cache_folder();
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) {
    return;
  }
  const auto log_of = [&](uint32_t version) { return folder / fmt::format("published-files-{}", version); };
  for (uint32_t version = 1; version <= vision::kFeaturesVersion; ++version) {
    load(log_of(version), version == vision::kFeaturesVersion);
    if (version < vision::kFeaturesVersion) {
      upgraded_after_ = std::max(upgraded_after_, fs::last_write_time(log_of(version), error));
    }
  }
  log_.open(log_of(vision::kFeaturesVersion), std::ios::app);
}

void PublishedFiles::load(const fs::path& log, bool has_current_ids) {
  std::ifstream input(log);
  std::vector<uint64_t> origins;
  for (std::string line; std::getline(input, line);) {
    uint64_t key = 0;
    size_t count = 0;
    std::istringstream words(line);
    words >> key >> count;
    if (count == 0) {
      trails_.load(key, words);
    }
    std::vector<search::ImageId> ids;
    for (std::string word; words >> word;) {
      if (const auto id = search::ImageId::parse(word)) {
        ids.push_back(*id);
      }
    }
    if (count == 0) {
      by_fingerprint_.erase(key);
      origins.push_back(key);
      continue;
    }
    // A crash may have cut the line.
    if (ids.size() == count) {
      for (const uint64_t origin : origins) {
        size_t& state = by_origin_.try_emplace(origin, states_.size()).first->second;
        if (state < states_.size() && states_[state].ids != ids) {
          earlier_by_origin_.emplace(origin, state);
        }
        state = states_.size();
      }
      if (!has_current_ids) {
        earlier_fingerprints_.insert(key);
      } else if (key != kNoFingerprint) {
        by_fingerprint_[key] = states_.size();
      }
      for (const search::ImageId id : ids) {
        const uint64_t image = hash64(id.text());
        first_by_image_.emplace(image, states_.size());
        if (key == kNoFingerprint) {
          by_image_[image] = states_.size();
        }
        // A log that notes where a publish begins has names too, and needs no such help.
        if (!has_current_ids && !by_image_.contains(image)) {
          by_image_before_upgrade_[image] = states_.size();
        }
      }
      states_.push_back({std::move(ids), states_.size()});
    }
    origins.clear();
  }
}

uint64_t PublishedFiles::fingerprint(const fs::path& file) {
  struct stat status{};
  stat(file.c_str(), &status);
  return hash64(fmt::format("{} {} {} {}.{} {}.{}", fs::absolute(file).lexically_normal().string(), status.st_ino,
                            status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec, status.st_ctim.tv_sec,
                            status.st_ctim.tv_nsec));
}

std::vector<search::ImageId> PublishedFiles::find(uint64_t fingerprint) const {
  const auto found = by_fingerprint_.find(fingerprint);
  return found == by_fingerprint_.end() ? std::vector<search::ImageId>() : states_[found->second].ids;
}

const PublishedFiles::State* PublishedFiles::state_of(uint64_t origin) const {
  const auto found = by_origin_.find(origin);
  return found == by_origin_.end() ? nullptr : &states_[found->second];
}

const PublishedFiles::State* PublishedFiles::state_with(const fs::path& file, const std::string& id) const {
  const State* state = state_of(origin_of(file, id));
  return state != nullptr && (id.empty() || std::ranges::count(state->ids, id, &search::ImageId::text) > 0) ? state
                                                                                                            : nullptr;
}

std::set<search::ImageId> PublishedFiles::images_once_at(const fs::path& file) const {
  const uint64_t origin = origin_of(file, "");
  std::set<search::ImageId> images;
  if (const State* last = state_of(origin)) {
    images.insert(last->ids.begin(), last->ids.end());
  }
  for (auto [earlier, end] = earlier_by_origin_.equal_range(origin); earlier != end; ++earlier) {
    images.insert(states_[earlier->second].ids.begin(), states_[earlier->second].ids.end());
  }
  return images;
}

const PublishedFiles::State* PublishedFiles::latest_state_with(const std::string& id) const {
  const auto found = by_image_.find(hash64(id));
  return found == by_image_.end() ? nullptr : &states_[found->second];
}

std::vector<fs::path> PublishedFiles::paths_of_moved(const fs::path& file) const {
  for (const uint64_t origin : trails_.origins_of(file)) {
    if (const std::span<const std::string> places = trails_.places_of(origin); !places.empty()) {
      return {places.rbegin(), places.rend()};
    }
  }
  return {};
}

fs::path PublishedFiles::last_path_of_moved(const fs::path& file) const {
  const std::vector<fs::path> paths = paths_of_moved(file);
  return paths.empty() ? fs::path() : paths.front();
}

std::vector<PublishedFiles::Link> PublishedFiles::rival_links_of(const fs::path& file) const {
  std::vector<Link> links;
  for (const uint64_t origin : trails_.rivals_of(file)) {
    if (const State* state = state_of(origin)) {
      links.push_back({.last_path = trails_.places_of(origin).back(), .last_state = state, .origin = origin});
    }
  }
  return links;
}

bool PublishedFiles::was_last_named(const Link& link, const std::string& name) const {
  return link.last_state == state_of(detail_of(link.origin, "named " + name));
}

const PublishedFiles::State* PublishedFiles::last_state_of_moved(const fs::path& file) const {
  for (const uint64_t origin : trails_.origins_of(file)) {
    if (const State* state = state_of(origin)) {
      return state;
    }
  }
  return nullptr;
}

const PublishedFiles::State* PublishedFiles::state_named(const fs::path& file, const std::string& name) const {
  return state_of(named_origin_of(file, name));
}

bool PublishedFiles::was_last_named(const fs::path& file, const std::string& name) const {
  for (const uint64_t origin : trails_.origins_of(file)) {
    if (const State* state = state_of(origin)) {
      return state == state_of(detail_of(origin, "named " + name));
    }
  }
  return false;
}

const PublishedFiles::State* PublishedFiles::state_listed_as(const std::string& id, const std::string& name) const {
  return state_of(listing_origin_of(id, name));
}

bool PublishedFiles::is_listed_from_elsewhere(const fs::path& file, const std::string& id,
                                              const std::string& name) const {
  return state_listed_as(id, name) != state_of(detail_of(listing_origin_of(id, name), place_of(file)));
}

bool PublishedFiles::went_elsewhere_before_upgrade(const fs::path& file, const std::string& id) const {
  const State* here = state_with_or_after(file, id);
  const auto latest = by_image_before_upgrade_.find(hash64(id));
  return here != nullptr && latest != by_image_before_upgrade_.end() && latest->second > here->order;
}

const PublishedFiles::State* PublishedFiles::state_with_or_after(const fs::path& file, const std::string& id) const {
  const State* latest = state_with(file, id);
  for (const uint64_t origin : trails_.origins_of(file)) {
    const State* state = state_of(detail_of(origin, "after " + id));
    latest = state != nullptr && (latest == nullptr || state->order > latest->order) ? state : latest;
  }
  return latest;
}

bool PublishedFiles::predates_upgrade(const fs::path& file) const {
  std::error_code error;
  return fs::last_write_time(file, error) <= upgraded_after_ && !error;
}

bool PublishedFiles::may_have_rotted_since(const fs::path& file, const std::string& id) const {
  return std::ranges::any_of(outward_origins_of(file, id),
                             [&](uint64_t origin) { return by_origin_.contains(origin); });
}

bool PublishedFiles::are_older_than(std::span<const search::ImageId> ids, const std::string& id) const {
  const auto first_seen = [&](const std::string& image) {
    const auto found = first_by_image_.find(hash64(image));
    return found == first_by_image_.end() ? states_.size() : found->second;
  };
  return std::ranges::all_of(ids, [&](search::ImageId page) { return first_seen(page.text()) < first_seen(id); });
}

bool PublishedFiles::had_at_one_of(const fs::path& file, const std::string& id,
                                   const std::set<uintmax_t>& lengths) const {
  return std::ranges::any_of(lengths, [&, place = place_of(file)](uintmax_t length) {
    return by_origin_.contains(sized_origin_of(place, id, length));
  });
}

void PublishedFiles::begin(const fs::path& file, uint64_t fingerprint, std::span<const search::ImageId> ids) {
  std::error_code ignored;
  std::string lines = line_of(fingerprint);
  for (const search::ImageId id : ids) {
    lines += line_of(origin_of(file, id.text())) +
             line_of(sized_origin_of(place_of(file), id.text(), fs::file_size(file, ignored)));
    for (const uint64_t origin : outward_origins_of(file, id.text())) {
      lines += line_of(origin);
    }
  }
  append(lines + line_of(kNoFingerprint, ids));
}

void PublishedFiles::acknowledge(const fs::path& file, const std::string& name, uint64_t fingerprint,
                                 std::span<const search::ImageId> ids, std::span<const std::string> earlier_scans) {
  const std::string place = place_of(file);
  const FileTrails::Step step = trails_.step_to(file);
  std::string lines = line_of(origin_of(file, "")) + line_of(named_origin_of(file, name)) + step.lines;
  for (const uint64_t origin : step.origins) {
    lines += line_of(detail_of(origin, "named " + name));
    for (const std::string& id : earlier_scans) {
      lines += line_of(detail_of(origin, "after " + id));
    }
  }
  for (const search::ImageId id : ids) {
    const uint64_t listing = listing_origin_of(id.text(), name);
    lines += line_of(listing) + line_of(detail_of(listing, place));
  }
  append(lines + line_of(fingerprint, ids));
}

void PublishedFiles::note_refused(const fs::path& file, const std::string& name, std::span<const search::ImageId> ids) {
  if (!was_refused(file) || state_named(file, name) == nullptr) {
    append(line_of(named_origin_of(file, name)) + line_of(refusal_mark_of(file), ids));
  }
}

bool PublishedFiles::was_refused(const fs::path& file) const { return by_fingerprint_.contains(refusal_mark_of(file)); }

void PublishedFiles::note_stand_in(search::ImageId id, std::span<const search::ImageId> removed) {
  if (!std::ranges::equal(stood_in_for(id), removed)) {
    append(line_of(stand_in_mark_of(id), removed));
  }
}

std::vector<search::ImageId> PublishedFiles::stood_in_for(search::ImageId id) const {
  return find(stand_in_mark_of(id));
}

void PublishedFiles::note_earlier_scans(std::span<const search::ImageId> ids, std::span<const search::ImageId> scans) {
  const std::vector<search::ImageId> all = all_earlier_scans(ids, scans);
  if (all != all_earlier_scans(ids, {})) {
    // Another document may share a page that the file had before, but not a new one.
    const auto page = std::ranges::find_if(ids, [&](search::ImageId id) { return !has_heard_of(id.text()); });
    append(line_of(scans_mark_of(page == ids.end() ? ids.front() : *page), all));
  }
}

std::vector<search::ImageId> PublishedFiles::all_earlier_scans(std::span<const search::ImageId> ids,
                                                               std::span<const search::ImageId> scans) const {
  std::set<search::ImageId> all(scans.begin(), scans.end());
  for (const std::span<const search::ImageId> images : {ids, scans}) {
    for (const search::ImageId id : images) {
      const std::vector<search::ImageId> before = find(scans_mark_of(id));
      all.insert(before.begin(), before.end());
    }
  }
  std::erase_if(all, [&](search::ImageId id) { return std::ranges::count(ids, id) > 0; });
  return {all.begin(), all.end()};
}

void PublishedFiles::set_mark(uint64_t mark, const std::string& id, bool is_set) {
  const std::optional<search::ImageId> parsed = search::ImageId::parse(id);
  if (parsed && by_fingerprint_.contains(mark) != is_set) {
    append(line_of(mark, std::span(&*parsed, is_set ? 1 : 0)));
  }
}

void PublishedFiles::note_left(const std::string& id, const std::string& name, bool has_left) {
  set_mark(departure_mark_of(id, name), id, has_left);
}

bool PublishedFiles::has_left(const std::string& id, const std::string& name) const {
  return by_fingerprint_.contains(departure_mark_of(id, name));
}

void PublishedFiles::note_had_text(const std::string& id, const char* key) {
  set_mark(text_mark_of(id, key), id, true);
}

bool PublishedFiles::has_had_text(const std::string& id, const char* key) const {
  return by_fingerprint_.contains(text_mark_of(id, key));
}

void PublishedFiles::note_corrections(const std::string& id, const std::string& name) {
  set_mark(correction_mark_of(id, name), id, true);
}

bool PublishedFiles::has_corrections(const std::string& id, const std::string& name) const {
  return by_fingerprint_.contains(correction_mark_of(id, name));
}

void PublishedFiles::note_thumbnail(const std::string& id, bool is_withdrawn) {
  set_mark(withdrawal_mark_of(id), id, is_withdrawn);
}

bool PublishedFiles::was_withdrawn(const std::string& id) const {
  return by_fingerprint_.contains(withdrawal_mark_of(id));
}

void PublishedFiles::note_replaced(const std::string& id, const std::set<std::string>& names,
                                   const Replacement& replacement) {
  const std::lock_guard lock(mutex_);
  if (const State* listed = state_listed_as(id, replacement.name)) {
    set_mark(listing_mark_of(*listed, id), id, true);
  }
  std::set<std::string>& lost = names_lost_in_this_run_[id];
  lost.insert(replacement.name);
  const std::optional<search::ImageId> parsed = search::ImageId::parse(id);
  if (parsed && !names.empty() && std::ranges::includes(lost, names) &&
      replaced_in_this_run_.emplace(id, replacement).second) {
    const std::span image(&*parsed, 1);
    std::string lines = line_of(mark_of(id), image);
    for (const std::string& name : lost) {
      lines += line_of(name_mark_of(id, name), image);
    }
    append(lines + (replacement.follows_removal ? line_of(removal_mark_of(id), image) : ""));
  }
}

void PublishedFiles::note_saved(const std::string& id) {
  const std::lock_guard lock(mutex_);
  if (was_replaced(id)) {
    append(line_of(mark_of(id)));
  }
  replaced_in_this_run_[id] = std::nullopt;
}

bool PublishedFiles::was_replaced(const std::string& id) const {
  const std::lock_guard lock(mutex_);
  const auto found = replaced_in_this_run_.find(id);
  return found != replaced_in_this_run_.end() ? found->second.has_value() : by_fingerprint_.contains(mark_of(id));
}

bool PublishedFiles::was_replaced_under(const std::string& id, const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = names_lost_in_this_run_.find(id);
  return found != names_lost_in_this_run_.end() ? found->second.contains(name) : has_detail(id, name_mark_of(id, name));
}

bool PublishedFiles::was_replaced_after_removal(const std::string& id) const {
  const std::lock_guard lock(mutex_);
  const auto found = replaced_in_this_run_.find(id);
  return found != replaced_in_this_run_.end() ? found->second && found->second->follows_removal
                                              : has_detail(id, removal_mark_of(id));
}

bool PublishedFiles::was_replaced_in(const State& state, const std::string& id) const {
  return by_fingerprint_.contains(listing_mark_of(state, id));
}

// One that stands before the image's mark belongs to an earlier replacement.
bool PublishedFiles::has_detail(const std::string& id, uint64_t detail) const {
  const auto mark = by_fingerprint_.find(mark_of(id));
  const auto found = by_fingerprint_.find(detail);
  return mark != by_fingerprint_.end() && found != by_fingerprint_.end() && found->second > mark->second;
}

// In one write, since other commands may be appending too.
void PublishedFiles::append(const std::string& lines) {
  const std::lock_guard lock(mutex_);
  log_ << lines << std::flush;
}

}  // namespace mosaic::app::client
