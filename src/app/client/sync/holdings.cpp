#include "app/client/sync/holdings.h"

#include <algorithm>

#include "runtime/check.h"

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

Holdings::Rehearsal::Rehearsal(Holdings& holdings) : holdings_(holdings) {
  check(!holdings_.originals_, "rehearsals do not nest");
  holdings_.originals_.emplace();
}

Holdings::Rehearsal::~Rehearsal() {
  for (const auto& [key, original] : *holdings_.originals_) {
    if (original) {
      holdings_.entries_.find(key)->second = std::move(*original);
    } else {
      holdings_.entries_.erase(key);
      auto& names = holdings_.names_of_.find(key.image)->second;
      names.erase(key.name);
      if (names.empty()) {
        holdings_.names_of_.erase(key.image);
      }
    }
  }
  holdings_.originals_.reset();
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
  if (const auto names = names_of_.find(image); names != names_of_.end()) {
    for (const NameTag name : names->second) {
      found.push_back(&at({name, image}));
    }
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
  names_of_[key.image].insert(key.name);
  const auto [found, is_new] = entries_.try_emplace(key, Entry{.key = key});
  if (originals_ && !originals_->contains(key)) {
    originals_->emplace(key, is_new ? nullptr : std::make_shared<Entry>(found->second));
  }
  return found->second;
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
