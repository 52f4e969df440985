#include "search/records/finisher.h"

#include <algorithm>

#include "dht/directory/directory.h"
#include "runtime/hash.h"
#include "search/records/guard.h"
#include "search/records/lost_names.h"
#include "search/records/names.h"
#include "search/records/new_record.h"
#include "search/records/publisher.h"
#include "search/records/record_entries.h"
#include "search/records/statement.h"
#include "search/records/tombstone_receipt.h"
#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

constexpr Duration kTick = 2s;
// Long enough for a live coordinator to finish, and for its mark to arrive.
constexpr Duration kPublishGrace = 2 * Publisher::kTimeLimit;
// The first holder usually knows the record too, and gets this long to finish it before another holder sends it.
constexpr Duration kHeadStart = 10s;
// A visit fails only if this peer's part in the range has changed, or is about to.
constexpr Duration kRevisitPause = 5s;
// A visit that has lasted this long waits for a range in trouble, and makes room for another.
constexpr Duration kStuckAfter = Publisher::kTimeLimit;
// With so many stuck, new publishes would most likely only add to them.
constexpr size_t kMaxDebt = 4;
// By then the network has replaced the dead and the slow. Until then, a refusal should cost as little as possible.
constexpr Duration kLastingAfter = 45s;
// With one more listing and its thumbnail, a batch still fits one message.
constexpr size_t kFullBatchBytes = size_t{64} * 1024;
constexpr size_t kMaxQueued = 16384;
constexpr size_t kFewestWorkers = 8;
constexpr size_t kMostWorkers = 64;
// Each holds an image's postings, about 100 KB.
constexpr size_t kMaxStuck = 128;
constexpr size_t kMaxErrands = 256;
constexpr Duration kErrandPause = 50ms;
// Records looked at before searches get a turn.
constexpr size_t kRecordsPerTurn = 64;

// The last batch, or a new one if that is full. Nothing bounds the ended listings of an image.
dht::Batch& with_room(std::vector<dht::Batch>& batches) {
  return batches.back().bytes().size() > kFullBatchBytes ? batches.emplace_back() : batches.back();
}

// This peer's lack of a summary says nothing of the other holders, which may have a publish that it never saw, or may
// have missed a deletion. So every removal is followed by a deletion, which is repeated until the listings are settled.
bool needs_deleting(storage::DiskStore& store, const StoredRecord& record) {
  return !record.has_live_listing() &&
         (record.summary || record.removed_at > record.body_version || !record.unsettled_listings(store).empty());
}

// Those that have ended its unsettled listings.
std::vector<dht::Batch> unsettled_tombstones(storage::DiskStore& store, const StoredRecord& record) {
  std::set<std::string> names;
  for (const StoredListing& listing : record.unsettled_listings(store)) {
    if (!listing.live && !listing.statement.empty()) {
      names.insert(listing.entry_name(record.id));
    }
  }
  std::vector<dht::Batch> batches(1);
  for (const std::string& name : names) {
    if (const std::optional<storage::StoredValue> stored = store.get(record.id.key, name)) {
      with_room(batches).add({record.id.key, name, stored->version, stored->value});
    }
  }
  return batches;
}

// Some finished records never look settled. Queued at every sweep, enough of them would overflow the queue for ever.
std::optional<Duration> grace_if_untidy(storage::DiskStore& store, ImageId id) {
  if (is_settled(store, id)) {
    return std::nullopt;
  }
  const StoredRecord record = StoredRecord::read_unsettled(store, id);
  const std::vector<StoredListing> unsettled = record.unsettled_listings(store);
  if (unsettled.empty() && !needs_deleting(store, record)) {
    return std::nullopt;
  }
  // A removed listing leaves the catalogue at once, even if the image has others.
  const bool may_be_publishing = record.has_live_listing() && std::ranges::all_of(unsettled, &StoredListing::live);
  return may_be_publishing ? kPublishGrace : Cleanups::kGrace;
}

}  // namespace

