#include "search/records/repair_steps.h"

#include <algorithm>
#include <functional>
#include <map>

#include "dht/consensus/lineage.h"
#include "search/records/leftover_sweep.h"
#include "search/records/lost_names.h"
#include "search/records/new_record.h"

namespace mosaic::search {

namespace {

constexpr dht::ServiceId kDeadBelowService{18};
constexpr Duration kReadTime = 10s;
constexpr Duration kPause = 1s;
constexpr size_t kRemindersAtOnce = 64;

// The live ones that were stored before the era.
struct OldListings {
  OldListings(storage::DiskStore& store, const std::vector<ImageId>& images, dht::Era era) {
    for (const ImageId id : images) {
      for (const StoredListing& listing : StoredRecord::read(store, id).listings) {
        if (listing.live && listing.version < dht::dawn_of(era)) {
          ids.push_back({id, listing.slot});
          versions.push_back(listing.version);
        }
      }
    }
  }

  std::vector<ListingId> ids;
  std::vector<dht::Version> versions;
};

dht::Batch entries_that_decide(storage::DiskStore& store, ImageId id, layout::Slot slot) {
  dht::Batch entries;
  for (const std::string& name :
       {layout::slot_name(layout::kListingKind, id, slot), layout::tombstone_name(id, slot.publisher),
        layout::part_name(layout::kFenceKind, id)}) {
    if (const std::optional<storage::StoredValue> stored = store.get(id.key, name)) {
      entries.add({id.key, name, stored->version, stored->value});
    }
  }
  return entries;
}

}  // namespace

RepairSteps::RepairSteps(Clock& clock, dht::Dht& dht, storage::DiskStore& store, index::Index& index,
                         CatalogueReader& catalogues, Absorber& absorber, RepairMarks& marks)
    : clock_(clock),
      dht_(dht),
      store_(store),
      index_(index),
      catalogues_(catalogues),
      absorber_(absorber),
      marks_(marks) {
  dht.reads().serve(kDeadBelowService,
                    {.answer = [this](dht::Key key, std::string_view /*question*/, std::string& out) {
                      if (const std::optional<dht::Version> version = dead_below(key)) {
                        append(out, *version);
                      }
                    }});
}

std::vector<index::WantedPosting> RepairSteps::wanted_postings(ImageId id) const {
  const StoredRecord record = StoredRecord::read_for(store_, id, {});
  const std::optional<StoredBody> stored = record.has_live_listing() ? record.read_body(store_) : std::nullopt;
  const std::optional<index::Filing> filing = read_filing(store_, id);
  if (!stored || !filing) {
    return {};
  }
  const dht::Version version = stored->version_of_postings(marks_.rebuild_at(id.key).value_or(Rebuild()).era);
  std::vector<index::WantedPosting> wanted;
  for (uint16_t ordinal = 0; const storage::PostingValue& value : postings_of(stored->body)) {
    for (const index::Word word : index_.vocabulary().words_of_posting(value.code, id.key, filing->word_of(ordinal))) {
      wanted.push_back({{{id.key, ordinal}, version, value}, stored->version, word});
    }
    ++ordinal;
  }
  return wanted;
}

Task<bool> RepairSteps::take(RepairStep step, Rebuild rebuild, dht::Key led, RepairLoad load) {
  switch (step) {
    case RepairStep::names:
      co_return co_await announce_names(led, std::move(load.images)) &&
          co_await remind_records(led, std::move(load.catalogue_entries));
    case RepairStep::catalogue:
      co_return co_await enter_listings(led, std::move(load.images));
    case RepairStep::removals:
      co_return co_await end_revived(led, std::move(load.images), rebuild.era);
    case RepairStep::edits:
      co_return co_await merge_edits(std::move(load.images), rebuild.era);
    case RepairStep::postings:
    case RepairStep::own_postings:
      co_return co_await save_postings(led, std::move(load));
    case RepairStep::leftovers:
      co_return co_await erase_leftovers(std::move(load.words), rebuild);
    case RepairStep::feeders:
      break;
  }
  co_return true;
}

// An intent needs no room on a full disk, and claims only that a listing may exist. So nothing need be waited for.
Task<bool> RepairSteps::announce_names(dht::Key led, std::vector<ImageId> images) {
  const layout::Tag unnamed = layout::tag_of("");
  dht::Batch intents;
  for (const ImageId id : images) {
    for (const StoredListing& listing : StoredRecord::read(store_, id).listings) {
      if (listing.live && listing.slot.name != unnamed) {
        layout::add_intent(intents, id, listing.slot, listing.version);
      }
    }
  }
  // Users wait for this step.
  dht::WriteOptions options = while_leading(led);
  options.background = false;
  co_return leads_all(images) && co_await save(std::move(intents), std::move(options));
}

Task<bool> RepairSteps::remind_records(dht::Key led, std::vector<EntryId> catalogue_entries) {
  for (std::span<const EntryId> left = catalogue_entries; !left.empty() && dht_.leads(led);) {
    const size_t count = std::min(left.size(), kRemindersAtOnce);
    if (co_await remind_some(led, left.first(count))) {
      left = left.subspan(count);
    } else {
      co_await Sleep(clock_, kPause);
    }
  }
  co_return dht_.leads(led).has_value();
}

// Reminders need no room either. They keep their versions, so they lose to every write since the recovery.
Task<bool> RepairSteps::remind_some(dht::Key led, std::span<const EntryId> catalogue_entries) {
  std::vector<Reminder> reminders;
  for (const auto& [shard, name] : catalogue_entries) {
    const std::optional<storage::StoredValue> stored = store_.get(shard, name);
    if (auto reminder = stored ? Reminder::of({shard, name, stored->version, stored->value}) : std::nullopt) {
      reminders.push_back(std::move(*reminder));
    }
  }
  dht::WriteOptions options = while_leading(led);
  options.background = false;
  options.past_guards = true;
  std::vector<Task<bool>> writes;
  bool all_answered = true;
  dht::ReadSession session(
      dht_.reads(), clock_.now() + kReadTime, [&](uint64_t i, std::optional<std::string_view> answer) {
        all_answered &= answer.has_value();
        if (answer && ByteReader(*answer).read<dht::Version>() < (*reminders[i].entries.begin()).version) {
          writes.push_back(save(reminders[i].entries, options));
        }
      });
  for (size_t i = 0; i < reminders.size(); ++i) {
    session.add(kVersionService, (*reminders[i].entries.begin()).key, reminders[i].listing_name, i);
  }
  co_await session.finish();
  co_return std::ranges::all_of(co_await when_all(clock_, std::move(writes)), std::identity()) && all_answered;
}

// A later entry stays. It is the last copy of what the publisher gave, since the record has lost that.
Task<bool> RepairSteps::enter_listings(dht::Key led, std::vector<ImageId> images) {
  // One that is not done may be at this holder alone, and yet its entry may have gone to the lost holders. Finishing
  // it could take for ever on a full disk, which removals could then not empty for want of a whole catalogue.
  std::vector<dht::Batch> unfinished;
  dht::Batch entries;
  for (const ImageId id : images) {
    const StoredRecord record = StoredRecord::read(store_, id);
    for (const StoredListing& listing : record.listings) {
      const bool is_done = record.is_done(store_, listing);
      if (!is_done && listing.live && !record.read_body(store_)) {
        continue;
      }
      listing.add_to_catalogue(entries, id);
      if (!is_done) {
        unfinished.push_back(entries_that_decide(store_, id, listing.slot));
      }
    }
  }
  if (!leads_all(images) || !co_await save_in_this_epoch(std::move(unfinished))) {
    co_return false;
  }
  co_return co_await save(std::move(entries), while_leading(led));
}

Task<std::optional<std::vector<dht::Batch>>> RepairSteps::lost_removals(std::vector<ImageId> images, dht::Era era) {
  const OldListings listings(store_, images, era);
  std::optional<std::vector<dht::Batch>> endings = co_await catalogues_.endings(listings.ids, clock_.now() + kReadTime);
  if (!endings) {
    co_return std::nullopt;
  }
  std::vector<dht::Batch> lost;
  for (size_t i = 0; i < listings.ids.size(); ++i) {
    if (dht::Batch& ending = (*endings)[i]; !ending.empty() && (*ending.begin()).version > listings.versions[i]) {
      lost.push_back(std::move(ending));
    }
  }
  co_return lost;
}

// Readers wait for this, so it only stores the very entry that the record has lost. That needs no room, and no other
// range.
Task<bool> RepairSteps::end_revived(dht::Key led, std::vector<ImageId> images, dht::Era era) {
  std::optional<std::vector<dht::Batch>> endings;
  while (leads_all(images) && !(endings = co_await lost_removals(images, era))) {
    co_await Sleep(clock_, kPause);
  }
  if (!endings) {
    co_return false;
  }
  dht::WriteOptions options = while_leading(led);
  options.past_guards = true;
  std::vector<Task<bool>> writes;
  for (dht::Batch& ending : *endings) {
    writes.push_back(save(std::move(ending), options));
  }
  co_return std::ranges::all_of(co_await when_all(clock_, std::move(writes)), std::identity());
}

Task<bool> RepairSteps::merge_edits(std::vector<ImageId> images, dht::Era era) {
  const OldListings listings(store_, images, era);
  const std::optional<std::vector<dht::Version>> listed =
      co_await catalogues_.versions(listings.ids, clock_.now() + kReadTime);
  if (!listed) {
    co_return false;
  }
  std::vector<Task<Outcome<Absorbed>>> merges;
  for (size_t i = 0; i < listings.ids.size(); ++i) {
    if (const auto [id, slot] = listings.ids[i]; (*listed)[i] != listings.versions[i]) {
      CopiedItem item{.lineage = dht_.lineage().digest()};
      item.entries.add({id.key, layout::slot_name(layout::kListingKind, id, slot), listings.versions[i], {}});
      merges.push_back(absorber_.absorb(std::move(item), clock_.now() + kReadTime));
    }
  }
  co_return std::ranges::all_of(co_await when_all(clock_, std::move(merges)), [](const Outcome<Absorbed>& merged) {
    return merged || merged.failure().kind != Failure::Kind::busy;
  });
}

Task<bool> RepairSteps::save_postings(dht::Key led, RepairLoad load) {
  // No posting is written before its filing is at every holder, at a version that outranks any rival.
  std::vector<dht::Batch> filings;
  for (const ImageId id : load.images) {
    const bool is_open = !is_settled(store_, id) && StoredRecord::read_for(store_, id, {}).has_live_listing();
    const std::optional<index::Filing> filing = is_open ? read_filing(store_, id) : std::nullopt;
    if (!dht_.leads(id.key)) {
      co_return false;
    }
    if (filing) {
      filings.emplace_back().add(
          {id.key, layout::part_name(layout::kFilingKind, id), dht_.next_version(id.key), filing->bytes()});
    }
  }
  if (!leads_all(load.images) || !co_await save_in_this_epoch(std::move(filings))) {
    co_return false;
  }
  counters_.postings_checked += load.postings.size();
  const std::optional<size_t> resent = co_await index_.save_lacking(std::move(load.postings), while_leading(led));
  counters_.postings_resent += resent.value_or(0);
  co_return resent.has_value();
}

Task<bool> RepairSteps::erase_leftovers(std::vector<index::Word> words, Rebuild rebuild) {
  for (const index::Word word : words) {
    ++counters_.lists_swept;
    for (WordSweep sweep(clock_, store_, index_, word, rebuild.range); !sweep.has_ended();) {
      std::set<dht::Key> unknown = sweep.read_on(dht::dawn_of(rebuild.era));
      std::map<dht::Key, dht::Version> dead;
      while (!unknown.empty() && dht_.leads(word)) {
        dead.merge(co_await ask_dead_below(&dht_.reads(), kDeadBelowService, unknown, clock_.now() + kReadTime));
        std::erase_if(unknown, [&dead](dht::Key image) { return dead.contains(image); });
        co_await Sleep(clock_, unknown.empty() ? 0s : kPause);
      }
      if (!dht_.leads(word)) {
        co_return false;
      }
      co_await sweep.erase([&dead](dht::Key image) { return dead.at(image); });
    }
  }
  co_return true;
}

std::optional<dht::Version> RepairSteps::dead_below(dht::Key image) const {
  const std::optional<Rebuild> rebuild = marks_.rebuild_at(image);
  if (!rebuild) {
    return std::nullopt;
  }
  for (const ImageId id : images_under(store_, image)) {
    const StoredRecord record = StoredRecord::read(store_, id);
    if (record.has_live_listing() && record.body_version < dht::dawn_of(rebuild->era)) {
      return dht::Version::none;
    }
    // It was published again, and the old postings may be all that it has so far.
    if (record.has_live_listing() && !is_settled(store_, id)) {
      return record.unsettled_listings(store_).empty() ? std::optional(dht::Version::none) : std::nullopt;
    }
  }
  return dht::eve_of(rebuild->era);
}

bool RepairSteps::leads_all(const std::vector<ImageId>& images) const {
  return std::ranges::all_of(images, [this](ImageId id) { return dht_.leads(id.key).has_value(); });
}

Task<bool> RepairSteps::save_in_this_epoch(std::vector<dht::Batch> batches) {
  std::vector<Future<bool>> writes;
  writes.reserve(batches.size());
  for (const dht::Batch& batch : batches) {
    writes.push_back(dht_.write_as_first_holder(batch));
  }
  for (Future<bool>& saved : writes) {
    if (!co_await saved) {
      co_return false;
    }
  }
  co_return true;
}

Task<bool> RepairSteps::save(dht::Batch batch, dht::WriteOptions options) {
  co_return (co_await dht_.write(std::move(batch), std::move(options))).status == dht::WriteResult::Status::saved;
}

dht::WriteOptions RepairSteps::while_leading(dht::Key key) const {
  return {.background = true, .is_wanted = [this, key] { return dht_.leads(key).has_value(); }};
}

}  // namespace mosaic::search
