#include "app/client/file_publish.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/client/file_listings.h"
#include "vision/features_format.h"

namespace mosaic::app::client {
namespace {

using Replaced = PublishedFiles::Replaced;

std::string text_of(const Json& listing, const char* key) { return listing.is_null() ? "" : listing.value(key, ""); }

class FilePublish {
 public:
  FilePublish(BatchWorker& worker, const InputFile& file, const LabelChange& label, const PublishOptions& options,
              PublishedFiles& published, PublishContext context)
      : worker_(worker),
        file_(file),
        label_(label),
        options_(options),
        published_(published),
        name_source_(context.name_source),
        is_careful_(context.is_sync && !options.force),
        seen_(worker, file, label.name, published,
              {.name_is_chosen = context.name_source != NameSource::file,
               .keeps_removals = is_careful_,
               .replaces = options.replace}) {}

  Json run() {
    if (!seen_.is_known || !is_careful_) {
      seen_.read();
    }
    seen_.look();
    if (seen_.features.empty() && needs_reading()) {
      // The wait for an extractor may be long, so what was seen before it is not acted on.
      seen_.read();
      seen_.look();
    }
    if (options_.replace && !is_all_removed()) {
      choose_what_is_replaced();
    }
    const bool changes = !is_all_removed() && !is_as_wanted();
    // No read shows a removal that is still on its way, and only a write can outrank it.
    const bool writes = changes || !is_careful_;
    Json result{{"status", !changes ? "unchanged" : options_.dry_run ? "planned" : "published"}, {"name", label_.name}};
    if (!options_.dry_run &&
        (writes || !seen_.is_known || !published_.had_at_this_length(file_.path, seen_.state.front().text()))) {
      published_.begin(file_.path, seen_.fingerprint, seen_.state);
      if (writes) {
        result.update(send());
      }
      published_.acknowledge(seen_.fingerprint, seen_.ids);
    }
    if (is_all_removed()) {
      return {{"status", "skipped"},
              {"message", seen_.state == seen_.ids
                              ? "it was removed or replaced; --force publishes it again"
                              : "it was removed, and has changed since; give it alone to publish it again"},
              {"id", seen_.pages.front().id}};
    }
    result["id"] = first_page().id;
    result.update(changes ? describe_changes() : Json::object());
    result.update(describe_what_is_left());
    return result;
  }

 private:
  bool is_all_removed() const { return std::ranges::all_of(seen_.pages, &Page::stays_removed); }
  bool is_any_removed() const { return std::ranges::any_of(seen_.pages, &Page::stays_removed); }
  const Page& first_page() const { return *std::ranges::find(seen_.pages, false, &Page::stays_removed); }

  bool needs_reading() const {
    return !is_all_removed() && (std::ranges::any_of(seen_.pages, &Page::is_new) || !seen_.former.empty() ||
                                 (options_.replace && !seen_.earlier.empty()));
  }

  void require_name_of_one_work() const {
    if (!seen_.earlier.empty() && name_source_ == NameSource::name_column) {
      throw Rejected("bad_request",
                     fmt::format("another image is named \"{}\", and a column called \"name\" may give that to "
                                 "unrelated works. If each name stands for one work, call it \"listing name\"",
                                 label_.name));
    }
    if (seen_.earlier.size() > 1 && name_source_ == NameSource::listing_name_column) {
      throw Rejected("bad_request",
                     fmt::format("{} other images are named \"{}\", and may be unrelated works. If they are all to "
                                 "go, run `mosaic remove --name`, and then publish this file alone",
                                 seen_.earlier.size(), label_.name));
    }
  }

  // The text that all listings of the file have, earlier ones included, or an empty one.
  std::string shared_text(const char* key) const {
    std::vector<std::string> texts;
    for (const Page& page : seen_.pages) {
      if (page.is_listed()) {
        texts.push_back(page.listing[key]);
      }
    }
    for (const EarlierImage& image : seen_.earlier) {
      texts.push_back(image.listing[key]);
    }
    return !texts.empty() && std::ranges::count(texts, texts.front()) == std::ssize(texts) ? texts.front() : "";
  }