Finisher::Finisher(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, index::Index& index)
    : runtime_(runtime),
      dht_(dht),
      store_(store),
      index_(index),
      pace_(kFewestWorkers),
      cleanups_(runtime, dht.admission(), store, std::bind_front(&Finisher::begin_cleanup, this)) {
  dht.add_write_guard([this](const dht::Entry& entry) { return guard(entry); });
  dht.set_write_reporter([this](const dht::Entry& entry) {
    return entry.name.starts_with(layout::kProbeKind) ? receipt_for_probe(store_, entry)
                                                      : receipt_for(store_, entry, cleanups_);
  });
  watcher_.spawn(watch_ranges());
}

std::optional<std::string> Finisher::guard(const dht::Entry& entry) {
  if (const std::optional<Objection> objection = object_to(store_, entry, dht_.leads(entry.key), runtime_.clock)) {
    return objection->reason();
  }
  const bool is_statement = entry.name.starts_with(layout::kListingKind);
  // A listing of an earlier epoch comes from another holder, and is owed already.
  if (is_statement && dht::epoch_of(entry.version) == dht_.leads(entry.key) && debt(kStuckAfter) >= kMaxDebt &&
      !entry.value.empty() && !is_tombstone(entry) && !has_tried_ranges(entry)) {
    const bool lasts = debt(kLastingAfter) > 0;
    return Objection{.kind = lasts ? Objection::Kind::in_lasting_debt : Objection::Kind::in_debt}.reason();
  }
  // A removal's visit may have met a publish whose coordinator was still at work.
  if (entry.name.starts_with(layout::kDoneKind)) {
    if (const std::optional<layout::ParsedName> name = layout::parse_name(entry); name && visits_.contains(name->id)) {
      visits_.at(name->id).finishes_publish = false;
    }
  }
  // Another holder may send a summary without its listing.
  if (is_statement || entry.name.starts_with(layout::kSummaryKind) || entry.name.starts_with(layout::kFenceKind)) {
    if (const std::optional<layout::ParsedName> name = layout::parse_name(entry)) {
      const bool is_removal = is_statement && is_tombstone(entry);
      // A replacement has passed the door as a publish.
      if (is_removal && !counts_as_replaced({.version = entry.version}) && name->publisher &&
          cleanups_.size() < kMaxQueued) {
        cleanups_.add(name->id, *name->publisher);
      } else {
        check_later(name->id, is_removal ? Cleanups::kGrace : kPublishGrace);
      }
    }
  }
  return std::nullopt;
}

size_t Finisher::debt(Duration stuck_for) const {
  return std::ranges::count_if(visits_, [&](const auto& visit) {
    const Duration counts_after = visit.second.finishes_publish ? stuck_for : kLastingAfter;
    return runtime_.clock.now() - std::max(visit.second.began, held_back_at_) >= counts_after &&
           dht_.leads(visit.first.key);
  });
}

size_t Finisher::workers_allowed() const {
  const size_t stuck = std::ranges::count_if(
      visits_, [&](const auto& visit) { return runtime_.clock.now() - visit.second.began >= kStuckAfter; });
  return pace_ + std::min(stuck, kMaxStuck);
}

// A visit spends nearly all its time waiting for syncs, which many can share. So there are more while they stay quick.
void Finisher::adjust_pace() {
  const Time now = runtime_.clock.now();
  held_back_at_ = dht_.admission().holds_background_back() ? now : held_back_at_;
  const bool is_behind = (!queue_.empty() && queue_.begin()->first + kTick <= now) || cleanups_.lateness() >= kTick;
  const bool are_quick =
      std::ranges::all_of(visits_, [&](const auto& visit) { return now - visit.second.began < kTick / 2; });
  pace_ = is_behind && are_quick ? std::min(2 * pace_, kMostWorkers) : std::max(pace_ / 2, kFewestWorkers);
}

bool Finisher::begin_cleanup(ImageId id) {
  const bool is_held_back = dht_.admission().holds_background_back();
  if (is_held_back ? urgent_cleanup_.has_value() : workers_.size() >= workers_allowed()) {
    return false;
  }
  if (is_held_back) {
    errands_.spawn(clean_up_urgently(id));
  } else {
    check_later(id, 0s);
    start_workers();
  }
  return true;
}

