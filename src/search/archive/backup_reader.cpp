#include "search/archive/backup_reader.h"

#include <sodium.h>

#include <bit>
#include <set>

#include "dht/consensus/lineage.h"
#include "dht/reads/reads.h"
#include "search/archive/archive.pb.h"
#include "search/hex.h"

namespace mosaic::search {

namespace {

constexpr dht::ServiceId kExportService{25};
constexpr uint8_t kDepthOfAPart = std::countr_zero(BackupQuery::kParts);
// Each may bring a record.
constexpr size_t kOwnItemsPerPage = 32;

std::string cursor_text(const ExportCursor& cursor) { return to_hex(bytes_of(cursor.key)) + to_hex(cursor.name); }

std::optional<ExportCursor> parse_cursor(std::string_view text) {
  std::string bytes(text.size() / 2, '\0');
  if (bytes.size() < sizeof(dht::Key) || bytes.size() > sizeof(dht::Key) + dht::kMaxNameBytes ||
      sodium_hex2bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(), text.size(), nullptr,
                     nullptr, nullptr) != 0) {
    return std::nullopt;
  }
  return ExportCursor{ByteReader(bytes).read<dht::Key>(), bytes.substr(sizeof(dht::Key))};
}

// Only the key's own range is known to be whole here, so the page ends with that.
ExportPage export_served(dht::Dht& dht, storage::DiskStore& store, dht::Key key, const wire::ExportQuestion& question) {
  dht::Key served_until = key;
  for (const dht::RangeStatus& held : dht.status().ranges) {
    served_until = held.range.contains(key) ? held.range.last() : served_until;
  }
  const dht::Key last{question.last_key()};
  ExportPage page = export_page(store, dht.lineage().digest(), {key, question.name()}, std::min(last, served_until),
                                question.max_items());
  if (!page.next && served_until < last) {
    page.next = {.key = dht::Key{static_cast<uint64_t>(served_until) + 1}};
  }
  return page;
}

wire::ExportAnswer answer(dht::Dht& dht, storage::DiskStore& store, dht::Key key,
                          const wire::ExportQuestion& question) {
  wire::ExportAnswer answer;
  answer.set_lineage(dht.lineage().digest());
  ExportPage page;
  if (!question.one_listing()) {
    page = export_served(dht, store, key, question);
  } else if (const auto name = layout::parse_name({.key = key, .name = question.name()}); name && name->name) {
    if (auto item = export_listing(store, answer.lineage(), name->id, {*name->publisher, *name->name})) {
      page.items.push_back(std::move(*item));
    }
  }
  for (const CopiedItem& item : page.items) {
    answer.add_items(item.entries.bytes());
  }
  answer.set_is_last(!page.next);
  if (page.next) {
    answer.set_next_key(static_cast<uint64_t>(page.next->key));
    answer.set_next_name(page.next->name);
  }
  return answer;
}

std::optional<ExportPage> parse_page(std::optional<std::string_view> bytes) {
  wire::ExportAnswer answer;
  if (!bytes || bytes->empty() || !answer.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()))) {
    return std::nullopt;
  }
  ExportPage page;
  for (std::string& item : *answer.mutable_items()) {
    std::optional<dht::Batch> entries = dht::Batch::parse(std::move(item));
    if (!entries) {
      return std::nullopt;
    }
    page.items.push_back({answer.lineage(), std::move(*entries)});
  }
  if (!answer.is_last()) {
    page.next = {dht::Key{answer.next_key()}, answer.next_name()};
  }
  return page;
}

}  // namespace

BackupReader::BackupReader(dht::Dht& dht, storage::DiskStore& store) : dht_(dht) {
  const auto serve = [&dht, &store](dht::Key key, std::string_view bytes, std::string& out) {
    if (wire::ExportQuestion question; question.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      answer(dht, store, key, question).AppendToString(&out);
    }
  };
  dht.reads().serve(kExportService, {.answer = serve, .must_be_confirmed = true});
}

Task<Outcome<BackupPage>> BackupReader::read(BackupQuery query, Time deadline) {
  const dht::Range part{dht::Key{uint64_t{query.part} << (64 - kDepthOfAPart)}, kDepthOfAPart};
  const std::optional<ExportCursor> from =
      query.after.empty() ? ExportCursor{.key = part.first} : parse_cursor(query.after);
  if (!from || !part.contains(from->key)) {
    co_return bad_request("`after` must be the `next` of an earlier page of the same part");
  }
  Task<std::optional<ExportPage>> reading =
      query.publisher ? read_own(layout::tag_of(bytes_of(*query.publisher)), *from, part.last(), deadline)
                      : read_stretch(*from, part.last(), kMaxExportPageItems, deadline);
  std::optional<ExportPage> page = co_await reading;
  if (!page) {
    co_return Failure{Failure::Kind::busy,
                      "no holder of some records answered; try again, and if that keeps failing, see `mosaic status`"};
  }
  co_return BackupPage{std::move(page->items), page->next ? cursor_text(*page->next) : ""};
}

Task<std::optional<ExportPage>> BackupReader::read_stretch(ExportCursor from, dht::Key last, size_t max_items,
                                                           Time deadline) {
  wire::ExportQuestion question;
  question.set_name(from.name);
  question.set_last_key(static_cast<uint64_t>(last));
  question.set_max_items(max_items);
  co_return parse_page(co_await dht_.reads().read(kExportService, from.key, question.SerializeAsString(), deadline));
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
  std::optional<ExportPage> page = co_await read_stretch(from, from.key, kOwnItemsPerPage, deadline);
  if (!page) {
    co_return std::nullopt;
  }
  if (!page->next && !shards.empty()) {
    page->next = {.key = *shards.begin()};
  }
  bool has_failed = false;
  dht::ReadSession session(dht_.reads(), deadline, [&](uint64_t /*tag*/, std::optional<std::string_view> bytes) {
    std::optional<ExportPage> record = parse_page(bytes);
    has_failed |= !record;
    if (record) {
      std::ranges::move(record->items, std::back_inserter(page->items));
    }
  });
  for (const CopiedItem& item : page->items) {
    const std::string_view name = (*item.entries.begin()).name;
    if (const auto id = name.starts_with(layout::kCatalogueKind) ? layout::catalogue_image(name) : std::nullopt) {
      const layout::Slot slot{publisher, ByteReader(name.substr(1)).read<layout::Tag>()};
      wire::ExportQuestion question;
      question.set_name(layout::slot_name(layout::kListingKind, *id, slot));
      question.set_one_listing(true);
      session.add(kExportService, id->key, question.SerializeAsString(), 0);
    }
  }
  co_await session.finish();
  co_return has_failed ? std::nullopt : std::move(page);
}

}  // namespace mosaic::search
