// Reads the items of a backup from the running network, and answers such reads from this peer's store.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "dht/dht.h"
#include "search/archive/archive.pb.h"
#include "search/archive/export.h"
#include "search/outcome.h"
#include "search/records/repair_marks.h"

namespace mosaic::search {

struct BackupQuery {
  // They can be read side by side.
  static constexpr size_t kParts = 16;

  size_t part = 0;
  // The `next` of the part's previous page.
  std::string after;
  // Only what is this publisher's. That costs nothing for the rest of the network.
  std::optional<PublisherId> publisher;

  // For the page that begins there.
  static BackupQuery from(const ExportCursor& cursor);
};

// Nothing unless it is the `next` of a page that is not the last.
std::optional<ExportCursor> parse_backup_cursor(std::string_view text);

struct BackupPage {
  std::vector<CopiedItem> items;
  // Empty on the last page. Any other may have no items.
  std::string next;
};

// Pages are large, so they travel behind all other traffic, and not as reads.
class BackupReader {
 public:
  BackupReader(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store, RepairMarks& marks);

  // Each item has all writes to it that were acknowledged before the call. A range that does not answer, or knows that
  // it is not whole, makes it `busy` and is never skipped. REQUIRES: a part below kParts.
  Task<Outcome<BackupPage>> read(BackupQuery query, Time deadline);

 private:
  using Request = wire::ExportRequest;

  Task<std::optional<ExportPage>> fetch(Request::Scope scope, ExportCursor from, dht::Key last, Time deadline);
  Task<std::optional<ExportPage>> read_own(layout::Tag publisher, ExportCursor from, dht::Key last, Time deadline);
  Task<wire::ExportReply> serve(Request request);
  // False if the page must not be given.
  Task<bool> save_unsettled(dht::Key key, const ExportPage* page);
  ExportPage export_asked(const Request& request);

  Runtime& runtime_;
  transport::Rpc& rpc_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  RepairMarks& marks_;
  TaskScope serving_;
};

}  // namespace mosaic::search