Task<> Finisher::clean_up_urgently(ImageId id) {
  urgent_cleanup_ = id;
  // The check of its publish may have come first. That visit's further writes are urgent too.
  while (visits_.contains(id)) {
    co_await Sleep(runtime_.clock, kErrandPause);
  }
  co_await visit(id);
  urgent_cleanup_.reset();
}

void Finisher::check_later(ImageId id, Duration wait) {
  const Time when = runtime_.clock.now() + wait;
  if (const auto queued = due_.find(id); queued != due_.end()) {
    if (queued->second <= when) {
      return;
    }
    queue_.erase({queued->second, id});
  } else if (due_.size() >= kMaxQueued) {
    overflowed_ = true;
    return;
  }
  due_[id] = when;
  queue_.emplace(when, id);
}

Task<> Finisher::watch_ranges() {
  // For each range: its first holder and, if that is this peer, its epoch.
  using Sweeps = std::map<dht::Range, std::pair<dht::Incarnation, std::optional<dht::Epoch>>>;
  Sweeps swept;
  uint64_t repair_bytes = 0;
  bool repairing = false;
  for (;;) {
    co_await Sleep(runtime_.clock, kTick, kSlackOfChores);
    if (overflowed_ && due_.size() < kMaxQueued / 2) {
      overflowed_ = false;
      swept.clear();
    }
    // What a repair brings does not pass the guard, so a sweep follows each.
    const dht::Status status = dht_.status();
    const uint64_t received = status.repair_bytes_received;
    const bool was_repairing = std::exchange(repairing, std::exchange(repair_bytes, received) != received);
    if (was_repairing && !repairing) {
      swept.clear();
    }
    Sweeps served;
    for (const dht::RangeStatus& held : status.ranges) {
      if (held.outdated || std::ranges::count(held.serving, dht_.self()) == 0) {
        continue;
      }
      const std::optional<dht::Epoch> led = dht_.leads(held.range.first);
      const auto& current = served[held.range] = {held.serving.front().incarnation, led};
      const auto before = swept.find(held.range);
      // If an epoch has passed unseen, another peer may have led in it.
      if (before == swept.end() || before->second.first != current.first ||
          led.value_or(0) > before->second.second.value_or(0) + 1) {
        co_await sweep(held.range, led ? 0s : kHeadStart);
        start_workers();
      }
    }
    swept = std::move(served);
    adjust_pace();
    start_workers();
  }
}

void Finisher::start_workers() {
  while (workers_.size() < workers_allowed() && !queue_.empty() && queue_.begin()->first <= runtime_.clock.now()) {
    workers_.spawn(work());
  }
}

Task<> Finisher::sweep(dht::Range range, Duration extra_wait) {
  for (const char kind : {layout::kSummaryKind, layout::kListingKind}) {
    for (std::optional<dht::Key> from = range.first; from;) {
      std::set<ImageId> ids;
      store_.scan_names(kind, *std::exchange(from, std::nullopt), range.last(), [&](const dht::Entry& entry) {
        if (ids.size() >= kRecordsPerTurn && ids.rbegin()->key != entry.key) {
          from = entry.key;
        } else if (const std::optional<layout::ParsedName> name = layout::parse_name(entry)) {
          ids.insert(name->id);
        }
        return !from;
      });
      for (const ImageId id : ids) {
        if (const std::optional<Duration> grace = grace_if_untidy(store_, id)) {
          check_later(id, *grace + extra_wait);
        }
      }
      co_await Sleep(runtime_.clock, 1ms);
    }
  }
}

Task<> Finisher::work() {
  for (size_t visited = 1; !queue_.empty() && queue_.begin()->first <= runtime_.clock.now(); ++visited) {
    const ImageId id = queue_.begin()->second;
    queue_.erase(queue_.begin());
    due_.erase(id);
    if (visits_.contains(id)) {
      // What has come since that visit began waits for its end.
      check_later(id, kTick);
      continue;
    }
    co_await visit(id);
    if (workers_.size() > workers_allowed()) {
      break;
    }
    if (visited % kRecordsPerTurn == 0) {
      co_await Sleep(runtime_.clock, 1ms);
    }
  }
}

