#include "app/client/sync/holdings.h"

#include <algorithm>

namespace mosaic::app::client::sync {

bool Note::is_claimed_by(Collection one) const {
  return std::ranges::any_of(claims, [&](const Claim& claim) { return claim.collection == one && !claim.has_lapsed; });
}

void Note::pass_to_claimant() {
  const auto next = std::ranges::find(claims, false, &Claim::has_lapsed);
  if (next != claims.end() && !is_claimed_by(collection)) {
    collection = next->collection;
    place = next->place;
    subfolders.clear();
  }
}

const Entry& Holdings::at(Key key) const {
  static const Entry kNothing;
  const auto found = entries_.find(key);
  return found == entries_.end() ? kNothing : found->second;
}

Entries Holdings::named(NameTag name) const {
  Entries found;
  for (auto entry = entries_.lower_bound({name, {}}); entry != entries_.end() && entry->first.name == name; ++entry) {
    found.push_back(&entry->second);
  }
  return found;
}

Entries Holdings::of(ImageId image) const {
  Entries found;
  for (auto pair = by_image_.lower_bound({image, {}}); pair != by_image_.end() && pair->first == image; ++pair) {
    found.push_back(&at({pair->second, image}));
  }
  return found;
}

uint64_t Holdings::first_noted(ImageId image) const {
  uint64_t first = UINT64_MAX;
  for (const Entry* entry : of(image)) {
    first = entry->note ? std::min(first, entry->note->since) : first;
  }
  return first;
}

Entry& Holdings::edit(Key key) {
  by_image_.emplace(key.image, key.name);
  return entries_.try_emplace(key, Entry{.key = key}).first->second;
}

void Holdings::put(Key key, Listing listing) {
  Entry& entry = edit(key);
  entry.live = std::move(listing);
  entry.ending = Ending::none;
  entry.ended_withdrawn = false;
}

void Holdings::end(Key key, Ending ending) {
  Entry& entry = edit(key);
  entry.live.reset();
  entry.ending = ending;
}

void Holdings::note(Key key, const Note& note) { edit(key).note = note; }

}  // namespace mosaic::app::client::sync
