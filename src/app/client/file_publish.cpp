#include "app/client/file_publish.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/client/page_heirs.h"
#include "vision/features_format.h"

namespace mosaic::app::client {
namespace {

using Replaced = PublishedFiles::Replaced;

// A name that more images have says nothing about any one of them.
constexpr size_t kMostNamesakesAsked = 16;

// Among listings, the one whose `key` has that value, or null.
Json listing_with(const Json& listings, const char* key, const std::string& value) {
  const auto found = std::find_if(listings.begin(), listings.end(), [&](const Json& one) { return one[key] == value; });
  return found == listings.end() ? Json() : *found;
}

std::string text_of(const Json& listing, const char* key) { return listing.is_null() ? "" : listing.value(key, ""); }

bool is_withdrawn(const Json& listing) { return !listing.is_null() && listing["thumbnail_withdrawn"] == true; }

// What the network says of one image of the file. The record decides, since the catalogue is written after it.
struct Page {
  std::string id;
  // Under the file's name, or null.
  Json listing;
  Json in_catalogue;
  // It has a listing of ours, or had one until this command replaced it.
  bool is_published_under_any_name = false;
  bool is_withdrawn_under_any_name = false;
  bool stays_removed = false;

  bool is_listed() const { return !listing.is_null(); }
  bool is_new() const { return !is_listed() && !stays_removed; }
};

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
        fingerprint_(PublishedFiles::fingerprint(file.path)),
        ids_(published.find(fingerprint_)),
        is_known_(!ids_.empty()) {}

  Json run() {
    if (!is_known_ || options_.force) {
      read();
    }
    look();
    if (features_.empty() && needs_reading()) {
      // The wait for an extractor may be long, so what was seen before it is not acted on.
      read();
      look();
    }
    if (options_.replace && !is_all_removed()) {
      choose_what_is_replaced();
    }
    const bool writes = !is_all_removed() && !is_as_wanted();
    Json result{{"status", !writes ? "unchanged" : options_.dry_run ? "planned" : "published"}, {"name", label_.name}};
    if (!options_.dry_run && (writes || !is_known_ || published_.last_state(file_.path) == nullptr)) {
      published_.begin(file_.path, fingerprint_, state_);
      if (writes) {
        result.update(send());
      }
      published_.acknowledge(fingerprint_, ids_);
    }
    if (is_all_removed()) {
      return {{"status", "skipped"},
              {"message", state_ == ids_ ? "it was removed or replaced; --force publishes it again"
                                         : "it was removed, and has changed since; give it alone to publish it again"},
              {"id", pages_.front().id}};
    }
    result["id"] = first_page().id;
    result.update(writes ? describe_changes() : Json::object());
    result.update(describe_what_is_left());
    return result;
  }

 private:
  void read() {
    features_ = read_pages(file_, worker_.extractors);
    ids_ = ids_of(features_);
    if (PublishedFiles::fingerprint(file_.path) != fingerprint_) {
      throw Rejected("bad_request", "the file changed while it was read; publish it once it is complete");
    }
  }

  void look() {
    const Json catalogue = worker_.peer.listings(label_.name);
    pages_.clear();
    state_ = ids_;
    for (const search::ImageId id : ids_) {
      const Json record = worker_.peer.own_record(id.text(), label_.name);
      const Json& listings = record.at("listings");
      const Replaced replaced = published_.replaced(id.text());
      pages_.push_back({.id = id.text(),
                        .listing = listing_with(listings, "name", label_.name),
                        .in_catalogue = listing_with(catalogue, "id", id.text()),
                        .is_published_under_any_name = !listings.empty() || replaced != Replaced::no,
                        .is_withdrawn_under_any_name = std::any_of(listings.begin(), listings.end(), is_withdrawn) ||
                                                       replaced == Replaced::without_thumbnail,
                        .stays_removed = is_careful_ && was_removed(record)});
    }
    sort_namesakes(catalogue);
    if (is_careful_ && std::ranges::any_of(pages_, &Page::is_new)) {
      find_removals_in_catalogue();
      find_rescans_of_removed_pages();
    }
  }

  // From this name, or from another and so from the network: the file may have been renamed since.
  bool was_removed(const Json& record) const {
    const Json& listings = record.at("listings");
    return listing_with(listings, "name", label_.name).is_null() &&
           (record.at("removed") == true || record.value("name_removed", false) ||
            (listings.empty() && record.at("any_name_removed") == true &&
             published_.replaced(record.at("id")) == Replaced::no));
  }

