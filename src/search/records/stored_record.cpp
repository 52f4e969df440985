#include "search/records/stored_record.h"

#include <algorithm>

#include "search/records/records.pb.h"
#include "search/records/statement.h"

namespace mosaic::search {

namespace {

StoredListing judge(const dht::Entry& entry, layout::Slot slot, dht::Version tombstone, dht::Version fence) {
  wire::Statement statement;
  const bool has_text = !entry.value.empty() &&
                        statement.ParseFromArray(entry.value.data(), static_cast<int>(entry.value.size())) &&
                        !statement.removed();
  StoredListing listing{.slot = slot, .version = entry.version, .has_text = has_text};
  if (!has_text) {
    return listing;
  }
  if (entry.version < tombstone) {
    listing.version = tombstone;
  } else if (entry.version < fence) {
    listing.version = fence;
  } else {
    listing.live = true;
    listing.publisher = std::move(*statement.mutable_publisher());
    listing.encoded_label = shown_label(statement);
    listing.replaces = std::move(*statement.mutable_replaces());
    listing.inherited = statement.inherited();
    listing.never_given = statement.never_given();
    listing.origin = statement.origin() != 0 ? dht::Version{statement.origin()} : entry.version;
    listing.unless_removed = statement.unless_removed();
    listing.edits = parse_edits(statement.edited_at());
    listing.turn = {dht::Version{statement.claim()}, statement.left_out(), statement.brought_thumbnail(),
                    statement.brought_detail()};
    if (statement.withdrawn_by_merge()) {
      listing.thumbnail = layout::tag_of("");
    } else if (statement.has_thumbnail()) {
      listing.thumbnail = layout::Tag{statement.thumbnail()};
    }
  }
  return listing;
}

}  // namespace

void StoredListing::add_to_catalogue(dht::Batch& batch, ImageId id) const {
  layout::add_catalogue_entry(batch, id, slot, version,
                              live ? std::optional<std::string_view>(encoded_label) : std::nullopt);
}

StoredRecord StoredRecord::read(storage::DiskStore& store, ImageId id) {
  StoredRecord record{.id = id};
  record.fence = store.version_of(id.key, layout::part_name(layout::kFenceKind, id)).value_or(dht::Version::none);
  if (const auto summary = store.get(id.key, layout::part_name(layout::kSummaryKind, id))) {
    record.summary = layout::Summary::parse(summary->value);
    record.body_version = summary->version;
  }

  std::optional<layout::Tag> last_remover;
  dht::Version last_tombstone{};
  store.scan_prefix(id.key, layout::part_name(layout::kListingKind, id), [&](const dht::Entry& entry) {
    const std::optional<layout::ParsedName> name = layout::parse_name(entry);
    if (name && name->name) {
      const dht::Version tombstone = name->publisher == last_remover ? last_tombstone : dht::Version::none;
      record.listings.push_back(judge(entry, {*name->publisher, *name->name}, tombstone, record.fence));
    } else if (name) {
      last_remover = name->publisher;
      last_tombstone = entry.version;
      record.removed_at = std::max(record.removed_at, entry.version);
    }
    return true;
  });
  return record;
}

bool StoredRecord::has_live_listing() const { return std::ranges::any_of(listings, &StoredListing::live); }

bool StoredRecord::is_done(storage::DiskStore& store, const StoredListing& listing) const {
  return store.version_of(id.key, layout::slot_name(layout::kDoneKind, id, listing.slot)) >= listing.version;
}

std::vector<StoredListing> StoredRecord::unsettled_listings(storage::DiskStore& store) const {
  std::vector<StoredListing> unsettled;
  std::ranges::copy_if(listings, std::back_inserter(unsettled),
                       [&](const StoredListing& listing) { return !is_done(store, listing); });
  return unsettled;
}

std::optional<StoredBody> StoredRecord::read_body(storage::DiskStore& store) const {
  const std::optional<storage::StoredValue> stored = store.get(id.key, layout::part_name(layout::kBodyKind, id));
  if (!summary || !stored || stored->version < fence) {
    return std::nullopt;
  }
  // Its length tells whether it has keypoints.
  const uint16_t count = summary->descriptor_count;
  std::optional<Body> body = layout::parse_body(stored->value, {.descriptor_count = count, .keypoint_count = count});
  return body ? std::optional(StoredBody{stored->version, std::move(*body)}) : std::nullopt;
}

Body StoredRecord::read_any_body(storage::DiskStore& store) const {
  const std::optional<storage::StoredValue> body = store.get(id.key, layout::part_name(layout::kBodyKind, id));
  return summary && body ? layout::parse_body(body->value, *summary).value_or(Body()) : Body();
}

std::string StoredRecord::read_thumbnail(storage::DiskStore& store, const StoredListing& listing) const {
  const bool shared = shows_shared_thumbnail(store, listing);
  std::optional<storage::StoredValue> stored =
      store.get(id.key, shared ? layout::part_name(layout::kSharedThumbnailKind, id)
                               : layout::slot_name(layout::kThumbnailKind, id, listing.slot));
  // A torn write can leave a listing beside the thumbnail that it withdrew.
  return stored && (shared || layout::tag_of(stored->value) == listing.thumbnail) ? std::move(stored->value) : "";
}

bool StoredRecord::shows_shared_thumbnail(storage::DiskStore& store, const StoredListing& listing) const {
  if (!listing.live || listing.thumbnail) {
    return false;
  }
  const std::optional<dht::Version> sent =
      store.version_of(id.key, layout::part_name(layout::kSharedThumbnailKind, id));
  if (!sent || *sent <= fence) {
    return false;
  }
  // It has the version of the listing that brought it, unless that has ended or was published again without one.
  const auto is_ours = [&](const StoredListing& other) { return other.slot.publisher == listing.slot.publisher; };
  const auto sender = std::ranges::find(listings, *sent, &StoredListing::version);
  return sender != listings.end()
             ? is_ours(*sender)
             : std::ranges::all_of(listings, [&](const auto& other) { return is_ours(other) || other.thumbnail; }) &&
                   std::ranges::any_of(listings,
                                       [&](const auto& other) { return is_ours(other) && other.version > *sent; });
}

bool StoredRecord::has_unused_shared_thumbnail(storage::DiskStore& store) const {
  const std::optional<storage::StoredValue> stored =
      store.get(id.key, layout::part_name(layout::kSharedThumbnailKind, id));
  return stored && !stored->value.empty() &&
         std::ranges::none_of(listings, [&](const StoredListing& any) { return shows_shared_thumbnail(store, any); });
}

bool is_still_live(storage::DiskStore& store, ImageId id, const StoredListing& listing) {
  const auto version_of = [&](const std::string& name) { return store.version_of(id.key, name); };
  return version_of(layout::slot_name(layout::kListingKind, id, listing.slot)) == listing.version &&
         version_of(layout::tombstone_name(id, listing.slot.publisher)) <= listing.version &&
         version_of(layout::part_name(layout::kFenceKind, id)) <= listing.version;
}

std::optional<index::Filing> read_filing(storage::DiskStore& store, ImageId id) {
  const auto read = [&](char kind) {
    std::optional<storage::StoredValue> stored = store.get(id.key, layout::part_name(kind, id));
    return stored ? std::move(stored->value) : "";
  };
  if (const std::string filing = read(layout::kFilingKind); !filing.empty()) {
    return index::Filing::parse(filing);
  }
  return read(layout::kSummaryKind).empty() ? std::nullopt : std::optional(index::Filing());
}

std::vector<ImageId> images_under(storage::DiskStore& store, dht::Key key) {
  std::vector<ImageId> ids;
  store.scan_names(layout::kSummaryKind, key, key, [&](const dht::Entry& entry) {
    if (const auto name = layout::parse_name(entry)) {
      ids.push_back(name->id);
    }
    return true;
  });
  return ids;
}

std::vector<StoredRecord> others_under_key(storage::DiskStore& store, ImageId id) {
  std::vector<StoredRecord> others;
  for (const ImageId other : images_under(store, id.key)) {
    if (other != id) {
      others.push_back(StoredRecord::read(store, other));
    }
  }
  std::erase_if(others, [](const StoredRecord& other) { return !other.summary; });
  return others;
}

dht::Version cleaned_at(storage::DiskStore& store, dht::Key key) {
  const std::vector<ImageId> ids = images_under(store, key);
  if (ids.size() != 1) {
    return dht::Version::none;
  }
  // Not the fence alone: until that is saved a listing may yet prove live, and only then is the summary deleted.
  const std::optional<dht::Version> summary = store.version_of(key, layout::part_name(layout::kSummaryKind, ids[0]));
  const std::optional<dht::Version> fence = store.version_of(key, layout::part_name(layout::kFenceKind, ids[0]));
  return summary && summary == fence ? *summary : dht::Version::none;
}

bool is_settled(storage::DiskStore& store, ImageId id) {
  const auto version_of = [&](const std::string& name) {
    return store.version_of(id.key, name).value_or(dht::Version::none);
  };
  const dht::Version summary = version_of(layout::part_name(layout::kSummaryKind, id));
  const dht::Version fence = version_of(layout::part_name(layout::kFenceKind, id));
  if (fence > summary) {
    return false;
  }
  const bool is_missing_or_deleted = summary == fence;
  // Otherwise it must turn out to come from a publish that is done.
  bool summary_explained = is_missing_or_deleted;
  bool all_done = true;
  store.scan_names(layout::kListingKind, id.key, id.key, [&](const dht::Entry& entry) {
    const auto name = layout::parse_name(entry);
    if (name && name->id == id && !name->name) {
      all_done = !is_missing_or_deleted || entry.version < summary;
    } else if (name && name->id == id) {
      const dht::Version done = version_of(layout::slot_name(layout::kDoneKind, id, {*name->publisher, *name->name}));
      all_done = done >= std::max(entry.version, version_of(layout::tombstone_name(id, *name->publisher)));
      summary_explained = summary_explained || done == summary;
    }
    return all_done;
  });
  return all_done && summary_explained;
}

}  // namespace mosaic::search
