#include "search/records/outlived_removal.h"

#include "search/records/stored_record.h"

namespace mosaic::search {

std::optional<wire::Statement> statement_to_merge(storage::DiskStore& store, const dht::Entry& entry) {
  std::optional<wire::Statement> statement = parse_statement(entry.value);
  const std::optional<layout::ParsedName> name = layout::parse_name(entry);
  if (!statement || statement->removed() || !name || !name->publisher) {
    return statement;
  }
  const auto era_of = [](dht::Version version) { return dht::era_of(dht::epoch_of(version)); };
  const auto removed_at = store.version_of(entry.key, layout::tombstone_name(name->id, *name->publisher));
  // Versions leap across a recovery, so there they do not tell which came first.
  if (!removed_at || *removed_at > entry.version || era_of(*removed_at) != era_of(entry.version)) {
    return statement;
  }
  const std::optional<Rank> removal = rank_of_removal(store, name->id, *name->publisher);
  if (removal && published_rank_of(*statement, entry.version) < *removal) {
    *statement->mutable_published() = encode_rank({removal->stamp, dht::just_after(removal->version)});
  }
  return statement;
}

}  // namespace mosaic::search
