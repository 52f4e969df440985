#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "app/client/image_commands.h"
#include "app/client/manifest.h"
#include "app/client/output.h"
#include "app/client/published_files.h"
#include "app/http/text.h"
#include "vision/features_format.h"

namespace mosaic::app::client {
namespace {

// What is to be published: for each file, a label.
struct Plan {
  std::vector<InputFile> files;
  std::vector<LabelChange> labels;
  // The names that a manifest chose.
  std::set<std::string> chosen_names;
};

std::string describe(const Json& result) {
  const std::string status = result["status"];
  if (status == "unchanged") {
    return "";
  }
  if (status == "skipped") {
    return fmt::format("skipped: {}: {}\n", shown(result["file"]), shown(result["message"]));
  }
  const bool planned = status == "planned";
  std::string line =
      planned ? describe_listing(result) : fmt::format("{}  {}", shown(result["id"]), shown(result["name"]));
  for (const Json& text : result.value("cleared", Json::array())) {
    line += fmt::format("  (clears the {})", shown(text));
  }
  if (const size_t others = result.value("others_of_this_name", 0); others > 0) {
    line += fmt::format("  (keeps {} of this name; see --replace)", counted(others, "other image"));
  }
  for (const Json& listing : result.value("removes", Json::array())) {
    line += fmt::format("\n  {} {}  {}", planned ? "would remove" : "replaces", shown(listing["id"]),
                        describe_listing(listing));
  }
  return line + "\n";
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
  const Manifest manifest = read_manifest(options.manifest, options.manifest_encoding);
  const ManifestMatch match = match_manifest(manifest, options.manifest.parent_path(), files);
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
        plan.chosen_names.insert(plan.labels.back().name);
      }
    } else if (!file.optional) {
      batch.add({{"file", as_utf8(file.path.string())},
                 {"status", "skipped"},
                 {"message", "the manifest has no row for it"}});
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

void require_distinct_names(const Plan& plan) {
  std::map<std::string, const InputFile*> seen;
  for (size_t position = 0; position < plan.files.size(); ++position) {
    const InputFile& file = plan.files[position];
    if (const auto [earlier, is_new] = seen.emplace(plan.labels[position].name, &file); !is_new && !file.optional) {
      throw std::runtime_error(printable(fmt::format(
          "{} and {} would both be named \"{}\", so one would replace the other; give each a name of its own, or "
          "publish their common folder",
          earlier->second->path.string(), file.path.string(), earlier->first)));
    }
  }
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

// One file's publish. A dry run takes the same steps, up to the request that writes.
class FilePublish {
 public:
  FilePublish(BatchWorker& worker, const InputFile& file, const LabelChange& label, const PublishOptions& options,
              PublishedFiles& published)
      : worker_(worker),
        file_(file),
        label_(label),
        options_(options),
        published_(published),
        fingerprint_(PublishedFiles::fingerprint(file.path)),
        known_(published.find(fingerprint_)) {}

  // A sync does not bring back what was removed.
  Json run(bool is_sync, bool has_chosen_name) {
    const std::string id = (known_ && !options_.force ? *known_ : read()).text();
    for (const Json& listing : worker_.peer.listings(label_.name)) {
      if (listing["id"] == id) {
        own_ = listing;
      } else {
        others_.push_back(listing);
      }
    }
    const bool replaces = options_.replace && !others_.empty();
    if (replaces && has_chosen_name && others_.size() > 1) {
      throw Rejected("bad_request",
                     fmt::format("{} other images are named \"{}\", and may be unrelated works. If they are all to "
                                 "go, first run `mosaic remove --name`",
                                 others_.size(), label_.name));
    }
    if (!options_.force && !replaces && is_listed_as_wanted() && !(options_.no_thumbnails && has_thumbnail(id))) {
      return {{"status", "unchanged"}, {"id", id}, {"name", label_.name}};
    }
    // A file that has been put back in its successor's place counts as changed.
    if (!options_.force && is_sync && own_.is_null() && (known_ || !replaces) && was_removed(id)) {
      return {{"status", "skipped"}, {"message", "it was removed or replaced; --force publishes it again"}, {"id", id}};
    }
    Json result = outcome();
    result.update(options_.dry_run ? Json{{"id", id}} : send());
    return result;
  }

 private:
  search::ImageId read() {
    features_ = read_image(file_, worker_.extractors);
    return search::ImageId::of(features_->descriptors);
  }

  // A listing alone does not show that its publish was acknowledged.
  bool is_listed_as_wanted() const {
    return known_ && !own_.is_null() && std::ranges::all_of(kLabelTexts, [&](const auto& field) {
             const std::optional<std::string>& text = label_.*field.second;
             return !text || own_[field.first] == *text;
           });
  }

  bool has_thumbnail(const std::string& id) {
    try {
      worker_.peer.fetch({.target = with_parameters("/v1/images/" + id + "/thumbnail",
                                                    {{"publisher", worker_.peer.publisher()}, {"name", label_.name}})});
      return true;
    } catch (const Rejected&) {
      return false;
    }
  }

  bool was_removed(const std::string& id) {
    const Json removed = worker_.peer.removed_listings(label_.name);
    return std::any_of(removed.begin(), removed.end(), [&](const Json& listing) { return listing["id"] == id; });
  }

  Json outcome() const {
    Json result{{"status", options_.dry_run ? "planned" : "published"}, {"name", label_.name}};
    const Json& earlier = !own_.is_null() || !options_.replace || others_.empty() ? own_ : others_.front();
    for (const auto& [key, text] : kLabelTexts) {
      const std::string before = earlier.is_null() ? "" : earlier.value(key, "");
      if (options_.dry_run) {
        result[key] = (label_.*text).value_or(before);
      }
      if (label_.*text == "" && !before.empty()) {
        result["cleared"].push_back(key);
      }
    }
    if (options_.replace) {
      result["removes"] = others_;
    } else {
      result["others_of_this_name"] = others_.size();
    }
    return result;
  }

  Json send() {
    if (!features_) {
      read();
    }
    if (options_.no_thumbnails) {
      features_->thumbnail.clear();
    }
    Json answer = worker_.peer.call(
        {.method = "POST",
         .target = with_parameters("/v1/images", {{"name", label_.name},
                                                  {"title", label_.title},
                                                  {"url", label_.url},
                                                  {"rights", label_.rights},
                                                  {"thumbnail", std::string(options_.no_thumbnails ? "false" : "")},
                                                  {"replace", options_.replace}}),
         .content_type = std::string(vision::kFeaturesMediaType),
         .body = vision::serialize_features(*features_)});
    published_.remember(fingerprint_, search::ImageId::of(features_->descriptors));
    return answer;
  }

  BatchWorker& worker_;
  const InputFile& file_;
  const LabelChange& label_;
  const PublishOptions& options_;
  PublishedFiles& published_;
  const uint64_t fingerprint_;
  const std::optional<search::ImageId> known_;
  std::optional<vision::Features> features_;
  // The listings that have the name now: this image's, or null, and other images'.
  Json own_;
  std::vector<Json> others_;
};

}  // namespace

bool publish_files(const PeerOptions& peer, const PublishOptions& options) {
  const std::vector<InputFile> files = find_input_files(options.paths);
  if (!options.label.name.empty() && files.size() > 1) {
    throw std::runtime_error("--name is for one file; for several use --name-prefix or --manifest");
  }
  Batch batch(peer, describe);
  const Plan plan = options.manifest.empty() ? plan_all(files, options) : plan_by_manifest(files, options, batch);
  if (options.replace) {
    require_distinct_names(plan);
  }
  if (options.dry_run && !options.replace && !PeerClient(peer).answers()) {
    fmt::print(stderr, "note: no peer answers at {}, so these are only the names and texts\n", peer.url);
    show_labels(plan, batch);
    return batch.finish();
  }
  const bool is_sync = files.size() != 1 || files.front().path != options.paths.front();
  PublishedFiles published;
  batch.run(plan.files, options.jobs, [&](BatchWorker& worker, size_t position) {
    const LabelChange& label = plan.labels[position];
    return FilePublish(worker, plan.files[position], label, options, published)
        .run(is_sync, plan.chosen_names.contains(label.name));
  });
  return batch.finish();
}

}  // namespace mosaic::app::client
