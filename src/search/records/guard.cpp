#include "search/records/guard.h"

#include <algorithm>

#include "search/records/records.pb.h"
#include "search/records/statement.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

// What a listing adds to an answer besides its label.
constexpr size_t kListingOverheadBytes = sizeof(PublisherId) + 16;

// A listing that asks to be stored, and the record that it would join.
struct Arrival {
  storage::DiskStore& store;
  StoredRecord record;
  layout::Slot slot;
  dht::Version version;
  wire::Statement statement;
};

std::optional<Objection> object_to_amendment(const Arrival& arrival) {
  const StoredRecord& record = arrival.record;
  const dht::Version amends{arrival.statement.amends()};
  const auto stored = std::ranges::find(record.listings, arrival.slot, &StoredListing::slot);
  if (stored == record.listings.end() || !stored->live) {
    return amends == dht::Version::none ? std::nullopt
                                        : std::optional(Objection{.kind = Objection::Kind::listing_differs});
  }
  const bool changes_nothing = stored->encoded_label == arrival.statement.label() &&
                               stored->thumbnail == layout::Tag{arrival.statement.thumbnail()};
  if (stored->version == amends || changes_nothing) {
    return std::nullopt;
  }
  const auto shows_shared = [&](const StoredListing& listing) {
    return record.shows_shared_thumbnail(arrival.store, listing);
  };
  Objection objection{
      .kind = Objection::Kind::listing_differs,
      .version = stored->version,
      .label = layout::parse_label(stored->encoded_label).value_or(Label()),
      .thumbnail = record.read_thumbnail(arrival.store, *stored),
      .frees_shared_thumbnail = shows_shared(*stored) && std::ranges::count_if(record.listings, shows_shared) == 1};
  // A listing of 0.4.0 does not say why its picture has no thumbnail.
  objection.label.thumbnail_withdrawn |=
      !stored->thumbnail && objection.thumbnail.empty() && record.summary && record.summary->keypoint_count > 0;
  return objection;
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
  if (stored.detail() > detail || (stored.detail() == detail && others_list_it)) {
    return Objection{.kind = Objection::Kind::geometry_stays, .geometry = std::move(stored)};
  }
  if (arrival.version < record.body_version) {
    return Objection{.kind = Objection::Kind::geometry_overtaken};
  }
  return std::nullopt;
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
                      .label = layout::parse_label(encoded.label()).value_or(Label()),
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
  encoded.set_thumbnail(thumbnail);
  encoded.set_frees_shared_thumbnail(frees_shared_thumbnail);
  return encoded.SerializeAsString();
}

std::optional<Objection> object_to(storage::DiskStore& store, const dht::Entry& entry,
                                   std::optional<dht::Epoch> epoch) {
  if (entry.name.starts_with(layout::kFilingKind) && dht::epoch_of(entry.version) == epoch) {
    return object_to_filing(store, entry);
  }
  if (!entry.name.starts_with(layout::kListingKind) || deletes_dead_text(store, entry)) {
    return std::nullopt;
  }
  std::optional<wire::Statement> statement = genuine_statement(entry);
  if (!statement) {
    return Objection{.kind = Objection::Kind::bad_signature};
  }
  if (statement->removed()) {
    return std::nullopt;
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
    for (const auto check : {object_to_amendment, object_to_geometry}) {
      if (std::optional<Objection> objection = check(arrival)) {
        return objection;
      }
    }
  }
  return object_to_size(arrival);
}

}  // namespace mosaic::search
