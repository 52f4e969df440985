#include "search/records/guard.h"

#include "search/records/statement.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

// What a listing adds to an answer besides its label.
constexpr size_t kListingOverheadBytes = sizeof(PublisherId) + 16;

std::optional<Objection> object_to_statement(storage::DiskStore& store, const dht::Entry& entry) {
  if (!is_genuine_statement(entry)) {
    return Objection{.kind = Objection::Kind::bad_signature};
  }
  if (is_tombstone(entry)) {
    return std::nullopt;
  }
  const layout::ParsedName name = *layout::parse_name(entry);
  const StoredRecord record = StoredRecord::read(store, name.id);
  if (entry.version < record.fence) {
    return Objection{.kind = Objection::Kind::below_fence};
  }
  size_t bytes = entry.value.size();
  for (const StoredListing& other : record.listings) {
    if (other.live && (other.slot.publisher != name.publisher || other.slot.name != name.name)) {
      bytes += other.encoded_label.size() + kListingOverheadBytes;
    }
  }
  if (bytes > kMaxListingBytesPerImage) {
    return Objection{.kind = Objection::Kind::too_many_listings};
  }
  return std::nullopt;
}

std::optional<Objection> object_to_summary(storage::DiskStore& store, const dht::Entry& entry) {
  const std::optional<layout::ParsedName> name = layout::parse_name(entry);
  const std::optional<layout::Summary> summary = layout::Summary::parse(entry.value);
  if (!name || !summary || summary->keypoint_count > 0) {
    return std::nullopt;
  }
  const StoredRecord record = StoredRecord::read(store, name->id);
  if (!record.summary || record.summary->keypoint_count == 0) {
    return std::nullopt;
  }
  std::optional<Body> body = record.read_body(store);
  if (!body) {
    return std::nullopt;
  }
  return Objection{Objection::Kind::has_keypoints, *record.summary, std::move(body->keypoints)};
}

}  // namespace

Objection Objection::parse(std::string_view reason) {
  ByteReader reader(reason);
  Objection objection{.kind = reader.read<Kind>(), .summary = reader.read<layout::Summary>()};
  while (!reader.done()) {
    objection.keypoints.push_back(reader.read<vision::Keypoint>());
  }
  return objection;
}

std::string Objection::reason() const {
  return std::string(bytes_of(kind)).append(bytes_of(summary)).append(bytes_of_all(std::span(keypoints)));
}

std::optional<Objection> object_to(storage::DiskStore& store, const dht::Entry& entry) {
  if (entry.name.starts_with(layout::kListingKind)) {
    return object_to_statement(store, entry);
  }
  if (entry.name.starts_with(layout::kSummaryKind)) {
    return object_to_summary(store, entry);
  }
  return std::nullopt;
}

}  // namespace mosaic::search
