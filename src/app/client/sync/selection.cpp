#include "app/client/sync/selection.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/client/output.h"
#include "app/client/remote/iiif.h"
#include "app/client/sync/places.h"
#include "app/client/sync/situation.h"
#include "app/client/sync/undo_file.h"
#include "app/http/text.h"

namespace mosaic::app::client::sync {
namespace {

namespace fs = std::filesystem;

bool is_folder(const fs::path& path) {
  std::error_code ignored;
  return fs::is_directory(path, ignored);
}

bool is_whole_folder(const fs::path& path, const PublishOptions& options) {
  return is_folder(path) && (options.folder.empty() || resolved(options.folder) == resolved(path));
}

void require_one_file_for_a_name(const std::vector<InputFile>& inputs, const PublishOptions& options) {
  if (!options.label.name.empty() && inputs.size() > 1) {
    throw std::runtime_error("--name is for one file; for several use --name-prefix or --manifest");
  }
}

Json skipped_for_want_of_a_row(const std::string& file) {
  return {{"file", as_utf8(file)}, {"status", "skipped"}, {"message", "the manifest has no row for it"}};
}

void note_unused_columns(const Manifest& manifest) {
  if (!manifest.unused_columns.empty()) {
    fmt::print(stderr, "note: these columns are not published: {}\n",
               printable(fmt::format("{}", fmt::join(manifest.unused_columns, ", "))));
  }
  if (std::ranges::count(manifest.unused_columns, "name", lower_case) > 0) {
    fmt::print(stderr, "note: listings are named after their files, unless a column is called \"listing name\"\n");
  }
}

fs::path path_below(const fs::path& folder, const fs::path& file) {
  fs::path below = resolved_file(file).lexically_relative(resolved(folder));
  if (below.empty() || *below.begin() == "..") {
    throw std::runtime_error(printable(fmt::format("{} is not in the --folder {}", file.string(), folder.string())));
  }
  return below;
}

}  // namespace

Selection::Selection(const PublishOptions& options, Batch& batch) : options_(options), naming_(options.name_prefix) {
  if (options.paths.empty() && !takes_whole_table()) {
    throw std::runtime_error("give a file, a folder, a URL, --manifest or --iiif");
  }
  for (const fs::path& path : options.paths) {
    if (is_url(path.native())) {
      urls_.insert(path);
    } else {
      paths_.push_back(path);
    }
    if (options.deletes && !is_whole_folder(path, options)) {
      throw std::runtime_error(printable(fmt::format("--delete takes whole folders, and {} is none", path.string())));
    }
  }
  if (!options.label.name.empty()) {
    naming_ += '\0' + options.label.name;
  }
  if (!options.manifest.empty()) {
    take_manifest(batch);
  } else if (!options.iiif.empty()) {
    take_iiif(batch);
  } else {
    find_inputs();
    for (size_t position = 0; position < inputs.size(); ++position) {
      files.push_back(file_for(position, nullptr));
    }
    for (const std::string& url : urls_) {
      add_url(url, nullptr);
    }
  }
  require_one_file_for_a_name(inputs, options);
  is_one_file_ = options.paths.size() == 1 && !is_folder(options.paths.front());
  note_shared_names();
  note_whole_folders();
  note_other_hashes();
}

void Selection::note_other_hashes() {
  if (options_.manifest.empty()) {
    return;
  }
  std::set<fs::path> roots(folders.begin(), folders.end());
  roots.erase("");
  std::ranges::copy_if(paths_, std::inserter(roots, roots.end()), is_folder);
  for (fs::path above = is_one_file_ && !paths_.empty() ? from_anywhere(paths_.front()) : ""; above.has_filename();) {
    roots.insert(above = above.parent_path());
  }
  for (const fs::path& root : roots) {
    other_hashes_[collection_of(resolved(root), other_naming_)] = collection_of(resolved(root), naming_);
  }
  other_hashes_[collection_of(resolved_file(options_.manifest), other_naming_)] = collection_of_urls();
}

Note Selection::with_own_hashes(Note note) const {
  for (Claim& claim : note.claims) {
    if (const auto own = other_hashes_.find(claim.collection);
        own != other_hashes_.end() && claim.manifest == manifest_) {
      note.collection = note.collection == own->first ? own->second : note.collection;
      claim.collection = own->second;
    }
  }
  return note;
}

void Selection::note_whole_folders() {
  const std::set<fs::path> given(paths_.begin(), paths_.end());
  for (size_t position = 0; position < files.size(); ++position) {
    if (folders[position].empty() ? !takes_whole_table() : !given.contains(folders[position])) {
      folders_in_part_.emplace(files[position].collection, folders[position]);
    }
  }
  for (const fs::path& path : given) {
    if (is_whole_folder(path, options_)) {
      whole_folders_[collection_of(resolved(path), naming_)] = {path, unreadable_parts_[resolved(path)]};
    }
  }
}

void Selection::find_inputs() {
  for (const fs::path& path : paths_) {
    const fs::path own_folder = is_folder(path) ? path : path.has_parent_path() ? path.parent_path() : ".";
    for (InputFile& input : find_input_files({&path, 1})) {
      if (!options_.folder.empty()) {
        input.name = path_below(options_.folder, input.path);
      }
      folders.push_back(options_.folder.empty() ? own_folder : options_.folder);
      if (!input.problem.empty()) {
        unreadable_parts_[resolved(folders.back())] = input.path;
      }
      inputs.push_back(std::move(input));
    }
  }
  require_one_file_for_a_name(inputs, options_);
}

std::string Selection::prefixed(const std::string& name) const { return as_utf8(options_.name_prefix + name); }

File Selection::file_for(size_t position, const ManifestRow* row) const {
  const InputFile& input = inputs[position];
  const bool is_named_by_row = row != nullptr && !row->label.name.empty();
  const std::string& chosen = is_named_by_row ? row->label.name : options_.label.name;
  const bool is_remote = is_url(input.path.native());
  File file{.name = prefixed(chosen.empty() ? input.name : chosen),
            .naming = is_named_by_row                                                ? naming_by_rows_.value()
                      : chosen.empty() && options_.name_prefix.empty() && !is_remote ? Naming::path
                                                                                     : Naming::option,
            .collection = is_remote ? collection_of_urls() : collection_of(resolved(folders[position]), naming_),
            .place = place_of(input.path),
            .manifest = manifest_,
            .subfolders = subfolders_above(naming_by_rows_ && !is_remote ? input.name : ""),
            .is_remote = is_remote,
            .is_borrowed = is_remote && has_undo_file_,
            .is_compressed = !is_remote && is_compressed_without_checksum(input.path)};
  std::ranges::transform(kLabelTexts, file.given.begin(), [&](const auto& field) {
    const std::optional<std::string>& by_flag = options_.label.*field.second;
    const bool row_wins = row != nullptr && (!by_flag || !(row->label.*field.second).value_or("").empty());
    return row_wins ? row->label.*field.second : by_flag;
  });
  return file;
}

bool Selection::takes_whole_table() const {
  return (!options_.manifest.empty() || !options_.iiif.empty()) &&
         (options_.paths.empty() || std::ranges::any_of(paths_, is_folder));
}

Collection Selection::collection_of_urls() const {
  return collection_of(options_.manifest.empty() ? fs::path(options_.iiif) : resolved_file(options_.manifest), naming_);
}

void Selection::take_manifest(Batch& batch) {
  has_undo_file_ = is_undo_file(options_.manifest);
  const Manifest manifest = read_manifest(options_.manifest, options_.manifest_encoding, options_.is_only_encoding,
                                          options_.is_as_written || has_undo_file_);
  note_unused_columns(manifest);
  if (options_.deletes && resolved_file(options_.manifest).native().starts_with("/proc/")) {
    throw std::runtime_error(
        "--delete knows a manifest by its path, and this one has another each time; save it as a file");
  }
  manifest_ = place_of(options_.manifest);
  manifest_time_ = fs::last_write_time(options_.manifest);
  other_naming_ = naming_ + std::string(2, '\0') + resolved_file(options_.manifest).string();
  if (std::ranges::any_of(manifest.rows, [](const ManifestRow& row) { return !row.label.name.empty(); })) {
    naming_by_rows_ = manifest.has_short_name_heading ? Naming::name_column : Naming::listing_name_column;
    std::swap(naming_, other_naming_);
  }
  Manifest of_files{.encoding = manifest.encoding};
  std::vector<ManifestRow> of_urls;
  for (const ManifestRow& row : manifest.rows) {
    (is_url(row.file) ? of_urls : of_files.rows).push_back(row);
  }
  if (options_.paths.empty() && of_urls.empty()) {
    throw std::runtime_error("give the folder that has the manifest's files too");
  }
  find_inputs();
  const std::set<size_t> unused_lines = apply_rows(of_files, batch);
  std::erase_if(of_urls, [&](const ManifestRow& row) { return unused_lines.contains(row.line); });
  has_bad_rows_ |= !add_urls(of_urls, batch);
  note_names_in(manifest);
  if (takes_whole_table()) {
    whole_folders_[collection_of_urls()] = {options_.manifest, has_bad_rows_ ? options_.manifest : "", true};
  }
  if (files.empty() && !has_bad_rows_) {
    batch.add_rejection({.path = options_.manifest}, Rejected("bad_request", "no row is for any of these files"));
  }
}

void Selection::take_iiif(Batch& batch) {
  if (!paths_.empty()) {
    throw std::runtime_error("--iiif goes with no file or folder; publish those separately");
  }
  IiifPictures pictures = read_iiif(link_to(options_.iiif));
  untrusted_urls_ = std::move(pictures.untrusted);
  add_urls(pictures.rows, batch);
  if (files.empty() && pictures.problems.empty()) {
    pictures.problems.emplace_back("it has no picture to publish");
  }
  for (const std::string& problem : pictures.problems) {
    batch.add_rejection({.path = options_.iiif}, Rejected("bad_request", problem));
  }
  if (takes_whole_table()) {
    whole_folders_[collection_of_urls()] = {options_.iiif, pictures.problems.empty() ? "" : options_.iiif, true};
  }
}

Link Selection::link_to(const std::string& url) const {
  // Nothing tells a stranger's table from the user's own.
  const bool is_of_a_row = !options_.manifest.empty() && !urls_.contains(url);
  return {url, !is_of_a_row && !untrusted_urls_.contains(url), options_.allowed_hosts, options_.iiif,
          is_of_a_row && stays_on_this_machine_};
}

bool Selection::add_urls(std::span<const ManifestRow> rows, Batch& batch) {
  const bool takes_all = takes_whole_table();
  std::map<std::string_view, const ManifestRow*> firsts;
  std::set<std::string_view> disputed;
  for (const ManifestRow& row : rows) {
    if (const ManifestRow& first = *firsts.emplace(row.file, &row).first->second; first.label != row.label) {
      disputed.insert(row.file);
      batch.add_rejection({.path = options_.manifest},
                          Rejected("bad_request", fmt::format("line {}: {}", row.line, contradiction(first, row))));
    }
  }
  for (const ManifestRow& row : rows) {
    if (firsts[row.file] == &row && !disputed.contains(row.file) && (takes_all || urls_.contains(row.file))) {
      add_url(row.file, &row);
    }
  }
  for (const std::string& url : urls_) {
    if (!firsts.contains(url)) {
      batch.add(skipped_for_want_of_a_row(url));
    }
  }
  return disputed.empty();
}

void Selection::add_url(const std::string& url, const ManifestRow* row) {
  inputs.push_back({.path = url, .name = without_secrets(url)});
  folders.emplace_back();
  if (row != nullptr && !row->part_of.empty()) {
    names_of_wholes[files.size()] = prefixed(without_secrets(row->part_of));
  }
  files.push_back(file_for(files.size(), row));
}

std::set<size_t> Selection::apply_rows(const Manifest& manifest, Batch& batch) {
  std::vector<fs::path> given_folders;
  std::ranges::copy_if(paths_, std::back_inserter(given_folders), is_folder);
  ManifestMatch match = match_manifest(manifest, options_.manifest.parent_path(), inputs, given_folders);
  if (options_.paths.empty() && match.problems.empty() && !manifest.rows.empty()) {
    match.problems.push_back(
        fmt::format("line {}: this row has no URL, so give its folder too", manifest.rows.front().line));
  }
  for (const std::string& problem : match.problems) {
    batch.add_rejection({.path = options_.manifest}, Rejected("bad_request", problem));
  }
  has_bad_rows_ = !match.problems.empty();
  for (size_t position = 0; position < inputs.size(); ++position) {
    const ManifestRow* row = match.row_of_file[position];
    File file = file_for(position, row);
    if (row != nullptr) {
      (inputs[files.size()] = inputs[position]).optional = false;
      folders[files.size()] = folders[position];
      if (const fs::path below = inputs[position].name; below.has_parent_path() && row->has_bare_name()) {
        namesakes[files.size()] = {row->label.name.empty() ? prefixed(below.filename()) : file.name,
                                   place_of(folders[position] / inputs[position].path.filename())};
      }
      files.push_back(std::move(file));
      continue;
    }
    unread_places_.insert(file.place);
    if (!inputs[position].optional) {
      batch.add(skipped_for_want_of_a_row(inputs[position].path));
    }
  }
  inputs.resize(files.size());
  folders.resize(files.size());
  return match.unused_lines;
}

// A name that the manifest also gives to another file stands for neither, even if that file is not given now.
void Selection::note_names_in(const Manifest& manifest) {
  std::map<std::string, std::set<std::string>> files_of_name;
  for (const ManifestRow& row : manifest.rows) {
    if (!row.label.name.empty()) {
      files_of_name[prefixed(row.label.name)].insert(row.file);
      unread_names_.insert(prefixed(row.label.name));
    }
  }
  for (File& file : files) {
    if (files_of_name[file.name].size() > 1) {
      file.naming = Naming::shared;
    } else {
      unread_names_.erase(file.name);
    }
  }
}

// Files that may hold no image are not refused, but replace only their own earlier images.
void Selection::note_shared_names() {
  std::map<std::string, size_t> first_of_name;
  for (size_t position = 0; position < files.size(); ++position) {
    const auto [first, is_new] = first_of_name.emplace(files[position].name, position);
    names_.insert(first->first);
    places_.insert(files[position].place);
    if (is_new) {
      continue;
    }
    if (options_.replace && has_image_ending(inputs[position].path)) {
      throw std::runtime_error(printable(fmt::format(
          "{} and {} would both be named \"{}\", so one would replace the other; give each a name of its own, or "
          "publish their common folder",
          inputs[first->second].path.string(), inputs[position].path.string(), first->first)));
    }
    files[first->second].naming = files[position].naming = Naming::shared;
  }
}

void Selection::rejoin_folder(const std::function<std::vector<Entry>(NameTag)>& entries_named) {
  File& file = files.front();
  if (!options_.folder.empty() || !options_.label.name.empty() || folders.front().empty()) {
    return;
  }
  const bool is_named_by_path = file.naming == Naming::path || file.naming == Naming::option;
  // Of several folders, the one that has it listed wins, and then the one that noted it last.
  std::optional<std::pair<bool, uint64_t>> best;
  const std::vector<Entry> namesakes = entries_named(tag_of(file.name));
  bool may_lie_deeper = false;
  fs::path below;
  for (fs::path path = fs::absolute(inputs.front().path).lexically_normal(); path.has_filename();
       path = path.parent_path()) {
    below = below.empty() ? path.filename() : path.filename() / below;
    const Collection collection = collection_of(resolved(path.parent_path()), naming_);
    const std::string name = is_named_by_path ? prefixed(below) : file.name;
    const auto is_claimed = [&](const Entry& entry) {
      return entry.note && (entry.note->collection == collection ||
                            std::ranges::count(entry.note->claims, collection, &Claim::collection) > 0);
    };
    const std::vector<Entry> entries = entries_named(tag_of(name));
    may_lie_deeper |= below.has_parent_path() &&
                      (std::ranges::any_of(entries, &Entry::is_live) || std::ranges::any_of(namesakes, is_claimed));
    for (const Entry& entry : entries) {
      const std::pair claim(entry.is_live(), entry.note ? entry.note->since : 0);
      const bool is_own = entry.note
                              ? is_claimed(entry)
                              : is_named_by_path && std::ranges::count(file.pages, entry.key.image, &Page::id) > 0;
      if (is_own && (!best || claim > *best)) {
        best = claim;
        file.name = name;
        file.collection = collection;
        folders.front() = path.parent_path();
      }
    }
  }
  if (!best && may_lie_deeper && options_.replace && file.naming == Naming::option &&
      std::ranges::any_of(namesakes, &Entry::is_live)) {
    throw Rejected("bad_request",
                   fmt::format("it would replace \"{}\", which may be another file of a folder above it. "
                               "Give --folder the folder from which its name starts",
                               file.name));
  }
  names_ = {file.name};
  folders_in_part_ = {{file.collection, folders.front()}};
}

void Selection::note_unread_files() {
  for (size_t position = 0; position < files.size(); ++position) {
    if (files[position].pages.empty()) {
      unread_names_.insert(files[position].name);
    }
    // A subfolder that cannot be listed may hold any file.
    if (!inputs[position].problem.empty()) {
      folders_in_part_.emplace(files[position].collection, folders[position]);
    }
  }
}

void Selection::note_predecessors(const Holdings& holdings) {
  if (!options_.takes_over) {
    return;
  }
  std::map<Place, int64_t> majorities;
  std::set<std::pair<Place, Place>> counted_files;
  for (const auto& [key, entry] : holdings.all()) {
    for (const Note note = entry.note.value_or(Note()); const Claim& claim : note.claims) {
      if (entry.live && !claim.has_lapsed && whole_folders_.contains(claim.collection) &&
          counted_files.emplace(claim.manifest, claim.place).second) {
        majorities[claim.manifest] += places_.contains(claim.place) ? 1 : -1;
      }
    }
  }
  for (const auto& [manifest, majority] : majorities) {
    if (majority > 0) {
      predecessors_.insert(manifest);
    }
  }
}

bool Selection::speaks_for(const Claim& claim) const {
  return whole_folders_.contains(claim.collection) && (claim.manifest == manifest_ || claim.manifest == Place{} ||
                                                       manifest_ == Place{} || predecessors_.contains(claim.manifest));
}

bool Selection::has_lost_file_of(const Claim& claim) const {
  const auto folder = whole_folders_.find(claim.collection);
  return folder != whole_folders_.end() && !folder->second.is_of_urls && !places_.contains(claim.place) &&
         !unread_places_.contains(claim.place);
}

std::vector<Claim> Selection::review_claims(const std::vector<Claim>& before) const {
  std::vector<Claim> claims = before;
  for (const Claim& seen : before) {
    // A file that seems to have no row may have one of the bad ones.
    const bool may_stay = unread_places_.contains(seen.place) && (has_bad_rows_ || options_.manifest.empty());
    if (!(speaks_for(seen) || has_lost_file_of(seen)) || may_stay ||
        !whole_folders_.at(seen.collection).unreadable_part.empty()) {
      continue;
    }
    for (Claim& claim : claims) {
      claim.has_lapsed |= claim == seen || options_.takes_over || (has_lost_file_of(seen) && claim.place == seen.place);
    }
  }
  return claims;
}

bool Selection::may_have_lain_in(const fs::path& below, Collection collection, const Entry& entry) const {
  if (!naming_by_rows_ && entry.note->subfolders.empty()) {
    return entry.live->name.starts_with(prefixed(below / ""));
  }
  return entry.note->subfolders.empty() || entry.note->collection != collection ||
         std::ranges::count(entry.note->subfolders, hash_of_subfolder(below)) > 0;
}

fs::path Selection::look_for(const Entries& missing, Collection collection, const fs::path& below) {
  fs::path folder = whole_folders_.at(collection).path / below;
  fs::path blind_spot;
  // A disk that is not mounted leaves hidden files at most.
  bool is_empty = !below.empty();
  std::error_code error;
  const fs::directory_iterator contents(folder, error);
  if (error) {
    return folder;
  }
  for (const fs::directory_entry& found : contents) {
    const fs::path name = found.path().filename();
    is_empty &= name.native().starts_with('.');
    if (found.is_regular_file(error)) {
      note_presence(found);
      continue;
    }
    const Entries here =
        those(missing, [&](const Entry& one) { return may_have_lain_in(below / name, collection, one); });
    if (!here.empty()) {
      blind_spot =
          std::max(blind_spot, found.is_symlink(error) ? found.path() : look_for(here, collection, below / name));
    }
  }
  return is_empty ? folder : blind_spot;
}

std::vector<std::string> Selection::read_iiif_again() {
  const IiifPictures pictures = read_iiif(link_to(options_.iiif));
  for (const ManifestRow& row : pictures.rows) {
    note_presence(row.file);
  }
  return pictures.problems;
}

void Selection::note_presence(const fs::path& file) {
  if (const Place place = place_of(file); !places_.contains(place)) {
    unread_places_.insert(place);
  }
}

bool Selection::has_manifest_changed() const {
  std::error_code ignored;
  return fs::is_regular_file(options_.manifest, ignored) &&
         fs::last_write_time(options_.manifest, ignored) != manifest_time_;
}

bool Selection::may_be_of_unread_file(const Entry& entry) const {
  const std::string& name = entry.live->name;
  if (unread_names_.contains(name) || names_.contains(name)) {
    return unread_names_.contains(name);
  }
  const auto folder = folders_in_part_.find(entry.note->collection);
  if (folder == folders_in_part_.end() || unread_places_.contains(entry.note->place)) {
    return unread_places_.contains(entry.note->place);
  }
  const std::string below = name.substr(std::min(prefixed("").size(), name.size()));
  std::error_code ignored;
  // A percent sign may stand for a byte that is not UTF-8.
  return folder->second.empty() || below.find('%') != std::string::npos ||
         fs::symlink_status(folder->second / below, ignored).type() != fs::file_type::not_found;
}

}  // namespace mosaic::app::client::sync
