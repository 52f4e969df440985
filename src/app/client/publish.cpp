#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "app/client/file_publish.h"
#include "app/client/image_commands.h"
#include "app/client/manifest.h"
#include "app/client/output.h"
#include "app/client/published_files.h"
#include "app/http/text.h"

namespace mosaic::app::client {
namespace {

// What is to be published: for each file, a label.
struct Plan {
  std::vector<InputFile> files;
  std::vector<LabelChange> labels;
  // For the names that a manifest chose, and those that several files have.
  std::map<std::string, NameSource> name_sources;
  // Those that have no row.
  std::vector<std::filesystem::path> skipped;
};

std::string describe_what_is_left(const Json& result) {
  std::string text;
  for (const Json& id : result.value("skipped_page_ids", Json::array())) {
    text += fmt::format(
        "skipped: {}: its page {} was removed or replaced, or may be a rescan of one that was; give the file alone to "
        "publish all its pages\n",
        shown(result["file"]), shown(id));
  }
  for (const Json& listing : result.value("keeps", Json::array())) {
    text += fmt::format("{}: keeps {}  {}: {}\n", shown(result["file"]), shown(listing["id"]),
                        describe_listing(listing), shown(listing["reason"]));
  }
  return text;
}

std::string describe_removals(const Json& result) {
  std::string lines;
  for (const Json& listing : result.value("removes", Json::array())) {
    lines += fmt::format("\n  {} {}  {}", result.contains("replaced") ? "replaces" : "would remove",
                         shown(listing["id"]), describe_listing(listing));
  }
  return lines;
}

std::string describe(const Json& result) {
  const std::string status = result["status"];
  if (status == "unchanged") {
    return describe_what_is_left(result);
  }
  if (status == "skipped") {
    return fmt::format("skipped: {}: {}{}\n{}", shown(result["file"]), shown(result["message"]),
                       describe_removals(result), describe_what_is_left(result));
  }
  const bool planned = status == "planned";
  std::string line =
      planned ? describe_listing(result) : fmt::format("{}  {}", shown(result["id"]), shown(result["name"]));
  if (const size_t pages = result.value("page_ids", Json::array()).size(); pages > 0) {
    const size_t skipped = result.value("skipped_page_ids", Json::array()).size();
    line +=
        fmt::format("  ({}{} pages, each an image)", skipped > 0 ? fmt::format("{} of ", pages - skipped) : "", pages);
  }
  if (result.contains("frame")) {
    line += fmt::format("  (frame {} of {})", result.value("frame", 0), result.value("frames", 0));
  }
  if (result.contains("former_id")) {
    line += fmt::format("  (in place of its former id {})", shown(result["former_id"]));
  }
  for (const Json& text : result.value("cleared", Json::array())) {
    line += fmt::format("  (clears the {})", shown(text));
  }
  if (const size_t others = result.value("others_of_this_name", 0); others > 0) {
    line += fmt::format("  (keeps {} of this name; see --replace)", counted(others, "other image"));
  }
  if (const size_t spared = result.value("unrelated_of_this_name", 0); spared > 0) {
    line += fmt::format("  (keeps {} of this name that may have come from elsewhere; give --name to replace those too)",
                        counted(spared, "other image"));
  }
  return line + describe_removals(result) + "\n" + describe_what_is_left(result);
}

LabelChange label_of(const InputFile& file, const ManifestRow* row, const PublishOptions& options) {
  LabelChange label = options.label;
  if (row != nullptr) {
    label.name = row->label.name.empty() ? label.name : row->label.name;
    for (const auto& [key, text] : kLabelTexts) {
      if (!(label.*text) || !(row->label.*text).value_or("").empty()) {
        label.*text = row->label.*text;
      }
    }
  }
  label.name = as_utf8(options.name_prefix + (label.name.empty() ? file.name : label.name));
  return label;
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

// Reports to the batch the rows that do not fit, and the files that have none.
Plan plan_by_manifest(std::span<const InputFile> files, const PublishOptions& options, Batch& batch) {
  const Manifest manifest = read_manifest(options.manifest, options.manifest_encoding, options.is_only_encoding);
  std::vector<std::filesystem::path> folders = options.paths;
  std::erase_if(folders, [](const std::filesystem::path& path) {
    std::error_code ignored;
    return !std::filesystem::is_directory(path, ignored);
  });
  const ManifestMatch match = match_manifest(manifest, options.manifest.parent_path(), files, folders);
  for (const std::string& problem : match.problems) {
    batch.add_rejection({.path = options.manifest}, Rejected("bad_request", problem));
  }
  note_unused_columns(manifest);
  Plan plan;
  for (size_t position = 0; position < files.size(); ++position) {
    const InputFile& file = files[position];
    if (const ManifestRow* row = match.row_of_file[position]) {
      plan.files.emplace_back(file).optional = false;
      plan.labels.push_back(label_of(file, row, options));
      if (!row->label.name.empty()) {
        plan.name_sources[plan.labels.back().name] =
            manifest.has_short_name_heading ? NameSource::name_column : NameSource::listing_name_column;
      }
    } else if (!file.optional) {
      plan.skipped.push_back(file.path);
      batch.add({{"file", as_utf8(file.path.string())},
                 {"status", "skipped"},
                 {"message", "the manifest has no row for it"}});
    }
  }
  // A name that the manifest also gives to another file stands for neither, even if that file is not given now.
  std::map<std::string, std::string> file_of_name;
  for (const ManifestRow& row : manifest.rows) {
    const std::string name = as_utf8(options.name_prefix + row.label.name);
    if (!row.label.name.empty() && file_of_name.emplace(name, row.file).first->second != row.file) {
      plan.name_sources[name] = NameSource::file;
    }
  }
  if (plan.files.empty() && match.problems.empty()) {
    batch.add_rejection({.path = options.manifest}, Rejected("bad_request", "no row is for any of these files"));
  }
  return plan;
}

Plan plan_all(std::span<const InputFile> files, const PublishOptions& options) {
  Plan plan{.files = {files.begin(), files.end()}};
  for (const InputFile& file : files) {
    plan.labels.push_back(label_of(file, nullptr, options));
  }
  return plan;
}

// Files that may hold no image are not refused, but replace only their own earlier images.
void require_distinct_names(Plan& plan) {
  std::map<std::string, const InputFile*> seen;
  for (size_t position = 0; position < plan.files.size(); ++position) {
    const InputFile& file = plan.files[position];
    const auto [earlier, is_new] = seen.emplace(plan.labels[position].name, &file);
    if (!is_new && file.optional) {
      plan.name_sources[earlier->first] = NameSource::file;
    } else if (!is_new) {
      throw std::runtime_error(printable(fmt::format(
          "{} and {} would both be named \"{}\", so one would replace the other; give each a name of its own, or "
          "publish their common folder",
          earlier->second->path.string(), file.path.string(), earlier->first)));
    }
  }
}

// The name that the file last had from this path, as part of any folder, or else its own.
std::string last_name_of(const InputFile& file, const PublishOptions& options, const PublishedFiles& published) {
  std::string name = file.name;
  const PublishedFiles::State* latest = nullptr;
  std::filesystem::path ending;
  for (auto path = std::filesystem::absolute(file.path).lexically_normal(); path.has_filename();
       path = path.parent_path()) {
    ending = ending.empty() ? path.filename() : path.filename() / ending;
    const PublishedFiles::State* state =
        published.state_named(file.path, as_utf8(options.name_prefix + ending.string()));
    if (state != nullptr && (latest == nullptr || state->order > latest->order)) {
      latest = state;
      name = ending;
    }
  }
  return name;
}

void show_labels(const Plan& plan, Batch& batch) {
  for (size_t position = 0; position < plan.files.size(); ++position) {
    const LabelChange& label = plan.labels[position];
    Json result{{"file", as_utf8(plan.files[position].path.string())}, {"status", "planned"}, {"name", label.name}};
    for (const auto& [key, text] : kLabelTexts) {
      result[key] = (label.*text).value_or("");
    }
    batch.add(std::move(result));
  }
}

}  // namespace

bool publish_files(const PeerOptions& peer, const PublishOptions& options) {
  std::vector<InputFile> files = find_input_files(options.paths);
  if (!options.label.name.empty() && files.size() > 1) {
    throw std::runtime_error("--name is for one file; for several use --name-prefix or --manifest");
  }
  const bool is_sync = files.size() != 1 || files.front().path != options.paths.front();
  PublishedFiles published;
  for (const InputFile& file : files) {
    published.note_present(file.path);
  }
  if (!is_sync) {
    files.front().name = last_name_of(files.front(), options, published);
  }
  Batch batch(peer, describe);
  Plan plan = options.manifest.empty() ? plan_all(files, options) : plan_by_manifest(files, options, batch);
  if (options.replace) {
    require_distinct_names(plan);
  }
  if (options.dry_run && !options.replace && !PeerClient(peer).answers()) {
    fmt::print(stderr, "note: no peer answers at {}, so these are only the names and texts\n", peer.url);
    show_labels(plan, batch);
    return batch.finish();
  }
  const NameSource usual_source =
      options.label.name.empty() && options.name_prefix.empty() ? NameSource::file : NameSource::option;
  PublishRun run{.options = options, .is_sync = is_sync, .published = published};
  for (const std::filesystem::path& file : plan.skipped) {
    std::error_code ignored;
    run.survey.note_skipped_file(std::filesystem::file_size(file, ignored));
  }
  std::vector<std::unique_ptr<FileProgress>> progress(plan.files.size());
  batch.run(plan.files, options.jobs, [&](BatchWorker& worker, size_t position) {
    const LabelChange& label = plan.labels[position];
    const auto chosen = plan.name_sources.find(label.name);
    return publish_file(worker, plan.files[position], label,
                        chosen == plan.name_sources.end() ? usual_source : chosen->second, run, progress[position]);
  });
  return batch.finish();
}

}  // namespace mosaic::app::client