Future<bool> Finisher::finish(ImageId id) {
  const Promise<bool> finished(runtime_.clock);
  errands_.spawn(run_errand(id, finished));
  return finished.future();
}

Task<> Finisher::run_errand(ImageId id, Promise<bool> finished) {
  const Time given_up_at = runtime_.clock.now() + kStuckAfter;
  while (visits_.contains(id) && runtime_.clock.now() < given_up_at) {
    co_await Sleep(runtime_.clock, kErrandPause);
  }
  if (visits_.contains(id) || errands_.size() > kMaxErrands) {
    check_later(id, kTick);
    finished.set(false);
    co_return;
  }
  const bool is_tidy = co_await visit(id);
  finished.set(is_tidy && dht_.leads(id.key));
}

Task<bool> Finisher::visit(ImageId id) {
  visits_.emplace(id, Visit{.began = runtime_.clock.now()});
  const bool is_tidy = co_await tidy(id);
  if (!is_tidy) {
    check_later(id, runtime_.random.jitter(kRevisitPause));
  }
  visits_.erase(id);
  co_return is_tidy;
}

Task<bool> Finisher::tidy(ImageId id) {
  if (!dht_.leads(id.key)) {
    co_return co_await send_to_first_holder(id);
  }
  if (is_settled(store_, id)) {
    co_return true;
  }
  StoredRecord record = StoredRecord::read_unsettled(store_, id);
  // Until every holder has a tombstone, the next first holder may renew its listing, and that needs its parts.
  for (std::vector<dht::Batch> saved;; record = StoredRecord::read_unsettled(store_, id)) {
    std::vector<dht::Batch> tombstones = unsettled_tombstones(store_, record);
    if (tombstones.front().empty() ||
        std::ranges::equal(tombstones, saved, {}, &dht::Batch::bytes, &dht::Batch::bytes)) {
      break;
    }
    saved = tombstones;
    if (!co_await save_in_turn(std::move(tombstones))) {
      co_return false;
    }
  }
  visits_.at(id).finishes_publish = std::ranges::any_of(record.unsettled_listings(store_), &StoredListing::live);
  if (needs_deleting(store_, record) && !co_await delete_image(record)) {
    co_return false;
  }
  co_return co_await settle_listings(std::move(record));
}

// The entries keep their versions, as they would in a comparison between holders.
Task<bool> Finisher::send_to_first_holder(ImageId id) {
  if (!grace_if_untidy(store_, id)) {
    co_return true;
  }
  auto [batch, dead_text] = RecordEntries::read(store_, id);
  // Every repair brings another sweep, but a first holder needs to be told only once.
  const std::vector<dht::PeerInfo> holders = dht_.directory().route(id.key).value_or(dht::Route{}).holders;
  const std::pair sending(holders.empty() ? dht::Incarnation::unknown : holders.front().incarnation,
                          hash64(batch.bytes() + dead_text.bytes()));
  if (sent_.contains(sending)) {
    co_return true;
  }
  const dht::WriteOptions options{.background = true,
                                  .is_wanted = [this, id] { return !dht_.leads(id.key) && !is_settled(store_, id); }};
  // A refusal counts as saved too, and leaves the record to the next comparison.
  // The guard lets text be deleted only once it has the fence.
  if (!co_await save(std::move(batch), options) || !co_await save(std::move(dead_text), options)) {
    co_return false;
  }
  if (sent_.size() >= kMaxQueued) {
    sent_.clear();
  }
  sent_.insert(sending);
  co_return true;
}

