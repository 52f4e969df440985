#include "search/records/guard.h"

#include <algorithm>

#include "search/records/records.pb.h"
#include "search/records/statement.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

// What a listing adds to an answer besides its label.
constexpr size_t kListingOverheadBytes = sizeof(PublisherId) + 16;

// Only `just_after` gives an odd version.
bool is_replacements(dht::Version tombstone) { return static_cast<uint64_t>(tombstone) % 2 == 1; }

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
    return {.kind = Objection::Kind::listing_differs, .frees_shared_thumbnail = is_unused};
  }
  const auto shows_shared = [&](const StoredListing& listing) { return record.shows_shared_thumbnail(store, listing); };
  Objection objection{
      .kind = Objection::Kind::listing_differs,
      .version = stored->version,
      .origin = stored->origin,
      .label = layout::parse_label(stored->encoded_label).value_or(Label()),
      .replaces = dht::Batch::parse(stored->replaces).value_or(dht::Batch()),
      .inherited = stored->inherited,
      .never_given = stored->never_given,
      .edits = stored->edits,
      .done = record.is_done(store, *stored),
      .thumbnail = record.read_thumbnail(store, *stored),
      .frees_shared_thumbnail =
          is_unused || (shows_shared(*stored) && std::ranges::count_if(record.listings, shows_shared) == 1)};
  // A listing of 0.4.0 does not say why its picture has no thumbnail.
  objection.label.thumbnail_withdrawn |=
      !stored->thumbnail && objection.thumbnail.empty() && record.summary && record.summary->keypoint_count > 0;
  return objection;
}

// Whether the arrival may take the stored listing's place without having seen it.
bool changes_nothing(const Arrival& arrival, const StoredListing& stored) {
  if (stored.encoded_label != arrival.statement.label() ||
      stored.thumbnail != layout::Tag{arrival.statement.thumbnail()}) {
    return false;
  }
  const bool owes_tombstones = !stored.replaces.empty() && !arrival.record.is_done(arrival.store, stored);
  // Its age decides whose thumbnail the image shows.
  const bool has_rank =
      stored.thumbnail != layout::tag_of("") && std::ranges::any_of(arrival.record.listings, [&](const auto& other) {
        return other.live && other.origin > stored.origin && other.thumbnail != layout::tag_of("") &&
               other.thumbnail != stored.thumbnail;
      });
  return arrival.version <= stored.version || (arrival.statement.amends() == 0 && !owes_tombstones && !has_rank);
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
  if (arrival.statement.unless_removed() && live_listing(record, arrival.slot) == nullptr &&
      (std::ranges::count(record.listings, arrival.slot, &StoredListing::slot) > 0 ||
       arrival.store.version_of(record.id.key, layout::tombstone_name(record.id, arrival.slot.publisher)))) {
    return Objection{.kind = Objection::Kind::removed};
  }
  return std::nullopt;
}

std::optional<Objection> object_to_sealed(const Arrival& arrival) {
  const ImageId id = arrival.record.id;
  const StoredListing* stored = live_listing(arrival.record, arrival.slot);
  bool sealed = false;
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
  const std::optional<dht::Version> tombstone =
      arrival.store.version_of(id.key, layout::tombstone_name(id, arrival.slot.publisher));
  if (tombstone > arrival.version && !arrival.statement.known_to_be_ended() &&
      arrival.store.version_of(id.key, layout::slot_name(layout::kListingKind, id, arrival.slot)) < arrival.version) {
    return Objection{.kind = Objection::Kind::ended, .version = *tombstone};
  }
  return std::nullopt;
}