  bool has_texts_of_its_own(const EarlierImage& image) const {
    return std::ranges::any_of(kLabelTexts, [&](const auto& field) {
      return !(label_.*field.second) && !text_of(image.listing, field.first).empty() &&
             shared_text(field.first).empty();
    });
  }

  // Whether it matters which page takes its place.
  bool needs_heir(const EarlierImage& image) const {
    const auto shows_thumbnail = [](const Page& page) {
      return page.is_listed() && page.listing["has_thumbnail"] == true;
    };
    return is_any_removed() || has_texts_of_its_own(image) ||
           (image.is_thumbnail_withdrawn && std::ranges::any_of(seen_.pages, shows_thumbnail));
  }

  // Where the cache does not tell, all the images of the name may have been its pages at once.
  size_t most_pages_beside(const EarlierImage& image) const {
    return image.state != nullptr ? image.state->ids.size()
                                  : std::ranges::count_if(seen_.pages, &Page::is_listed) +
                                        std::ranges::count(seen_.earlier, nullptr, &EarlierImage::state);
  }

  // Damage that no decoder can see leaves a file's length as it was. Compressing another picture next to never does.
  bool may_be_damaged_since(const EarlierImage& image) const {
    return published_.had_at_this_length(file_.path, image.id()) && is_compressed_without_checksum(file_.path);
  }

  // Why the image must stay in spite of --replace, or null.
  const char* reason_to_keep(const EarlierImage& image) const {
    if (is_careful_ && most_pages_beside(image) > seen_.pages.size()) {
      return image.state != nullptr
                 ? "the file has fewer pages than it had, and may be incomplete. If not, give it alone"
                 : "the file has fewer pages than its name has images, and may be incomplete. If not, give it alone";
    }
    if (is_careful_ && may_be_damaged_since(image)) {
      return "the file shows another picture in just as many bytes, and may be damaged. If not, give it alone";
    }
    if (image.heir ? seen_.pages[*image.heir].stays_removed : is_any_removed()) {
      return "the page in its place may be one that is skipped";
    }
    if (!image.heir && has_texts_of_its_own(image)) {
      return "no page is known to take its place and its texts. Remove it by its id";
    }
    return nullptr;
  }

  void choose_what_is_replaced() {
    require_name_of_one_work();
    for (EarlierImage& image : seen_.earlier) {
      if (seen_.pages.size() == 1 && (image.state == nullptr || image.state->ids.size() == 1)) {
        image.heir = 0;
      }
    }
    if (std::ranges::any_of(seen_.earlier, [&](const EarlierImage& image) { return needs_heir(image); })) {
      find_heirs(worker_.peer, seen_.features, seen_.earlier);
    }
    for (const EarlierImage& image : seen_.earlier) {
      if (const char* reason = reason_to_keep(image)) {
        kept_.emplace_back(image.listing)["reason"] = reason;
      } else {
        replaced_.push_back(image);
      }
    }
  }

  // The images whose texts the page takes over, the latest first.
  std::vector<EarlierImage> predecessors_of(const Page& page) const {
    std::vector<EarlierImage> images = seen_.former;
    images.insert(images.end(), replaced_.begin(), replaced_.end());
    std::erase_if(images, [&](const EarlierImage& image) { return !image.heir || &seen_.pages[*image.heir] != &page; });
    return images;
  }

  // What the page has unless the user says otherwise.
  std::string inherited_text(const Page& page, const char* key) const {
    std::string text = text_of(page.is_listed() ? page.listing : page.in_catalogue, key);
    const std::vector<EarlierImage> predecessors = predecessors_of(page);
    for (const EarlierImage& image : predecessors) {
      text = text.empty() ? text_of(image.listing, key) : text;
    }
    const bool joins_others = options_.replace || std::ranges::any_of(seen_.pages, &Page::is_listed);
    return text.empty() && !page.is_listed() && predecessors.empty() && joins_others ? shared_text(key) : text;
  }