Task<bool> Finisher::delete_image(StoredRecord record) {
  const ImageId id = record.id;
  const std::vector<vision::Code> codes = record.read_any_body(store_).codes;
  const index::Filing filing = read_filing(store_, id).value_or(index::Filing());
  // Damage would have hidden a live listing, and ends this peer's lead.
  if (!dht_.leads(id.key)) {
    co_return false;
  }
  // No write comes between seeing no live listing and storing the fence. From here on a listing is either refused, or
  // has a higher version than the tombstones below, and so have its postings and its body.
  const dht::Version version = dht_.next_version(id.key);
  dht::Batch fence;
  fence.add({id.key, layout::part_name(layout::kFenceKind, id), version, {}});
  if (!co_await dht_.write_as_first_holder(fence)) {
    co_return false;
  }
  dht::WriteOptions options = while_leading(id.key);
  options.through_hubs = !options.urgent;
  if (!codes.empty() && !co_await index_.erase(id.key, version, codes, filing, std::move(options))) {
    co_return false;
  }
  if (!codes.empty() && !co_await restore_others_postings(id)) {
    co_return false;
  }
  dht::Batch deletions;
  for (const char kind : {layout::kSharedThumbnailKind, layout::kBodyKind, layout::kFilingKind, layout::kSummaryKind}) {
    deletions.add({id.key, layout::part_name(kind, id), version, {}});
  }
  co_return co_await save_everywhere(std::move(deletions));
}

// The guard keeps a key to one image, but 0.4.0 did not, and a publish that another first holder took may turn up late.
Task<bool> Finisher::restore_others_postings(ImageId erased) {
  for (const StoredRecord& found : others_under_key(store_, erased)) {
    const StoredRecord other = StoredRecord::read(store_, found.id);
    const std::optional<StoredBody> stored = other.read_body(store_);
    const index::Filing filing = read_filing(store_, other.id).value_or(index::Filing());
    if (!dht_.leads(erased.key)) {
      co_return false;
    }
    // Its own fence, if it is ever removed, comes after this version.
    if (other.has_live_listing() && stored &&
        !co_await index_.save(erased.key, dht_.next_version(erased.key), postings_of(stored->body), filing,
                              while_leading(erased.key))) {
      co_return false;
    }
  }
  co_return true;
}

Task<bool> Finisher::settle_listings(StoredRecord record) {
  const ImageId id = record.id;
  std::vector<StoredListing> listings = record.unsettled_listings(store_);
  const bool any_live = std::ranges::any_of(listings, &StoredListing::live);
  const std::optional<StoredBody> body = any_live ? record.read_body(store_) : std::nullopt;
  if (!body) {
    // Nothing to finish them from. The write was torn, so it was never acknowledged.
    std::erase_if(listings, [](const StoredListing& listing) { return listing.live; });
  }
  if (listings.empty()) {
    co_return true;
  }
  // This holder may be the only one that has them. If they died with it, nobody would ever delete the postings or
  // correct the catalogue.
  if (!co_await save_as_they_stand(record, listings)) {
    co_return false;
  }
  if (body && !co_await save_postings(record, *body)) {
    co_return false;
  }
  dht::Batch catalogue_entries;
  std::vector<dht::Batch> marks(1);
  for (const StoredListing& listing : listings) {
    if (!co_await end_replaced(id, listing)) {
      if (is_still_live(store_, id, listing)) {
        co_return false;
      }
      continue;  // The write that ended or overwrote it brings another visit.
    }
    listing.add_to_catalogue(catalogue_entries, id);
    with_room(marks).add({id.key, layout::slot_name(layout::kDoneKind, id, listing.slot), listing.version, {}});
  }
  if (catalogue_entries.empty()) {
    co_return true;
  }
  co_return co_await save(std::move(catalogue_entries), while_leading(id.key)) &&
      co_await save_in_turn(std::move(marks));
}

// A removal makes the tombstones of a live listing harmless. One that was never live owes none.
Task<bool> Finisher::end_replaced(ImageId id, StoredListing listing) {
  std::optional<dht::Batch> tombstones = dht::Batch::parse(listing.replaces);
  if (!tombstones || tombstones->empty()) {
    co_return true;
  }
  const auto is_wanted = [this, id, listing = std::move(listing)] {
    return dht_.leads(id.key) && is_still_live(store_, id, listing);
  };
  dht::WriteOptions options{.background = true, .is_wanted = is_wanted};
  co_return is_saved(co_await save_tombstones(&dht_, std::move(*tombstones), std::move(options)));
}

