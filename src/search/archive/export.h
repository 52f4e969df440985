// Copies out of a store what cannot be recomputed: records, catalogue entries and notes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "search/records/absorb_item.h"
#include "search/records/layout.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// The first entry that has yet to be looked at.
struct ExportCursor {
  dht::Key key{};
  std::string name;

  auto operator<=>(const ExportCursor&) const = default;
};

struct ExportPage {
  std::vector<CopiedItem> items;
  // Nothing on the last page.
  std::optional<ExportCursor> next;
};

// Unless it has only one item.
inline constexpr size_t kMaxExportPageBytes = size_t{64} * 1024;
inline constexpr size_t kMaxExportPageItems = 1024;

// The next items up to the end of key `last`. `lineage` is the store's. What is damaged is left out, and
// the store reports it.
ExportPage export_page(storage::DiskStore& store, uint64_t lineage, ExportCursor from, dht::Key last,
                       size_t max_items = kMaxExportPageItems);

// What the record has of one listing, live or ended. Nothing if it has never heard of it. An ended one comes with a
// lead to each of its publisher's live listings of the image.
std::vector<CopiedItem> export_listing(storage::DiskStore& store, uint64_t lineage, ImageId id, layout::Slot slot);

}  // namespace mosaic::search
