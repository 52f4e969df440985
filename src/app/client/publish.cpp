#include <fmt/format.h>

#include <algorithm>

#include "app/client/image_commands.h"
#include "app/client/manifest.h"
#include "app/client/output.h"
#include "app/client/published_files.h"
#include "vision/features_format.h"

namespace mosaic::app::client {
namespace {

using search::Label;

Json fields_of(const Label& label) {
  return {{"name", label.name}, {"title", label.title}, {"url", label.url}, {"rights", label.rights}};
}

std::string describe(const Json& result) {
  if (result["status"] == "unchanged") {
    return "";
  }
  if (result["status"] == "planned") {
    return describe_listing(result) + "\n";
  }
  std::string line = fmt::format("{}  {}", shown(result["id"]), shown(result["name"]));
  if (const size_t replaced = result.value("replaced", 0); replaced > 0) {
    line += fmt::format("  (replaces {})", counted(replaced, "earlier image"));
  }
  if (const size_t others = result.value("others_of_this_name", 0); others > 0) {
    line += fmt::format("  (kept {} of this name; see --replace)", counted(others, "other image"));
  }
  return line + "\n";
}

Label label_of(const InputFile& file, const ManifestRow* row, const PublishOptions& options) {
  Label label = options.label;
  for (std::string Label::* field : {&Label::name, &Label::title, &Label::url, &Label::rights}) {
    if (row != nullptr && !(row->label.*field).empty()) {
      label.*field = row->label.*field;
    }
  }
  label.name = options.name_prefix + (label.name.empty() ? file.name : label.name);
  return label;
}

// Reports what does not fit as failures of the batch.
std::vector<Label> choose_labels(std::span<const InputFile> files, const PublishOptions& options, Batch& batch) {
  const bool has_manifest = !options.manifest.empty();
  const Manifest manifest = has_manifest ? read_manifest(options.manifest, options.manifest_encoding) : Manifest{};
  const ManifestMatch match = match_manifest(manifest, options.manifest.parent_path(), files);
  for (const std::string& problem : match.problems) {
    batch.add_rejection({.path = options.manifest}, Rejected("bad_request", problem));
  }
  if (!manifest.unused_columns.empty()) {
    fmt::print(stderr, "note: these columns are not published: {}\n",
               printable(fmt::format("{}", fmt::join(manifest.unused_columns, ", "))));
  }
  std::vector<Label> labels;
  for (size_t position = 0; position < files.size(); ++position) {
    const InputFile& file = files[position];
    if (has_manifest && match.row_of_file[position] == nullptr && !file.optional) {
      fmt::print(stderr, "note: the manifest has no row for {}\n", printable(file.name));
    }
    labels.push_back(label_of(file, match.row_of_file[position], options));
  }
  return labels;
}

void require_distinct_names(std::span<const InputFile> files, std::span<const Label> labels) {
  std::map<std::string, const InputFile*> seen;
  for (size_t position = 0; position < files.size(); ++position) {
    if (const auto [earlier, is_new] = seen.emplace(labels[position].name, &files[position]);
        !is_new && !files[position].optional) {
      throw std::runtime_error(printable(fmt::format(
          "{} and {} would both be named \"{}\", so one would replace the other; publish their common folder",
          earlier->second->path.string(), files[position].path.string(), earlier->first)));
    }
  }
}

Json publish_file(BatchWorker& worker, const InputFile& file, const Label& label, const PublishOptions& options,
                  PublishedFiles& published) {
  const uint64_t fingerprint = PublishedFiles::fingerprint(file.path);
  const Json listed = worker.peer.listings(label.name);
  if (const auto known = published.find(fingerprint);
      known && !options.force && !(options.replace && listed.size() > 1)) {
    Json wanted{{"id", known->text()}};
    wanted.update(fields_of(label));
    if (std::find(listed.begin(), listed.end(), wanted) != listed.end()) {
      return {{"status", "unchanged"}, {"id", known->text()}, {"name", label.name}};
    }
  }

  vision::Features features = read_image(file, worker.extractors);
  if (options.no_thumbnails) {
    features.thumbnail.clear();
  }
  Json result{{"status", "published"}};
  result.update(worker.peer.call({.method = "POST",
                                  .target = with_parameters("/v1/images", {{"name", label.name},
                                                                           {"title", label.title},
                                                                           {"url", label.url},
                                                                           {"rights", label.rights},
                                                                           {"replace", options.replace ? "true" : ""}}),
                                  .content_type = std::string(vision::kFeaturesMediaType),
                                  .body = vision::serialize_features(features)}));
  published.remember(fingerprint, search::ImageId::of(features.descriptors));
  result["name"] = label.name;
  if (!options.replace) {
    result["others_of_this_name"] =
        std::count_if(listed.begin(), listed.end(), [&](const Json& listing) { return listing["id"] != result["id"]; });
  }
  return result;
}

}  // namespace

bool publish_files(const PeerOptions& peer, const PublishOptions& options) {
  std::vector<InputFile> files = find_input_files(options.paths);
  std::erase_if(files, [&](const InputFile& file) {
    std::error_code ignored;
    return file.optional && std::filesystem::equivalent(file.path, options.manifest, ignored);
  });
  if (!options.label.name.empty() && files.size() > 1) {
    throw std::runtime_error("--name is for one file; for several use --name-prefix or --manifest");
  }
  Batch batch(peer, describe);
  const std::vector<Label> labels = choose_labels(files, options, batch);
  if (options.replace) {
    require_distinct_names(files, labels);
  }

  if (options.dry_run) {
    batch.run(files, 1, [&](BatchWorker& /*worker*/, size_t position) {
      Json result{{"status", "planned"}};
      result.update(fields_of(labels[position]));
      return result;
    });
  } else {
    PublishedFiles published;
    batch.run(files, options.jobs, [&](BatchWorker& worker, size_t position) {
      return publish_file(worker, files[position], labels[position], options, published);
    });
  }
  return batch.finish();
}

}  // namespace mosaic::app::client