Task<bool> Finisher::save_postings(StoredRecord record, StoredBody stored) {
  const ImageId id = record.id;
  const std::optional<index::Filing> filing = read_filing(store_, id);
  // Another first holder may have cleaned up meanwhile. Damage would have hidden the filing, and ends this peer's lead.
  if (!filing || StoredRecord::read_for(store_, id, {}).fence != record.fence || !dht_.leads(id.key)) {
    co_return false;
  }
  // A holder that is away may have a rival filing, from a publish that was never acknowledged. A new version outranks
  // that, and every later publish keeps this one.
  dht::Batch chosen;
  chosen.add({id.key, layout::part_name(layout::kFilingKind, id), dht_.next_version(id.key), filing->bytes()});
  if (!co_await dht_.write_as_first_holder(chosen)) {
    co_return false;
  }
  // At the body's own version: finishing another's publish must not outrank a removal that came after it.
  const dht::Version version = stored.version_of_postings(era_at(id.key));
  dht::WriteOptions options = while_leading(id.key);
  // Otherwise each publish that an overload cuts short would come back at many times its cost.
  options.through_hubs = true;
  co_return co_await index_.save(id.key, version, postings_of(stored.body), *filing, std::move(options));
}

Task<bool> Finisher::save_as_they_stand(StoredRecord record, std::vector<StoredListing> listings) {
  const ImageId id = record.id;
  const auto add_stored = [&](dht::Batch& batch, const std::string& name) {
    if (const std::optional<storage::StoredValue> stored = store_.get(id.key, name)) {
      batch.add({id.key, name, stored->version, stored->value});
    }
  };
  dht::Batch parts;
  if (std::ranges::any_of(listings, &StoredListing::live)) {
    for (const char kind : {layout::kSummaryKind, layout::kBodyKind}) {
      add_stored(parts, layout::part_name(kind, id));
    }
  }
  const std::string shared = layout::part_name(layout::kSharedThumbnailKind, id);
  if (std::ranges::any_of(record.listings,
                          [&](const auto& any) { return record.shows_shared_thumbnail(store_, any); })) {
    add_stored(parts, shared);
  } else if (record.has_unused_shared_thumbnail(store_) && dht_.leads(id.key)) {
    parts.add({id.key, shared, dht_.next_version(id.key), {}});
  }
  std::vector<dht::Batch> batches = {std::move(parts)};
  for (const StoredListing& listing : listings) {
    dht::Batch& batch = with_room(batches);
    const std::string name = layout::slot_name(layout::kListingKind, id, listing.slot);
    const std::string thumbnail = layout::slot_name(layout::kThumbnailKind, id, listing.slot);
    if (!listing.live && listing.has_text) {
      batch.add({id.key, name, listing.version, {}});
    } else {
      add_stored(batch, name);
    }
    if (listing.live) {
      add_stored(batch, thumbnail);
    } else {
      batch.add({id.key, thumbnail, listing.version, {}});
    }
  }
  co_return co_await save_in_turn(std::move(batches));
}

Task<bool> Finisher::save_in_turn(std::vector<dht::Batch> batches) {
  for (dht::Batch& batch : batches) {
    // Only damage leaves one empty.
    if (batch.empty() || !co_await save_everywhere(std::move(batch))) {
      co_return false;
    }
  }
  co_return true;
}

Task<bool> Finisher::save_everywhere(dht::Batch batch) {
  dht::WriteOptions options = while_leading((*batch.begin()).key);
  options.past_guards = true;
  return save(std::move(batch), std::move(options));
}

Task<bool> Finisher::save(dht::Batch batch, dht::WriteOptions options) {
  co_return (co_await dht_.write(std::move(batch), std::move(options))).status == dht::WriteResult::Status::saved;
}

dht::Era Finisher::era_at(dht::Key key) const {
  const dht::RouteRow* route = dht_.directory().routes().find(key);
  return dht::era_of(dht_.leads(key).value_or(route != nullptr ? route->epoch : 0));
}

dht::WriteOptions Finisher::while_leading(dht::Key key) const {
  return {.background = true, .urgent = urgent_cleanup_ && urgent_cleanup_->key == key, .is_wanted = [this, key] {
            return dht_.leads(key).has_value();
          }};
}

}  // namespace mosaic::search
