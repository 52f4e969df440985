#include "search/records/names.h"

#include <algorithm>
#include <ranges>

#include "dht/era.h"
#include "search/records/catalogue_entry.h"
#include "search/records/objection.h"
#include "search/records/right_of_way.h"
#include "search/records/statement.h"
#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

size_t count_entries(const dht::Batch& batch) {
  size_t count = 0;
  for (auto entry = batch.begin(); entry != batch.end(); ++entry) {
    ++count;
  }
  return count;
}

size_t count_texts(const Label& label) { return (~label.empty_texts()).count(); }

// A catalogue hears only of what every holder of the record has, so it is ahead only if the record was lost or set
// back. REQUIRES: the record was read later.
bool is_ahead(const LostListing& listed, const OwnState& own, const std::string& name) {
  const OwnListing* live = own.find(name);
  return listed.version > (live != nullptr ? live->version : rank_of_ending(own, name).value_or(Rank()).version);
}

Rank last_true_ending(const OwnState& own, const std::string& name) {
  const auto ending = std::ranges::find(own.ended, layout::tag_of(name), &OwnEnding::name);
  return ending != own.ended.end() ? ending->beneath.last_ending.value_or(ending->rank) : Rank();
}

// Whether the tombstones can meet any of these refusals under the same versions.
bool meet_refusals(const dht::WriteResult& result, Namesakes& namesakes) {
  bool has_met_any = false;
  for (const dht::Refusal& refused : result.refusals) {
    const Objection objection = Objection::parse(refused.reason);
    if (objection.kind == Objection::Kind::stamp_too_high) {
      has_met_any |= namesakes.overtaken_at.emplace(refused.key, objection.stamp).second;
    } else if (objection.kind == Objection::Kind::unread && namesakes.beneath[refused.key].last_ending) {
      namesakes.beneath[refused.key] = {.thumbnail_withdrawn = objection.ends_withdrawn};
      has_met_any = true;
    }
  }
  return has_met_any;
}

bool has_ended(const OwnListing& carrier, ImageId id, const OwnListing& listing) {
  for (const dht::Entry& tombstone : carrier.replaces) {
    if (tombstone.key == id.key && tombstone.version > listing.version) {
      return true;
    }
  }
  return false;
}

// After a merge its origin is that merge's version, and may be later than a tombstone that its edits have outlived.
bool may_have_outlived(const OwnListing& carrier, const OwnListing& listing, dht::Version tombstone) {
  const bool came_by_merge = listing.rank.version != listing.version || listing.published.version < listing.origin;
  // A recovery may have lost a tombstone that had hit.
  const bool was_published_anew = carrier.replaces_have_hit && listing.published.version > tombstone &&
                                  dht::era_of(dht::epoch_of(listing.version)) == dht::era_of(dht::epoch_of(tombstone));
  return (listing.origin <= tombstone && !was_published_anew) || (came_by_merge && listing.edits != Edits());
}

void take_over_edits(OwnListing& successor, OwnListing& old, dht::Version after) {
  successor.label.copy_from(old.label, successor.inherited & old.edits.texts_after(after));
  if (old.edits.withdrawal > after) {
    // Among several, the withdrawal may be another's.
    const bool is_only_from_old = successor.inherited_withdrawal && count_entries(successor.replaces) == 1;
    successor.label.thumbnail_withdrawn =
        old.label.thumbnail_withdrawn || (successor.label.thumbnail_withdrawn && !is_only_from_old);
  }
  old.label = successor.label;
}