  // The peer keeps a listing's withdrawal, but cannot know that a new name, page or id continues that listing.
  bool inherits_withdrawal(const Page& page) const {
    if (std::ranges::any_of(predecessors_of(page), &EarlierImage::is_thumbnail_withdrawn)) {
      return true;
    }
    if (page.is_listed()) {
      return false;
    }
    const auto is_withdrawn_page = [](const Page& other) { return is_withdrawn(other.listing); };
    const auto may_be_this_page = [&](const EarlierImage& image) {
      return image.is_thumbnail_withdrawn && (!image.heir || &seen_.pages[*image.heir] == &page);
    };
    if (page.is_withdrawn_under_any_name || std::ranges::any_of(seen_.earlier, may_be_this_page) ||
        (seen_.earlier.empty() && std::ranges::any_of(seen_.pages, is_withdrawn_page))) {
      return true;
    }
    return seen_.may_continue_a_withdrawn_namesake();
  }

  bool is_as_wanted(const Page& page) const {
    const auto is_saved = [&](const auto& field) {
      const std::string text = page.listing[field.first];
      return (label_.*field.second).value_or(text) == text && page.in_catalogue[field.first] == text;
    };
    return page.is_listed() && page.listing["done"] == true && !page.in_catalogue.is_null() &&
           std::ranges::all_of(kLabelTexts, is_saved) && (!options_.no_thumbnails || is_withdrawn(page.listing));
  }

  bool is_as_wanted() const {
    return seen_.is_known && !options_.force && replaced_.empty() && seen_.former.empty() &&
           std::ranges::all_of(seen_.pages, [&](const Page& page) { return page.stays_removed || is_as_wanted(page); });
  }

  // Returns the number replaced, where that was asked for.
  Json send() {
    for (const EarlierImage& image : replaced_) {
      published_.note_replaced(
          image.id(), image.names,
          {.name = label_.name,
           .how = image.is_thumbnail_withdrawn ? Replaced::without_thumbnail : Replaced::with_thumbnail,
           .follows_removal = image.was_once_removed});
    }
    size_t replaced = 0;
    for (size_t page = 0; page < seen_.pages.size(); ++page) {
      if (!seen_.pages[page].stays_removed) {
        replaced += save(page);
      }
    }
    // A page may have been removed meanwhile.
    std::erase_if(replaced_, [&](const EarlierImage& image) {
      return image.heir ? seen_.pages[*image.heir].stays_removed : is_any_removed();
    });
    for (const EarlierImage& image : replaced_) {
      replaced += image.heir ? 0 : remove(image);
    }
    return options_.replace ? Json{{"replaced", replaced}} : Json::object();
  }

  // The peer then removes whatever has the name by then, which only a name that the user chose for one image allows.
  bool replaces_by_name() const {
    const bool is_chosen = name_source_ == NameSource::option || name_source_ == NameSource::listing_name_column;
    return options_.replace && is_chosen && seen_.pages.size() == 1 && kept_.empty() && !seen_.features.empty();
  }

  std::vector<Parameter> label_parameters(const Page& page, bool withdraws) const {
    // The peer hands on a single listing's texts itself, and so also an edit that has only just been made.
    const bool peer_hands_on = predecessors_of(page).size() == 1;
    std::vector<Parameter> parameters{{"name", label_.name}};
    for (const auto& [key, text] : kLabelTexts) {
      const std::string inherited = inherited_text(page, key);
      const bool is_needed = !(label_.*text) && !peer_hands_on && inherited != text_of(page.listing, key);
      parameters.emplace_back(key, is_needed ? inherited : label_.*text);
    }
    parameters.emplace_back("thumbnail", std::string(withdraws ? "false" : options_.force ? "true" : ""));
    return parameters;
  }

