#include "app/client/sync/scout.h"

#include <algorithm>

#include "app/client/sync/former_listings.h"
#include "vision/features_format.h"

namespace mosaic::app::client::sync {
namespace {

// Some 200 MB. Further files are read again.
constexpr size_t kMostPagesInHand = 4096;

bool may_have_former_id(const Entry& entry) {
  return !entry.note || entry.note->features_version < vision::kFeaturesVersion;
}

bool has_unnoted_thumbnail(const Entry& entry) { return entry.is_unnoted() && !entry.live->is_withdrawn; }

bool has_page(const File& file, ImageId image) { return std::ranges::count(file.pages, image, &Page::id) > 0; }

// A former id belongs to the page of its number, unless that page had another number then.
void assign_former_ids(const FileContents& contents, File& file) {
  std::set<ImageId> seen;
  for (const FormerId& former : *contents.former_ids) {
    if (has_page(file, former.id) || !seen.insert(former.id).second) {
      continue;
    }
    const auto page = std::ranges::find(contents.pages, former.page, &FileContents::Page::number);
    const auto is_it_elsewhere = [&](const FormerId& other) {
      return other.id == page->id && other.page != 0 && other.page != former.page;
    };
    if (former.page == 0) {
      file.pages.front().former_ids.push_back(former.id);
      file.former_id_of_all = former.id;
    } else if (page == contents.pages.end() || std::ranges::any_of(*contents.former_ids, is_it_elsewhere)) {
      file.dropped_pages.push_back(former.id);
    } else {
      file.pages[page - contents.pages.begin()].former_ids.push_back(former.id);
    }
  }
}

}  // namespace

Scout::Scout(Selection& selection, const Run& run, const Holdings& holdings, Survey& survey, Looks& looks,
             Workers& workers)
    : selection_(selection),
      run_(run),
      survey_(survey),
      looks_(looks),
      reader_(!run.is_vouched_for()),
      readings_(selection.files.size()) {
  for (const auto& [key, entry] : holdings.all()) {
    has_unnoted_thumbnails_ |= has_unnoted_thumbnail(entry);
    if (!may_have_former_id(entry)) {
      synced_.insert(entry.note->collection);
    }
  }
  watched_ = std::async(std::launch::deferred, &Looks::index_of, &looks, watched_images(holdings, run));
  has_unnoted_wishes_ = std::async(std::launch::deferred, [&survey, &workers] {
    PeerClient peer(workers.options());
    return survey.has_unnoted_wishes(peer);
  });
  blocked_images_ = std::async(std::launch::deferred, [&workers] {
    const Json answer = PeerClient(workers.options()).call({.target = "/v1/blocks"}, "blocks");
    std::set<std::string> ids;
    for (const Json& block : answer.at("blocks")) {
      ids.insert(block.value("image", ""));
    }
    return ids;
  });
}

bool Scout::explore(BatchWorker& worker, size_t position) {
  File& file = selection_.files[position];
  const FileContents& contents = readings_[position].contents = reader_.recall(selection_.inputs[position]);
  survey_.read_name(worker.peer, tag_of(file.name));
  for (const FileContents::Page& page : contents.pages) {
    survey_.read_record(worker.peer, page.id);
  }
  if (contents.pages.empty() ||
      !std::ranges::all_of(contents.pages, [&](const auto& page) { return survey_.has_look_of(page.id); })) {
    read(worker, position);
  }
  file.bytes = contents.bytes;
  for (const FileContents::Page& page : contents.pages) {
    file.pages.push_back({.id = page.id, .was_passed_over = contents.is_revised && !file.pages.empty()});
    survey_.read_record(worker.peer, page.id);
  }
  if (!std::ranges::all_of(run_.only_pages, [&](ImageId page) { return has_page(file, page); })) {
    throw Rejected("bad_request", "it lacks a page that --only-page names");
  }
  if (selection_.is_one_file()) {
    selection_.rejoin_folder([&](NameTag name) {
      survey_.read_name(worker.peer, name);
      for (const Page& page : file.pages) {
        survey_.read_note(worker.peer, {name, page.id});
      }
      return survey_.named(name);
    });
  }

  const NameTag name = tag_of(file.name);
  // A folder's sync has read its index, which alone leads to a publish that has not reached the catalogue.
  if (run_.replace && run_.is_alone) {
    survey_.read_unfinished(worker.peer, file.collection, name);
  }
  bool is_known = false;
  bool has_unlisted_page = false;
  bool has_new_page = false;
  bool has_lookalike = false;
  for (const Page& page : file.pages) {
    survey_.read_note(worker.peer, {name, page.id});
    survey_.confirm_note(worker.peer, {name, page.id});
    const std::vector<Entry> entries = survey_.of(page.id);
    // A note alone may be that of another sync, which is about to list it.
    is_known |= std::ranges::any_of(entries, &Entry::was_listed) || survey_.at({name, page.id}).note;
    has_unlisted_page |= !survey_.at({name, page.id}).live;
    if (std::ranges::none_of(entries, &Entry::is_live) &&
        (run_.is_vouched_for() || std::ranges::none_of(entries, &Entry::is_removed))) {
      has_new_page = true;
      has_lookalike |= read_lookalikes(worker, position, page.id);
    }
  }
  if (has_unlisted_page) {
    survey_.read_endings(worker.peer, file);
  }
  std::vector<Entry> others = survey_.named(name);
  std::erase_if(others, [&](const Entry& entry) { return !entry.was_listed() || has_page(file, entry.key.image); });
  read_earlier_images(worker, file, has_new_page);

  // That reads the file several times more, so it takes a sign that an earlier version may have published it.
  if (std::ranges::any_of(others, may_have_former_id) || readings_[position].is_like_former_id ||
      (contents.is_revised && has_unlisted_page) ||
      (has_new_page && !synced_.contains(file.collection) && has_unnoted_wishes_.get())) {
    is_known |= read_former_ids(worker, position);
  }
  if (run_.no_thumbnails && has_unnoted_thumbnails_) {
    find_unnoted_copies(worker, position);
  }
  return !is_known && !has_lookalike && file.naming != Naming::shared &&
         std::ranges::none_of(others, [&](const Entry& entry) {
           return may_be_earlier_image(entry, file) || (entry.note && entry.note->is_claimed_by(file.collection));
         });
}

void Scout::read(BatchWorker& worker, size_t position) {
  Reading& reading = readings_[position];
  reading.features = reader_.read(selection_.inputs[position], worker.extractors, reading.contents);
  reading.paging = reading.features.front().paging;
}

bool Scout::read_lookalikes(BatchWorker& worker, size_t position, ImageId page) {
  const Look look = look_of(worker, position, page);
  const std::vector<ImageId> found = look.marks.empty() ? std::vector<ImageId>() : watched_.get()(look);
  for (const ImageId image : found) {
    survey_.read_record(worker.peer, image);
    readings_[position].is_like_former_id |= std::ranges::any_of(
        survey_.of(image), [](const Entry& entry) { return entry.note && may_have_former_id(entry); });
  }
  return !found.empty();
}

void Scout::read_earlier_images(BatchWorker& worker, const File& file, bool has_new_page) {
  for (const Entry& entry : survey_.named(tag_of(file.name))) {
    if (!entry.live || has_page(file, entry.key.image) || !may_be_earlier_image(entry, file) ||
        !(run_.replace || has_new_page)) {
      continue;
    }
    survey_.read_record(worker.peer, entry.key.image);
    // The plan would fetch these looks one by one.
    if (const Look* look = looks_.fetch(worker.peer, entry.key.image); look != nullptr && !look->marks.empty()) {
      survey_.note_picture(entry.key.image);
    }
    for (const Page& page : has_new_page ? std::span<const Page>() : file.pages) {
      looks_.fetch(worker.peer, page.id);
    }
  }
}

void Scout::find_unnoted_copies(BatchWorker& worker, size_t position) {
  File& file = selection_.files[position];
  survey_.read_endings(worker.peer, file);
  std::set<ImageId> sought;
  for (const Entry& entry : survey_.named(tag_of(file.name))) {
    const ImageId image = entry.key.image;
    if (std::ranges::any_of(survey_.of(image), has_unnoted_thumbnail) && !has_page(file, image) &&
        std::ranges::count(file.dropped_pages, image) == 0) {
      sought.insert(image);
    }
  }
  bool is_partial = false;
  for (auto page = file.pages.begin(); page != file.pages.end() && !sought.empty(); ++page) {
    vision::Features features = features_of(worker, position, page->id);
    features.thumbnail.clear();
    const Json answer = worker.peer.call({.method = "POST",
                                          .target = "/v1/search?k=200",
                                          .content_type = std::string(vision::kFeaturesMediaType),
                                          .body = vision::serialize_features(features)},
                                         "results");
    for (const Json& result : answer.at("results")) {
      if (result.at("match") == "copy") {
        file.unnoted_copies.insert(sought.extract(ImageId::parse(result.at("id").get<std::string>()).value()));
      }
    }
    is_partial |= answer.at("partial") == true;
  }
  if (is_partial && !sought.empty()) {
    throw Rejected("busy", "only part of the network answered which images are its earlier scans; try again");
  }
}

bool Scout::read_former_ids(BatchWorker& worker, size_t position) {
  File& file = selection_.files[position];
  reader_.read_former_ids(selection_.inputs[position], worker.extractors, readings_[position].contents);
  FileContents contents = readings_[position].contents;
  bool is_known = false;
  std::set<Key> strangers;
  std::erase_if(*contents.former_ids, [&](const FormerId& former) {
    if (has_page(file, former.id)) {
      return false;
    }
    if (contents.is_revised && blocked_images_.get().contains(former.id.text())) {
      throw Rejected("forbidden", "the stewards have blocked this image, under its former id " + former.id.text());
    }
    survey_.read_record(worker.peer, former.id);
    survey_.note_picture(former.id);
    const std::vector<Entry> entries = survey_.of(former.id);
    is_known |= !entries.empty();
    bool is_only_of_others = !entries.empty();
    for (const Entry& entry : entries) {
      if (may_be_former_listing(entry, selection_.inputs[position], tag_of(file.name))) {
        is_only_of_others = false;
      } else {
        strangers.insert(entry.key);
      }
    }
    return is_only_of_others;
  });
  for (Page& page : file.pages) {
    page.strangers = strangers;
  }
  assign_former_ids(contents, file);
  return is_known;
}

const vision::Features& Scout::features_of(BatchWorker& worker, size_t position, ImageId image) {
  if (readings_[position].features.empty()) {
    read(worker, position);
  }
  const std::vector<Page>& pages = selection_.files[position].pages;
  const auto page = std::ranges::find_if(pages, [&](const Page& one) { return one.is(image); });
  return readings_[position].features.at(page - pages.begin());
}

Look Scout::look_of(BatchWorker& worker, size_t position, ImageId image) {
  const Look* known = readings_[position].features.empty() ? looks_.fetch(worker.peer, image) : nullptr;
  return known != nullptr ? *known : Look::of(features_of(worker, position, image));
}

void Scout::put_aside(size_t position) {
  const Reading& reading = readings_[position];
  for (size_t page = 0; page < reading.features.size(); ++page) {
    looks_.add(reading.contents.pages[page].id, Look::of(reading.features[page]));
  }
  pages_in_hand_ += reading.features.size();
  if (pages_in_hand_ > kMostPagesInHand) {
    drop_features(position);
  }
}

void Scout::drop_features(size_t position) { readings_[position].features.clear(); }

}  // namespace mosaic::app::client::sync
