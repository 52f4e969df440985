#include "app/client/file_publish.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "vision/features_format.h"

namespace mosaic::app::client {
namespace {

constexpr size_t kCopiesSought = 50;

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
        ids_(published.find(fingerprint_)),
        is_known_(!ids_.empty()) {}

  Json run(bool is_sync, NameSource name_source) {
    if (!is_known_ || options_.force) {
      read();
    }
    const std::string id = ids_.front().text();
    sort_listings();
    if (options_.replace && name_source == NameSource::file) {
      spare_unrelated();
    }
    const bool replaces = options_.replace && !others_.empty();
    if (replaces && name_source == NameSource::name_column) {
      throw Rejected("bad_request",
                     fmt::format("another image is named \"{}\", and a column called \"name\" may give that to "
                                 "unrelated works. If each name stands for one work, call it \"listing name\"",
                                 label_.name));
    }
    if (replaces && name_source == NameSource::listing_name_column && others_.size() > 1) {
      throw Rejected("bad_request",
                     fmt::format("{} other images are named \"{}\", and may be unrelated works. If they are all to "
                                 "go, first run `mosaic remove --name`",
                                 others_.size(), label_.name));
    }
    // A file that has been put back in its successor's place counts as changed.
    if (!options_.force && is_sync && own_.size() < ids_.size() && (is_known_ || !replaces)) {
      find_removed();
    }
    if (own_.empty() && !removed_.empty()) {
      return {{"status", "skipped"}, {"message", "it was removed or replaced; --force publishes it again"}, {"id", id}};
    }
    if (!options_.force && !replaces && is_listed_as_wanted()) {
      return {{"status", "unchanged"}, {"id", id}, {"name", label_.name}};
    }
    Json result{{"status", options_.dry_run ? "planned" : "published"}, {"name", label_.name}, {"id", id}};
    if (!options_.dry_run) {
      result.update(send());
    }
    result.update(outcome());
    return result;
  }

 private:
  void read() {
    pages_ = read_pages(file_, worker_.extractors);
    ids_ = ids_of(pages_);
  }

  bool is_own(const std::string& id) const { return std::ranges::count(ids_, id, &search::ImageId::text) > 0; }

  // Whether an earlier version gave the file this id.
  bool is_former(const std::string& id) {
    if (!former_id_) {
      const std::optional<search::ImageId> former = former_id_of(file_, worker_.extractors);
      former_id_ = former ? former->text() : "";
    }
    return id == *former_id_;
  }

  void sort_listings() {
    const auto listings = worker_.peer.listings(label_.name);
    // A file is remembered once its former listing is gone, but that may have been under another name or network.
    const bool has_moved =
        is_known_ && std::ranges::any_of(listings, [&](const Json& listing) { return is_own(listing["id"]); });
    for (const Json& listing : listings) {
      if (is_own(listing["id"])) {
        own_[listing["id"]] = listing;
      } else if (!has_moved && is_former(listing["id"])) {
        former_ = listing;
      } else {
        others_.push_back(listing);
      }
    }
  }

  // Another folder may hold an unrelated file of the same name. An image is an earlier state of this file only if it
  // was published from the same place, or shows the same picture.
  void spare_unrelated() {
    std::optional<std::set<std::string>> copies;
    spared_ = std::erase_if(others_, [&](const Json& listing) {
      if (published_.came_from(file_.path, listing["id"])) {
        return false;
      }
      if (!copies) {
        copies = find_copies();
      }
      return !copies->contains(listing["id"]);
    });
  }

  std::set<std::string> find_copies() {
    if (pages_.empty()) {
      read();
    }
    std::set<std::string> copies;
    for (vision::Features page : pages_) {
      page.thumbnail.clear();
      const Json answer =
          worker_.peer.call({.method = "POST",
                             .target = with_parameters("/v1/search", {{"k", std::to_string(kCopiesSought)}}),
                             .content_type = std::string(vision::kFeaturesMediaType),
                             .body = vision::serialize_features(page)});
      for (const Json& result : answer.at("results")) {
        if (result["match"] == "copy") {
          copies.insert(result["id"]);
        }
      }
    }
    return copies;
  }

  void find_removed() {
    for (const Json& listing : worker_.peer.removed_listings(label_.name)) {
      if (is_own(listing["id"]) || (own_.empty() && is_former(listing["id"]))) {
        removed_.insert(listing["id"]);
      }
    }
  }

  // A listing alone does not show that its publish was acknowledged.
  bool is_listed_as_wanted() const {
    const auto has_texts = [&](const auto& own) {
      return std::ranges::all_of(kLabelTexts, [&](const auto& field) {
        const std::optional<std::string>& text = label_.*field.second;
        return !text || own.second[field.first] == *text;
      });
    };
    return is_known_ && own_.size() + removed_.size() == ids_.size() && std::ranges::all_of(own_, has_texts) &&
           !(options_.no_thumbnails &&
             std::ranges::any_of(own_, [&](const auto& own) { return has_thumbnail(own.first); }));
  }

  bool has_thumbnail(const std::string& id) const {
    try {
      worker_.peer.fetch({.target = with_parameters("/v1/images/" + id + "/thumbnail",
                                                    {{"publisher", worker_.peer.publisher()}, {"name", label_.name}})});
      return true;
    } catch (const Rejected& rejected) {
      if (rejected.code != "not_found") {
        throw;
      }
      return false;
    }
  }