// An edit that overlaps a replacement can keep the old listing alive. This gives both listings the label that the
// successor would have if the edit had come first. Returns those that it took over from, with their tombstones'
// versions.
std::map<ImageId, dht::Version> catch_up(ImageId id, std::map<ImageId, OwnListing>& listings) {
  OwnListing& successor = listings.at(id);
  std::map<ImageId, dht::Version> predecessors;
  for (const dht::Entry& tombstone : successor.replaces) {
    const std::optional<layout::ParsedName> name = layout::parse_name(tombstone);
    const auto found = name ? listings.find(name->id) : listings.end();
    if (found == listings.end() || !may_have_outlived(successor, found->second, tombstone.version) ||
        has_ended(found->second, id, successor)) {
      continue;
    }
    predecessors.emplace(found->first, tombstone.version);
    if (OwnListing& old = found->second; old.version > tombstone.version) {
      take_over_edits(successor, old, tombstone.version);
    }
  }
  // A merge has dropped its tombstones, so only ranks tell which of those that it replaced were edited since.
  if (successor.replaces.empty() && successor.inherited.any()) {
    for (auto& [old_id, old] : listings) {
      const bool is_later =
          successor.published < old.rank || latest_of(old.part_stamps, successor.part_stamps) != successor.part_stamps;
      if (std::ranges::count(successor.replaced_keys, static_cast<uint64_t>(old_id.key)) > 0 &&
          old.published < successor.published && is_later && old.edits != Edits()) {
        predecessors.emplace(old_id, dht::Version::none);
        take_over_edits(successor, old, dht::Version::none);
      }
    }
  }
  return predecessors;
}

Legacy work_out(std::map<ImageId, OwnListing> listings, ImageId heir) {
  Legacy legacy{.sources = listings};
  auto& replaced_at = legacy.replaced_at;
  for (const OwnListing& listing : listings | std::views::values) {
    for (const dht::Entry& tombstone : listing.replaces) {
      if (const std::optional<layout::ParsedName> name = layout::parse_name(tombstone)) {
        replaced_at[name->id] = std::max(replaced_at[name->id], tombstone.version);
        if (!listing.replaces_have_hit) {
          legacy.possible_outlivers.insert(name->id);
        }
      }
    }
  }
  for (auto& [id, listing] : listings) {
    const std::map<ImageId, dht::Version> predecessors = catch_up(id, listings);
    if (id == heir && !predecessors.empty()) {
      // A rival that has replaced it took over from its predecessors too, and may have changed those texts.
      if (!legacy.is_replaced(id, listing.version)) {
        legacy.heir_caught_up = listing.label;
      }
    } else if (predecessors.contains(heir)) {
      // One that is done beside the heir has failed, so it need not count as later than the heir's edits.
      legacy.heir_keeps = listing.done ? listings.at(heir).edits.texts_after(predecessors.at(heir)) : Label::Texts();
      legacy.heir_is_replaced = !listing.done;
    }
  }
  if (legacy.heir_caught_up) {
    legacy.heir_keeps.reset();
    legacy.heir_is_replaced = false;
  }
  std::multimap<size_t, Label, std::greater<>> labels_by_texts;
  for (const auto& [id, listing] : listings) {
    if (id != heir) {
      legacy.emptied_at = std::max(legacy.emptied_at, listing.emptied_at);
      if (!legacy.is_replaced(id, listing.version)) {
        labels_by_texts.emplace(count_texts(listing.label), listing.label);
      }
    }
  }
  for (const Label& label : labels_by_texts | std::views::values) {
    legacy.label.fill_from(label);
    for (size_t i = 0; i < Label::kTexts.size(); ++i) {
      if (const auto text = Label::kTexts.at(i); !(label.*text).empty() && label.*text != legacy.label.*text) {
        legacy.contested.set(i);
      }
    }
  }
  for (const OwnListing& listing : listings | std::views::values) {
    for (size_t i = 0; i < Label::kTexts.size(); ++i) {
      if (const auto text = Label::kTexts.at(i); listing.label.*text == legacy.label.*text) {
        legacy.part_stamps.at(i) = std::max(legacy.part_stamps.at(i), listing.part_stamps.at(i));
      }
    }
  }
  return legacy;
}

