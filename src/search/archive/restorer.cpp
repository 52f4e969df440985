#include "search/archive/restorer.h"

#include <algorithm>
#include <ranges>

#include "search/records/catalogue_entry.h"
#include "search/records/lost_names.h"
#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

struct LoneEntry {
  ListingId listing;
  dht::Batch entry;
};

// A live listing's catalogue entry, as it is stored without its record.
std::optional<LoneEntry> lone_entry(const CopiedItem& item, const PublisherId& own) {
  const dht::Entry copied = *item.entries.begin();
  const std::optional<std::string> listed = listed_label(copied.value);
  const std::optional<Label> label = listed ? layout::parse_label(*listed) : std::nullopt;
  const std::optional<ImageId> id = layout::catalogue_image(copied.name);
  const std::optional<Offer> offer = label && id ? Offer::parse(item) : std::nullopt;
  if (!offer) {
    return std::nullopt;
  }
  LoneEntry lone{.listing = {*id, layout::Slot::of(own, label->name)}};
  layout::Slot& slot = lone.listing.slot;
  if (!offer->statements.empty()) {
    const auto& [name, listing] = *offer->statements.begin();
    slot.publisher = *offer->publishers.begin();
    add_to_catalogue(
        lone.entry, slot,
        {id->key, name, version_without_record(listing.rank().stamp), listing.statement.SerializeAsString()});
    return listing.is_listing() ? std::optional(std::move(lone)) : std::nullopt;
  }
  // An entry from before stamps has no signature, so an edited archive could put anything into another's catalogue.
  lone.entry.add({copied.key, layout::catalogue_name(layout::kCatalogueKind, *id, slot),
                  version_without_record(Stamp::none), copied.value});
  return copied.key == layout::catalogue_key(*id, slot) ? std::optional(std::move(lone)) : std::nullopt;
}

// Whether the image has a name, or has had one since that ending, which it did not have in the copy.
bool was_renamed(const Offer& copy, const OwnState& own, const OwnEnding& ending) {
  std::set<layout::Tag> known;
  for (const auto& [name, slot] : copy.slots) {
    if (const auto stated = copy.statements.find(name);
        stated == copy.statements.end() || stated->second.is_listing()) {
      known.insert(slot.name);
    }
  }
  const auto is_new = [&](const OwnListing& other) { return !known.contains(layout::tag_of(other.label.name)); };
  const auto was_new = [&](const OwnEnding& other) { return !known.contains(other.name) && other.rank >= ending.rank; };
  return std::ranges::any_of(own.listings, is_new) || std::ranges::any_of(own.ended, was_new);
}

// `ending` is as `CatalogueReader::endings` gives it.
bool has_lasted_until(const dht::Batch& ending, Stamp stamp) {
  return ending.empty() || Stamp{parse_statement((*ending.begin()).value).value_or(wire::Statement()).stamp()} >= stamp;
}

}  // namespace

Task<Outcome<Absorbed>> Restorer::absorb(CopiedItem item, Time deadline, Absorbing mode) {
  if ((*item.entries.begin()).name.starts_with(layout::kNoteKind)) {
    if (mode == Absorbing::dry_run) {
      co_return Absorbed();
    }
    const Outcome<size_t> saved = co_await notes_.absorb(std::move(item.entries), deadline);
    if (!saved) {
      co_return saved.failure();
    }
    co_return Absorbed();
  }
  const dht::Ticket ticket = co_await dht_.admission().admit_write(deadline);
  if (!ticket) {
    co_return refusal(ticket);
  }
  if (mode == Absorbing::dry_run || !(*item.entries.begin()).name.starts_with(layout::kCatalogueKind)) {
    co_return co_await records_.absorb(std::move(item), deadline, mode);
  }
  const Outcome<Absorbed> absorbed = co_await records_.absorb(item, deadline);
  if (absorbed && !co_await keep_texts(std::move(item), deadline)) {
    co_return not_saved("a listing's texts");
  }
  co_return absorbed;
}