  // Null unless an earlier version gave the file this id. A document must have been read, to tell its pages apart.
  const FormerId* as_former(const std::string& id) {
    if (features_.empty() && pages_.size() > 1) {
      return nullptr;
    }
    if (!former_ids_) {
      former_ids_ = former_ids_of(file_, worker_.extractors);
    }
    const auto found = std::ranges::find(*former_ids_, id, [](const FormerId& former) { return former.id.text(); });
    return found == former_ids_->end() ? nullptr : &*found;
  }

  // What is no page any more belongs to the first.
  size_t index_of(const FormerId& former) const {
    const auto found =
        std::ranges::find(features_, former.page, [](const vision::Features& page) { return page.paging.page; });
    return found == features_.end() ? 0 : found - features_.begin();
  }

  // Another folder may hold an unrelated file of the same name, however alike the two look. An image is an earlier
  // state of this file only if it was published from the same path, or if the user chose the name.
  void sort_namesakes(const Json& catalogue) {
    earlier_.clear();
    former_.clear();
    unrelated_.clear();
    // A file is remembered once its former listing is gone, but that may have been under another name or network.
    const bool has_moved = is_known_ && std::ranges::any_of(pages_, &Page::is_listed);
    for (const Json& listing : catalogue) {
      const std::string id = listing["id"];
      if (std::ranges::count(pages_, id, &Page::id) > 0) {
        continue;
      }
      const PublishedFiles::State* state = published_.state_with(file_.path, id);
      if (const FormerId* former = has_moved ? nullptr : as_former(id)) {
        former_.emplace_back(read_earlier(listing, state, true)).heir = index_of(*former);
      } else if (state != nullptr || name_source_ != NameSource::file) {
        earlier_.push_back({.listing = listing, .state = state});
      } else {
        unrelated_.push_back(id);
      }
    }
    if (options_.replace || std::ranges::any_of(pages_, &Page::is_new)) {
      for (EarlierImage& image : earlier_) {
        image = read_earlier(image.listing, image.state, image.state != nullptr);
      }
    }
    std::ranges::sort(earlier_, std::greater(),
                      [](const EarlierImage& image) { return image.state != nullptr ? image.state->order + 1 : 0; });
  }

  // The listing of the file's name in that image's record, or null.
  Json listing_in_record(const std::string& id) const {
    return listing_with(worker_.peer.own_record(id).at("listings"), "name", label_.name);
  }

  EarlierImage read_earlier(Json listing, const PublishedFiles::State* state, bool is_of_this_file) const {
    const Json listings = worker_.peer.own_record(listing["id"]).at("listings");
    const Json saved = listing_with(listings, "name", label_.name);
    if (saved.is_null()) {
      return {.listing = std::move(listing), .state = state};
    }
    for (const auto& [key, text] : kLabelTexts) {
      listing[key] = saved[key];
    }
    // Version 0.4.0 kept no note of a withdrawal.
    return {.listing = std::move(listing),
            .is_thumbnail_withdrawn = is_withdrawn(saved) || (is_of_this_file && saved["has_thumbnail"] == false),
            .is_last_listing = listings.size() == 1,
            .state = state};
  }

  // The catalogue also knows of former ids, and of records that a recovery has lost.
  void find_removals_in_catalogue() {
    for (const Json& listing : worker_.peer.removed_listings(label_.name)) {
      const auto page = std::ranges::find(pages_, listing["id"].get<std::string>(), &Page::id);
      if (page != pages_.end()) {
        page->stays_removed = !page->is_listed();
      } else if (const FormerId* former = as_former(listing["id"])) {
        const bool is_whole_file = former->page == 0 && std::ranges::none_of(pages_, &Page::is_listed);
        for (size_t index = 0; index < pages_.size(); ++index) {
          pages_[index].stays_removed |= !pages_[index].is_listed() && (is_whole_file || index == index_of(*former));
        }
      }
    }
  }

  // Where the file's earlier images are enough to account for the new pages, what was removed was only a bad scan.
  void find_rescans_of_removed_pages() {
    const PublishedFiles::State* last = published_.last_state(file_.path);
    if (last == nullptr || last->ids.size() != ids_.size() ||
        std::ranges::count_if(pages_, &Page::is_new) <= std::ssize(earlier_) + std::ssize(former_)) {
      return;
    }
    for (size_t page = 0; page < pages_.size(); ++page) {
      const search::ImageId before = last->ids[page];
      if (pages_[page].is_new() && !pages_[page].is_published_under_any_name && std::ranges::count(ids_, before) == 0 &&
          was_removed(worker_.peer.own_record(before.text(), label_.name))) {
        pages_[page].stays_removed = true;
        state_[page] = before;
      }
    }
  }

