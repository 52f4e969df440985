#include "search/archive/backup_reader.h"

#include <sodium.h>

#include <bit>
#include <set>

#include "dht/config.h"
#include "dht/consensus/lineage.h"
#include "search/hex.h"
#include "search/records/holder_call.h"
#include "search/records/record_entries.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

constexpr transport::Method kExport{63, transport::Priority::background};
constexpr Duration kLongestTry = 10s;
// On a thin line a page waits behind others. Asking again meanwhile would only queue it twice.
constexpr Duration kTimeInQueue = 2s;
// A page waits this long at most for congestion to end, so that a backup gets on even under constant load.
constexpr Duration kLongestYield = 2s;
constexpr Duration kYieldStep = 100ms;
constexpr Duration kTimeToSave = 1500ms;
constexpr uint8_t kDepthOfAPart = std::countr_zero(BackupQuery::kParts);
// Each may bring a record.
constexpr size_t kItemsPerPageOfAShard = 8;

std::string cursor_text(const ExportCursor& cursor) { return to_hex(bytes_of(cursor.key)) + to_hex(cursor.name); }

// Such a listing is at every holder, whatever is under way for the image's others.
bool is_done(storage::DiskStore& store, const dht::Entry& statement, const layout::ParsedName& name) {
  const auto version_of = [&](const std::string& part) {
    return store.version_of(statement.key, part).value_or(dht::Version::none);
  };
  return name.name && version_of(layout::slot_name(layout::kDoneKind, name.id, {*name.publisher, *name.name})) >=
                          std::max(statement.version, version_of(layout::tombstone_name(name.id, *name.publisher)));
}

}  // namespace

BackupQuery BackupQuery::from(const ExportCursor& cursor) {
  return {.part = static_cast<uint64_t>(cursor.key) >> (64 - kDepthOfAPart), .after = cursor_text(cursor)};
}

std::optional<ExportCursor> parse_backup_cursor(std::string_view text) {
  std::string bytes(text.size() / 2, '\0');
  if (bytes.size() < sizeof(dht::Key) || bytes.size() > sizeof(dht::Key) + dht::kMaxNameBytes ||
      sodium_hex2bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(), text.size(), nullptr,
                     nullptr, nullptr) != 0) {
    return std::nullopt;
  }
  return ExportCursor{ByteReader(bytes).read<dht::Key>(), bytes.substr(sizeof(dht::Key))};
}

BackupReader::BackupReader(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store,
                           RepairMarks& marks)
    : runtime_(runtime), rpc_(rpc), dht_(dht), store_(store), marks_(marks) {
  rpc.answer<Request>(kExport, serving_,
                      [this](transport::Contact, Request request) { return serve(std::move(request)); });
}

Task<Outcome<BackupPage>> BackupReader::read(BackupQuery query, Time deadline) {
  const dht::Range part{dht::Key{uint64_t{query.part} << (64 - kDepthOfAPart)}, kDepthOfAPart};
  const std::optional<ExportCursor> from =
      query.after.empty() ? ExportCursor{.key = part.first} : parse_backup_cursor(query.after);
  if (!from || !part.contains(from->key)) {
    co_return bad_request("`after` must be the `next` of an earlier page of the same part");
  }
  Clock& clock = runtime_.clock;
  for (const Time end = std::min(clock.now() + kLongestYield, deadline); rpc_.is_congested() && clock.now() < end;) {
    co_await Sleep(clock, kYieldStep);
  }
  Task<std::optional<ExportPage>> reading =
      query.publisher ? read_own(layout::tag_of(bytes_of(*query.publisher)), *from, part.last(), deadline)
                      : fetch(Request::STRETCH, *from, part.last(), deadline);
  std::optional<ExportPage> page = co_await reading;
  if (!page) {
    co_return Failure{Failure::Kind::busy,
                      "the holders of some records are silent, or are still being repaired after a recovery; try "
                      "again, and if that keeps failing, see `mosaic status`"};
  }
  co_return BackupPage{std::move(page->items), page->next ? cursor_text(*page->next) : ""};
}

Task<std::optional<ExportPage>> BackupReader::fetch(Request::Scope scope, ExportCursor from, dht::Key last,
                                                    Time deadline) {
  Request request;
  request.set_scope(scope);
  request.set_key(static_cast<uint64_t>(from.key));
  request.set_name(from.name);
  request.set_last_key(static_cast<uint64_t>(last));
  const HolderCall call{.key = from.key,
                        .method = kExport,
                        .longest_try = kLongestTry,
                        .expected_hold = kTimeInQueue,
                        .deadline = deadline};
  const auto question = [&request](Duration /*time_limit*/) -> const Request& { return request; };
  auto reply = co_await call_holder<wire::ExportReply>(&runtime_, &rpc_, &dht_.directory(), call, question);
  if (!reply) {
    co_return std::nullopt;
  }
  ExportPage page;
  for (std::string& item : *reply->mutable_items()) {
    std::optional<dht::Batch> entries = dht::Batch::parse(std::move(item));
    if (!entries) {
      co_return std::nullopt;
    }
    page.items.push_back({reply->lineage(), std::move(*entries)});
  }
  if (reply->has_next_key()) {
    page.next = {dht::Key{reply->next_key()}, reply->next_name()};
  }
  co_return page;
}

