#include "search/records/lost_names.h"

#include <algorithm>

#include "search/records/catalogue_entry.h"
#include "search/records/statement.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

// More than a publisher can have on one image.
constexpr size_t kMostLostNames = 4096;

}  // namespace

std::optional<Reminder> Reminder::of(const dht::Entry& catalogue_entry) {
  const std::optional<dht::Batch> statement = statement_in_catalogue(catalogue_entry);
  if (!statement) {
    return std::nullopt;
  }
  const layout::ParsedName stated = *layout::parse_name(*statement->begin());
  const layout::Slot slot{*stated.publisher, ByteReader(catalogue_entry.name.substr(1)).read<layout::Tag>()};
  Reminder reminder{.listing_name = layout::slot_name(layout::kListingKind, stated.id, slot)};
  if (!is_tombstone(*statement->begin())) {
    reminder.entries.add({stated.id.key, layout::Seal{stated.id, slot}.name(), catalogue_entry.version, {}});
    return reminder;
  }
  reminder.entries = *statement;
  if (!stated.name) {
    reminder.entries.add({stated.id.key, reminder.listing_name, catalogue_entry.version, {}});
  }
  return reminder;
}

std::vector<layout::Tag> lost_names(storage::DiskStore& store, ImageId id, layout::Tag publisher) {
  std::vector<layout::Tag> names;
  store.scan_names(layout::kSealKind, id.key, id.key, [&](const dht::Entry& entry) {
    const auto seal = layout::Seal::parse(entry);
    if (seal.id == id && seal.slot.publisher == publisher && (names.empty() || names.back() != seal.slot.name) &&
        store.version_of(id.key, layout::slot_name(layout::kListingKind, id, seal.slot)) < entry.version) {
      names.push_back(seal.slot.name);
    }
    return names.size() < kMostLostNames;
  });
  return names;
}

bool lost_listing_follows_removal(storage::DiskStore& store, ImageId id, layout::Tag publisher,
                                  std::optional<layout::Tag> name) {
  const std::optional<dht::Version> removal = store.version_of(id.key, layout::tombstone_name(id, publisher));
  return removal && std::ranges::any_of(lost_names(store, id, publisher), [&](layout::Tag lost) {
           const std::optional<dht::Version> sealed =
               store.version_of(id.key, layout::Seal{id, {publisher, lost}}.name());
           // A replacement's seal has an odd version, and stands for no listing.
           return name.value_or(lost) == lost && sealed && sealed > removal &&
                  !counts_as_replaced({.version = *sealed});
         });
}

std::optional<std::string> receipt_for_probe(storage::DiskStore& store, const dht::Entry& probe) {
  static const layout::Tag kUnnamed = layout::tag_of("");
  const std::optional<layout::ParsedName> name = layout::parse_name(probe);
  const bool is_lost =
      name && name->name == kUnnamed && std::ranges::count(lost_names(store, name->id, *name->publisher), kUnnamed) > 0;
  return is_lost ? std::optional<std::string>("lost") : std::nullopt;
}

Task<std::optional<std::map<layout::Tag, wire::Statement>>> read_listed(dht::Reads* reads, ImageId id,
                                                                        layout::Tag publisher,
                                                                        std::vector<layout::Tag> names, Time deadline) {
  std::map<layout::Tag, wire::Statement> listed;
  if (names.empty()) {
    co_return listed;
  }
  bool all_answered = true;
  const auto entry_name = [&](size_t i) {
    return layout::catalogue_name(layout::kCatalogueKind, id, {publisher, names[i]});
  };
  dht::ReadSession session(*reads, deadline, [&](uint64_t i, std::optional<std::string_view> answer) {
    all_answered &= answer.has_value();
    ByteReader reader(answer.value_or(""));
    const auto version = reader.read<dht::Version>();
    const auto statement = statement_in_catalogue({.name = entry_name(i), .version = version, .value = reader.rest()});
    if (statement && !is_tombstone(*statement->begin())) {
      listed[names[i]] = *parse_statement((*statement->begin()).value);
    }
  });
  for (size_t i = 0; i < names.size(); ++i) {
    session.add(kCatalogueEntryService, layout::catalogue_key(id, {publisher, names[i]}), entry_name(i), i);
  }
  co_await session.finish();
  co_return all_answered ? std::optional(std::move(listed)) : std::nullopt;
}

Task<bool> lift_later_lost_names(dht::Dht* dht, storage::DiskStore* store, ImageId id, layout::Tag publisher,
                                 Time deadline) {
  const std::string tombstone = layout::tombstone_name(id, publisher);
  const std::optional<dht::Version> removed_at = store->version_of(id.key, tombstone);
  if (!removed_at) {
    co_return true;
  }
  std::vector<layout::Tag> names = lost_names(*store, id, publisher);
  const auto listed = co_await read_listed(&dht->reads(), id, publisher, std::move(names), deadline);
  if (!listed || listed->empty()) {
    co_return listed.has_value();
  }
  const std::optional<Rank> removal = rank_of_removal(*store, id, publisher);
  if (!dht->leads(id.key) || store->version_of(id.key, tombstone) != removed_at) {
    co_return false;
  }
  // Even, like a ticket, and not above that of any later removal.
  const dht::Version lifted{(static_cast<uint64_t>(*removed_at) | 1) + 1};
  dht::Batch seals;
  for (const auto& [name, listing] : *listed) {
    const layout::Slot slot{publisher, name};
    if (removal && published_rank_of(listing, dht::Version::none).stamp > removal->stamp &&
        store->version_of(id.key, layout::slot_name(layout::kListingKind, id, slot)) < removed_at) {
      seals.add({id.key, layout::Seal{id, slot}.name(), lifted, {}});
    }
  }
  co_return seals.empty() || co_await dht->write_as_first_holder(seals);
}

}  // namespace mosaic::search
