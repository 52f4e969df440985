#include "search/records/past_guards.h"

#include "search/records/layout.h"
#include "search/records/statement.h"
#include "storage/posting.h"

namespace mosaic::search {

bool may_pass_the_guards(const dht::Batch& batch) {
  std::optional<dht::Entry> removal;
  const auto may_pass = [&removal](const dht::Entry& entry) {
    if (!entry.name.starts_with(layout::kListingKind)) {
      return entry.value.empty() &&
             (entry.name.starts_with(storage::kPostingKind) || entry.name.starts_with(layout::kSealKind));
    }
    // The text of a listing goes with the removal that covers it.
    if (entry.value.empty()) {
      return removal && entry.key == removal->key && entry.name.starts_with(removal->name) &&
             entry.version <= removal->version;
    }
    const std::optional<wire::Statement> statement = genuine_statement(entry);
    removal = entry;
    return statement && statement->removed();
  };
  for (const dht::Entry& entry : batch) {
    if (!may_pass(entry)) {
      return false;
    }
  }
  return true;
}

}  // namespace mosaic::search
