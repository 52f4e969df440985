#pragma once

#include "search/archive/backup_reader.h"
#include "search/node.h"

namespace mosaic::search {

using Backup = std::vector<CopiedItem>;

// As `mosaic backup` reads it. `read` gives one page. Nothing if one has failed.
template <typename Read>
std::optional<Backup> read_whole_backup(Read read, std::optional<PublisherId> publisher = std::nullopt) {
  Backup backup;
  for (BackupQuery query{.publisher = publisher}; query.part < BackupQuery::kParts;) {
    Outcome<BackupPage> page = read(query);
    if (!page) {
      return std::nullopt;
    }
    std::ranges::move(page->items, std::back_inserter(backup));
    query.after = page->next;
    query.part += query.after.empty() ? 1 : 0;
  }
  return backup;
}

}  // namespace mosaic::search