  bool is_all_removed() const { return std::ranges::all_of(pages_, &Page::stays_removed); }
  bool is_any_removed() const { return std::ranges::any_of(pages_, &Page::stays_removed); }
  const Page& first_page() const { return *std::ranges::find(pages_, false, &Page::stays_removed); }

  bool needs_reading() const {
    return !is_all_removed() && (std::ranges::any_of(pages_, &Page::is_new) || !former_.empty() ||
                                 (options_.replace && !earlier_.empty()) || (!is_careful_ && !is_as_wanted()));
  }

  void require_name_of_one_work() const {
    if (!earlier_.empty() && name_source_ == NameSource::name_column) {
      throw Rejected("bad_request",
                     fmt::format("another image is named \"{}\", and a column called \"name\" may give that to "
                                 "unrelated works. If each name stands for one work, call it \"listing name\"",
                                 label_.name));
    }
    if (earlier_.size() > 1 && name_source_ == NameSource::listing_name_column) {
      throw Rejected("bad_request",
                     fmt::format("{} other images are named \"{}\", and may be unrelated works. If they are all to "
                                 "go, run `mosaic remove --name`, and then publish this file alone",
                                 earlier_.size(), label_.name));
    }
  }

  // The text that all listings of the file have, earlier ones included, or an empty one.
  std::string shared_text(const char* key) const {
    std::vector<std::string> texts;
    for (const Page& page : pages_) {
      if (page.is_listed()) {
        texts.push_back(page.listing[key]);
      }
    }
    for (const EarlierImage& image : earlier_) {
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
           (image.is_thumbnail_withdrawn && std::ranges::any_of(pages_, shows_thumbnail));
  }

  // Why the image must stay in spite of --replace, or null.
  const char* reason_to_keep(const EarlierImage& image) const {
    if (is_careful_ && image.state != nullptr && image.state->ids.size() > pages_.size()) {
      return "the file has fewer pages than it had, and may be incomplete. If not, give it alone";
    }
    if (image.heir ? pages_[*image.heir].stays_removed : is_any_removed()) {
      return "the page in its place may be one that is skipped";
    }
    if (!image.heir && has_texts_of_its_own(image)) {
      return "no page is known to take its place and its texts. Remove it by its id";
    }
    return nullptr;
  }

  void choose_what_is_replaced() {
    require_name_of_one_work();
    for (EarlierImage& image : earlier_) {
      if (pages_.size() == 1 && (image.state == nullptr || image.state->ids.size() == 1)) {
        image.heir = 0;
      }
    }
    if (std::ranges::any_of(earlier_, [&](const EarlierImage& image) { return needs_heir(image); })) {
      find_heirs(worker_.peer, features_, earlier_);
    }
    for (const EarlierImage& image : earlier_) {
      if (const char* reason = reason_to_keep(image)) {
        kept_.emplace_back(image.listing)["reason"] = reason;
      } else {
        replaced_.push_back(image);
      }
    }
  }

  // The images whose texts the page takes over, the latest first.
  std::vector<EarlierImage> predecessors_of(const Page& page) const {
    std::vector<EarlierImage> images = former_;
    images.insert(images.end(), replaced_.begin(), replaced_.end());
    std::erase_if(images, [&](const EarlierImage& image) { return !image.heir || &pages_[*image.heir] != &page; });
    return images;
  }

  // What the page has unless the user says otherwise.
  std::string inherited_text(const Page& page, const char* key) const {
    std::string text = text_of(page.is_listed() ? page.listing : page.in_catalogue, key);
    const std::vector<EarlierImage> predecessors = predecessors_of(page);
    for (const EarlierImage& image : predecessors) {
      text = text.empty() ? text_of(image.listing, key) : text;
    }
    const bool joins_others = options_.replace || std::ranges::any_of(pages_, &Page::is_listed);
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
      return image.is_thumbnail_withdrawn && (!image.heir || &pages_[*image.heir] == &page);
    };
    if (page.is_withdrawn_under_any_name || std::ranges::any_of(earlier_, may_be_this_page) ||
        (earlier_.empty() && std::ranges::any_of(pages_, is_withdrawn_page))) {
      return true;
    }
    // Without the cache, any namesake may be an earlier scan.
    return published_.last_state(file_.path) == nullptr && unrelated_.size() <= kMostNamesakesAsked &&
           std::ranges::any_of(unrelated_, [&](const std::string& id) { return is_withdrawn(listing_in_record(id)); });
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
    return is_known_ && !options_.force && replaced_.empty() && former_.empty() &&
           std::ranges::all_of(pages_, [&](const Page& page) { return page.stays_removed || is_as_wanted(page); });
  }

