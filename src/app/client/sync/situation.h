// The files beside the holdings, in the terms that the steps of a plan share.
#pragma once

#include <algorithm>

#include "app/client/sync/file_index.h"
#include "app/client/sync/plan.h"

namespace mosaic::app::client::sync {

template <typename Test>
Entries those(Entries entries, const Test& test) {
  std::erase_if(entries, [&](const Entry* entry) { return !std::invoke(test, *entry); });
  return entries;
}

template <typename Test>
bool any(const Entries& entries, const Test& test) {
  return std::ranges::any_of(entries, [&](const Entry* entry) { return std::invoke(test, *entry); });
}

template <typename Test>
bool all(const Entries& entries, const Test& test) {
  return !any(entries, std::not_fn(test));
}

inline bool is_withdrawn(const Entry& entry) { return entry.live && entry.live->is_withdrawn; }

// The places of the texts that the command leaves out.
std::vector<size_t> left_out(const File& file);

class Situation {
 public:
  Situation(std::span<const File> files, Holdings& holdings, const Run& run, Likeness& likeness);

  NameTag name_of(const File& file) const { return names_[place_of(file)]; }
  size_t place_of(const File& file) const { return &file - files.data(); }
  const Entry& entry_of(const File& file, const Page& page) const { return holdings.at({name_of(file), page.id}); }
  // The first file that has this picture under this name, or null.
  const File* file_with(Key key) const;
  // The files that have this picture, in order.
  std::span<const File* const> holders_of(ImageId image) const;
  bool is_held(ImageId image) const { return !holders_.at(image).empty(); }
  std::vector<ImageId> held_images() const;
  // The files that have this name, in order.
  std::span<const File* const> files_named(NameTag name) const;
  // All files in the order of the holdings, whose neighbouring entries are far quicker to find than scattered ones.
  std::span<const File* const> files_by_name() const { return named_.files(); }
  std::span<const File* const> files_from(Place place) const;

  static bool is_ours(const Entry& entry, const File& file);
  // Whether the user has said that this image, which has or had the file's name, is the file's own.
  bool is_claimed_by(const File& file, ImageId image) const {
    return file.has_chosen_name() || run.earlier_scans.contains(image);
  }
  // A live listing of one of the run's collections, whose file is gone or has another picture.
  bool is_loose(const Entry& entry) const;
  // Under any name and any of its ids.
  Entries entries_of(const Page& page) const;
  // The other live images of the file's name, but for namesakes from elsewhere and its own former ids.
  Entries earlier_images(const File& file) const;
  // Those that --replace would end, if another folder had not synced them since. They stay for that one.
  Entries shared_earlier_images(const File& file) const;
  // Its live listings under the ids that earlier versions gave it.
  Entries former_listings(const File& file) const;
  bool has_had_another_name(const File& file, const Page& page) const;

  // Whether the page is that image or seems to be its rescan. Without a look, the name decides.
  bool is_like(const File& file, const Page& page, const Entry& entry) const;
  bool has_page_like(const File& file, const Entry& entry) const;
  // The entries of watched images, and those of the file's own name, that the page is like.
  Entries lookalikes(const File& file, const Page& page);
  // The loose listings whose pictures no file holds, and that the page is like.
  Entries loose_lookalikes(const File& file, const Page& page);

  // Whether `heir` has each text of `old`, or the command gives it another.
  bool has_texts_of(const Entry& old, const Entry& heir) const;
  // Whether one of the others has all that would be lost with `old`.
  bool lives_on(const Entry& old, const Entries& others) const;

  const std::span<const File> files;
  Holdings& holdings;
  const Run& run;
  Likeness& likeness;

 private:
  bool is_wanted(Key key) const { return file_with(key) != nullptr; }
  Entries found_by(const Likeness::Finder& finder, const Page& page) const;

  std::vector<NameTag> names_;
  std::set<Collection> collections_;
  FileIndex<Key> wanted_;
  FileIndex<ImageId> holders_;
  FileIndex<NameTag> named_;
  FileIndex<Place> placed_;
  // Made when first needed, since they fetch looks.
  Likeness::Finder watched_;
  Likeness::Finder loose_;
};

// The steps. Each returns its writes, or throws a Doubt.

// Gives each page its listing. It only adds listings, and changes the texts that are given.
std::vector<Write> list_file(Situation& now, const File& file);
// Whether a listing whose picture has moved may still have to hand its texts to a rescan that has its name.
bool awaits_rescan(const Situation& now, const Entry& old);
// Ends a listing of the file's name in favour of the file's pages.
std::vector<Write> supersede(Situation& now, const File& file, const Entry& old);

}  // namespace mosaic::app::client::sync
