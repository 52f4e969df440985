#include "search/records/names.h"

#include <algorithm>
#include <ranges>

#include "search/records/record_reader.h"
#include "search/records/statement.h"

namespace mosaic::search {

namespace {

// Signing them keeps this thread from searches for a few milliseconds, and they fit one message beside a record.
constexpr size_t kTombstonesAtOnce = 256;

bool is_saved(const dht::WriteResult& result) {
  return result.status == dht::WriteResult::Status::saved && result.refusals.empty();
}

void note(const CatalogueItem& item, Namesakes& namesakes) {
  dht::Version& version = namesakes.versions[item.id];
  version = std::max(version, item.version);
  namesakes.label.thumbnail_withdrawn |= item.label.thumbnail_withdrawn;
  for (const auto part : {&Label::title, &Label::url, &Label::rights}) {
    if ((namesakes.label.*part).empty()) {
      namesakes.label.*part = item.label.*part;
    }
  }
}

}  // namespace

Task<std::optional<dht::Version>> Names::claim(std::string name, Time deadline) {
  const auto slot = layout::Slot::of(key_.id(), name);
  const std::optional<dht::Version> version =
      co_await dht_.take_version(layout::catalogue_key(slot.publisher, layout::catalogue_shard(slot.name)), deadline);
  if (!version) {
    co_return std::nullopt;
  }
  dht::Batch batch;
  layout::add_claim(batch, slot, *version);
  const dht::WriteResult result = co_await dht_.write(std::move(batch), {.deadline = deadline, .crowded = true});
  co_return is_saved(result) ? version : std::nullopt;
}

Task<Outcome<Namesakes>> Names::find(std::string name, Time deadline) {
  Namesakes namesakes;
  // Intents lead to every listing but those published by version 0.1.0, which wrote none.
  for (const auto items : {CatalogueQuery::Items::open_intents, CatalogueQuery::Items::listings}) {
    CatalogueQuery query{.publisher = key_.id(), .name = name, .items = items};
    do {
      const Outcome<CataloguePage> page = co_await catalogues_.list(query, deadline);
      if (!page) {
        co_return page.failure();
      }
      for (const CatalogueItem& item : page->items) {
        note(item, namesakes);
      }
      namesakes.claim = std::max(namesakes.claim, page->claim);
      query.after = page->next;
    } while (!query.after.empty());
  }
  co_return namesakes;
}

dht::Batch Names::first_tombstones(const std::string& name, const Namesakes& namesakes) const {
  dht::Batch tombstones;
  for (const auto& [id, version] : namesakes.versions | std::views::take(kTombstonesAtOnce)) {
    add_tombstone(tombstones, key_, id, dht::just_after(version), name);
  }
  return tombstones;
}

Task<Outcome<Removal>> Names::end(std::string name, Namesakes namesakes, Time deadline) {
  auto& left = namesakes.versions;
  Removal total{.wrote = !left.empty()};
  while (!left.empty()) {
    const dht::Batch tombstones = first_tombstones(name, namesakes);
    left.erase(left.begin(), std::ranges::next(left.begin(), kTombstonesAtOnce, left.end()));
    const std::optional<Removal> removal = co_await count(name, tombstones, deadline);
    if (!removal || !co_await save_tombstones(&dht_, tombstones, {.deadline = deadline})) {
      co_return Failure{Failure::Kind::busy, "not every listing of that name could be removed in time; repeat it"};
    }
    total.removed += removal->removed;
    total.other_listings += removal->other_listings;
  }
  co_return total;
}

Task<std::optional<Removal>> Names::count(std::string name, dht::Batch tombstones, Time deadline) {
  Removal removal;
  bool all_read = true;
  dht::ReadSession session(dht_.reads(), deadline, [&](uint64_t /*tag*/, std::optional<std::string_view> answer) {
    const std::optional<Record> record = RecordReader::parse(answer);
    if (!record) {
      all_read = false;
      return;
    }
    for (const Listing& listing : record->listings) {
      ++(listing.publisher == key_.id() && listing.label.name == name ? removal.removed : removal.other_listings);
    }
  });
  for (const dht::Entry& tombstone : tombstones) {
    RecordReader::add_to(session, RecordQuery::of(layout::parse_name(tombstone)->id), 0);
  }
  co_await session.finish();
  co_return all_read ? std::optional(removal) : std::nullopt;
}

Task<bool> save_tombstones(dht::Dht* dht, dht::Batch tombstones, dht::WriteOptions options) {
  dht::Batch catalogue_entries;
  for (const dht::Entry& entry : tombstones) {
    if (const std::optional<layout::ParsedName> name = layout::parse_name(entry); name && name->name) {
      layout::add_catalogue_entry(catalogue_entries, name->id, {*name->publisher, *name->name}, entry.version,
                                  std::nullopt);
    }
  }
  if (!is_saved(co_await dht->write(std::move(tombstones), options))) {
    co_return false;
  }
  options.crowded = true;
  co_return is_saved(co_await dht->write(std::move(catalogue_entries), options));
}

}  // namespace mosaic::search
