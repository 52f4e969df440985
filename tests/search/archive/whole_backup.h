#pragma once

#include "search/archive/backup_ledger.h"
#include "search/node.h"

namespace mosaic::search {

using Backup = std::vector<CopiedItem>;

// As `mosaic backup` reads it. `read` gives one page. Nothing if one has failed.
template <typename Read>
std::optional<Backup> read_whole_backup(Read read, std::optional<PublisherId> publisher = std::nullopt) {
  Backup backup;
  BackupLedger ledger;
  for (BackupQuery query{.publisher = publisher}; query.part < BackupQuery::kParts;) {
    Outcome<BackupPage> page = read(query);
    if (!page) {
      return std::nullopt;
    }
    ledger.add_page(page->items);
    std::ranges::move(page->items, std::back_inserter(backup));
    query.after = page->next;
    query.part += query.after.empty() ? 1 : 0;
  }
  bool has_failed = false;
  const auto read_again = [&](BackupQuery query) {
    query.publisher = publisher;
    const Outcome<BackupPage> page = read(query);
    has_failed |= !page;
    return page ? *page : BackupPage();
  };
  for (size_t round = 0; round <= BackupLedger::kMostRounds && !has_failed; ++round) {
    const std::vector<DoubtfulName> names = ledger.take_doubts();
    if (names.empty()) {
      return backup;
    }
    for (const DoubtfulName& name : names) {
      std::ranges::copy_if(read_name_again(name, publisher.has_value(), read_again), std::back_inserter(backup),
                           [&](const CopiedItem& item) { return ledger.add(item); });
    }
  }
  return std::nullopt;
}

}  // namespace mosaic::search
