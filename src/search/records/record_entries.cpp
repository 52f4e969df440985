#include "search/records/record_entries.h"

#include "search/records/statement.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

RecordEntries RecordEntries::read(storage::DiskStore& store, ImageId id) {
  const dht::Version fence = StoredRecord::read_for(store, id, {}).fence;
  dht::Batch batch;
  dht::Batch dead_text;
  if (fence != dht::Version::none) {
    batch.add({id.key, layout::part_name(layout::kFenceKind, id), fence, {}});
  }
  for (const char kind : {layout::kSummaryKind, layout::kFilingKind, layout::kBodyKind, layout::kSharedThumbnailKind,
                          layout::kListingKind, layout::kThumbnailKind}) {
    store.scan_prefix(id.key, layout::part_name(kind, id), [&](const dht::Entry& entry) {
      // The guard would refuse the whole record for a listing that is empty or below the fence.
      const bool is_listing = kind == layout::kListingKind;
      if (!entry.value.empty() && (entry.version > fence || (is_listing && is_tombstone(entry)))) {
        batch.add(entry);
      } else if (is_listing && !entry.value.empty()) {
        dead_text.add({id.key, entry.name, fence, {}});
      }
      return true;
    });
  }
  return {std::move(batch), std::move(dead_text)};
}

}  // namespace mosaic::search