// The more detailed geometry wins. Among equals a publisher may correct its own, but not what another's listing shows.
std::optional<Objection> object_to_geometry(const Arrival& arrival) {
  const StoredRecord& record = arrival.record;
  if (!record.summary) {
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
  if (arrival.statement.keeps_geometry() || stored.detail() > detail || (stored.detail() == detail && others_list_it)) {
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
  size_t bytes = arrival.statement.label().size() + kListingOverheadBytes;
  for (const StoredListing& other : arrival.record.listings) {
    if (other.live && other.slot != arrival.slot) {
      bytes += other.encoded_label.size() + kListingOverheadBytes;
    }
  }
  if (bytes > kMaxListingBytesPerImage) {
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

std::optional<Objection> object_to_probe(storage::DiskStore& store, const dht::Entry& entry) {
  const std::optional<layout::ParsedName> name = layout::parse_name(entry);
  if (!name || !name->name) {
    return std::nullopt;
  }
  Arrival arrival{
      .store = store, .record = StoredRecord::read(store, name->id), .slot = {*name->publisher, *name->name}};
  arrival.statement.set_label(std::string(entry.value));
  const std::optional<Objection> objection = object_to_shared_key(arrival);
  return objection ? objection : object_to_size(arrival);
}

// Holders may get writes in any order, so only the first can tell that the seal's writer has missed none.
std::optional<Objection> object_to_seal(storage::DiskStore& store, const dht::Entry& entry) {
  const auto seal = layout::Seal::parse(entry);
  const StoredRecord record = StoredRecord::read(store, seal.id);
  const StoredListing* stored = live_listing(record, seal.slot);
  const bool missed = stored != nullptr && stored->version != seal.read && stored->version < entry.version;
  return missed ? std::optional(hand_over(store, record, stored)) : std::nullopt;
}

// A later listing counts as published after the removal, unless it could not have been: it carries on an earlier one,
// or was not to follow a removal.
std::optional<Objection> object_to_removal(storage::DiskStore& store, const dht::Entry& entry) {
  const layout::ParsedName name = *layout::parse_name(entry);
  if (store.version_of(entry.key, entry.name) == entry.version) {
    return std::nullopt;
  }
  const bool misses_edit = std::ranges::any_of(StoredRecord::read(store, name.id).listings, [&](const auto& listing) {
    return listing.live && listing.slot.publisher == name.publisher && (!name.name || listing.slot.name == name.name) &&
           listing.version > entry.version && (listing.origin < entry.version || listing.unless_removed);
  });
  return misses_edit ? std::optional(Objection{.kind = Objection::Kind::edited_since}) : std::nullopt;
}

// An empty entry only deletes the text of a listing that the fence has ended.
bool deletes_dead_text(storage::DiskStore& store, const dht::Entry& entry) {
  const std::optional<layout::ParsedName> name = layout::parse_name(entry);
  return name && name->name && entry.value.empty() &&
         entry.version <= store.version_of(entry.key, layout::part_name(layout::kFenceKind, name->id));
}

}  // namespace

Objection Objection::parse(std::string_view reason) {
  wire::Objection encoded;
  if (!encoded.ParseFromArray(reason.data(), static_cast<int>(reason.size()))) {
    return {};
  }
  Objection objection{.kind = static_cast<Kind>(encoded.kind()),
                      .filing = index::Filing::parse(encoded.filing()).value_or(index::Filing()),
                      .geometry = {.summary = ByteReader(encoded.summary()).read<layout::Summary>()},
                      .version = dht::Version{encoded.version()},
                      .origin = dht::Version{encoded.origin()},
                      .label = layout::parse_label(encoded.label()).value_or(Label()),
                      .replaces = dht::Batch::parse(encoded.replaces()).value_or(dht::Batch()),
                      .inherited = encoded.inherited(),
                      .never_given = encoded.never_given(),
                      .edits = parse_edits(encoded.edited_at()),
                      .done = encoded.done(),
                      .thumbnail = encoded.thumbnail(),
                      .frees_shared_thumbnail = encoded.frees_shared_thumbnail()};
  for (ByteReader reader(encoded.keypoints()); !reader.done();) {
    objection.geometry.keypoints.push_back(reader.read<vision::Keypoint>());
  }
  for (ByteReader reader(encoded.insets()); !reader.done();) {
    objection.geometry.insets.push_back(reader.read<vision::Inset>());
  }
  return objection;
}

std::string Objection::reason() const {
  wire::Objection encoded;
  encoded.set_kind(static_cast<uint8_t>(kind));
  encoded.set_filing(filing.bytes());
  encoded.set_summary(std::string(bytes_of(geometry.summary)));
  encoded.set_keypoints(std::string(bytes_of_all(std::span(geometry.keypoints))));
  encoded.set_insets(std::string(bytes_of_all(std::span(geometry.insets))));
  encoded.set_version(static_cast<uint64_t>(version));
  encoded.set_label(layout::encode_label(label));
  encoded.set_origin(static_cast<uint64_t>(origin));
  encoded.set_replaces(replaces.bytes());
  encoded.set_inherited(static_cast<uint32_t>(inherited.to_ulong()));
  encoded.set_never_given(static_cast<uint32_t>(never_given.to_ulong()));
  *encoded.mutable_edited_at() = encode_edits(edits);
  encoded.set_done(done);
  encoded.set_thumbnail(thumbnail);
  encoded.set_frees_shared_thumbnail(frees_shared_thumbnail);
  return encoded.SerializeAsString();
}

std::optional<Objection> object_to(storage::DiskStore& store, const dht::Entry& entry,
                                   std::optional<dht::Epoch> epoch) {
  if (entry.name.starts_with(layout::kFilingKind) && dht::epoch_of(entry.version) == epoch) {
    return object_to_filing(store, entry);
  }
  if (entry.name.starts_with(layout::kProbeKind)) {
    return object_to_probe(store, entry);
  }
  if (entry.name.starts_with(layout::kSealKind)) {
    return object_to_seal(store, entry);
  }
  if (!entry.name.starts_with(layout::kListingKind) || deletes_dead_text(store, entry)) {
    return std::nullopt;
  }
  std::optional<wire::Statement> statement = genuine_statement(entry);
  if (!statement) {
    return Objection{.kind = Objection::Kind::bad_signature};
  }
  if (statement->removed()) {
    // A replacement's tombstone is signed once, and whoever sends it could not meet an objection.
    const bool can_be_renewed = dht::epoch_of(entry.version) == epoch && !is_replacements(entry.version);
    return can_be_renewed ? object_to_removal(store, entry) : std::nullopt;
  }
  const layout::ParsedName name = *layout::parse_name(entry);
  const Arrival arrival{.store = store,
                        .record = StoredRecord::read(store, name.id),
                        .slot = {*name.publisher, *name.name},
                        .version = entry.version,
                        .statement = std::move(*statement)};
  if (entry.version < arrival.record.fence) {
    return Objection{.kind = Objection::Kind::below_fence};
  }
  if (dht::epoch_of(entry.version) == epoch) {
    for (const auto check : {object_to_shared_key, object_to_revival, object_to_sealed, object_to_amendment,
                             object_to_geometry, object_to_ended}) {
      if (std::optional<Objection> objection = check(arrival)) {
        return objection;
      }
    }
  }
  return object_to_size(arrival);
}

}  // namespace mosaic::search