// What an earlier round took over may have been changed or removed since. So unless a rival has taken that on, the
// replacement begins afresh, as if all the writes that it overlaps had come first.
Legacy legacy_of(const std::map<ImageId, OwnListing>& live, Heir heir) {
  const auto has_taken_it_on = [&](const OwnListing& rival) {
    return has_ended(rival, heir.id, {.version = heir.saved_at});
  };
  const bool begins_afresh =
      heir.saved_at != dht::Version::none && std::ranges::none_of(live | std::views::values, has_taken_it_on);
  std::map<ImageId, OwnListing> sources = live;
  if (begins_afresh) {
    for (const auto& [id, earlier] : heir.before) {
      sources.try_emplace(id, earlier).first->second.label.fill_from(earlier.label);
    }
  } else if (heir.stored.version != dht::Version::none) {
    // It may have replaced some of them already.
    sources.emplace(heir.id, std::move(heir.stored));
  }
  Legacy legacy = work_out(std::move(sources), heir.id);
  legacy.begins_afresh = begins_afresh;
  for (const auto& [id, listing] : live) {
    legacy.live.emplace(id, listing.version);
  }
  return legacy;
}

}  // namespace

Task<std::optional<dht::Version>> Names::claim(std::string name, Time deadline) {
  const auto slot = layout::Slot::of(key_.id(), name);
  const dht::Key key = layout::catalogue_key(slot.publisher, layout::catalogue_shard(slot.name));
  while (const std::optional<dht::Version> version = co_await dht_.take_version(key, deadline)) {
    dht::Batch batch;
    layout::add_claim(batch, slot, *version);
    const dht::WriteResult result = co_await dht_.write(
        std::move(batch), {.deadline = deadline, .only_in_epoch = dht::epoch_of(*version), .crowded = true});
    if (!result.refusals.empty() && clock_.now() + kRightOfWayPoll < deadline) {
      // A removal of the name has the right of way.
      co_await Sleep(clock_, kRightOfWayPoll);
    } else if (result.status != dht::WriteResult::Status::epoch_over) {
      co_return is_saved(result) ? version : std::nullopt;
    }
  }
  co_return std::nullopt;
}

Task<std::optional<Winner>> Names::find_winner(std::string name, dht::Version claim, Time deadline) {
  // Its listing enters the catalogue only once that is saved. With more than these, a turn is still under way.
  constexpr size_t kMostListings = 4;
  const CatalogueQuery query{.publisher = key_.id(), .name = name, .limit = kMostListings};
  const Outcome<CataloguePage> page = co_await catalogues_.list(query, deadline);
  if (!page) {
    co_return std::nullopt;
  }
  std::vector<Task<std::optional<Record>>> reads;
  for (const CatalogueItem& item : page->items) {
    reads.push_back(records_.read(RecordQuery::of_own(item.id, key_.id(), name), deadline));
  }
  std::optional<Winner> winner;
  for (std::optional<Record>& record : co_await when_all(clock_, std::move(reads))) {
    for (const OwnListing& listing : record ? std::span(record->own.listings) : std::span<OwnListing>()) {
      if (listing.label.name == name && listing.turn.claim > claim) {
        claim = listing.turn.claim;
        winner = {record->id, listing};
      }
    }
  }
  co_return winner;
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
        namesakes.versions[item.id] = std::max(namesakes.versions[item.id], item.version);
        if (items == CatalogueQuery::Items::listings) {
          namesakes.in_catalogue[item.id] = {item.version, item.label};
        }
      }
      namesakes.is_paged |= !page->next.empty();
      namesakes.first_claim = std::min(namesakes.first_claim, page->claim);
      namesakes.claim = std::max(namesakes.claim, page->claim);
      query.after = page->next;
    } while (!query.after.empty());
  }
  co_return namesakes;
}

