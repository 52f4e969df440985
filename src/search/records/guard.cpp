#include "search/records/guard.h"

#include <algorithm>
#include <map>

#include "search/records/catalogue_entry.h"
#include "search/records/dates.h"
#include "search/records/lost_names.h"
#include "search/records/outlived_removal.h"
#include "search/records/records.pb.h"
#include "search/records/statement.h"
#include "search/records/stored_record.h"
#include "search/records/tombstone_guard.h"

namespace mosaic::search {

namespace {

// With their tags and lengths.
constexpr size_t kMostInheritedBytes = kMaxTitleBytes + kMaxUrlBytes + kMaxRightsBytes + 16;

// A listing that asks to be stored, and the record that it would join.
struct Arrival {
  storage::DiskStore& store;
  StoredRecord record;
  layout::Slot slot;
  dht::Version version;
  wire::Statement statement;
};

const StoredListing* live_listing(const StoredRecord& record, layout::Slot slot) {
  const auto found = std::ranges::find(record.listings, slot, &StoredListing::slot);
  return found != record.listings.end() && found->live ? &*found : nullptr;
}

// Tells a writer which listing is live, if any.
Objection hand_over(storage::DiskStore& store, const StoredRecord& record, const StoredListing* stored) {
  const bool is_unused = record.has_unused_shared_thumbnail(store);
  if (stored == nullptr) {
    return {.kind = Objection::Kind::listing_differs, .thumbnail = {.frees_shared = is_unused}};
  }
  const auto shows_shared = [&](const StoredListing& listing) { return record.shows_shared_thumbnail(store, listing); };
  const bool is_shared = shows_shared(*stored);
  Objection objection{
      .kind = Objection::Kind::listing_differs,
      .listing = record.as_own(store, *stored),
      .thumbnail = {record.read_thumbnail(store, *stored), is_shared,
                    is_unused || (is_shared && std::ranges::count_if(record.listings, shows_shared) == 1)}};
  // Once an edit has a later era than a removal that the listing has outlived, nothing else would tell.
  const std::string name = stored->entry_name(record.id);
  if (const auto statement = statement_to_merge(store, {record.id.key, name, stored->version, stored->statement})) {
    objection.listing.published = published_rank_of(*statement, stored->version);
  }
  // A listing of 0.4.0 does not say why its picture has no thumbnail.
  objection.listing.label.thumbnail_withdrawn |=
      !stored->thumbnail && objection.thumbnail.bytes.empty() && record.summary && record.summary->keypoint_count > 0;
  return objection;
}

// Whether the arrival may take the stored listing's place without having seen it.
bool changes_nothing(const Arrival& arrival, const StoredListing& stored) {
  if (stored.encoded_label != arrival.statement.label() ||
      stored.thumbnail != layout::Tag{arrival.statement.thumbnail()}) {
    return false;
  }
  const bool is_of_its_line =
      arrival.statement.amends() == 0 || dht::Version{arrival.statement.origin()} == stored.origin;
  return arrival.version <= stored.version ||
         (is_of_its_line && !arrival.record.owes_tombstones(arrival.store, stored));
}

std::optional<Objection> object_to_amendment(const Arrival& arrival) {
  const dht::Version amends{arrival.statement.amends()};
  const StoredListing* stored = live_listing(arrival.record, arrival.slot);
  const bool fits =
      stored == nullptr ? amends == dht::Version::none : stored->version == amends || changes_nothing(arrival, *stored);
  // The arrival may overwrite the last sign of who sent it, and it would then pass for another publisher's.
  const bool leaves_thumbnail =
      !arrival.statement.frees_shared_thumbnail() && arrival.record.has_unused_shared_thumbnail(arrival.store);
  return fits && !leaves_thumbnail ? std::nullopt : std::optional(hand_over(arrival.store, arrival.record, stored));
}

std::optional<Objection> object_to_revival(const Arrival& arrival) {
  const StoredRecord& record = arrival.record;
  const wire::Statement& statement = arrival.statement;
  if (!statement.unless_removed() || live_listing(record, arrival.slot) != nullptr) {
    return std::nullopt;
  }
  const auto ended = std::ranges::find(record.listings, arrival.slot, &StoredListing::slot);
  std::optional<Rank> removed_at = rank_of_removal(arrival.store, record.id, arrival.slot.publisher);
  if (lost_listing_follows_removal(arrival.store, record.id, arrival.slot.publisher, arrival.slot.name)) {
    removed_at.reset();
  }
  if (ended != record.listings.end()) {
    // A rival replacement ends this very publish's intent, which is no removal that it could undo.
    const bool is_since_intent =
        statement.first_intent() != 0 && ended->version > dht::Version{statement.first_intent()};
    const std::optional<Rank> hidden = is_since_intent ? ended->beneath.last_ending : std::nullopt;
    if (hidden != Rank()) {
      removed_at = std::max(removed_at, std::optional(hidden.value_or(ended->rank)));
    }
  }
  const std::optional<Rank> ignored =
      statement.has_unless_removed_after() ? std::optional(parse_rank(statement.unless_removed_after())) : std::nullopt;
  return removed_at > ignored ? std::optional(Objection{.kind = Objection::Kind::removed}) : std::nullopt;
}

// A tombstone that was meant for one listing must end no other, even if that arrives later.
bool is_beneath_anothers_tombstone(const Arrival& arrival) {
  const auto ended = std::ranges::find(arrival.record.listings, arrival.slot, &StoredListing::slot);
  if (ended == arrival.record.listings.end() || ended->version <= arrival.version) {
    return false;
  }
  const std::optional<wire::Statement> tombstone = parse_statement(ended->statement);
  return tombstone && tombstone->has_only_after() && parse_rank(tombstone->only_after()).version != arrival.version;
}

bool carries_all(const StoredListing& stored, const std::string& packed_tombstones) {
  std::map<dht::Key, dht::Version> carried;
  const dht::Batch own = dht::Batch::parse(stored.replaces).value_or(dht::Batch());
  for (const dht::Entry& tombstone : own) {
    carried.emplace(tombstone.key, tombstone.version);
  }
  const dht::Batch wanted = dht::Batch::parse(packed_tombstones).value_or(dht::Batch());
  bool has_all = true;
  for (const dht::Entry& tombstone : wanted) {
    has_all &= carried[tombstone.key] >= tombstone.version;
  }
  return has_all;
}

// Its writer would go on to send tombstones that no live listing carries, so nobody could finish or disarm them.
bool would_strand_tombstones(const Arrival& arrival) {
  if (arrival.statement.replaces().empty()) {
    return false;
  }
  if (const StoredListing* stored = live_listing(arrival.record, arrival.slot)) {
    const bool is_winner = stored->turn.claim > dht::Version{arrival.statement.claim()};
    return stored->version > arrival.version && !is_winner && !carries_all(*stored, arrival.statement.replaces());
  }
  const ImageId id = arrival.record.id;
  return std::max(arrival.store.version_of(id.key, layout::slot_name(layout::kListingKind, id, arrival.slot)),
                  arrival.store.version_of(id.key, layout::tombstone_name(id, arrival.slot.publisher))) >
         arrival.version;
}

std::optional<Objection> object_to_sealed(const Arrival& arrival) {
  const ImageId id = arrival.record.id;
  const StoredListing* stored = live_listing(arrival.record, arrival.slot);
  bool sealed = is_beneath_anothers_tombstone(arrival) || would_strand_tombstones(arrival);
  arrival.store.scan_prefix(id.key, layout::slot_name(layout::kSealKind, id, arrival.slot), [&](const auto& seal) {
    sealed |= arrival.version < seal.version;
    return true;
  });
  const bool was_admitted = stored != nullptr && stored->version == arrival.version;
  return sealed && !was_admitted ? std::optional(Objection{.kind = Objection::Kind::sealed}) : std::nullopt;
}

// A removal of all the publisher's listings cannot take out of the catalogue one that was not stored yet.
std::optional<Objection> object_to_ended(const Arrival& arrival) {
  const ImageId id = arrival.record.id;
  const std::string name = layout::tombstone_name(id, arrival.slot.publisher);
  const std::optional<storage::StoredValue> tombstone = arrival.store.get(id.key, name);
  if (!tombstone || tombstone->version <= arrival.version || arrival.statement.known_to_be_ended() ||
      arrival.store.version_of(id.key, layout::slot_name(layout::kListingKind, id, arrival.slot)) >= arrival.version) {
    return std::nullopt;
  }
  Objection objection{.kind = Objection::Kind::ended};
  objection.tombstone.add({id.key, name, tombstone->version, tombstone->value});
  return objection;
}

// The more detailed geometry wins, and among equals the later. But what another's listing shows can only be completed.
std::optional<Objection> object_to_geometry(const Arrival& arrival) {
  const StoredRecord& record = arrival.record;
  if (!record.summary || arrival.statement.has_spared_from()) {
    return std::nullopt;
  }
  Body body = record.read_any_body(arrival.store);
  layout::Geometry stored{*record.summary, std::move(body.keypoints), std::move(body.insets)};
  stored.summary.keypoint_count = static_cast<uint16_t>(stored.keypoints.size());
  if (stored.tag() == layout::Tag{arrival.statement.geometry()}) {
    return std::nullopt;
  }
  const bool others_list_it = std::ranges::any_of(record.listings, [&](const StoredListing& other) {
    return other.live && other.slot.publisher != arrival.slot.publisher;
  });
  const uint32_t detail = arrival.statement.detail();
  const bool only_adds =
      detail > stored.detail() && (stored.detail() == 0 || layout::Tag{arrival.statement.completes()} == stored.tag());
  if (arrival.statement.keeps_geometry() || stored.detail() > detail || (others_list_it && !only_adds)) {
    return Objection{.kind = Objection::Kind::geometry_stays, .geometry = std::move(stored)};
  }
  if (arrival.version < record.body_version) {
    return Objection{.kind = Objection::Kind::geometry_overtaken};
  }
  return std::nullopt;
}

std::optional<Objection> object_to_shared_key(const Arrival& arrival) {
  const std::vector<StoredRecord> others = others_under_key(arrival.store, arrival.record.id);
  if (others.empty() || arrival.record.has_live_listing()) {
    return std::nullopt;
  }
  const bool listed = std::ranges::any_of(others, &StoredRecord::has_live_listing);
  return Objection{.kind = listed ? Objection::Kind::key_taken : Objection::Kind::key_not_free_yet};
}

std::optional<Objection> object_to_size(const Arrival& arrival) {
  size_t label_bytes = arrival.statement.label().size();
  // A replacement's first probe does not know yet what it will take over.
  if (arrival.version == dht::Version::none && arrival.statement.left_out() != 0) {
    label_bytes += kMostInheritedBytes;
  }
  size_t bytes = room_for("") + label_bytes;
  for (const StoredListing& other : arrival.record.listings) {
    if (other.live && other.slot.publisher == arrival.slot.publisher && other.slot != arrival.slot) {
      bytes += room_for(other.encoded_label);
    }
  }
  // A merge can leave a publisher with more than its room.
  const StoredListing* stored = live_listing(arrival.record, arrival.slot);
  const bool grows = stored == nullptr || stored->encoded_label.size() < label_bytes;
  if (bytes > kMaxListingBytesPerPublisher && grows) {
    return Objection{.kind = Objection::Kind::too_many_listings};
  }
  return std::nullopt;
}

std::optional<Objection> object_to_filing(storage::DiskStore& store, const dht::Entry& entry) {
  const std::optional<layout::ParsedName> name = layout::parse_name(entry);
  std::optional<index::Filing> stored = name ? read_filing(store, name->id) : std::nullopt;
  if (stored && stored->bytes() != entry.value) {
    return Objection{.kind = Objection::Kind::filing_stays, .filing = std::move(*stored)};
  }
  return std::nullopt;
}

// Edits and renames raise the versions by which a crowded image chooses whom to show. A lone publisher needs no mark,
// since any other will come later still.
std::optional<Objection> object_to_lost_seniority(const Arrival& probe) {
  const layout::Tag publisher = probe.slot.publisher;
  const ImageId id = probe.record.id;
  dht::Version since = dht::Version::final;
  bool has_others = false;
  for (const StoredListing& listing : probe.record.listings) {
    has_others |= listing.slot.publisher != publisher;
    if (listing.live && listing.slot.publisher == publisher) {
      since = std::min(since, listing.origin);
    }
  }
  const bool is_marked =
      probe.statement.origin() != 0 || probe.store.version_of(id.key, layout::seniority_name(id, publisher));
  if (is_marked || !has_others || since == dht::Version::final) {
    return std::nullopt;
  }
  return Objection{.kind = Objection::Kind::loses_seniority, .listing = {.origin = since}};
}

std::optional<Objection> object_to_probe(storage::DiskStore& store, const dht::Entry& entry) {
  const std::optional<layout::ParsedName> name = layout::parse_name(entry);
  if (!name || !name->name) {
    return std::nullopt;
  }
  const Arrival arrival{.store = store,
                        .record = StoredRecord::read_for(store, name->id, {*name->publisher}),
                        .slot = {*name->publisher, *name->name},
                        .statement = parse_statement(entry.value).value_or(wire::Statement())};
  const StoredListing* stored = live_listing(arrival.record, arrival.slot);
  if (dht::Version{arrival.statement.amends()} != (stored != nullptr ? stored->version : dht::Version::none)) {
    return hand_over(store, arrival.record, stored);
  }
  for (const auto check : {object_to_shared_key, object_to_size}) {
    if (std::optional<Objection> objection = check(arrival)) {
      return objection;
    }
  }
  return object_to_lost_seniority(arrival);
}

// Holders may get writes in any order, so only the first can tell that the seal's writer has missed none.
std::optional<Objection> object_to_seal(storage::DiskStore& store, const dht::Entry& entry) {
  const auto seal = layout::Seal::parse(entry);
  const StoredRecord record = StoredRecord::read_for(store, seal.id, {seal.slot.publisher});
  const StoredListing* stored = live_listing(record, seal.slot);
  const bool missed = stored != nullptr && stored->version != seal.read && stored->version < entry.version;
  return missed ? std::optional(hand_over(store, record, stored)) : std::nullopt;
}

// A merge gives old statements new versions. One that has overtaken this write is no rival of it, and must not end it.
bool is_overtaken_by_merge(storage::DiskStore& store, const dht::Entry& entry, Rank rank) {
  const layout::ParsedName name = *layout::parse_name(entry);
  bool is_overtaken = false;
  store.scan_prefix(entry.key, layout::tombstone_name(name.id, *name.publisher), [&](const dht::Entry& other) {
    const bool is_related = other.name.starts_with(entry.name) || entry.name.starts_with(other.name);
    const auto statement = is_related && other.version > entry.version ? parse_statement(other.value) : std::nullopt;
    is_overtaken = statement && statement->signed_version() != 0 && rank_of(*statement, other.version) < rank;
    return !is_overtaken;
  });
  return is_overtaken;
}

// An overtaken statement is never live here, but it can be for a while at another holder or in the catalogue. A backup
// that catches it there must not reverse the two.
std::optional<Objection> object_to_overtaken(storage::DiskStore& store, const dht::Entry& entry, Rank rank) {
  std::optional<storage::StoredValue> later = store.get(entry.key, entry.name);
  if (later && later->value.empty()) {
    const layout::ParsedName name = *layout::parse_name(entry);
    later = store.get(entry.key, layout::tombstone_name(name.id, *name.publisher));
  }
  Stamp lowest = rank.stamp;
  const auto note = [&](dht::Version version, std::string_view value) {
    if (const auto statement = version > entry.version ? parse_statement(value) : std::nullopt) {
      lowest = std::min(lowest, Stamp{statement->stamp()});
    }
  };
  if (later) {
    note(later->version, later->value);
  }
  if (!layout::parse_name(entry)->name) {
    store.scan_prefix(entry.key, entry.name, [&](const dht::Entry& named) {
      if (named.version > entry.version && is_tombstone(named)) {
        note(named.version, named.value);
      }
      return true;
    });
  }
  return lowest < rank.stamp ? std::optional(Objection{.kind = Objection::Kind::stamp_too_high, .stamp = lowest})
                             : std::nullopt;
}

// A carried tombstone cannot be signed lower. So it waits until every holder and the catalogue have the listing that
// has overtaken it, and then lies nowhere.
std::optional<Objection> object_to_carried(storage::DiskStore& store, const dht::Entry& entry, Rank rank) {
  const layout::ParsedName name = *layout::parse_name(entry);
  const StoredRecord record = StoredRecord::read_for(store, name.id, {*name.publisher});
  const StoredListing* live = name.name ? live_listing(record, {*name.publisher, *name.name}) : nullptr;
  const bool will_be_done = live != nullptr && !record.is_done(store, *live) && record.read_body(store);
  return will_be_done ? object_to_overtaken(store, entry, rank) : std::nullopt;
}

// A statement must outrank each of a lower version that it can end or follow, or a merge would put that back.
std::optional<Objection> object_to_stamp(storage::DiskStore& store, const dht::Entry& entry, Rank rank) {
  const layout::ParsedName name = *layout::parse_name(entry);
  const std::string wide = layout::tombstone_name(name.id, *name.publisher);
  Rank highest;
  const auto note = [&](const dht::Entry& related) {
    const std::optional<wire::Statement> statement = parse_statement(related.value);
    if (statement && related.version <= entry.version) {
      highest = std::max(highest, rank_of(*statement, related.version));
    }
    return true;
  };
  store.scan_prefix(entry.key, entry.name, note);
  if (const std::optional<storage::StoredValue> tombstone = store.get(entry.key, wide)) {
    note({entry.key, wide, tombstone->version, tombstone->value});
  }
  return highest > rank ? std::optional(Objection{.kind = Objection::Kind::stamp_too_low, .stamp = highest.stamp})
                        : std::nullopt;
}

// As with the whole statement, no part may rank below what it follows, or a merge would put that back.
std::optional<Objection> object_to_part_stamps(const Arrival& arrival, bool is_fresh) {
  const StoredRecord& record = arrival.record;
  PartStamps least{};
  if (const auto stored = std::ranges::find(record.listings, arrival.slot, &StoredListing::slot);
      stored != record.listings.end()) {
    if (stored->version < arrival.version) {
      least = stored->live ? stored->part_stamps : all_parts_at(stored->rank.stamp);
    }
  } else if (const std::optional<Rank> removal = rank_of_removal(arrival.store, record.id, arrival.slot.publisher);
             removal && !arrival.statement.known_to_be_ended()) {
    least = all_parts_at(removal->stamp);
  }
  // One that gives every part must still hear of the removal, or a withdrawal from before that would outrank it.
  const bool misses_a_removal = is_fresh && arrival.statement.amends() == 0 &&
                                Stamp{arrival.statement.withdrawal_stamp()} < least.at(kThumbnailPart) &&
                                live_listing(record, arrival.slot) == nullptr;
  if (const PartStamps own = part_stamps_of(arrival.statement);
      arrival.statement.part_ages().empty() || (latest_of(own, least) == own && !misses_a_removal)) {
    return std::nullopt;
  }
  return Objection{
      .kind = Objection::Kind::stamp_too_low, .listing = {.part_stamps = least}, .stamp = std::ranges::max(least)};
}

// `is_fresh` says that its writer is there to meet an objection.
std::optional<Objection> object_to_listing(storage::DiskStore& store, const dht::Entry& entry,
                                           const wire::Statement& listing, bool is_fresh, const Clock& clock) {
  const layout::ParsedName name = *layout::parse_name(entry);
  std::optional<Objection> misdated = is_fresh ? object_to_date(store, entry, date_of(listing), clock) : std::nullopt;
  // Each further name meets this once, and should not have all the others read for that.
  if (misdated && !store.version_of(entry.key, entry.name)) {
    return misdated;
  }
  const Arrival arrival{.store = store,
                        .record = StoredRecord::read_beside(store, name.id, {*name.publisher, *name.name}),
                        .slot = {*name.publisher, *name.name},
                        .version = entry.version,
                        .statement = listing};
  if (entry.version < arrival.record.fence) {
    return Objection{.kind = Objection::Kind::below_fence};
  }
  if (is_fresh) {
    for (const auto check : {object_to_shared_key, object_to_revival, object_to_sealed, object_to_amendment,
                             object_to_geometry, object_to_ended}) {
      if (std::optional<Objection> objection = check(arrival)) {
        return objection;
      }
    }
  }
  std::optional<Objection> objection = misdated ? std::move(misdated) : object_to_size(arrival);
  return !objection && (is_fresh || listing.signed_version() != 0) ? object_to_part_stamps(arrival, is_fresh)
                                                                   : objection;
}

// An empty entry only deletes the text of a listing that the fence has ended.
bool deletes_dead_text(storage::DiskStore& store, const dht::Entry& entry) {
  const std::optional<layout::ParsedName> name = layout::parse_name(entry);
  return name && name->name && entry.value.empty() &&
         entry.version <= store.version_of(entry.key, layout::part_name(layout::kFenceKind, name->id));
}

bool asks_for_restored_texts(storage::DiskStore& store, const dht::Entry& entry) {
  if (!entry.name.starts_with(layout::kIntentKind) || entry.version != kAskingVersion) {
    return false;
  }
  const std::optional<dht::Version> listed = store.version_of(entry.key, layout::catalogue_name_of_intent(entry.name));
  return listed > kAskingVersion && is_without_record(*listed);
}

}  // namespace

std::optional<Objection> object_to(storage::DiskStore& store, const dht::Entry& entry, std::optional<dht::Epoch> epoch,
                                   const Clock& clock) {
  if (entry.name.starts_with(layout::kFilingKind) && dht::epoch_of(entry.version) == epoch) {
    return object_to_filing(store, entry);
  }
  if (entry.name.starts_with(layout::kProbeKind)) {
    return object_to_probe(store, entry);
  }
  if (asks_for_restored_texts(store, entry)) {
    return Objection{.kind = Objection::Kind::listing_differs};
  }
  if (entry.name.starts_with(layout::kSealKind)) {
    return object_to_seal(store, entry);
  }
  if (!entry.name.starts_with(layout::kListingKind) || deletes_dead_text(store, entry)) {
    return std::nullopt;
  }
  const std::optional<wire::Statement> statement = genuine_statement(entry);
  if (!statement) {
    return Objection{.kind = Objection::Kind::bad_signature};
  }
  const Rank rank = rank_of(*statement, entry.version);
  const bool was_merged = statement->signed_version() != 0;
  bool is_fresh = dht::epoch_of(entry.version) == epoch && !was_merged;
  if (is_fresh && !counts_as_replaced(rank) && is_overtaken_by_merge(store, entry, rank)) {
    // After either, the writer takes a new version.
    return Objection{.kind = statement->removed() ? Objection::Kind::stamp_too_low : Objection::Kind::below_fence};
  }
  std::optional<Objection> objection;
  if (!statement->removed()) {
    objection = object_to_listing(store, entry, *statement, is_fresh, clock);
  } else if (store.version_of(entry.key, entry.name) == entry.version) {
    return std::nullopt;
  } else {
    // One that a listing carries was signed once, and whoever sends it could not meet an objection.
    const bool was_carried = counts_as_replaced(rank) && !statement->has_only_after();
    is_fresh = statement->claim() != 0 || (is_fresh && !was_carried);
    if (was_carried && !is_fresh && !was_merged) {
      return object_to_carried(store, entry, rank);
    }
    objection = is_fresh ? object_to_tombstone(store, entry, *statement) : std::nullopt;
  }
  if (!objection && is_fresh) {
    objection = object_to_overtaken(store, entry, rank);
  }
  return !objection && (is_fresh || was_merged) ? object_to_stamp(store, entry, rank) : objection;
}

}  // namespace mosaic::search
