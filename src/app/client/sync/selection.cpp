#include "app/client/sync/selection.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/client/output.h"
#include "app/client/remote/iiif.h"
#include "app/client/sync/places.h"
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
  const Manifest manifest = read_manifest(options_.manifest, options_.manifest_encoding, options_.is_only_encoding);
  note_unused_columns(manifest);
  manifest_ = place_of(options_.manifest);
  if (std::ranges::any_of(manifest.rows, [](const ManifestRow& row) { return !row.label.name.empty(); })) {
    naming_by_rows_ = manifest.has_short_name_heading ? Naming::name_column : Naming::listing_name_column;
    naming_ += std::string(2, '\0') + resolved_file(options_.manifest).string();
  }
  Manifest of_files{.encoding = manifest.encoding};
  std::vector<ManifestRow> of_urls;
  std::ranges::partition_copy(manifest.rows, std::back_inserter(of_urls), std::back_inserter(of_files.rows),
                              [](const ManifestRow& row) { return is_url(row.file); });
  if (options_.paths.empty() && of_urls.empty()) {
    throw std::runtime_error("give the folder that has the manifest's files too");
  }
  find_inputs();
  apply_rows(of_files, batch);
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
  return {url, !untrusted_urls_.contains(url), options_.allowed_hosts};
}

bool Selection::add_urls(std::span<const ManifestRow> rows, Batch& batch) {
  const bool takes_all = takes_whole_table();
  std::map<std::string_view, const ManifestRow*> firsts;
  bool agree = true;
  for (const ManifestRow& row : rows) {
    const ManifestRow& first = *firsts.emplace(row.file, &row).first->second;
    if (first.label != row.label) {
      agree = false;
      batch.add_rejection({.path = options_.manifest},
                          Rejected("bad_request", fmt::format("line {}: {}", row.line, contradiction(first, row))));
    } else if (&first == &row && (takes_all || urls_.contains(row.file))) {
      add_url(row.file, &row);
    }
  }
  for (const std::string& url : urls_) {
    if (!firsts.contains(url)) {
      batch.add(skipped_for_want_of_a_row(url));
    }
  }
  return agree;
}

void Selection::add_url(const std::string& url, const ManifestRow* row) {
  inputs.push_back({.path = url, .name = without_secrets(url)});
  folders.emplace_back();
  files.push_back(file_for(files.size(), row));
}

void Selection::apply_rows(const Manifest& manifest, Batch& batch) {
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
}

// A name that the manifest also gives to another file stands for neither, even if that file is not given now.
void Selection::note_names_in(const Manifest& manifest) {
  for (const ManifestRow& row : manifest.rows) {
    if (!row.label.name.empty()) {
      files_of_name_[prefixed(row.label.name)].insert(row.file);
      unread_names_.insert(prefixed(row.label.name));
    }
  }
  for (File& file : files) {
    if (files_of_name_[file.name].size() > 1) {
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
  fs::path below;
  for (fs::path path = fs::absolute(inputs.front().path).lexically_normal(); path.has_filename();
       path = path.parent_path()) {
    below = below.empty() ? path.filename() : path.filename() / below;
    const Collection collection = collection_of(resolved(path.parent_path()), naming_);
    const std::string name = is_named_by_path ? prefixed(below) : file.name;
    for (const Entry& entry : entries_named(tag_of(name))) {
      const std::pair claim(entry.is_live(), entry.note ? entry.note->since : 0);
      const bool is_own = entry.note
                              ? entry.note->collection == collection
                              : is_named_by_path && std::ranges::count(file.pages, entry.key.image, &Page::id) > 0;
      if (is_own && (!best || claim > *best)) {
        best = claim;
        file.name = name;
        file.collection = collection;
        folders.front() = path.parent_path();
      }
    }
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

bool Selection::speaks_for(const Claim& claim) const {
  return whole_folders_.contains(claim.collection) &&
         (claim.manifest == manifest_ || claim.manifest == Place{} || manifest_ == Place{});
}

std::vector<Claim> Selection::review_claims(const Entry& entry) const {
  std::vector<Claim> claims = entry.note->claims;
  for (const Claim& seen : entry.note->claims) {
    const auto folder = whole_folders_.find(seen.collection);
    const bool has_file = unread_places_.contains(seen.place);
    // A file that seems to have no row may have one of the bad ones.
    if (folder == whole_folders_.end() || !folder->second.unreadable_part.empty() ||
        names_.contains(entry.live->name) || (has_file && has_bad_rows_)) {
      continue;
    }
    for (Claim& claim : claims) {
      const bool is_file_gone = !has_file && !folder->second.is_of_urls && claim.place == seen.place;
      claim.has_lapsed |= is_file_gone || options_.takes_over || (claim == seen && speaks_for(claim));
    }
  }
  return claims;
}

fs::path Selection::path_of(const std::string& name, const fs::path& folder) const {
  const auto rows = files_of_name_.find(name);
  if (rows == files_of_name_.end() || rows->second.empty()) {
    return from_anywhere(folder / name.substr(std::min(prefixed("").size(), name.size())));
  }
  const fs::path from_manifest = from_anywhere(options_.manifest.parent_path() / *rows->second.begin());
  const bool is_in_folder = from_manifest.native().starts_with((from_anywhere(folder) / "").native());
  return is_in_folder ? from_manifest : from_anywhere(folder / *rows->second.begin());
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