Task<std::optional<LostListing>> Names::find_lost(ImageId id, std::string name, dht::Version stored, Time deadline) {
  const auto slot = layout::Slot::of(key_.id(), name);
  const auto entry = co_await dht_.reads().read(kCatalogueEntryService, layout::catalogue_key(id, slot),
                                                layout::catalogue_name(layout::kCatalogueKind, id, slot), deadline);
  if (!entry) {
    co_return std::nullopt;
  }
  ByteReader reader(*entry);
  LostListing listed{.version = reader.read<dht::Version>()};
  if (listed.version <= stored) {
    co_return LostListing();
  }
  listed.label = layout::parse_label(listed_label(reader.rest()).value_or("")).value_or(Label());
  const wire::Statement statement = listed_statement(reader.rest());
  listed.stamp = Stamp{statement.stamp()};
  listed.part_stamps = part_stamps_of(statement);
  const std::optional<Record> record = co_await records_.read(RecordQuery::of_own(id, key_.id(), name), deadline);
  if (!record) {
    co_return std::nullopt;
  }
  co_return is_ahead(listed, record->own, name) ? listed : LostListing();
}

dht::Batch Names::first_tombstones(const std::string& name, const Namesakes& namesakes,
                                   const NewTombstone& tombstone) const {
  dht::Batch tombstones;
  for (const auto& [id, version] : namesakes.versions | std::views::take(kTombstonesAtOnce)) {
    NewTombstone own = tombstone;
    if (const auto lower = namesakes.overtaken_at.find(id.key); lower != namesakes.overtaken_at.end()) {
      own.stamp = lower->second;
    }
    if (const auto known = namesakes.beneath.find(id.key); known != namesakes.beneath.end()) {
      // Nobody checks a carried one.
      own.beneath =
          tombstone.carried ? Beneath{.thumbnail_withdrawn = known->second.thumbnail_withdrawn} : known->second;
    }
    add_tombstone(tombstones, key_, id, dht::just_after(version), name, own);
  }
  return tombstones;
}

Task<dht::WriteResult> Names::end(std::string name, Namesakes namesakes, NewTombstone tombstone,
                                  dht::WriteOptions options) {
  dht::WriteResult result{.status = dht::WriteResult::Status::saved};
  dht::Receipts receipts;
  auto& left = namesakes.versions;
  while (!left.empty() && is_saved(result)) {
    do {
      result = co_await save_tombstones(&dht_, first_tombstones(name, namesakes, tombstone), options);
      // The first for each key counts.
      receipts.merge(result.receipts);
    } while (meet_refusals(result, namesakes));
    left.erase(left.begin(), std::ranges::next(left.begin(), kTombstonesAtOnce, left.end()));
  }
  result.receipts = std::move(receipts);
  co_return result;
}

Task<Names::Finality> Names::outrank_earlier_epochs(std::string name, Namesakes ended, NewTombstone tombstone,
                                                    Time deadline) {
  Finality least = Finality::final;
  auto& left = ended.versions;
  while (!left.empty() && least != Finality::failed) {
    std::vector<Task<Finality>> tasks;
    for (; !left.empty() && tasks.size() < kTombstonesAtOnce; left.erase(left.begin())) {
      const auto [id, version] = *left.begin();
      tombstone.beneath = ended.beneath[id.key];
      tasks.push_back(outrank_earlier_epochs_of(name, id, version, tombstone, deadline));
    }
    const std::vector<Finality> results = co_await when_all(clock_, std::move(tasks));
    least = std::min(least, std::ranges::min(results));
  }
  co_return least;
}

Task<Names::Finality> Names::outrank_earlier_epochs_of(std::string name, ImageId id, dht::Version ended,
                                                       NewTombstone tombstone, Time deadline) {
  const std::optional<dht::Version> present = co_await dht_.take_version(id.key, deadline);
  if (!present) {
    co_return Finality::failed;
  }
  const dht::Version epoch_began{uint64_t{dht::epoch_of(*present)} << dht::kTicketBits};
  if (ended >= epoch_began) {
    co_return Finality::final;
  }
  co_return co_await end_unless_live(std::move(name), id, epoch_began, std::move(tombstone), deadline);
}