  // Returns the number replaced, where that was asked for.
  Json send() {
    for (const EarlierImage& image : replaced_) {
      if (image.is_last_listing) {
        published_.note_replaced(image.id(),
                                 image.is_thumbnail_withdrawn ? Replaced::without_thumbnail : Replaced::with_thumbnail);
      }
    }
    size_t replaced = 0;
    for (size_t page = 0; page < pages_.size(); ++page) {
      if (!pages_[page].stays_removed) {
        replaced += save(page);
      }
    }
    // A page may have been removed meanwhile.
    std::erase_if(replaced_, [&](const EarlierImage& image) {
      return image.heir ? pages_[*image.heir].stays_removed : is_any_removed();
    });
    for (const EarlierImage& image : replaced_) {
      replaced += image.heir ? 0 : remove(image);
    }
    return options_.replace ? Json{{"replaced", replaced}} : Json::object();
  }

  // The peer then removes whatever has the name by then, which only a name that the user chose for one image allows.
  bool replaces_by_name() const {
    const bool is_chosen = name_source_ == NameSource::option || name_source_ == NameSource::listing_name_column;
    return options_.replace && is_chosen && pages_.size() == 1 && kept_.empty() && !features_.empty();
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
    const Page& page = pages_[index];
    if (features_.empty()) {
      return {.method = "PATCH",
              .target = with_parameters("/v1/images/" + page.id, label_parameters(page, options_.no_thumbnails))};
    }
    vision::Features features = features_[index];
    const bool withdraws =
        options_.no_thumbnails || (!options_.force && !features.thumbnail.empty() && inherits_withdrawal(page));
    if (withdraws) {
      features.thumbnail.clear();
    }
    std::vector<Parameter> parameters = label_parameters(page, withdraws);
    // A removal may come between the look and this write.
    parameters.emplace_back("unless_removed", is_careful_);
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
      published_.note_saved(pages_[index].id);
      return worker_.peer.was_repeated() ? std::max(replaced, predecessors_of(pages_[index]).size()) : replaced;
    } catch (const Rejected& rejected) {
      if (rejected.code != "not_found") {
        throw;
      }
      pages_[index].stays_removed = true;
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
      if (label_.*text == "" && std::ranges::any_of(pages_, has_it)) {
        result["cleared"].push_back(key);
      }
    }
    if (options_.replace) {
      result["removes"] = Json::array();
      for (const EarlierImage& image : replaced_) {
        result["removes"].push_back(image.listing);
      }
      result["unrelated_of_this_name"] = unrelated_.size();
    } else {
      result["others_of_this_name"] = earlier_.size() + unrelated_.size();
    }
    for (size_t page = 0; page < pages_.size() && pages_.size() > 1; ++page) {
      result["page_ids"].push_back(pages_[page].id);
    }
    if (!features_.empty() && features_.front().paging.is_animation) {
      result.update({{"frame", features_.front().paging.page}, {"frames", features_.front().paging.pages}});
    }
    if (!former_.empty()) {
      result["former_id"] = former_.front().id();
    }
    return result;
  }

  Json describe_what_is_left() const {
    Json result = kept_.empty() ? Json::object() : Json{{"keeps", kept_}};
    for (const Page& page : pages_) {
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
  const uint64_t fingerprint_;
  // One for each page.
  std::vector<search::ImageId> ids_;
  const bool is_known_;
  // Empty until the file has been read.
  std::vector<vision::Features> features_;
  // Nothing until they are needed.
  std::optional<std::vector<FormerId>> former_ids_;

  std::vector<Page> pages_;
  // What the cache is to say that the path held: `ids_`, but a removed page keeps its place against its rescans.
  std::vector<search::ImageId> state_;
  // The other images that have the name: this file under former ids, its earlier states (the latest first), the rest.
  std::vector<EarlierImage> former_;
  std::vector<EarlierImage> earlier_;
  std::vector<std::string> unrelated_;
  // With --replace, each of `earlier_` is in one of these.
  std::vector<EarlierImage> replaced_;
  std::vector<Json> kept_;
};

}  // namespace

Json publish_file(BatchWorker& worker, const InputFile& file, const LabelChange& label, const PublishOptions& options,
                  PublishedFiles& published, PublishContext context) {
  return FilePublish(worker, file, label, options, published, context).run();
}

}  // namespace mosaic::app::client
