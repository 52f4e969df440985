#include "app/client/sync/situation.h"

namespace mosaic::app::client::sync {
namespace {

bool is_former_id(ImageId image, const File& file) {
  return std::ranges::count(file.dropped_pages, image) > 0 ||
         std::ranges::any_of(file.pages, [&](const Page& page) { return page.is(image) && page.id != image; });
}

std::vector<NameTag> names_of(std::span<const File> files) {
  std::vector<NameTag> names(files.size());
  std::ranges::transform(files, names.begin(), [](const File& file) { return tag_of(file.name); });
  return names;
}

}  // namespace

std::vector<size_t> left_out(const File& file) {
  std::vector<size_t> places;
  for (size_t text = 0; text < file.given.size(); ++text) {
    if (!file.given[text]) {
      places.push_back(text);
    }
  }
  return places;
}

Situation::Situation(std::span<const File> files, Holdings& holdings, const Run& run, Likeness& likeness)
    : files(files),
      holdings(holdings),
      run(run),
      likeness(likeness),
      names_(names_of(files)),
      wanted_(files,
              [this](const File& file, const auto& add) {
                for (const Page& page : file.pages) {
                  add({name_of(file), page.id});
                }
              }),
      holders_(files,
               [](const File& file, const auto& add) {
                 std::ranges::for_each(file.dropped_pages, add);
                 for (const Page& page : file.pages) {
                   add(page.id);
                   std::ranges::for_each(page.former_ids, add);
                 }
               }),
      named_(files, [this](const File& file, const auto& add) { add(name_of(file)); }),
      placed_(files, [](const File& file, const auto& add) { add(file.place); }) {
  for (const File& file : files) {
    collections_.insert(file.collection);
  }
}

const File* Situation::file_with(Key key) const {
  const std::span<const File* const> found = wanted_.at(key);
  return found.empty() ? nullptr : found.front();
}

std::span<const File* const> Situation::holders_of(ImageId image) const { return holders_.at(image); }

std::span<const File* const> Situation::files_named(NameTag name) const { return named_.at(name); }

std::span<const File* const> Situation::files_from(Place place) const { return placed_.at(place); }

std::vector<ImageId> Situation::held_images() const {
  std::vector<ImageId> images;
  std::ranges::unique_copy(holders_.keys(), std::back_inserter(images));
  return images;
}

bool Situation::is_ours(const Entry& entry, const File& file) {
  return entry.note && entry.note->collection == file.collection;
}

bool Situation::is_loose(const Entry& entry) const {
  return entry.live && entry.note && collections_.contains(entry.note->collection) && !is_wanted(entry.key) &&
         !run.is_of_unread_file(entry);
}

Entries Situation::entries_of(const Page& page) const {
  Entries entries = holdings.of(page.id);
  for (const ImageId former : page.former_ids) {
    std::ranges::copy(holdings.of(former), std::back_inserter(entries));
  }
  return those(entries, [&](const Entry& entry) { return !page.strangers.contains(entry.key); });
}

Entries Situation::earlier_images(const File& file) const {
  return those(holdings.named(name_of(file)), [&](const Entry& entry) {
    return entry.live && may_be_earlier_image(entry, file) && !is_wanted(entry.key) &&
           !is_former_id(entry.key.image, file);
  });
}

Entries Situation::shared_earlier_images(const File& file) const {
  return those(holdings.named(name_of(file)), [&](const Entry& entry) {
    return run.replace && entry.live && !may_be_earlier_image(entry, file) && file.naming != Naming::shared &&
           entry.note->is_claimed_by(file.collection) && !is_wanted(entry.key);
  });
}

Entries Situation::former_listings(const File& file) const {
  return those(holdings.named(name_of(file)), [&](const Entry& entry) {
    return entry.live && is_former_id(entry.key.image, file) && !is_wanted(entry.key);
  });
}

bool Situation::has_had_another_name(const File& file, const Page& page) const {
  return any(holdings.of(page.id),
             [&](const Entry& entry) { return entry.was_listed() && entry.key.name != name_of(file); });
}

bool Situation::is_like(const File& file, const Page& page, const Entry& entry) const {
  if (page.is(entry.key.image) || !entry.note) {
    return page.is(entry.key.image);
  }
  const Resemblance resemblance = likeness.compare(page.id, entry.key.image);
  return resemblance.is_alike ||
         (resemblance.has_no_look && entry.key.name == name_of(file) && may_be_earlier_image(entry, file) &&
          !is_held(entry.key.image) && !has_had_another_name(file, page));
}

bool Situation::has_page_like(const File& file, const Entry& entry) const {
  return std::ranges::any_of(file.pages, [&](const Page& page) { return is_like(file, page, entry); });
}

Entries Situation::found_by(const Likeness::Finder& finder, const Page& page) const {
  Entries found;
  for (const ImageId image : finder(page.id)) {
    std::ranges::copy(holdings.of(image), std::back_inserter(found));
  }
  return found;
}

Entries Situation::lookalikes(const File& file, const Page& page) {
  if (!watched_) {
    watched_ = likeness.finder_among(watched_images(holdings, run));
  }
  Entries found = found_by(watched_, page);
  std::ranges::copy_if(holdings.named(name_of(file)), std::back_inserter(found),
                       [&](const Entry* entry) { return may_be_earlier_image(*entry, file); });
  return those(found, [&](const Entry& entry) { return entry.was_listed() && is_like(file, page, entry); });
}

Entries Situation::loose_lookalikes(const File& file, const Page& page) {
  const auto is_candidate = [&](const Entry& entry) { return !is_held(entry.key.image) && is_loose(entry); };
  if (!loose_) {
    std::vector<ImageId> images;
    for (const auto& [key, entry] : holdings.all()) {
      if (is_candidate(entry)) {
        images.push_back(key.image);
      }
    }
    loose_ = likeness.finder_among(images);
  }
  return those(found_by(loose_, page), [&](const Entry& entry) { return is_ours(entry, file) && is_candidate(entry); });
}

bool Situation::has_texts_of(const Entry& old, const Entry& heir) const {
  const File* file = run.is_for(heir.key.image) ? file_with(heir.key) : nullptr;
  for (size_t text = 0; text < old.live->texts.size(); ++text) {
    const std::string& had = old.live->texts[text];
    if (!had.empty() && had != heir.live->texts[text] && (file == nullptr || !file->given[text])) {
      return false;
    }
  }
  return true;
}

bool Situation::lives_on(const Entry& old, const Entries& others) const {
  return any(others, [&](const Entry& other) {
    return &other != &old && other.live && other.live->state == Listing::State::saved && has_texts_of(old, other) &&
           (is_withdrawn(other) || !is_withdrawn(old) || run.restores_thumbnails());
  });
}

}  // namespace mosaic::app::client::sync