Task<bool> Names::count_as_replaced(std::string name, ImageId id, dht::Version claim, Time deadline) {
  const std::optional<Record> record = co_await records_.read(RecordQuery::of_own(id, key_.id(), name), deadline);
  if (!record || record->own.find(name) != nullptr) {
    co_return false;
  }
  const auto ending = std::ranges::find(record->own.ended, layout::tag_of(name), &OwnEnding::name);
  if (ending == record->own.ended.end() || !ending->beneath.last_ending) {
    co_return true;
  }
  const NewTombstone tombstone{.stamp = stamp_after(record->own.latest_stamp(), clock_),
                               .claim = claim,
                               .beneath = Beneath{.thumbnail_withdrawn = ending->beneath.thumbnail_withdrawn}};
  const std::optional<dht::Version> version = co_await dht_.take_version(id.key, deadline);
  co_return version&& co_await end_unless_live(name, id, *version, tombstone, deadline) == Finality::final;
}

Task<Names::Finality> Names::end_unless_live(std::string name, ImageId id, dht::Version version, NewTombstone tombstone,
                                             Time deadline) {
  const Namesakes earlier{.versions = {{id, version}}};
  // No listing has this rank, so it ends none that the first holder has or will take.
  tombstone.only_after = Rank();
  for (;;) {
    const dht::WriteResult result = co_await end(name, earlier, tombstone, {.deadline = deadline});
    if (result.refusals.empty()) {
      co_return is_saved(result) ? Finality::final : Finality::failed;
    }
    const Objection objection = Objection::parse(result.refusals.front().reason);
    switch (objection.kind) {
      case Objection::Kind::stamp_too_low:
        tombstone.stamp = just_after(objection.stamp);
        break;
      case Objection::Kind::listing_differs:
        co_return Finality::some_are_live;
      // A removal is saved in the epoch of its version.
      case Objection::Kind::removed:
        co_return Finality::final;
      default:
        co_return Finality::failed;
    }
  }
}

Task<std::optional<Legacy>> Names::read_legacy(std::string name, Namesakes namesakes, Heir heir, Time deadline) {
  auto& left = namesakes.versions;
  std::map<ImageId, OwnListing> live;
  std::map<dht::Key, Beneath> beneath;
  Stamp latest = Stamp::none;
  while (!left.empty()) {
    std::vector<ImageId> ids;
    std::vector<Task<std::optional<Last>>> reads;
    for (; !left.empty() && reads.size() < kTombstonesAtOnce; left.erase(left.begin())) {
      ids.push_back(left.begin()->first);
      reads.push_back(read_last(name, ids.back(), left.begin()->second, namesakes.in_catalogue[ids.back()], deadline));
    }
    std::vector<std::optional<Last>> found = co_await when_all(clock_, std::move(reads));
    for (size_t i = 0; i < ids.size(); ++i) {
      std::optional<Last>& last = found[i];
      if (!last) {
        co_return std::nullopt;
      }
      beneath[ids[i].key] = last->beneath;
      latest = std::max(latest, last->listing.rank.stamp);
      if (last->listing.version != dht::Version::none) {
        live.emplace(ids[i], std::move(last->listing));
      }
    }
  }
  Legacy legacy = legacy_of(live, std::move(heir));
  legacy.latest_stamp = latest;
  legacy.beneath = std::move(beneath);
  co_return legacy;
}

