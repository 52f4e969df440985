#include "search/records/catalogue.h"

#include <fmt/format.h>

#include <algorithm>

#include "dht/directory/directory.h"
#include "search/hex.h"
#include "search/records/catalogue_entry.h"
#include "search/records/records.pb.h"
#include "search/records/statement.h"

namespace mosaic::search {

namespace {

using Items = CatalogueQuery::Items;

constexpr dht::ServiceId kCatalogueService{17};
constexpr dht::ServiceId kEndingService{19};
constexpr char kAnswerMark = 1;
constexpr Duration kMendingPoll = 200ms;
// One answer's cost at a holder, which serves searches on the same thread.
constexpr size_t kMaxAnswerBytes = size_t{64} * 1024;
constexpr size_t kMaxEntriesScanned = 4096;
constexpr size_t kShardsAtOnce = 128;
// A page ends with the item that passes it.
constexpr size_t kMaxPageBytes = size_t{512} * 1024;

// Where a page ended: in which shard, and after which entry of it.
struct Cursor {
  uint8_t shard = 0;
  std::array<char, 1 + sizeof(layout::Tag) + sizeof(ImageId)> entry_name{};

  static Cursor at(size_t shard, std::string_view entry_name) {
    Cursor cursor{.shard = static_cast<uint8_t>(shard)};
    entry_name.copy(cursor.entry_name.data(), cursor.entry_name.size());
    return cursor;
  }
  std::string text() const { return to_hex(bytes_of(*this)); }
};
static_assert(layout::kCatalogueShards == 256);

bool are_live(Items items) { return items == Items::listings || items == Items::withdrawals; }

// Nothing for an entry that is not wanted, or an intent that is closed.
std::optional<std::string> label_to_show(storage::DiskStore& store, const dht::Entry& entry,
                                         const wire::CatalogueQuestion& question) {
  if (question.removals()) {
    return listed_label(entry.value) ? std::nullopt : std::optional(std::string());
  }
  if (!entry.name.starts_with(layout::kIntentKind)) {
    const std::optional<std::string> label = listed_label(entry.value);
    const bool is_wanted =
        !question.withdrawals() || (label && layout::parse_label(*label).value_or(Label()).thumbnail_withdrawn);
    return is_wanted ? label : std::nullopt;
  }
  // Only a removal closes it. A live entry may be at this holder alone, and missing from the one that is read next.
  const std::optional<storage::StoredValue> listed = store.get(entry.key, layout::catalogue_name_of_intent(entry.name));
  const bool open = !listed || listed->version < entry.version || listed_label(listed->value);
  return open ? std::optional(std::string()) : std::nullopt;
}

wire::CatalogueAnswer read_shard(storage::DiskStore& store, dht::Key key, const wire::CatalogueQuestion& question) {
  wire::CatalogueAnswer answer;
  if (question.prefix().size() > 1) {
    const std::string claim = layout::kClaimKind + question.prefix().substr(1);
    answer.set_claim(static_cast<uint64_t>(store.version_of(key, claim).value_or(dht::Version::none)));
  }
  size_t bytes = 0;
  size_t scanned = 0;
  const bool are_listed = question.prefix().starts_with(layout::kCatalogueKind) && !question.removals();
  store.scan(key, std::max(question.prefix(), question.after() + '\0'), key, [&](const dht::Entry& entry) {
    if (!entry.name.starts_with(question.prefix())) {
      return false;
    }
    if (const std::optional<std::string> label = label_to_show(store, entry, question)) {
      wire::CatalogueAnswer::Item& item = *answer.add_items();
      item.set_entry_name(std::string(entry.name));
      item.set_label(std::string(*label));
      item.set_version(static_cast<uint64_t>(entry.version));
      item.set_date(static_cast<uint64_t>(are_listed ? date_of(listed_statement(entry.value)) : Stamp::none));
      bytes += entry.name.size() + label->size();
    }
    const bool full = ++scanned == kMaxEntriesScanned || bytes >= kMaxAnswerBytes ||
                      static_cast<size_t>(answer.items_size()) >= question.limit();
    if (full) {
      answer.set_stopped_at(std::string(entry.name));
    }
    return !full;
  });
  return answer;
}

// Adds a shard's items to the page, and sets `next` if the page ends within the shard.
void take_items(const wire::CatalogueAnswer& answer, size_t shard, const CatalogueQuery& query, CataloguePage& page) {
  page.claim = dht::Version{answer.claim()};
  page.partial |= query.items == Items::open_intents ? answer.lacks_names() : answer.lacks_entries();
  for (const wire::CatalogueAnswer::Item& item : answer.items()) {
    const std::optional<ImageId> id = layout::catalogue_image(item.entry_name());
    std::optional<Label> label = layout::parse_label(item.label());
    if (id && label && (!query.name || query.items != Items::listings || *query.name == label->name)) {
      const dht::Version version{item.version()};
      page.items.push_back({*id, std::move(*label), version, is_without_record(version) && are_live(query.items),
                            ByteReader(std::string_view(item.entry_name()).substr(1)).read<layout::Tag>(),
                            Stamp{item.date()}});
    }
    page.bytes += item.label().size();
    if (page.items.size() == query.limit || page.bytes >= kMaxPageBytes) {
      page.next = Cursor::at(shard, item.entry_name()).text();
      return;
    }
  }
  if (!answer.stopped_at().empty()) {
    page.next = Cursor::at(shard, answer.stopped_at()).text();
  }
}

// How many more would fill the page, if they are like those that it was read from. Names are spread evenly.
size_t shards_to_fill(const CataloguePage& page, size_t limit, size_t shards_read) {
  const size_t by_items = shards_read * limit / (page.items.size() + 1);
  const size_t by_bytes = shards_read * kMaxPageBytes / (page.bytes + 1);
  return std::min(std::max(std::min(by_items, by_bytes), 2 * shards_read) - shards_read, kShardsAtOnce);
}

std::string ending_of(storage::DiskStore& store, dht::Key key, ListingId listing) {
  const auto [id, slot] = listing;
  const std::string name = layout::catalogue_name(layout::kCatalogueKind, id, slot);
  const std::optional<storage::StoredValue> entry = store.get(key, name);
  if (!entry || listed_label(entry->value)) {
    return {};
  }
  if (const std::optional<dht::Batch> tombstone = statement_in_catalogue({key, name, entry->version, entry->value})) {
    return tombstone->bytes();
  }
  dht::Batch ending;
  ending.add({id.key, layout::slot_name(layout::kListingKind, id, slot), entry->version, {}});
  return ending.bytes();
}

}  // namespace

CatalogueReader::CatalogueReader(Clock& clock, dht::Dht& dht, storage::DiskStore& store, RepairMarks& marks)
    : clock_(clock), dht_(dht), marks_(marks) {
  const auto answer_page = [&store, &marks](dht::Key key, std::string_view bytes, std::string& out) {
    if (wire::CatalogueQuestion question; question.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      wire::CatalogueAnswer answer = read_shard(store, key, question);
      answer.set_lacks_names(marks.lacks(RepairStep::names, key));
      answer.set_lacks_entries(marks.lacks(RepairStep::catalogue, key));
      out += kAnswerMark;
      answer.AppendToString(&out);
    }
  };
  const auto answer_ending = [&store](dht::Key key, std::string_view listing, std::string& out) {
    out += ending_of(store, key, ByteReader(listing).read<ListingId>());
  };
  const auto answer_version = [&store](dht::Key key, std::string_view entry_name, std::string& out) {
    append(out, store.version_of(key, entry_name).value_or(dht::Version::none));
  };
  dht.reads().serve(kCatalogueService, {.answer = answer_page, .must_be_confirmed = true});
  dht.reads().serve(kEndingService, {.answer = answer_ending, .must_be_confirmed = true});
  dht.reads().serve(kVersionService, {.answer = answer_version, .must_be_confirmed = true});
}

Task<Outcome<CataloguePage>> CatalogueReader::list(CatalogueQuery query, Time deadline) {
  // A page that is cut short by its deadline must leave time for the records.
  const bool finds_lost = query.finds_lost && are_live(query.items) && dht_.directory().routes().knows_later_era();
  Outcome<CataloguePage> page =
      co_await read_page(query, finds_lost ? deadline - ((deadline - clock_.now()) / 2) : deadline);
  while (page && page->partial && query.items == Items::open_intents) {
    if (clock_.now() + kMendingPoll >= deadline) {
      co_return Failure{Failure::Kind::busy, "the catalogue is still being repaired after a recovery; try again"};
    }
    co_await Sleep(clock_, kMendingPoll);
    page = co_await read_page(query, deadline);
  }
  if (page && finds_lost && !co_await find_lost(query.publisher, page->items, deadline)) {
    page->partial = true;
  }
  co_return page;
}

Task<Outcome<CataloguePage>> CatalogueReader::read_page(CatalogueQuery query, Time deadline) {
  const std::optional<Cursor> cursor = query.after.empty() ? Cursor{} : from_hex<Cursor>(query.after);
  if (!cursor) {
    co_return Failure{Failure::Kind::bad_request, "`after` must be the `next` of an earlier page"};
  }
  if (query.limit == 0 || query.limit > CatalogueQuery::kMaxItems) {
    co_return Failure{Failure::Kind::bad_request, fmt::format("limit must be from 1 to {}", CatalogueQuery::kMaxItems)};
  }
  if (!query.name && query.items == Items::open_intents) {
    co_return bad_request("intents are read by name");
  }
  auto slot = layout::Slot::of(query.publisher, query.name.value_or(""));
  slot.name = query.name_tag.value_or(slot.name);
  const bool has_name = query.name || query.name_tag;
  if (has_name && slot.name == layout::tag_of("")) {
    co_return Failure{Failure::Kind::bad_request, "the name is empty; listings without a name are known by their id"};
  }
  const size_t first_shard = has_name ? layout::catalogue_shard(slot.name) : cursor->shard;
  const size_t end_shard = has_name ? first_shard + 1 : layout::kCatalogueShards;
  wire::CatalogueQuestion question;
  const char kind = query.items == Items::open_intents ? layout::kIntentKind : layout::kCatalogueKind;
  question.set_prefix(has_name ? layout::catalogue_prefix(kind, slot.name) : std::string(1, kind));
  question.set_removals(query.items == Items::removals);
  question.set_withdrawals(query.items == Items::withdrawals);
  question.set_after(cursor->entry_name.data(), cursor->entry_name.size());

  std::vector<std::optional<wire::CatalogueAnswer>> answers;
  dht::ReadSession session(dht_.reads(), deadline, [&answers](uint64_t tag, std::optional<std::string_view> bytes) {
    if (wire::CatalogueAnswer answer; bytes && bytes->starts_with(kAnswerMark) &&
                                      answer.ParseFromArray(bytes->data() + 1, static_cast<int>(bytes->size() - 1))) {
      answers[tag] = std::move(answer);
    }
  });
  CataloguePage page;
  // A large catalogue fills a page from its first shard, and a small one needs them all.
  for (size_t shard = first_shard, width = 1; shard < end_shard;
       width = shards_to_fill(page, query.limit, shard - first_shard)) {
    answers.assign(std::min(width, end_shard - shard), std::nullopt);
    question.set_limit(query.limit - page.items.size());
    for (size_t i = 0; i < answers.size(); ++i) {
      session.add(kCatalogueService, layout::catalogue_key(slot.publisher, shard + i), question.SerializeAsString(), i);
      question.clear_after();
    }
    co_await session.finish();
    for (const std::optional<wire::CatalogueAnswer>& answer : answers) {
      if (!answer && shard > first_shard) {
        page.next = Cursor::at(shard, {}).text();
        co_return page;
      }
      if (!answer) {
        co_return Failure{Failure::Kind::busy, "part of the catalogue could not be read; try again"};
      }
      // This peer's own notice may not have reached the holders yet.
      page.partial |= marks_.awaits_hand_in(layout::catalogue_key(slot.publisher, shard));
      take_items(*answer, shard++, query, page);
      if (!page.next.empty()) {
        co_return page;
      }
    }
  }
  co_return page;
}

Task<bool> CatalogueReader::find_lost(PublisherId publisher, std::span<CatalogueItem> items, Time deadline) {
  bool all_answered = true;
  dht::ReadSession session(dht_.reads(), deadline, [&](uint64_t tag, std::optional<std::string_view> answer) {
    all_answered &= answer.has_value();
    // An unfinished copy can end between a listing and the summary, of which any will do.
    CatalogueItem& item = items[tag % items.size()];
    const dht::Version least = tag < items.size() ? item.version : dht::just_after(dht::Version::none);
    item.lost |= answer && ByteReader(*answer).read<dht::Version>() < least;
  });
  for (size_t i = 0; i < items.size(); ++i) {
    const CatalogueItem& item = items[i];
    const dht::RouteRow* route = dht_.directory().routes().find(item.id.key);
    if (route != nullptr && item.version < dht::dawn_of(dht::era_of(route->epoch))) {
      const auto slot = layout::Slot::of(publisher, item.label.name);
      session.add(kVersionService, item.id.key, layout::slot_name(layout::kListingKind, item.id, slot), i);
      session.add(kVersionService, item.id.key, layout::part_name(layout::kSummaryKind, item.id), items.size() + i);
    }
  }
  co_await session.finish();
  co_return all_answered;
}

Task<std::optional<std::vector<dht::Batch>>> CatalogueReader::endings(std::vector<ListingId> listings, Time deadline) {
  std::vector<dht::Batch> endings(listings.size());
  bool all_answered = true;
  dht::ReadSession session(dht_.reads(), deadline, [&](uint64_t tag, std::optional<std::string_view> answer) {
    std::optional<dht::Batch> ending = answer ? dht::Batch::parse(std::string(*answer)) : std::nullopt;
    all_answered &= ending.has_value();
    endings[tag] = std::move(ending).value_or(dht::Batch());
  });
  for (size_t i = 0; i < listings.size(); ++i) {
    session.add(kEndingService, layout::catalogue_key(listings[i].image, listings[i].slot), bytes_of(listings[i]), i);
  }
  co_await session.finish();
  co_return all_answered ? std::optional(std::move(endings)) : std::nullopt;
}

Task<std::optional<std::vector<dht::Version>>> CatalogueReader::versions(std::vector<ListingId> listings,
                                                                         Time deadline) {
  std::vector<dht::Version> versions(listings.size());
  bool all_answered = true;
  dht::ReadSession session(dht_.reads(), deadline, [&](uint64_t tag, std::optional<std::string_view> answer) {
    all_answered &= answer.has_value();
    versions[tag] = ByteReader(answer.value_or("")).read<dht::Version>();
  });
  for (size_t i = 0; i < listings.size(); ++i) {
    const auto [id, slot] = listings[i];
    session.add(kVersionService, layout::catalogue_key(id, slot),
                layout::catalogue_name(layout::kCatalogueKind, id, slot), i);
  }
  co_await session.finish();
  co_return all_answered ? std::optional(std::move(versions)) : std::nullopt;
}

}  // namespace mosaic::search
