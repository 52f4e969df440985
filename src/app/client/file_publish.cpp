#include "app/client/file_publish.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/client/stranded_texts.h"
#include "app/shell_word.h"
#include "vision/features_format.h"

namespace mosaic::app::client {
namespace {

// Some 200 MB. Further files are read again.
constexpr size_t kMostPagesInHand = 4096;

// A removal by name would take the file's own picture too, and one by id the image's other names. A name that the user
// did not choose must not be given, since that would replace other folders' namesakes.
std::string reason_for_stranded_texts(const LabelChange& label, NameSource name_source) {
  return fmt::format(
      "its picture has had another name, which may lack these texts. Give them to the picture's own file. To do "
      "without them, give this file alone with --replace{}, its --title, --url and --rights",
      name_source == NameSource::file ? "" : " --name=" + shell_word(label.name));
}

std::vector<const char*> texts_left_out(const LabelChange& label) {
  std::vector<const char*> keys;
  for (const auto& [key, text] : kLabelTexts) {
    if (!(label.*text)) {
      keys.push_back(key);
    }
  }
  return keys;
}

size_t remove_listing(PeerClient& peer, const Json& listing) {
  const std::string target =
      with_parameters("/v1/images/" + text_of(listing, "id"), {{"name", text_of(listing, "name")}});
  const size_t removed = peer.call({.method = "DELETE", .target = target}, "removed").at("removed");
  return peer.was_repeated() ? 1 : removed;
}

void withdraw_thumbnail(PeerClient& peer, const Json& listing) {
  try {
    peer.save({.method = "PATCH",
               .target = with_parameters("/v1/images/" + text_of(listing, "id"),
                                         {{"name", text_of(listing, "name")}, {"thumbnail", std::string("false")}})});
  } catch (const Rejected& rejected) {
    if (rejected.code != "not_found") {
      throw;
    }
  }
}

bool overrides_all_texts(const PublishRun& run, const LabelChange& label) {
  return !run.is_sync && texts_left_out(label).empty();
}

Json end_vacated_listings(PeerClient& peer, const PublishRun& run, const LabelChange& label, NameSource name_source,
                          FileProgress& progress) {
  Json& result = progress.result;
  for (Json& listing : progress.vacated) {
    if (run.survey.needs_old_names(listing["id"])) {
      listing["reason"] = "the file that now holds it has failed or is skipped";
      result["keeps"].push_back(listing);
      continue;
    }
    // A dry run has not written the texts that move with the picture.
    const bool is_written = !run.options.dry_run || run.survey.holders(listing["id"]) == 0;
    if (is_written && !overrides_all_texts(run, label) &&
        has_stranded_texts(peer, run.published, run.survey, listing)) {
      listing["reason"] = reason_for_stranded_texts(label, name_source);
      result["keeps"].push_back(listing);
      continue;
    }
    if (!run.options.dry_run) {
      result["replaced"] = result.value("replaced", size_t{0}) + remove_listing(peer, listing);
    }
    result["removes"].push_back(listing);
    if (result["status"] == "unchanged") {
      result["status"] = run.options.dry_run ? "planned" : "published";
    }
  }
  return result;
}

class FilePublish {
 public:
  FilePublish(BatchWorker& worker, const InputFile& file, const LabelChange& label, NameSource name_source,
              PublishRun& run, FileContents contents)
      : worker_(worker),
        file_(file),
        label_(label),
        options_(run.options),
        published_(run.published),
        survey_(run.survey),
        name_source_(name_source),
        is_careful_(run.is_sync && !options_.force),
        overrides_all_texts_(overrides_all_texts(run, label)),
        restores_thumbnails_(options_.force && !options_.replace),
        seen_(worker, file, label.name, published_,
              {.name_is_chosen = name_source != NameSource::file,
               .keeps_removals = is_careful_,
               .replaces = options_.replace,
               .is_sync = run.is_sync,
               .inherited_texts = texts_left_out(label)},
              std::move(contents)) {}

  FileListings& look(bool is_surveyed) {
    try {
      if (seen_.features.empty() && (!seen_.is_known || !is_careful_)) {
        seen_.read();
      }
      seen_.look();
    } catch (const Rejected& rejected) {
      if (!is_surveyed && !is_ignored(file_, rejected)) {
        survey_.note_failed_file();
      }
      throw;
    }
    return seen_;
  }

