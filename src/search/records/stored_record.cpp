#include "search/records/stored_record.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <map>
#include <ranges>

#include "search/records/catalogue_entry.h"
#include "search/records/records.pb.h"
#include "search/records/statement.h"

namespace mosaic::search {

namespace {

constexpr size_t kUnlimited = std::numeric_limits<size_t>::max();

// The tombstone that covers all of one publisher's listings.
struct WideTombstone {
  std::optional<layout::Tag> publisher;
  dht::Version version = dht::Version::none;
  Rank rank;
  std::string portable_statement;
  Beneath beneath;

  static WideTombstone of(const dht::Entry& entry, layout::Tag publisher) {
    const wire::Statement statement = parse_statement(entry.value).value_or(wire::Statement());
    return {publisher, entry.version, rank_of(statement, entry.version),
            portable(statement, entry.version).SerializeAsString(), parse_beneath(statement.beneath())};
  }
};

void describe_live(wire::Statement statement, StoredListing& listing) {
  listing.live = true;
  listing.publisher = std::move(*statement.mutable_publisher());
  listing.encoded_label = shown_label(statement);
  listing.replaces = std::move(*statement.mutable_replaces());
  listing.replaced_keys.assign(statement.replaced_keys().begin(), statement.replaced_keys().end());
  listing.inherited = statement.inherited();
  listing.inherited_withdrawal = statement.inherited_withdrawal();
  listing.origin = statement.origin() != 0 ? dht::Version{statement.origin()} : listing.version;
  listing.published = published_rank_of(statement, listing.version);
  listing.date = date_of(statement);
  listing.withdrawal_stamp = Stamp{statement.withdrawal_stamp()};
  listing.part_stamps = part_stamps_of(statement);
  listing.unless_removed = statement.unless_removed();
  listing.keeps_nothing = statement.keeps_nothing();
  if (statement.has_spared_from()) {
    listing.spared_from = dht::Key{statement.spared_from()};
  }
  listing.emptied_at = dht::Version{statement.emptied_at()};
  listing.edits = parse_edits(statement.edited_at());
  listing.turn = {dht::Version{statement.claim()}, statement.left_out(), statement.brought_thumbnail(),
                  statement.brought_detail()};
  if (statement.withdrawn_by_merge()) {
    listing.thumbnail = layout::tag_of("");
  } else if (statement.has_thumbnail()) {
    listing.thumbnail = layout::Tag{source_of(statement, kThumbnailPart).thumbnail()};
  }
  if (!statement.lenders().empty()) {
    const std::string shown = listing.encoded_label + std::string(bytes_of(listing.part_stamps));
    // Below every version that is handed out, so whatever ends the listing outranks this too.
    listing.rank.version = dht::Version{static_cast<uint64_t>(layout::tag_of(shown)) >> (64 - dht::kUnissuedBits)};
  }
}

StoredListing judge(const dht::Entry& entry, layout::Slot slot, const WideTombstone& tombstone, dht::Version fence) {
  std::optional<wire::Statement> statement = parse_statement(entry.value);
  StoredListing listing{
      .slot = slot, .version = entry.version, .rank = tombstone.rank, .has_text = statement && !statement->removed()};
  if (statement && statement->removed()) {
    const Rank own = rank_of(*statement, entry.version);
    listing.rank = std::max(own, tombstone.rank);
    listing.replaced = counts_as_replaced(own);
    listing.beneath = parse_beneath(statement->beneath());
    listing.statement = entry.value;
  } else if (listing.has_text ? entry.version < tombstone.version : entry.version <= tombstone.version) {
    // Clean-up has left an empty entry at the version that ended the listing.
    listing.version = listing.has_text ? tombstone.version : entry.version;
    listing.statement = tombstone.portable_statement;
    listing.ended_with_all = true;
    listing.beneath = tombstone.beneath;
  } else if (listing.has_text && entry.version < fence) {
    listing.version = fence;
  } else if (listing.has_text) {
    listing.rank = rank_of(*statement, entry.version);
    listing.statement = entry.value;
    describe_live(std::move(*statement), listing);
  }
  return listing;
}

StoredRecord read_without_listings(storage::DiskStore& store, ImageId id) {
  StoredRecord record{.id = id};
  record.fence = store.version_of(id.key, layout::part_name(layout::kFenceKind, id)).value_or(dht::Version::none);
  if (const auto summary = store.get(id.key, layout::part_name(layout::kSummaryKind, id))) {
    record.summary = layout::Summary::parse(summary->value);
    record.body_version = summary->version;
  }
  return record;
}

// Adds those whose entries' names have the prefix, and come after `prefix` + `after`. It stops once the live ones take
// more room than `most_bytes`, and returns what they take.
size_t add_listings(storage::DiskStore& store, StoredRecord& record, const std::string& prefix, std::string_view after,
                    size_t most_bytes) {
  const dht::Key key = record.id.key;
  size_t bytes = 0;
  WideTombstone tombstone;
  const auto add = [&](const dht::Entry& entry) {
    if (!entry.name.starts_with(prefix)) {
      return false;
    }
    const std::optional<layout::ParsedName> name = layout::parse_name(entry);
    if (name && name->publisher && !name->name) {
      tombstone = WideTombstone::of(entry, *name->publisher);
      record.removed_at = std::max(record.removed_at, entry.version);
    } else if (name && name->name && entry.name.substr(prefix.size()) > after) {
      if (name->publisher != tombstone.publisher) {
        tombstone = {};
      }
      record.listings.push_back(judge(entry, {*name->publisher, *name->name}, tombstone, record.fence));
      bytes += record.listings.back().live ? room_for(record.listings.back().encoded_label) : 0;
    }
    return bytes <= most_bytes;
  };
  if (after.empty()) {
    store.scan_prefix(key, prefix, add);
  } else {
    // A publisher's tombstone comes just before its listings.
    store.scan(key, std::string(prefix).append(after.substr(0, sizeof(layout::Tag))), key, add);
  }
  return bytes;
}

// Returns whether it stopped after a listing that no longer fits an answer.
bool add_one_of_each(storage::DiskStore& store, StoredRecord& record, std::span<const layout::Tag> publishers) {
  size_t bytes = 0;
  return std::ranges::any_of(publishers, [&](layout::Tag publisher) {
    bytes += add_listings(store, record, layout::tombstone_name(record.id, publisher), {}, 0);
    return bytes > kMaxListingBytesPerAnswer;
  });
}

// Only all listings, the ended ones too, tell whose that thumbnail is.
bool has_shared_thumbnail(storage::DiskStore& store, ImageId id) {
  const auto shared = store.get(id.key, layout::part_name(layout::kSharedThumbnailKind, id));
  return shared && !shared->value.empty();
}

// It never touches the disk.
void for_each_slot(storage::DiskStore& store, ImageId id,
                   const std::function<void(layout::Slot, dht::Version)>& visit) {
  store.scan_names(layout::kListingKind, id.key, id.key, [&](const dht::Entry& entry) {
    if (const auto name = layout::parse_name(entry); name && name->id == id && name->name) {
      visit({*name->publisher, *name->name}, entry.version);
    }
    return true;
  });
}

// Tags would not do, since a newcomer could try keys until it has the lowest.
std::vector<std::pair<dht::Version, layout::Tag>> publishers_by_seniority(storage::DiskStore& store, ImageId id) {
  std::vector<std::pair<dht::Version, layout::Tag>> oldest;
  for_each_slot(store, id, [&](layout::Slot slot, dht::Version version) {
    if (oldest.empty() || oldest.back().second != slot.publisher) {
      const std::optional<dht::Version> marked = store.version_of(id.key, layout::seniority_name(id, slot.publisher));
      oldest.emplace_back(marked.value_or(version), slot.publisher);
    }
    oldest.back().first = std::min(oldest.back().first, version);
  });
  std::ranges::sort(oldest);
  return oldest;
}

bool have_hit(storage::DiskStore& store, ImageId id, const StoredListing& carrier) {
  if (carrier.replaces.empty()) {
    return false;
  }
  const auto mark = store.get(id.key, layout::slot_name(layout::kHitKind, id, carrier.slot));
  return mark && mark->value == bytes_of(layout::tag_of(carrier.replaces));
}

void keep_oldest(storage::DiskStore& store, const StoredRecord& record,
                 const std::function<bool(layout::Slot)>& is_wanted, FoundThumbnail& oldest) {
  for (const StoredListing& listing : record.listings) {
    if (listing.live && listing.origin < oldest.origin && is_wanted(listing.slot)) {
      if (std::string bytes = record.read_thumbnail(store, listing); !bytes.empty()) {
        oldest = {std::move(bytes), listing.publisher, listing.origin};
      }
    }
  }
}

}  // namespace

std::string StoredListing::entry_name(ImageId id) const {
  return ended_with_all ? layout::tombstone_name(id, slot.publisher)
                        : layout::slot_name(layout::kListingKind, id, slot);
}

void StoredListing::add_to_catalogue(dht::Batch& batch, ImageId id) const {
  const std::string name = entry_name(id);
  search::add_to_catalogue(batch, slot, {id.key, name, version, statement});
}

StoredRecord StoredRecord::read(storage::DiskStore& store, ImageId id) {
  StoredRecord record = read_without_listings(store, id);
  add_listings(store, record, layout::part_name(layout::kListingKind, id), {}, kUnlimited);
  return record;
}

StoredRecord StoredRecord::read_for(storage::DiskStore& store, ImageId id, const std::set<layout::Tag>& publishers) {
  StoredRecord record = read_page(store, id, {});
  if (!record.is_sample) {
    return record;
  }
  if (has_shared_thumbnail(store, id)) {
    return read(store, id);
  }
  record.listings.clear();
  for (const layout::Tag publisher : publishers) {
    add_listings(store, record, layout::tombstone_name(id, publisher), {}, kUnlimited);
  }
  std::vector<layout::Tag> others;
  std::ranges::copy_if(publishers_by_seniority(store, id) | std::views::values, std::back_inserter(others),
                       [&](layout::Tag publisher) { return !publishers.contains(publisher); });
  add_one_of_each(store, record, others);
  return record;
}

StoredRecord StoredRecord::read_beside(storage::DiskStore& store, ImageId id, layout::Slot slot) {
  const std::string wide = layout::tombstone_name(id, slot.publisher);
  const std::optional<storage::StoredValue> removal = store.get(id.key, wide);
  if (!removal || has_shared_thumbnail(store, id)) {
    return read_for(store, id, {slot.publisher});
  }
  const auto tombstone = WideTombstone::of({id.key, wide, removal->version, removal->value}, slot.publisher);
  std::vector<layout::Slot> own;
  std::vector<layout::Tag> others;
  for_each_slot(store, id, [&](layout::Slot found, dht::Version version) {
    if (found == slot || (found.publisher == slot.publisher && version > tombstone.version)) {
      own.push_back(found);
    } else if (found.publisher != slot.publisher && (others.empty() || others.back() != found.publisher)) {
      others.push_back(found.publisher);
    }
  });
  StoredRecord record = read_without_listings(store, id);
  record.is_sample = true;
  record.removed_at = tombstone.version;
  for (const layout::Slot found : own) {
    const std::string name = layout::slot_name(layout::kListingKind, id, found);
    if (const std::optional<storage::StoredValue> stored = store.get(id.key, name)) {
      record.listings.push_back(judge({id.key, name, stored->version, stored->value}, found, tombstone, record.fence));
    }
  }
  add_one_of_each(store, record, others);
  return record;
}

StoredRecord StoredRecord::read_unsettled(storage::DiskStore& store, ImageId id) {
  std::set<layout::Tag> publishers;
  for_each_slot(store, id, [&](layout::Slot slot, dht::Version version) {
    if (store.version_of(id.key, layout::slot_name(layout::kDoneKind, id, slot)) <
        std::max(std::optional(version), store.version_of(id.key, layout::tombstone_name(id, slot.publisher)))) {
      publishers.insert(slot.publisher);
    }
  });
  return read_for(store, id, publishers);
}

StoredRecord StoredRecord::read_page(storage::DiskStore& store, ImageId id, std::string_view after, size_t most_bytes) {
  StoredRecord record = read_without_listings(store, id);
  const std::string all = layout::part_name(layout::kListingKind, id);
  record.is_sample = add_listings(store, record, all, after, most_bytes) > most_bytes;
  return record;
}

StoredRecord StoredRecord::read_page_of_publishers(storage::DiskStore& store, ImageId id, std::string_view after) {
  StoredRecord record = read_without_listings(store, id);
  std::vector<layout::Tag> later;
  for_each_slot(store, id, [&](layout::Slot slot, dht::Version) {
    if (bytes_of(slot.publisher) > after && (later.empty() || later.back() != slot.publisher)) {
      later.push_back(slot.publisher);
    }
  });
  record.is_sample = add_one_of_each(store, record, later);
  return record;
}

bool StoredRecord::has_live_listing() const { return std::ranges::any_of(listings, &StoredListing::live); }

bool StoredRecord::is_done(storage::DiskStore& store, const StoredListing& listing) const {
  return store.version_of(id.key, layout::slot_name(layout::kDoneKind, id, listing.slot)) >= listing.version;
}

bool StoredRecord::owes_tombstones(storage::DiskStore& store, const StoredListing& listing) const {
  return !listing.replaces.empty() && !is_done(store, listing) && !have_hit(store, id, listing);
}

OwnListing StoredRecord::as_own(storage::DiskStore& store, const StoredListing& listing) const {
  return {.label = layout::parse_label(listing.encoded_label).value_or(Label()),
          .version = listing.version,
          .rank = listing.rank,
          .done = is_done(store, listing),
          .has_thumbnail =
              listing.thumbnail ? listing.thumbnail != layout::tag_of("") : !read_thumbnail(store, listing).empty(),
          .replaces = dht::Batch::parse(listing.replaces).value_or(dht::Batch()),
          .replaces_have_hit = have_hit(store, id, listing),
          .replaced_keys = listing.replaced_keys,
          .inherited = listing.inherited,
          .inherited_withdrawal = listing.inherited_withdrawal,
          .origin = listing.origin,
          .published = listing.published,
          .withdrawal_stamp = listing.withdrawal_stamp,
          .part_stamps = listing.part_stamps,
          .turn = listing.turn,
          .emptied_at = listing.emptied_at,
          .edits = listing.edits,
          .date = listing.date};
}

std::vector<StoredListing> StoredRecord::unsettled_listings(storage::DiskStore& store) const {
  std::vector<StoredListing> unsettled;
  std::ranges::copy_if(listings, std::back_inserter(unsettled),
                       [&](const StoredListing& listing) { return !is_done(store, listing); });
  return unsettled;
}

std::optional<Body> StoredRecord::parse_own_body(std::string_view bytes) const {
  if (!summary) {
    return std::nullopt;
  }
  // Its length tells whether it has keypoints.
  const uint16_t count = summary->descriptor_count;
  return layout::parse_body(bytes, {.descriptor_count = count, .keypoint_count = count});
}

std::optional<StoredBody> StoredRecord::read_body(storage::DiskStore& store) const {
  const std::optional<storage::StoredValue> stored = store.get(id.key, layout::part_name(layout::kBodyKind, id));
  if (!summary || !stored || stored->version < fence) {
    return std::nullopt;
  }
  std::optional<Body> body = parse_own_body(stored->value);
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

FoundThumbnail StoredRecord::find_thumbnail(storage::DiskStore& store,
                                            const std::function<bool(layout::Slot)>& is_wanted) const {
  FoundThumbnail oldest;
  if (!is_sample) {
    keep_oldest(store, *this, is_wanted, oldest);
    return oldest;
  }
  std::map<layout::Tag, std::vector<layout::Slot>> wanted;
  for_each_slot(store, id, [&](layout::Slot slot, dht::Version) {
    if (is_wanted(slot)) {
      wanted[slot.publisher].push_back(slot);
    }
  });
  const auto has_bytes = [&](layout::Slot slot) {
    const auto stored = store.get(id.key, layout::slot_name(layout::kThumbnailKind, id, slot));
    return stored && !stored->value.empty();
  };
  for (const auto& [since, publisher] : publishers_by_seniority(store, id)) {
    if (since < oldest.origin && std::ranges::any_of(wanted[publisher], has_bytes)) {
      StoredRecord part = read_without_listings(store, id);
      add_listings(store, part, layout::tombstone_name(id, publisher), {}, kUnlimited);
      keep_oldest(store, part, is_wanted, oldest);
    }
  }
  return oldest;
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
  return has_shared_thumbnail(store, id) &&
         std::ranges::none_of(listings, [&](const StoredListing& any) { return shows_shared_thumbnail(store, any); });
}

std::optional<Rank> rank_of_removal(storage::DiskStore& store, ImageId id, layout::Tag publisher) {
  const std::optional<storage::StoredValue> stored = store.get(id.key, layout::tombstone_name(id, publisher));
  const std::optional<wire::Statement> statement = stored ? parse_statement(stored->value) : std::nullopt;
  return statement ? std::optional(rank_of(*statement, stored->version)) : std::nullopt;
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
