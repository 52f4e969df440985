#include "app/client/sync/survey.h"

#include <algorithm>
#include <deque>

#include "app/client/label_change.h"
#include "search/hex.h"
#include "search/records/rank.h"

namespace mosaic::app::client::sync {
namespace {

// Reading one by its key takes as long as reading so many with the whole catalogue.
constexpr size_t kListingsForAKey = 8;
// They are read sooner than a catalogue's first page.
constexpr size_t kFewKeys = 100;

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

NameTag name_of(const Json& item) {
  return item.contains("name_tag") ? search::from_hex<NameTag>(item["name_tag"].get<std::string>()).value()
                                   : tag_of(item.at("name").get<std::string>());
}

std::pair<Key, Listing> catalogued(const Json& item) {
  return {{name_of(item), id_of(item)},
          listing_of(item, item.value("lost", false) ? Listing::State::lost : Listing::State::saved)};
}

search::Rank rank_of(const Json& item) {
  return search::Rank::parse(item.at("version").get<std::string>()).value_or(search::Rank());
}

// A tombstone keeps its withdrawal for good, though the user may have lifted that under another name.
bool was_shown_since(const Json& ending, const Json& record) {
  const auto shows_it_later = [&](const Json& other) {
    return !other.value("thumbnail_withdrawn", false) && rank_of(other) > rank_of(ending);
  };
  return std::ranges::any_of(std::array{"listings", "ended"}, [&](const char* part) {
    return std::any_of(record.at(part).begin(), record.at(part).end(), shows_it_later);
  });
}

}  // namespace

bool Survey::read_listings(PeerClient& peer, size_t most) {
  const std::lock_guard lock(mutex_);
  // As JSON, they would take several times the memory of the holdings.
  std::deque<std::pair<Key, Listing>> listings;
  const bool is_whole = peer.visit_pages({}, [&](const Json& item) {
    listings.push_back(catalogued(item));
    return listings.size() <= most;
  });
  for (; is_whole && !listings.empty(); listings.pop_front()) {
    take_listing(std::move(listings.front()));
  }
  return is_whole;
}

bool Survey::read_whole(PeerClient& peer, size_t most) {
  if (!read_listings(peer, most)) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  // They are written first and read last, so another sync's new listing is never seen without its note.
  read_notes(peer, [&](Key key, const Note& note) { holdings_.note(key, interpret_(note)); });
  run_number_ = read_saved_run_number(peer) + 1;
  for (const auto& [key, entry] : holdings_.all()) {
    run_number_ = std::max(run_number_, entry.note ? entry.note->last_run() + 1 : 0);
  }
  reads_on_demand_ = false;
  return true;
}

void Survey::read_near(Workers& workers, const std::set<Collection>& collections, size_t files) {
  PeerClient peer(workers.options());
  if (files >= kFewKeys && read_whole(peer, files * kListingsForAKey)) {
    return;
  }
  run_number_ = read_run_number(peer) + 1;
  std::vector<Key> keys = read_index(peer, kKeptOut);
  for (const Collection collection : collections) {
    std::ranges::copy(read_index(peer, collection), std::back_inserter(keys));
  }
  removed_ = peer.all_pages({{"removed", true}});
  for (const Json& items : {*removed_, peer.all_pages({{"withdrawn", true}})}) {
    for (const Json& item : items) {
      keys.push_back({name_of(item), id_of(item)});
    }
  }
  if (keys.size() >= kFewKeys + (2 * files) && read_whole(peer, keys.size() * kListingsForAKey)) {
    return;
  }
  reads_on_demand_ = true;
  workers.for_each(keys.size(), [&](BatchWorker& worker, size_t n) {
    read_name(worker.peer, keys[n].name);
    read_note(worker.peer, keys[n]);
  });
}

// What a record or this sync's own write has said stands.
void Survey::take_listing(std::pair<Key, Listing> item) {
  auto& [key, listing] = item;
  if (!holdings_.at(key).was_listed()) {
    listing.state = records_.contains(key.image) ? Listing::State::lost : listing.state;
    holdings_.put(key, std::move(listing));
    first_names_.insert(key.name);
    first_images_.insert(key.image);
  }
}

void Survey::read_name(PeerClient& peer, NameTag name) {
  if (const std::lock_guard lock(mutex_); !reads_on_demand_ || name == tag_of("") || names_read_.contains(name)) {
    return;
  }
  const Parameter tag("name_tag", search::to_hex(bytes_of(name)));
  const Json listings = peer.all_pages({tag});
  for (const Json& item : listings) {
    read_note(peer, {name, id_of(item)});
  }
  const std::lock_guard lock(mutex_);
  for (const Json& item : listings) {
    take_listing(catalogued(item));
  }
  names_read_.insert(name);
}

std::optional<Note> Survey::interpreted(const std::string& stored) const {
  const std::optional<Note> note = decode(stored);
  return note ? std::optional(interpret_(*note)) : std::nullopt;
}

std::optional<Note> Survey::current_note(PeerClient& peer, Key key) const {
  return interpreted(read_stored_note(peer, key));
}

void Survey::read_note_again(PeerClient& peer, Key key) {
  const std::optional<Note> note = current_note(peer, key);
  if (const std::lock_guard lock(mutex_); note) {
    holdings_.note(key, *note);
  } else if (holdings_.at(key).note) {
    holdings_.forget_note(key);
  }
}

void Survey::read_note(PeerClient& peer, Key key) {
  if (const std::lock_guard lock(mutex_); !reads_on_demand_ || notes_read_.contains(key)) {
    return;
  }
  const std::optional<Note> note = current_note(peer, key);
  const std::lock_guard lock(mutex_);
  if (notes_read_.insert(key).second && note && !holdings_.at(key).note) {
    holdings_.note(key, *note);
  }
}

void Survey::read_record(PeerClient& peer, ImageId image) {
  if (const std::lock_guard lock(mutex_); records_.contains(image)) {
    return;
  }
  const Json record = peer.own_record(image.text());
  for (const char* part : {"listings", "ended"}) {
    for (const Json& item : record.at(part)) {
      read_name(peer, name_of(item));
      read_note(peer, {name_of(item), image});
    }
  }
  if (const std::lock_guard lock(mutex_); !records_.contains(image)) {
    merge(image, record);
  }
}

void Survey::read_record_again(PeerClient& peer, ImageId image) {
  const Json record = peer.own_record(image.text());
  const std::lock_guard lock(mutex_);
  merge(image, record);
}

void Survey::confirm_note(PeerClient& peer, Key key) {
  const auto seems_replaced = [](const Entry& entry) {
    return entry.ending == Ending::replaced && !entry.note.value_or(Note()).announces_ending();
  };
  for (std::string before; seems_replaced(at(key)) && before != version_of(key);) {
    before = version_of(key);
    read_note_again(peer, key);
    read_record_again(peer, key.image);
  }
  // The catalogue, which is read before the note, did not have it.
  if (const Entry entry = at(key); entry.live && entry.live->state == Listing::State::unfinished) {
    read_note_again(peer, key);
  }
}

void Survey::read_if_unfinished(PeerClient& peer, Key key) {
  if (const std::lock_guard lock(mutex_); holdings_.at(key).live || records_.contains(key.image)) {
    return;
  }
  const Json listings = peer.own_record(key.image.text()).at("listings");
  if (std::any_of(listings.begin(), listings.end(), [&](const Json& item) { return name_of(item) == key.name; })) {
    read_record(peer, key.image);
  }
}

void Survey::read_unfinished(PeerClient& peer, Collection collection, NameTag name) {
  for (const Key key : read_index(peer, collection)) {
    if (key.name == name) {
      read_if_unfinished(peer, key);
    }
  }
}

bool Survey::save(PeerClient& peer, NoteBatch& notes) {
  if (const std::lock_guard lock(first_batch_); !is_run_number_saved_) {
    // A later run may have overtaken this one.
    notes.add_run_number(std::max(run_number_, read_saved_run_number(peer)));
    return is_run_number_saved_ = notes.save(peer);
  }
  return notes.save(peer);
}

bool Survey::save_unless_changed(PeerClient& peer, const std::map<Key, Note>& notes, const NoteBatch& beside) {
  NoteBatch batch = beside;
  for (const auto& [key, note] : notes) {
    batch.add(key, note, encode(at(key).note));
  }
  if (save(peer, batch)) {
    return true;
  }
  // The same note may be stored in other bytes.
  batch = beside;
  for (const auto& [key, note] : notes) {
    const std::string stored = read_stored_note(peer, key);
    if (interpreted(stored) != at(key).note && stored != encode(note)) {
      return false;
    }
    batch.add(key, note, stored);
  }
  return save(peer, batch);
}

void Survey::save_run_of(PeerClient& peer, Trouble trouble, Collection collection, uint64_t number) {
  NoteBatch notes;
  notes.add_run_of(trouble, collection, number);
  save(peer, notes);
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
    const Key key{name_of(item), image};
    holdings_.end(key, item.at("replaced") == true ? Ending::replaced : Ending::removed);
    versions_[key] = item.at("version");
    names.insert(key.name);
    is_removal_the_last_word &= versions_[key] == removal;
    if (item.value("thumbnail_withdrawn", false) && !was_shown_since(item, record)) {
      holdings_.mark_ended_withdrawn(key);
    }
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
  for (const Json& item :
       file.name.empty() ? Json::array() : peer.all_pages({{"name", file.name}, {"removed", true}})) {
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
  const Json removed = removed_ ? *removed_ : peer.all_pages({{"removed", true}});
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