  // REQUIRES: a look, and the survey if that needs it.
  FileProgress publish() {
    require_known_past();
    seen_.find_moves(survey_);
    if (seen_.features.empty() && needs_reading()) {
      // The wait for an extractor may be long, so what was seen before it is not acted on.
      seen_.read();
      seen_.look();
      require_known_past();
      seen_.find_moves(survey_);
    }
    if (const std::string removed = seen_.find_rescans_of_removed_pages(survey_); !removed.empty()) {
      refuse_possible_rescan_of(removed);
    }
    seen_.find_confusable_images(survey_);
    if (!is_all_removed()) {
      find_heirs();
    }
    if (options_.replace) {
      choose_what_is_replaced();
    }
    FileProgress progress{.result = write()};
    progress.result.update(describe_confusion());
    for (const Page& page : seen_.pages) {
      if (!page.stays_removed) {
        survey_.note_listed(page.id);
      }
    }
    std::ranges::transform(vacated_, std::back_inserter(progress.vacated), &EarlierImage::listing);
    return progress;
  }

 private:
  void require_known_past() {
    if (const std::optional<std::string> doubt = is_careful_ ? seen_.doubt_about_past() : std::nullopt) {
      for (const Page& page : seen_.pages) {
        survey_.note_in_doubt(page.id);
      }
      throw Rejected("bad_request", *doubt);
    }
  }

  [[noreturn]] void refuse_possible_rescan_of(const std::string& removed) {
    if (!options_.dry_run) {
      published_.note_refused(file_.path, label_.name, seen_.ids);
    }
    throw Rejected("bad_request",
                   fmt::format("{} was removed from this name, and the cache does not tell whether this is its "
                               "rescan. Give the file alone to publish it, or to `mosaic remove` to keep it out",
                               removed));
  }

  Json write() {
    const std::vector<Json> exposed =
        options_.no_thumbnails ? seen_.find_old_listings_with_thumbnails(survey_) : std::vector<Json>();
    const bool changes = !is_all_removed() && (!is_as_wanted() || !exposed.empty());
    // No read shows a removal that is still on its way, and only a write can outrank it.
    const bool writes = changes || !is_careful_;
    Json result{{"status", !changes ? "unchanged" : options_.dry_run ? "planned" : "published"}, {"name", label_.name}};
    if (!options_.dry_run) {
      remember_what_was_seen();
      // Any one listing with a thumbnail serves it. They come first, so that the file's own stays the latest.
      for (const Json& listing : exposed) {
        withdraw_thumbnail(worker_.peer, listing);
      }
    }
    if (!options_.dry_run && (writes || !is_remembered())) {
      published_.begin(file_.path, seen_.fingerprint, seen_.ids);
      if (writes) {
        result.update(send());
      }
      published_.acknowledge(file_.path, label_.name, seen_.fingerprint, seen_.ids, earlier_scans());
    }
    for (const Page& page : seen_.pages) {
      if (!options_.dry_run) {
        published_.note_left(page.id, label_.name, false);
        remember_texts(page);
      }
    }
    if (is_all_removed()) {
      return {
          {"status", "skipped"},
          {"message", seen_.stand_ins.empty() ? "it was removed or replaced; --force publishes it again"
                                              : "it may be a rescan of what was removed; give it alone to publish it"},
          {"id", seen_.pages.front().id}};
    }
    result["id"] = first_page().id;
    result.update(changes ? describe_changes() : Json::object());
    result.update(describe_what_is_left());
    return result;
  }

  bool is_remembered() const {
    return seen_.is_known && std::ranges::none_of(seen_.pages, &Page::has_arrived) &&
           (is_any_removed() || std::ranges::none_of(seen_.pages, &Page::has_lost_last_name)) &&
           published_.state_named(file_.path, label_.name) != nullptr &&
           !published_.is_listed_from_elsewhere(file_.path, seen_.pages.front().id, label_.name);
  }

  std::vector<std::string> earlier_scans() const {
    std::vector<std::string> ids;
    for (const EarlierImage& image : seen_.earlier) {
      if (image.state != nullptr && !image.may_have_moved_on) {
        ids.push_back(image.id());
      }
    }
    return ids;
  }

  void remember_corrections(const Page& page) {
    for (const Json& other : page.other_listings) {
      const auto is_left_behind = [&](const char* key) {
        return !text_of(other, key).empty() && text_of(other, key) != inherited_text(page, key);
      };
      if (page.predates_moves && !survey_.is_held(page.id, other["name"]) &&
          published_.state_listed_as(page.id, other["name"]) != nullptr &&
          std::ranges::any_of(texts_left_out(label_), is_left_behind)) {
        published_.note_corrections(page.id, other["name"]);
      }
    }
  }

