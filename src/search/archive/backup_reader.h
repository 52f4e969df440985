// Reads the items of a backup from the running network, and answers such reads from this peer's store.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "dht/dht.h"
#include "search/archive/export.h"
#include "search/outcome.h"

namespace mosaic::search {

struct BackupQuery {
  // They can be read side by side.
  static constexpr size_t kParts = 16;

  size_t part = 0;
  // The `next` of the part's previous page.
  std::string after;
  // Only what is this publisher's. That costs nothing for the rest of the network.
  std::optional<PublisherId> publisher;
};

struct BackupPage {
  std::vector<CopiedItem> items;
  // Empty on the last page. Any other may have no items.
  std::string next;
};

class BackupReader {
 public:
  BackupReader(dht::Dht& dht, storage::DiskStore& store);

  // Each item has all writes to it that were acknowledged before the call. A range that does not answer makes it
  // `busy`, and is never skipped. REQUIRES: a part below kParts.
  Task<Outcome<BackupPage>> read(BackupQuery query, Time deadline);

 private:
  Task<std::optional<ExportPage>> read_stretch(ExportCursor from, dht::Key last, size_t max_items, Time deadline);
  Task<std::optional<ExportPage>> read_own(layout::Tag publisher, ExportCursor from, dht::Key last, Time deadline);

  dht::Dht& dht_;
};

}  // namespace mosaic::search