  ClientRequest request_for(size_t index) const {
    const Page& page = seen_.pages[index];
    if (seen_.features.empty()) {
      return {.method = "PATCH",
              .target = with_parameters("/v1/images/" + page.id, label_parameters(page, options_.no_thumbnails))};
    }
    vision::Features features = seen_.features[index];
    const bool withdraws =
        options_.no_thumbnails || (!options_.force && !features.thumbnail.empty() && inherits_withdrawal(page));
    if (withdraws) {
      features.thumbnail.clear();
    }
    std::vector<Parameter> parameters = label_parameters(page, withdraws);
    // A removal may come between the look and this write. The peer cannot tell it from an older one.
    parameters.emplace_back("unless_removed", is_careful_ && !page.outlives_removal);
    if (replaces_by_name()) {
      parameters.emplace_back("replace", true);
    } else {
      std::vector<std::string> ids;
      std::ranges::transform(predecessors_of(page), std::back_inserter(ids), &EarlierImage::id);
      parameters.emplace_back("replaces", fmt::format("{}", fmt::join(ids, ",")));
    }
    return {.method = "POST",
            .target = with_parameters("/v1/images", parameters),
            .content_type = std::string(vision::kFeaturesMediaType),
            .body = vision::serialize_features(features)};
  }

  // Returns how many listings that has removed.
  size_t save(size_t index) {
    try {
      const size_t replaced = worker_.peer.call(request_for(index)).value("replaced", 0);
      published_.note_saved(seen_.pages[index].id);
      return worker_.peer.was_repeated() ? std::max(replaced, predecessors_of(seen_.pages[index]).size()) : replaced;
    } catch (const Rejected& rejected) {
      if (rejected.code != "not_found") {
        throw;
      }
      seen_.pages[index].stays_removed = true;
      return 0;
    }
  }

  size_t remove(const EarlierImage& image) {
    const std::string target = with_parameters("/v1/images/" + image.id(), {{"name", label_.name}});
    const size_t removed = worker_.peer.call({.method = "DELETE", .target = target}).at("removed");
    return worker_.peer.was_repeated() ? 1 : removed;
  }

  Json describe_changes() const {
    Json result = Json::object();
    for (const auto& [key, text] : kLabelTexts) {
      if (options_.dry_run) {
        result[key] = (label_.*text).value_or(inherited_text(first_page(), key));
      }
      const auto has_it = [&](const Page& page) { return !inherited_text(page, key).empty(); };
      if (label_.*text == "" && std::ranges::any_of(seen_.pages, has_it)) {
        result["cleared"].push_back(key);
      }
    }
    if (options_.replace) {
      result["removes"] = Json::array();
      for (const EarlierImage& image : replaced_) {
        result["removes"].push_back(image.listing);
      }
      result["unrelated_of_this_name"] = seen_.unrelated.size();
    } else {
      result["others_of_this_name"] = seen_.earlier.size() + seen_.unrelated.size();
    }
    for (size_t page = 0; page < seen_.pages.size() && seen_.pages.size() > 1; ++page) {
      result["page_ids"].push_back(seen_.pages[page].id);
    }
    if (!seen_.features.empty() && seen_.features.front().paging.is_animation) {
      result.update({{"frame", seen_.features.front().paging.page}, {"frames", seen_.features.front().paging.pages}});
    }
    if (!seen_.former.empty()) {
      result["former_id"] = seen_.former.front().id();
    }
    return result;
  }

  Json describe_what_is_left() const {
    Json result = kept_.empty() ? Json::object() : Json{{"keeps", kept_}};
    for (const Page& page : seen_.pages) {
      if (page.stays_removed) {
        result["skipped_page_ids"].push_back(page.id);
      }
    }
    return result;
  }

  BatchWorker& worker_;
  const InputFile& file_;
  const LabelChange& label_;
  const PublishOptions& options_;
  PublishedFiles& published_;
  const NameSource name_source_;
  // The user did not ask for this very file, so nothing that was removed comes back, and no page is dropped.
  const bool is_careful_;
  FileListings seen_;
  // With --replace, each earlier image is in one of these.
  std::vector<EarlierImage> replaced_;
  std::vector<Json> kept_;
};

}  // namespace

Json publish_file(BatchWorker& worker, const InputFile& file, const LabelChange& label, const PublishOptions& options,
                  PublishedFiles& published, PublishContext context) {
  return FilePublish(worker, file, label, options, published, context).run();
}

}  // namespace mosaic::app::client