  void remember_what_was_seen() {
    published_.note_earlier_scans(seen_.ids, seen_.latest_scans());
    for (const search::ImageId id : seen_.stand_ins) {
      published_.note_stand_in(id, seen_.stood_for);
    }
    for (const Page& page : seen_.pages) {
      remember_corrections(page);
      for (const std::string& name : page.names_left) {
        published_.note_left(page.id, name, true);
      }
      if (!restores_thumbnails_) {
        published_.note_thumbnail(page.id, page.is_withdrawn_under_any_name);
      }
    }
    for (const EarlierImage& image : seen_.earlier) {
      if (image.is_thumbnail_withdrawn) {
        published_.note_thumbnail(image.id(), true);
      }
    }
  }

  // Only once they are saved, or the repeat of a failed write would take them for cleared.
  void remember_texts(const Page& page) {
    if (page.stays_removed || page.other_listings.empty()) {
      return;
    }
    for (const auto& [key, text] : kLabelTexts) {
      if (!(label_.*text).value_or("").empty() || !inherited_text(page, key).empty()) {
        published_.note_had_text(page.id, key);
      }
    }
  }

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
                                 "go, run `mosaic remove --name={}`, and then publish this file alone",
                                 seen_.earlier.size(), label_.name, shell_word(label_.name)));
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
      if (!image.may_have_moved_on) {
        texts.push_back(image.listing[key]);
      }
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
    const bool is_in_doubt = image.may_have_moved_on || std::ranges::any_of(seen_.pages, [](const Page& page) {
                               return page.stays_removed || page.proof != Proof::position;
                             });
    return options_.replace ? is_in_doubt || has_texts_of_its_own(image) || image.is_thumbnail_withdrawn
                            : image.is_thumbnail_withdrawn && std::ranges::any_of(seen_.pages, &Page::is_new);
  }

  void find_heirs() {
    for (std::vector<EarlierImage>* images : {&seen_.earlier, &seen_.departed}) {
      for (EarlierImage& image : *images) {
        if (seen_.pages.size() == 1 && (image.state == nullptr || image.state->ids.size() == 1) &&
            seen_.pages.front().proof == Proof::position && !image.may_have_moved_on) {
          image.heir = 0;
        }
      }
    }
    if (std::ranges::any_of(seen_.earlier, [&](const EarlierImage& image) { return needs_heir(image); })) {
      seen_.find_heirs(seen_.earlier);
    }
    if (std::ranges::any_of(seen_.departed, &EarlierImage::is_thumbnail_withdrawn)) {
      seen_.find_heirs(seen_.departed);
    }
  }

  // Where the cache does not tell, all the images of the name may have been its pages at once.
  size_t most_pages_beside(const EarlierImage& image) const {
    return image.state != nullptr ? image.state->ids.size()
                                  : std::ranges::count_if(seen_.pages, &Page::is_listed) +
                                        std::ranges::count(seen_.earlier, nullptr, &EarlierImage::state);
  }

  // A picture that has moved here is sound, and one that has moved on is not lost. Damage makes no older picture.
  void require_sound_file() const {
    if (options_.force || std::ranges::count(seen_.pages, Proof::position, &Page::proof) == 0) {
      return;
    }
    for (const EarlierImage& image : seen_.earlier) {
      if (!image.has_moved_on && published_.may_have_rotted_since(file_.path, image.id()) &&
          !published_.are_older_than(seen_.ids, image.id())) {
        throw Rejected("bad_request",
                       fmt::format("it shows another picture in just as many bytes, and may be damaged, so {} stays. "
                                   "If it is sound{}, give it alone with --replace --force",
                                   image.id(), is_any_removed() ? ", and its removed pages may return" : ""));
      }
    }
  }

  bool has_moved_with_its_file(const EarlierImage& image) const {
    return image.has_moved_on &&
           (image.state == nullptr || std::ranges::all_of(image.state->ids, [&](search::ImageId id) {
              return survey_.holders(id.text()) > (survey_.is_held(id.text(), label_.name) ? 1 : 0);
            }));
  }

  // Why the image must stay in spite of --replace, or null.
  const char* reason_to_keep(const EarlierImage& image) const {
    if (is_careful_ && most_pages_beside(image) > seen_.pages.size() && !has_moved_with_its_file(image)) {
      return image.state != nullptr
                 ? "the file has fewer pages than it had, and may be incomplete. If not, give it alone"
                 : "the file has fewer pages than its name has images, and may be incomplete. If not, give it alone";
    }
    if (image.has_moved_on) {
      return nullptr;
    }
    if (!image.confusable_with.empty()) {
      return "pictures may have been both rescanned and moved";
    }
    if (image.may_have_moved_on && !image.heir) {
      return "it may have moved to a file that has failed or is skipped. If not, give this file alone";
    }
    if (image.heir ? seen_.pages[*image.heir].stays_removed : is_any_removed()) {
      return "the page in its place may be one that is skipped";
    }
    if (!image.heir && has_texts_of_its_own(image) &&
        std::ranges::count(seen_.pages, Proof::position, &Page::proof) > 0) {
      return image.names.size() > 1
                 ? "no page is known to take its place and its texts. Give the file alone, with all its texts"
                 : "no page is known to take its place and its texts. Remove it by its id";
    }
    return nullptr;
  }

  // Only its rescan may take such texts. Any other picture has just got its path.
  bool would_lose_stranded_texts(const EarlierImage& image) const {
    return !image.has_moved_on && !overrides_all_texts_ &&
           has_stranded_texts(worker_.peer, published_, survey_, image.listing) &&
           !((image.heir || !has_texts_of_its_own(image)) && seen_.has_copy_of(*search::ImageId::parse(image.id())));
  }

  void choose_what_is_replaced() {
    if (!is_all_removed()) {
      require_name_of_one_work();
      require_sound_file();
    }
    std::vector<EarlierImage*> stranded;
    for (EarlierImage& image : seen_.earlier) {
      if (is_all_removed() && !image.has_moved_on) {
        continue;
      }
      if (const char* reason = reason_to_keep(image)) {
        kept_.emplace_back(image.listing)["reason"] = reason;
      } else if (would_lose_stranded_texts(image)) {
        kept_.emplace_back(image.listing)["reason"] = reason_for_stranded_texts(label_, name_source_);
        stranded.push_back(&image);
      } else {
        (image.has_moved_on ? vacated_ : replaced_).push_back(image);
      }
    }
    // So they hand nothing on. It comes last, since it changes what the others seem to share.
    for (EarlierImage* image : stranded) {
      image->may_have_moved_on = true;
    }
  }

  // The images whose texts the page takes over, the latest first.
  std::vector<EarlierImage> predecessors_of(const Page& page) const {
    std::vector<EarlierImage> images = seen_.former;
    images.insert(images.end(), replaced_.begin(), replaced_.end());
    images.insert(images.end(), vacated_.begin(), vacated_.end());
    std::erase_if(images, [&](const EarlierImage& image) { return !image.heir || &seen_.pages[*image.heir] != &page; });
    return images;
  }

  // The ids of those whose listings end with the page's publish.
  std::vector<std::string> replaced_by(const Page& page) const {
    std::vector<std::string> ids;
    for (const EarlierImage& image : predecessors_of(page)) {
      if (!image.has_moved_on) {
        ids.push_back(image.id());
      }
    }
    return ids;
  }

  // What the page has unless the user says otherwise.
  std::string inherited_text(const Page& page, const char* key) const {
    const std::vector<EarlierImage> predecessors = predecessors_of(page);
    // An earlier version left a text empty where it had not moved it. So an empty one counts as cleared only if the
    // cache has seen this listing, or the text in a file of the image.
    const bool source_was_never_given_it = page.is_listed() && text_of(page.source, key).empty() &&
                                           published_.state_listed_as(page.id, label_.name) == nullptr &&
                                           !published_.has_had_text(page.id, key);
    const bool brings_texts = !page.source.is_null() && (predecessors.empty() || page.has_arrived) &&
                              (!page.predates_moves || text_of(page.listing, key).empty()) &&
                              !source_was_never_given_it;
    std::string text = text_of(brings_texts ? page.source : page.is_listed() ? page.listing : page.in_catalogue, key);
    for (const EarlierImage& image : predecessors) {
      text = text.empty() ? text_of(image.listing, key) : text;
    }
    const bool joins_others = !brings_texts && page.proof == Proof::position &&
                              std::ranges::none_of(seen_.pages, &Page::follows_its_document) &&
                              (options_.replace || std::ranges::any_of(seen_.pages, &Page::is_listed));
    return text.empty() && !page.is_listed() && predecessors.empty() && joins_others ? shared_text(key) : text;
  }

  // The peer keeps a listing's withdrawal, but cannot know that a new name, page or id continues that listing.
  bool inherits_withdrawal(const Page& page) const {
    if (is_withdrawn(page.source) ||
        std::ranges::any_of(predecessors_of(page), &EarlierImage::is_thumbnail_withdrawn)) {
      return true;
    }
    if (page.is_listed()) {
      return false;
    }
    const auto is_withdrawn_page = [](const Page& other) { return is_withdrawn(other.listing); };
    const auto may_be_this_page = [&](const EarlierImage& image) {
      return image.is_thumbnail_withdrawn &&
             (image.heir ? &seen_.pages[*image.heir] == &page : !image.has_moved_on && page.proof == Proof::position);
    };
    if (page.is_withdrawn_under_any_name || std::ranges::any_of(seen_.earlier, may_be_this_page) ||
        std::ranges::any_of(seen_.departed, may_be_this_page)) {
      return true;
    }
    return page.proof == Proof::position &&
           ((seen_.earlier.empty() && std::ranges::any_of(seen_.pages, is_withdrawn_page)) ||
            seen_.may_continue_a_withdrawn_namesake());
  }

  bool withdraws(const Page& page) const {
    return options_.no_thumbnails || (!restores_thumbnails_ && inherits_withdrawal(page));
  }

  bool is_as_wanted(const Page& page) const {
    const auto is_saved = [&](const auto& field) {
      const std::string text = page.listing[field.first];
      return (label_.*field.second).value_or(inherited_text(page, field.first)) == text &&
             page.in_catalogue[field.first] == text;
    };
    return page.is_listed() && page.listing["done"] == true && !page.in_catalogue.is_null() &&
           std::ranges::all_of(kLabelTexts, is_saved) && (is_withdrawn(page.listing) || !withdraws(page));
  }

  bool is_as_wanted() const {
    return seen_.is_known && !options_.force && replaced_.empty() && seen_.former.empty() &&
           std::ranges::all_of(seen_.pages, [&](const Page& page) { return page.stays_removed || is_as_wanted(page); });
  }

  // Returns the number replaced, where that was asked for.
  Json send() {
    size_t replaced = 0;
    // Once the others are saved, nothing shows where a page that follows them is from.
    for (const bool follows : {true, false}) {
      for (size_t page = 0; page < seen_.pages.size(); ++page) {
        if (!seen_.pages[page].stays_removed && seen_.pages[page].follows_its_document == follows) {
          replaced += save(page);
        }
      }
    }
    // A page may have been removed meanwhile.
    std::erase_if(replaced_, [&](const EarlierImage& image) {
      return image.heir ? seen_.pages[*image.heir].stays_removed : is_any_removed();
    });
    for (const EarlierImage& image : replaced_) {
      replaced += image.heir ? 0 : remove_listing(worker_.peer, image.listing);
      published_.note_replaced(image.id(), image.names,
                               {.name = label_.name, .follows_removal = image.was_once_removed});
    }
    return options_.replace ? Json{{"replaced", replaced}} : Json::object();
  }

  // The peer then removes whatever has the name by then, which only a name that the user chose for one image allows.
  bool replaces_by_name() const {
    const bool is_chosen = name_source_ == NameSource::option || name_source_ == NameSource::listing_name_column;
    return options_.replace && is_chosen && seen_.pages.size() == 1 && seen_.pages.front().proof == Proof::position &&
           kept_.empty() && vacated_.empty() && !seen_.features.empty();
  }

  std::vector<Parameter> label_parameters(const Page& page, bool withdraws) const {
    // The peer hands on a single listing's texts itself, and so also an edit that has only just been made.
    const bool peer_hands_on =
        predecessors_of(page).size() == 1 && replaced_by(page).size() == 1 && page.source.is_null();
    std::vector<Parameter> parameters{{"name", label_.name}};
    for (const auto& [key, text] : kLabelTexts) {
      const std::string inherited = inherited_text(page, key);
      const bool is_needed = !(label_.*text) && !peer_hands_on && inherited != text_of(page.listing, key);
      parameters.emplace_back(key, is_needed ? inherited : label_.*text);
    }
    parameters.emplace_back("thumbnail", std::string(withdraws ? "false" : restores_thumbnails_ ? "true" : ""));
    return parameters;
  }

  ClientRequest request_for(size_t index, bool is_bare) const {
    const Page& page = seen_.pages[index];
    if (seen_.features.empty()) {
      return {.method = "PATCH", .target = with_parameters("/v1/images/" + page.id, label_parameters(page, is_bare))};
    }
    vision::Features features = seen_.features[index];
    if (is_bare) {
      features.thumbnail.clear();
    }
    std::vector<Parameter> parameters = label_parameters(page, is_bare);
    // A removal may come between the look and this write. The peer cannot tell it from an older one.
    parameters.emplace_back("unless_removed", is_careful_ && !page.outlives_removal);
    if (replaces_by_name()) {
      parameters.emplace_back("replace", true);
    } else {
      parameters.emplace_back("replaces", fmt::format("{}", fmt::join(replaced_by(page), ",")));
    }
    return {.method = "POST",
            .target = with_parameters("/v1/images", parameters),
            .content_type = std::string(vision::kFeaturesMediaType),
            .body = vision::serialize_features(features)};
  }

  // Returns how many listings that has removed.
  size_t save(size_t index) {
    const bool has_no_thumbnail = !seen_.features.empty() && seen_.features[index].thumbnail.empty();
    const bool is_bare = has_no_thumbnail ? options_.no_thumbnails : withdraws(seen_.pages[index]);
    try {
      const size_t replaced = worker_.peer.save(request_for(index, is_bare)).value("replaced", 0);
      published_.note_saved(seen_.pages[index].id);
      if (restores_thumbnails_ || is_bare) {
        published_.note_thumbnail(seen_.pages[index].id, is_bare);
      }
      return worker_.peer.was_repeated() ? std::max(replaced, replaced_by(seen_.pages[index]).size()) : replaced;
    } catch (const Rejected& rejected) {
      if (rejected.code != "not_found") {
        throw;
      }
      seen_.pages[index].stays_removed = true;
      return 0;
    }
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

  Json describe_confusion() const {
    const auto image =
        std::ranges::find_if(seen_.earlier, [](const auto& one) { return !one.confusable_with.empty(); });
    if (!options_.replace || is_all_removed() || image == seen_.earlier.end()) {
      return Json::object();
    }
    // A removal by id takes the image's other names too.
    const char* advice = image->names.size() > 1 ? "give this one alone with --replace, its --title, --url and --rights"
                                                 : "remove it by its id";
    return {{"status", "failed"},
            {"error", "bad_request"},
            {"message", fmt::format("a picture may have been rescanned and moved between this file and \"{}\", so {} "
                                    "stays, and hands on neither texts nor a withdrawn thumbnail. Give the files their "
                                    "own, and {}. If it is this file's earlier scan, just give the file alone with "
                                    "--replace",
                                    image->confusable_with, image->id(), advice)}};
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
  FolderSurvey& survey_;
  const NameSource name_source_;
  // The user did not ask for this very file, so nothing that was removed comes back, and no page is dropped.
  const bool is_careful_;
  const bool overrides_all_texts_;
  // With --replace, --force may only be meant to say that the file is sound.
  const bool restores_thumbnails_;
  FileListings seen_;
  // With --replace, each earlier image is in one of these.
  std::vector<EarlierImage> replaced_;
  std::vector<EarlierImage> vacated_;
  std::vector<Json> kept_;
};

}  // namespace

Json publish_file(BatchWorker& worker, const InputFile& file, const LabelChange& label, NameSource name_source,
                  PublishRun& run, std::unique_ptr<FileProgress>& progress) {
  const std::unique_ptr<FileProgress> so_far = std::move(progress);
  if (so_far && !so_far->result.is_null()) {
    return end_vacated_listings(worker.peer, run, label, name_source, *so_far);
  }
  FilePublish publish(worker, file, label, name_source, run,
                      so_far ? std::move(so_far->contents) : known_contents(file, run.published));
  FileListings& seen = publish.look(so_far != nullptr);
  seen.add_to(run.survey);
  if (!so_far && run.is_sync && seen.needs_survey()) {
    seen.add_copies_to(run.survey);
    run.pages_in_hand += seen.features.size();
    if (run.pages_in_hand > kMostPagesInHand) {
      seen.features.clear();
    }
    progress = std::make_unique<FileProgress>();
    progress->contents = std::move(static_cast<FileContents&>(seen));
    return nullptr;
  }
  FileProgress saved = publish.publish();
  if (saved.vacated.empty()) {
    return saved.result;
  }
  progress = std::make_unique<FileProgress>(std::move(saved));
  return nullptr;
}

}  // namespace mosaic::app::client