Task<std::optional<Names::Last>> Names::read_last(std::string name, ImageId id, dht::Version last, LostListing listed,
                                                  Time deadline) {
  const std::optional<Record> record = co_await records_.read(RecordQuery::of_own(id, key_.id(), name), deadline);
  if (!record) {
    co_return std::nullopt;
  }
  const OwnListing* found = record->own.find(name);
  OwnListing listing = found != nullptr ? *found : OwnListing();
  // The intent is that of a write which is under way, or has failed.
  while (listing.version < last) {
    const layout::Seal seal{id, layout::Slot::of(key_.id(), name), listing.version};
    dht::Batch batch;
    batch.add({id.key, seal.name(), dht::just_after(last), {}});
    const dht::WriteResult result = co_await dht_.write(std::move(batch), {.deadline = deadline});
    if (result.status != dht::WriteResult::Status::saved) {
      co_return std::nullopt;
    }
    if (result.refusals.empty()) {
      break;
    }
    listing = Objection::parse(result.refusals.front().reason).listing;
  }
  if (listed.version > listing.version && is_ahead(listed, record->own, name)) {
    const std::optional<LostListing> stamped = co_await find_lost(id, name, listing.version, deadline);
    if (!stamped) {
      co_return std::nullopt;
    }
    listing = {.label = std::move(listed.label),
               .version = listed.version,
               .rank = {.stamp = stamped->stamp},
               .part_stamps = stamped->part_stamps};
    // Any of its parts may be the one that was last edited.
    if (listing.label.name == name) {
      listing.edits = {{listed.version, listed.version, listed.version}, listed.version};
    }
  }
  listing.rank.stamp = std::max(listing.rank.stamp, record->own.latest_stamp());
  Beneath beneath{.thumbnail_withdrawn = listing.label.thumbnail_withdrawn};
  if (listing.version == dht::Version::none) {
    beneath.thumbnail_withdrawn = has_withdrawal(record->own, name);
    beneath.last_ending = last_true_ending(record->own, name);
  }
  co_return Last{std::move(listing), beneath};
}

std::optional<Rank> rank_of_ending(const OwnState& own, const std::string& name) {
  if (own.find(name) != nullptr) {
    return std::nullopt;
  }
  const auto ending = std::ranges::find(own.ended, layout::tag_of(name), &OwnEnding::name);
  return ending != own.ended.end() ? ending->rank : own.removed_at;
}

bool has_withdrawal(const OwnState& own, const std::optional<std::string>& name) {
  const auto is_withdrawn = [&](const OwnListing& listing) {
    return listing.label.thumbnail_withdrawn && (!name || listing.label.name == name);
  };
  const auto was_withdrawn = [&](const OwnEnding& ending) {
    return ending.beneath.thumbnail_withdrawn && (!name || ending.name == layout::tag_of(*name));
  };
  return std::ranges::any_of(own.listings, is_withdrawn) || std::ranges::any_of(own.ended, was_withdrawn);
}

std::map<dht::Key, Stamp> stamps_of_overtakers(const dht::WriteResult& result) {
  std::map<dht::Key, Stamp> stamps;
  for (const dht::Refusal& refused : result.refusals) {
    if (const Objection objection = Objection::parse(refused.reason);
        objection.kind == Objection::Kind::stamp_too_high) {
      stamps[refused.key] = objection.stamp;
    }
  }
  return stamps;
}

Task<dht::WriteResult> save_tombstones(dht::Dht* dht, dht::Batch tombstones, dht::WriteOptions options) {
  dht::WriteResult result = co_await dht->write(tombstones, options);
  if (!is_saved(result)) {
    co_return result;
  }
  dht::Batch catalogue_entries;
  for (const dht::Entry& entry : tombstones) {
    if (const std::optional<layout::ParsedName> name = layout::parse_name(entry); name && name->name) {
      add_to_catalogue(catalogue_entries, {*name->publisher, *name->name}, entry);
    }
  }
  options.crowded = true;
  dht::WriteResult entered = co_await dht->write(std::move(catalogue_entries), options);
  entered.receipts = std::move(result.receipts);
  co_return entered;
}

}  // namespace mosaic::search