// The catalogue leads to every listing that was ever acknowledged, live or ended, and the notes lie beside it.
Task<std::optional<ExportPage>> BackupReader::read_own(layout::Tag publisher, ExportCursor from, dht::Key last,
                                                       Time deadline) {
  std::set<dht::Key> shards;
  for (size_t shard = 0; shard < layout::kCatalogueShards; ++shard) {
    if (const dht::Key key = layout::catalogue_key(publisher, shard); from.key <= key && key <= last) {
      shards.insert(key);
    }
  }
  if (shards.empty()) {
    co_return ExportPage();
  }
  from.key = shards.extract(shards.begin()).value();
  std::optional<ExportPage> page = co_await fetch(Request::SHARD, from, from.key, deadline);
  if (!page) {
    co_return std::nullopt;
  }
  if (!page->next && !shards.empty()) {
    page->next = {.key = *shards.begin()};
  }
  std::vector<Task<std::optional<ExportPage>>> fetches;
  for (const CopiedItem& item : page->items) {
    const std::string_view name = (*item.entries.begin()).name;
    if (const auto id = name.starts_with(layout::kCatalogueKind) ? layout::catalogue_image(name) : std::nullopt) {
      const layout::Slot slot{publisher, ByteReader(name.substr(1)).read<layout::Tag>()};
      fetches.push_back(
          fetch(Request::LISTING, {id->key, layout::slot_name(layout::kListingKind, *id, slot)}, id->key, deadline));
    }
  }
  for (std::optional<ExportPage>& listing : co_await when_all(runtime_.clock, std::move(fetches))) {
    if (!listing) {
      co_return std::nullopt;
    }
    std::ranges::move(listing->items, std::back_inserter(page->items));
  }
  co_return page;
}

Task<wire::ExportReply> BackupReader::serve(Request request) {
  const dht::Key key{request.key()};
  const auto is_whole = [&] {
    // Too few survivors can save no removal, and must still be able to copy what they have.
    const bool awaits_removals = marks_.lacks(RepairStep::removals, key) && dht_.holder_count(key) >= dht::kMinCopies;
    // A record that is owed to any range may belong in this shard.
    const bool awaits_entries = marks_.lacks(RepairStep::catalogue, key) || dht_.directory().awaits_records();
    // A page may run to the end of the range.
    const std::optional<dht::Holding> held = dht_.holding(key);
    return held && dht_.is_current(key) && !marks_.awaits_hand_in(held->range) && !awaits_removals &&
           !(request.scope() == Request::SHARD && awaits_entries);
  };
  wire::ExportReply reply;
  const bool is_confirmed = co_await dht_.confirm(key);
  const std::optional<ExportPage> page =
      is_confirmed && is_whole() ? std::optional(export_asked(request)) : std::nullopt;
  // Reading may have revealed damage.
  if (!page || !co_await save_unsettled(key, &*page) || !is_whole()) {
    reply.set_route(dht_.directory().describe_route(key));
    co_return reply;
  }
  reply.set_done(true);
  reply.set_lineage(dht::Lineage::past_in(store_));
  for (const CopiedItem& item : page->items) {
    reply.add_items(item.entries.bytes());
  }
  if (page->next) {
    reply.set_next_key(static_cast<uint64_t>(page->next->key));
    reply.set_next_name(page->next->name);
  }
  co_return reply;
}

// This holder may alone have a write. If the two were lost, a restore could give it effect over later ones.
Task<bool> BackupReader::save_unsettled(dht::Key key, const ExportPage* page) {
  std::set<ImageId> unsettled;
  for (const CopiedItem& item : page->items) {
    for (const dht::Entry& entry : item.entries) {
      const auto name = entry.name.starts_with(layout::kListingKind) ? layout::parse_name(entry) : std::nullopt;
      if (name && !is_done(store_, entry, *name)) {
        unsettled.insert(name->id);
      }
    }
  }
  std::erase_if(unsettled, [&](ImageId id) { return is_settled(store_, id); });
  dht::Batch entries;
  for (const ImageId id : unsettled) {
    entries.add(RecordEntries::read(store_, id).current);
  }
  if (entries.empty() || dht_.holder_count(key) < dht::kMinCopies) {
    co_return true;
  }
  const dht::WriteResult result =
      co_await dht_.write(std::move(entries), {.deadline = runtime_.clock.now() + kTimeToSave, .background = true});
  // A range that takes no writes is the one that most needs its backup.
  co_return result.status == dht::WriteResult::Status::saved || co_await dht_.confirm(key);
}

ExportPage BackupReader::export_asked(const Request& request) {
  const dht::Key key{request.key()};
  const uint64_t lineage = dht::Lineage::past_in(store_);
  if (request.scope() == Request::LISTING) {
    const std::optional<layout::ParsedName> name = layout::parse_name({.key = key, .name = request.name()});
    return name && name->name
               ? ExportPage{.items = export_listing(store_, lineage, name->id, {*name->publisher, *name->name})}
               : ExportPage();
  }
  // Only the key's own range is known to be whole here, so the page ends with that.
  dht::Key served_until = key;
  for (const dht::RangeStatus& held : dht_.status().ranges) {
    served_until = held.range.contains(key) ? held.range.last() : served_until;
  }
  const dht::Key last{request.last_key()};
  ExportPage page = export_page(store_, lineage, {key, request.name()}, std::min(last, served_until),
                                request.scope() == Request::SHARD ? kItemsPerPageOfAShard : kMaxExportPageItems);
  if (!page.next && served_until < last) {
    page.next = {.key = dht::Key{static_cast<uint64_t>(served_until) + 1}};
  }
  return page;
}

}  // namespace mosaic::search
