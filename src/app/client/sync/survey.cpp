#include "app/client/sync/survey.h"

#include <algorithm>

#include "app/client/label_change.h"
#include "app/client/sync/notes.h"
#include "search/hex.h"

namespace mosaic::app::client::sync {
namespace {

// Stands for the names that an image never had, when it is removed under all.
constexpr NameTag kEveryName{};

Listing listing_of(const Json& item, Listing::State state) {
  Listing listing{.name = item.at("name"), .is_withdrawn = item.value("thumbnail_withdrawn", false), .state = state};
  std::ranges::transform(kLabelTexts, listing.texts.begin(), [&](const auto& text) { return item.at(text.first); });
  return listing;
}

std::vector<Entry> copies_of(const Entries& entries) {
  std::vector<Entry> copies;
  for (const Entry* entry : entries) {
    copies.push_back(*entry);
  }
  return copies;
}

ImageId id_of(const Json& item) { return ImageId::parse(item.at("id").get<std::string>()).value(); }

}  // namespace

void Survey::read_catalogue(PeerClient& peer) {
  const std::lock_guard lock(mutex_);
  for (const Json& item : peer.listings("")) {
    const Listing listing = listing_of(item, item.value("lost", false) ? Listing::State::lost : Listing::State::saved);
    holdings_.put({tag_of(listing.name), id_of(item)}, listing);
    first_names_.insert(tag_of(listing.name));
    first_images_.insert(id_of(item));
  }
  // They are written first and read last, so another sync's new listing is never seen without its note.
  read_notes(peer, holdings_);
}

void Survey::read_record(PeerClient& peer, ImageId image) {
  std::unique_lock lock(mutex_);
  if (records_.contains(image)) {
    return;
  }
  lock.unlock();
  const Json record = peer.own_record(image.text());
  lock.lock();
  if (!records_.contains(image)) {
    merge(image, record);
  }
}

void Survey::read_record_again(PeerClient& peer, ImageId image) {
  const Json record = peer.own_record(image.text());
  const std::lock_guard lock(mutex_);
  merge(image, record);
}

void Survey::merge(ImageId image, const Json& record) {
  const std::string& removal = records_[image] = record.value("removed_version", "");
  bool is_removal_the_last_word = !removal.empty() && record.at("listings").empty();
  std::set<NameTag> names;
  for (const Json& item : record.at("listings")) {
    Listing listing = listing_of(item, Listing::State::saved);
    const Key key{tag_of(listing.name), image};
    const std::optional<Listing>& in_catalogue = holdings_.at(key).live;
    // A record that a recovery has set back has older texts than the catalogue.
    if (!in_catalogue || in_catalogue->state != Listing::State::lost) {
      listing.state = item.at("done") == true && in_catalogue == listing ? listing.state : Listing::State::unfinished;
      holdings_.put(key, listing);
    }
    if (item.at("has_thumbnail") == false) {
      without_thumbnail_.insert(key);
    }
    versions_[key] = item.at("version");
    names.insert(key.name);
  }
  for (const Json& item : record.at("ended")) {
    const Key key{search::from_hex<NameTag>(item.at("name_tag").get<std::string>()).value(), image};
    holdings_.end(key, item.at("replaced") == true ? Ending::replaced : Ending::removed);
    versions_[key] = item.at("version");
    names.insert(key.name);
    is_removal_the_last_word &= versions_[key] == removal;
  }
  if (is_removal_the_last_word) {
    holdings_.end({kEveryName, image}, Ending::removed);
  }
  for (const Entry* entry : holdings_.of(image)) {
    if (names.contains(entry->key.name)) {
      continue;
    }
    if (is_removal_the_last_word) {
      holdings_.end(entry->key, Ending::removed);
    } else if (entry->live) {
      Listing lost = *entry->live;
      lost.state = Listing::State::lost;
      holdings_.put(entry->key, lost);
    }
  }
}

void Survey::read_endings(PeerClient& peer, const File& file) {
  for (const Json& item : file.name.empty() ? Json::array() : peer.removed_listings(file.name)) {
    const Key key{tag_of(file.name), id_of(item)};
    if (at(key).note && !may_be_earlier_image(at(key), file)) {
      continue;
    }
    read_record(peer, key.image);
    // The catalogue also knows of removals whose record a recovery has lost.
    if (const std::lock_guard lock(mutex_); !holdings_.at(key).was_listed()) {
      holdings_.end(key, Ending::removed);
    }
  }
}

bool Survey::has_unnoted_wishes(PeerClient& peer) {
  const Json removed = peer.removed_listings("");
  const std::lock_guard lock(mutex_);
  const auto is_unnoted = [&](ImageId image) {
    return std::ranges::none_of(holdings_.of(image), [](const Entry* entry) { return entry->note.has_value(); });
  };
  return std::any_of(removed.begin(), removed.end(), [&](const Json& item) { return is_unnoted(id_of(item)); }) ||
         std::ranges::any_of(holdings_.all(), [&](const auto& pair) {
           return pair.second.live && pair.second.live->is_withdrawn && is_unnoted(pair.first.image);
         });
}

void Survey::note_saved(const Write& write) {
  const std::lock_guard lock(mutex_);
  write.apply_to(holdings_);
}

void Survey::note_picture(ImageId image) {
  const std::lock_guard lock(mutex_);
  for (const Entry* entry : holdings_.of(image)) {
    if (entry->live && without_thumbnail_.contains(entry->key)) {
      Write{.kind = Write::Kind::withdraw, .key = entry->key}.apply_to(holdings_);
    }
  }
}

std::vector<Entry> Survey::named(NameTag name) const {
  const std::lock_guard lock(mutex_);
  return copies_of(holdings_.named(name));
}

std::vector<Entry> Survey::of(ImageId image) const {
  const std::lock_guard lock(mutex_);
  return copies_of(holdings_.of(image));
}

Entry Survey::at(Key key) const {
  const std::lock_guard lock(mutex_);
  return holdings_.at(key);
}

Holdings Survey::holdings() const {
  const std::lock_guard lock(mutex_);
  return holdings_;
}

bool Survey::has_look_of(ImageId image) const {
  return std::ranges::any_of(of(image), [](const Entry& entry) { return entry.note && entry.was_listed(); });
}

std::string Survey::version_of(Key key) const {
  const std::lock_guard lock(mutex_);
  return versions_.contains(key) ? versions_.at(key) : records_.contains(key.image) ? records_.at(key.image) : "";
}

}  // namespace mosaic::app::client::sync