// If the archive lacks the record, this is the last copy of what its publisher gave. It then shows as lost.
Task<bool> Restorer::keep_texts(CopiedItem item, Time deadline) {
  std::optional<LoneEntry> lone = lone_entry(item, own_);
  if (!lone) {
    co_return true;
  }
  const auto stored = co_await catalogues_.versions(std::vector(1, lone->listing), deadline);
  if (!stored) {
    co_return false;
  }
  // A replacement ends such an entry just above its version.
  if (stored->front() >= (*lone->entry.begin()).version || counts_as_replaced({.version = stored->front()})) {
    co_return true;
  }
  if (const std::optional<Reminder> reminder = Reminder::of(*lone->entry.begin())) {
    lone->entry.add(reminder->entries);
  }
  if (!is_saved(co_await dht_.write(std::move(lone->entry), {.deadline = deadline, .crowded = true}))) {
    co_return false;
  }
  // The record may have an earlier removal, above which this lifts the seal.
  co_return static_cast<bool>(co_await records_.absorb(std::move(item), deadline));
}

Task<Outcome<bool>> Restorer::was_replaced(ImageId id, std::string name, Stamp ended_at, Time deadline) {
  for (const auto items : {CatalogueQuery::Items::listings, CatalogueQuery::Items::removals}) {
    CatalogueQuery query{.publisher = own_, .name = name, .items = items};
    do {
      const Outcome<CataloguePage> page = co_await catalogues_.list(query, deadline);
      if (!page || page->partial) {
        co_return unread();
      }
      std::vector<ListingId> others;
      for (const CatalogueItem& item : page->items) {
        if (item.id != id) {
          others.push_back({item.id, layout::Slot::of(own_, name)});
        }
      }
      const auto endings = co_await catalogues_.endings(std::move(others), deadline);
      if (!endings) {
        co_return unread();
      }
      if (std::ranges::any_of(*endings, [&](const dht::Batch& ending) { return has_lasted_until(ending, ended_at); })) {
        co_return true;
      }
      query.after = page->next;
    } while (!query.after.empty());
  }
  co_return false;
}

Task<Outcome<Absorbed>> Restorer::bring_back(CopiedItem item, const PublisherKey* key, RecordReader* reader,
                                             WriteLimit limit, Absorbing mode, bool withdraws_thumbnails) {
  const std::optional<Offer> offer = Offer::parse(item);
  Outcome<Absorbed> total = co_await absorb(std::move(item), limit.deadline, mode);
  if (!total || !offer || !offer->record) {
    co_return total;
  }
  for (const LooseStatement& listing : offer->statements | std::views::values) {
    if (!listing.is_listing() || listing.statement.publisher() != bytes_of(key->id())) {
      continue;
    }
    Label label = *layout::parse_label(shown_label(listing.statement));
    label.thumbnail_withdrawn |= withdraws_thumbnails;
    const std::optional<Record> record =
        co_await reader->read(RecordQuery::of_own(offer->id, key->id(), label.name), limit.deadline);
    if (!record || !limit.is_awaited()) {
      co_return record ? abandoned() : unread();
    }
    const auto ending = std::ranges::find(record->own.ended, layout::tag_of(label.name), &OwnEnding::name);
    if (ending == record->own.ended.end()) {
      continue;
    }
    // A removal with a version need not give its reason, and then only a successor tells it from a replacement.
    if (ending->replaced && !ending->without_successor) {
      Outcome<bool> has_successor = was_renamed(*offer, record->own, *ending);
      if (!*has_successor && !label.name.empty()) {
        has_successor = co_await was_replaced(offer->id, label.name, ending->rank.stamp, limit.deadline);
      }
      if (!has_successor) {
        co_return has_successor.failure();
      }
      if (*has_successor) {
        ++total->replaced;
        continue;
      }
    }
    // The lowest rank above what was read. So however late it arrives, it overrides no write that began later.
    const Stamp stamp = just_after(std::max(ending->rank, listing.rank()).stamp);
    const dht::Version version{2};
    CopiedItem anew;
    offer->record->add_to(anew.entries, version);
    add_listing(anew.entries, *key, *offer->record, version,
                {.label = label,
                 .thumbnail = withdraws_thumbnails ? "" : listing.thumbnail,
                 .stamp = stamp,
                 .withdrawal_stamp = stamp,
                 .date = date_of(listing.statement)});
    const Outcome<Absorbed> absorbed = co_await absorb(std::move(anew), limit.deadline, mode);
    if (!absorbed) {
      co_return absorbed;
    }
    *total += {.refused = absorbed->refused, .brought_back = absorbed->taken};
  }
  co_return total;
}

}  // namespace mosaic::search