  // The listing that an image's own continues, or null.
  const Json* earlier_listing(const std::string& id) const {
    if (!own_.empty()) {
      return own_.contains(id) ? &own_.at(id) : &own_.begin()->second;
    }
    if (!former_.is_null()) {
      return &former_;
    }
    return options_.replace && !others_.empty() ? &others_.front() : nullptr;
  }

  std::string earlier_text(const char* key) const {
    const Json* earlier = earlier_listing(ids_.front().text());
    return earlier == nullptr ? "" : earlier->value(key, "");
  }

  // The parameter. The peer keeps a withdrawal, but cannot know that a new page or id continues a listing.
  std::string thumbnail_choice(const vision::Features& page, const std::string& id, bool peer_replaces) const {
    if (options_.no_thumbnails || options_.force) {
      return options_.no_thumbnails ? "false" : "true";
    }
    const Json* earlier = own_.contains(id) || peer_replaces || page.thumbnail.empty() ? nullptr : earlier_listing(id);
    return earlier != nullptr && !has_thumbnail(earlier->value("id", "")) ? "false" : "";
  }

  Json outcome() const {
    Json result = Json::object();
    for (const auto& [key, text] : kLabelTexts) {
      const std::string before = earlier_text(key);
      if (options_.dry_run) {
        result[key] = (label_.*text).value_or(before);
      }
      if (label_.*text == "" && !before.empty()) {
        result["cleared"].push_back(key);
      }
    }
    if (options_.replace) {
      result["removes"] = others_;
      result["unrelated_of_this_name"] = spared_;
    } else {
      result["others_of_this_name"] = others_.size();
    }
    for (size_t page = 0; page < ids_.size() && ids_.size() > 1; ++page) {
      result["page_ids"].push_back(ids_[page].text());
    }
    if (!pages_.empty() && pages_.front().paging.is_animation) {
      result.update({{"frame", pages_.front().paging.page}, {"frames", pages_.front().paging.pages}});
    }
    if (!former_.is_null()) {
      result["former_id"] = former_["id"];
    }
    return result;
  }

  // Returns the number replaced, where that was asked for.
  Json send() {
    if (pages_.empty()) {
      read();
    }
    // The peer's replacement would leave one image.
    const bool peer_replaces = options_.replace && pages_.size() == 1 && spared_ == 0;
    size_t replaced = 0;
    for (size_t page = 0; page < pages_.size(); ++page) {
      if (const std::string id = ids_[page].text(); !removed_.contains(id)) {
        replaced += post(pages_[page], id, peer_replaces).value("replaced", 0);
      }
    }
    if (!peer_replaces && !former_.is_null()) {
      remove(former_);
    }
    for (size_t other = 0; other < others_.size() && options_.replace && !peer_replaces; ++other) {
      replaced += remove(others_[other]);
    }
    published_.remember(file_.path, fingerprint_, ids_);
    return options_.replace ? Json{{"replaced", replaced}} : Json::object();
  }

  Json post(vision::Features page, const std::string& id, bool peer_replaces) {
    const bool is_listed = own_.contains(id);
    const std::string thumbnail = thumbnail_choice(page, id, peer_replaces);
    if (thumbnail == "false") {
      page.thumbnail.clear();
    }
    LabelChange label = label_;
    for (const auto& [key, text] : kLabelTexts) {
      if (const std::string before = earlier_text(key); !(label.*text) && !is_listed && !before.empty()) {
        label.*text = before;
      }
    }
    return worker_.peer.call({.method = "POST",
                              .target = with_parameters("/v1/images", {{"name", label.name},
                                                                       {"title", label.title},
                                                                       {"url", label.url},
                                                                       {"rights", label.rights},
                                                                       {"thumbnail", thumbnail},
                                                                       {"replace", peer_replaces}}),
                              .content_type = std::string(vision::kFeaturesMediaType),
                              .body = vision::serialize_features(page)});
  }

  size_t remove(const Json& listing) {
    const std::string target = with_parameters("/v1/images/" + listing.value("id", ""), {{"name", label_.name}});
    return worker_.peer.call({.method = "DELETE", .target = target}).at("removed");
  }

  BatchWorker& worker_;
  const InputFile& file_;
  const LabelChange& label_;
  const PublishOptions& options_;
  PublishedFiles& published_;
  const uint64_t fingerprint_;
  // One for each page.
  std::vector<search::ImageId> ids_;
  const bool is_known_;
  // Empty until the file has been read.
  std::vector<vision::Features> pages_;
  // Nothing until it is needed, and empty if there is none.
  std::optional<std::string> former_id_;
  // The listings that have the name now: the pages' by id, the former id's or null, and other images'.
  std::map<std::string, Json> own_;
  Json former_;
  std::vector<Json> others_;
  // How many more have the name, and are not this file's to replace.
  size_t spared_ = 0;
  // The ids of this file that were removed from the name, and are to stay so.
  std::set<std::string> removed_;
};

}  // namespace

Json publish_file(BatchWorker& worker, const InputFile& file, const LabelChange& label, const PublishOptions& options,
                  PublishedFiles& published, PublishContext context) {
  return FilePublish(worker, file, label, options, published).run(context.is_sync, context.name_source);
}

}  // namespace mosaic::app::client
