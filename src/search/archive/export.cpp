#include "search/archive/export.h"

#include <algorithm>
#include <array>

#include "search/archive/hints.h"
#include "search/records/outlived_removal.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

constexpr std::array kExportedKinds = {layout::kCatalogueKind, layout::kListingKind, layout::kNoteKind};
static_assert(std::ranges::is_sorted(kExportedKinds));
// With one more listing, its lenders, its thumbnail and the largest body, an item still fits a page.
constexpr size_t kFullItemBytes = size_t{52} * 1024;
// What a file or a message adds to an item.
constexpr size_t kItemOverheadBytes = 32;
// The peer serves searches on the same thread.
constexpr size_t kMaxEntriesScanned = 4096;

// Collects statements of one record, and adds what the live ones need.
class RecordItem {
 public:
  RecordItem(storage::DiskStore& store, StoredRecord record) : store_(store), record_(std::move(record)) {}

  // Of a listing that has ended, it keeps only the entry's name.
  void add(dht::Entry entry) {
    const std::optional<wire::Statement> statement = statement_to_merge(store_, entry);
    const std::optional<layout::ParsedName> name = layout::parse_name(entry);
    const auto listing = std::ranges::find_if(record_.listings, [&](const StoredListing& any) {
      return any.live && name && any.slot.publisher == name->publisher && any.slot.name == name->name;
    });
    const bool is_live = statement && listing != record_.listings.end();
    const std::string value =
        statement && (is_live || statement->removed()) ? portable(*statement, entry.version).SerializeAsString() : "";
    entry.value = value;
    entries_.add(entry);
    if (is_live) {
      has_live_listing_ = true;
      entries_.add({entry.key, layout::slot_name(layout::kThumbnailKind, record_.id, listing->slot), entry.version,
                    record_.read_thumbnail(store_, *listing)});
    }
  }

  size_t bytes() const { return entries_.bytes().size(); }

  dht::Batch finish() && {
    for (const char kind : {layout::kSummaryKind, layout::kBodyKind}) {
      const std::string name = layout::part_name(kind, record_.id);
      if (const auto part = has_live_listing_ ? store_.get(record_.id.key, name) : std::nullopt) {
        entries_.add(
            {record_.id.key, name, part->version, kind == layout::kBodyKind ? in_full(part->value) : part->value});
      }
    }
    return std::move(entries_);
  }

 private:
  std::string in_full(const std::string& body) const {
    const std::optional<Body> parsed = record_.parse_own_body(body);
    return parsed ? layout::encode_body_in_full(*parsed) : body;
  }

  storage::DiskStore& store_;
  StoredRecord record_;
  dht::Batch entries_;
  bool has_live_listing_ = false;
};

// The first exported entry at or after the cursor.
std::optional<ExportCursor> seek(storage::DiskStore& store, const ExportCursor& from, dht::Key last) {
  std::optional<ExportCursor> found;
  const auto offer = [&](const dht::Entry& entry) {
    if (!found || entry.key < found->key) {
      found = {entry.key, std::string(entry.name)};
    }
    return false;
  };
  if (from.name.empty()) {
    for (const char kind : kExportedKinds) {
      store.scan_names(kind, from.key, last, offer);
    }
    return found;
  }
  for (const char kind : kExportedKinds) {
    if (!found && kind >= from.name.front()) {
      store.scan(from.key, std::max(from.name, std::string(1, kind)), from.key,
                 [&](const dht::Entry& entry) { return entry.name.starts_with(kind) && offer(entry); });
    }
  }
  return found || from.key >= last ? found : seek(store, {dht::Key{static_cast<uint64_t>(from.key) + 1}, {}}, last);
}

struct Step {
  dht::Batch entries;
  std::string last_name;
  size_t scanned = 0;
};

// The item that begins with this entry.
Step read_item(storage::DiskStore& store, const ExportCursor& at) {
  Step step{.last_name = at.name};
  const auto scan = [&](std::string_view prefix, const auto& add) {
    store.scan(at.key, at.name, at.key, [&](const dht::Entry& entry) {
      if (!entry.name.starts_with(prefix)) {
        return false;
      }
      step.last_name = entry.name;
      return add(entry) < kFullItemBytes && ++step.scanned < kMaxEntriesScanned;
    });
  };
  const std::optional<layout::ParsedName> name = layout::parse_name({.key = at.key, .name = at.name});
  if (at.name.starts_with(layout::kListingKind) && name) {
    RecordItem item(store, StoredRecord::read(store, name->id));
    scan(layout::part_name(layout::kListingKind, name->id), [&](const dht::Entry& entry) {
      item.add(entry);
      return item.bytes();
    });
    step.entries = std::move(item).finish();
    return step;
  }
  // Each entry of a catalogue belongs to another record, but a shard's notes are saved together.
  scan(at.name.starts_with(layout::kCatalogueKind) ? at.name : at.name.substr(0, 1), [&](const dht::Entry& entry) {
    step.entries.add(entry);
    return step.entries.bytes().size();
  });
  return step;
}

dht::Batch leads_from(const StoredRecord& record, layout::Slot old) {
  dht::Batch leads;
  for (const StoredListing& listing : record.listings) {
    if (listing.live && listing.slot == old) {
      return {};
    }
    if (listing.live && listing.slot.publisher == old.publisher) {
      leads.add({record.id.key, layout::slot_name(kLeadKind, record.id, listing.slot), listing.version, {}});
    }
  }
  return leads;
}

}  // namespace

ExportPage export_page(storage::DiskStore& store, uint64_t lineage, ExportCursor from, dht::Key last,
                       size_t max_items) {
  ExportPage page;
  size_t bytes = 0;
  for (size_t scanned = 0;
       (page.next = seek(store, from, last)) && scanned < kMaxEntriesScanned && page.items.size() < max_items;) {
    Step step = read_item(store, *page.next);
    scanned += step.scanned;
    bytes += step.entries.bytes().size() + kItemOverheadBytes;
    if (bytes > kMaxExportPageBytes && !page.items.empty()) {
      break;
    }
    if (!step.entries.empty()) {
      page.items.push_back({lineage, std::move(step.entries)});
    }
    from = {page.next->key, step.last_name + '\0'};
  }
  return page;
}

std::vector<CopiedItem> export_listing(storage::DiskStore& store, uint64_t lineage, ImageId id, layout::Slot slot) {
  const StoredRecord record = StoredRecord::read_for(store, id, {slot.publisher});
  RecordItem item(store, record);
  for (const std::string& name :
       {layout::tombstone_name(id, slot.publisher), layout::slot_name(layout::kListingKind, id, slot)}) {
    if (const std::optional<storage::StoredValue> stored = store.get(id.key, name)) {
      item.add({id.key, name, stored->version, stored->value});
    }
  }
  dht::Batch entries = std::move(item).finish();
  entries.add(leads_from(record, slot));
  return entries.empty() ? std::vector<CopiedItem>() : std::vector<CopiedItem>{{lineage, std::move(entries)}};
}

}  // namespace mosaic::search
