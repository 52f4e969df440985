#include "search/records/recovery_repair.h"

#include <algorithm>
#include <array>
#include <functional>
#include <set>

#include "dht/directory/directory.h"
#include "search/records/leftover_sweep.h"
#include "search/records/new_record.h"

namespace mosaic::search {

namespace {

constexpr Duration kTick = 1s;
constexpr Duration kReadTime = 10s;
constexpr size_t kRecordsPerTurn = 64;
// Saving an image's postings costs as much as its publish.
constexpr Duration kLeastPauseAfterPostings = 100ms;
// A handover can carry leftovers from a word that has yet to be swept to one that has been. So sweeps are repeated
// while words retire, though in a large network some always do.
constexpr Duration kTimeBetweenSweeps = 15s;
constexpr int kMostSweeps = 8;

constexpr std::array kLaterSteps = {RepairStep::catalogue, RepairStep::postings, RepairStep::leftovers,
                                    RepairStep::moved_leftovers};

}  // namespace

RecoveryRepair::RecoveryRepair(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, index::Index& index,
                               RepairMarks& marks)
    : runtime_(runtime), dht_(dht), store_(store), index_(index), marks_(marks) {
  dht.directory().on_later_era([this] { start(); });
  if (marks.level() > 0) {
    start();
  }
}

RecoveryRepair::~RecoveryRepair() { dht_.directory().on_later_era(nullptr); }

void RecoveryRepair::start() {
  if (tasks_.size() == 0) {
    tasks_.spawn(keep_names_repaired());
    tasks_.spawn(keep_the_rest_repaired());
  }
}

std::vector<RecoveryRepair::Job> RecoveryRepair::jobs_for(RepairStep step) {
  std::vector<Job> jobs;
  for (const dht::RangeStatus& held : dht_.status().ranges) {
    if (const std::optional<dht::Epoch> epoch = dht_.leads(held.range.first); epoch && !held.outdated) {
      // An epoch with the same holders as the last route is otherwise no news, but marks are asked for by their era.
      if (marks_.era_at(held.range.first) < dht::era_of(*epoch)) {
        dht_.directory().learn({held.range, *epoch, held.serving});
      }
      jobs.push_back({step, held.range, *epoch, marks_.level()});
    }
  }
  return jobs;
}

// Reading may reveal damage, which ends this peer's lead. So ask afterwards.
bool RecoveryRepair::is_current(const Job& job) {
  return dht_.leads(job.range.first) == job.epoch && marks_.level() == job.level;
}

Task<> RecoveryRepair::keep_names_repaired() {
  for (;;) {
    co_await Sleep(runtime_.clock, kTick, kSlackOfChores);
    co_await pass_on_marks();
    co_await take_everywhere(RepairStep::names);
  }
}

Task<> RecoveryRepair::keep_the_rest_repaired() {
  for (;;) {
    co_await Sleep(runtime_.clock, kTick, kSlackOfChores);
    for (const RepairStep step : kLaterSteps) {
      if (!co_await take_everywhere(step)) {
        break;
      }
    }
  }
}

Task<> RecoveryRepair::pass_on_marks() {
  dht::Batch passed;
  for (const Job& job : jobs_for(RepairStep::names)) {
    for (auto step = RepairStep::names; step <= kLaterSteps.back();
         step = static_cast<RepairStep>(static_cast<int>(step) + 1)) {
      const std::optional<dht::Range> marked = marks_.find(step, job.range, job.level, job.era());
      if (marked && marked->first != job.range.first) {
        passed.add(RepairMarks::mark(step, job.range, job.level, job.era()));
      }
    }
  }
  if (!passed.empty()) {
    co_await dht_.write(std::move(passed), {.deadline = runtime_.clock.now() + kReadTime});
  }
}

Task<bool> RecoveryRepair::take_everywhere(RepairStep step) {
  std::vector<Job> jobs = jobs_for(step);
  std::erase_if(jobs, [&](const Job& job) { return marks_.find(step, job.range, job.level, job.era()).has_value(); });
  if (jobs.empty()) {
    co_return true;
  }
  if (step == RepairStep::moved_leftovers && runtime_.clock.now() < last_sweep_ + kTimeBetweenSweeps) {
    co_return false;
  }
  if (step >= RepairStep::leftovers && !co_await marks_.are_postings_saved(runtime_.clock.now() + kReadTime)) {
    co_await Sleep(runtime_.clock, 4 * kTick);
    co_return false;
  }
  if (step == RepairStep::names) {
    std::vector<Task<bool>> all;
    std::ranges::transform(jobs, std::back_inserter(all), [this](const Job& job) { return take(job, false); });
    co_return std::ranges::all_of(co_await when_all(runtime_.clock, std::move(all)), std::identity());
  }
  bool is_provisional = false;
  if (step >= RepairStep::leftovers) {
    const uint64_t digest = index_.vocabulary().digest();
    const bool words_retired = std::exchange(swept_vocabulary_, digest) != digest;
    sweeps_ = step == RepairStep::leftovers ? 1 : sweeps_ + 1;
    is_provisional = step == RepairStep::moved_leftovers && words_retired && sweeps_ < kMostSweeps;
  }
  bool took_all = true;
  for (const Job& job : jobs) {
    took_all &= co_await take(job, is_provisional);
  }
  last_sweep_ = step >= RepairStep::leftovers ? runtime_.clock.now() : last_sweep_;
  co_return took_all;
}

Task<bool> RecoveryRepair::take(Job job, bool is_provisional) {
  std::erase_if(left_at_, [&](const auto& left) { return left.second.first < job.level; });
  const Place place(job.step, job.range, job.era());
  const auto left = left_at_.find(place);
  for (std::optional<dht::Key> from = left == left_at_.end() ? job.range.first : left->second.second; from;) {
    if (!is_current(job)) {
      co_return false;
    }
    left_at_[place] = {job.level, *from};
    const std::vector<dht::Key> keys = next_keys(job, *from);
    if (!keys.empty() && !co_await take_at(job, keys)) {
      co_return false;
    }
    const bool is_last = keys.empty() || keys.back() == job.range.last();
    from = is_last ? std::nullopt : std::optional(dht::Key{static_cast<uint64_t>(keys.back()) + 1});
    co_await Sleep(runtime_.clock, 1ms);
  }
  if (!is_provisional && !co_await save(job, RepairMarks::mark(job.step, job.range, job.level, job.era()))) {
    co_return false;
  }
  left_at_.erase(place);
  co_return true;
}

std::vector<dht::Key> RecoveryRepair::next_keys(const Job& job, dht::Key from) const {
  std::vector<dht::Key> keys;
  if (job.step >= RepairStep::leftovers) {
    for (const storage::ListSummary& list : store_.lists_in(job.range)) {
      if (list.word >= from && keys.size() < kRecordsPerTurn) {
        keys.push_back(list.word);
      }
    }
    return keys;
  }
  const size_t most = job.step == RepairStep::postings ? 1 : kRecordsPerTurn;
  store_.scan_names(layout::kListingKind, from, job.range.last(), [&](const dht::Entry& entry) {
    if (keys.empty() || keys.back() != entry.key) {
      keys.push_back(entry.key);
    }
    return keys.size() < most;
  });
  return keys;
}

std::vector<ImageId> RecoveryRepair::images_at(const std::vector<dht::Key>& keys) const {
  std::set<ImageId> ids;
  store_.scan_names(layout::kListingKind, keys.front(), keys.back(), [&](const dht::Entry& entry) {
    if (const std::optional<layout::ParsedName> name = layout::parse_name(entry)) {
      ids.insert(name->id);
    }
    return true;
  });
  return {ids.begin(), ids.end()};
}

Task<bool> RecoveryRepair::take_at(Job job, std::vector<dht::Key> keys) {
  switch (job.step) {
    case RepairStep::names:
      co_return co_await announce_names(job, images_at(keys));
    case RepairStep::catalogue:
      co_return co_await enter_listings(job, images_at(keys));
    case RepairStep::postings:
      for (const ImageId id : images_at(keys)) {
        if (!co_await save_postings(job, id)) {
          co_return false;
        }
      }
      break;
    case RepairStep::leftovers:
    case RepairStep::moved_leftovers:
      for (const index::Word word : keys) {
        if (!co_await erase_leftovers(job, word)) {
          co_return false;
        }
      }
      break;
  }
  co_return true;
}

// An intent needs no room on a full disk, and claims only that a listing may exist. So nothing need be waited for.
Task<bool> RecoveryRepair::announce_names(Job job, std::vector<ImageId> ids) {
  const layout::Tag unnamed = layout::tag_of("");
  dht::Batch intents;
  for (const ImageId id : ids) {
    for (const StoredListing& listing : StoredRecord::read(store_, id).listings) {
      if (listing.live && listing.slot.name != unnamed) {
        layout::add_intent(intents, id, listing.slot, std::max(listing.version, dht::dawn_of(job.era())));
      }
    }
  }
  co_return is_current(job) && co_await save(job, std::move(intents));
}

// At their own versions. A later entry is the last copy of what the publisher gave, since the record has lost that.
Task<bool> RecoveryRepair::enter_listings(Job job, std::vector<ImageId> ids) {
  dht::Batch entries;
  for (const ImageId id : ids) {
    if (!co_await await_finisher(job, id)) {
      co_return false;
    }
    const StoredRecord record = StoredRecord::read(store_, id);
    for (const StoredListing& listing : record.listings) {
      if (record.is_done(store_, listing)) {
        listing.add_to_catalogue(entries, id);
      }
    }
  }
  co_return is_current(job) && co_await save(job, std::move(entries));
}

// All are sent, since a handover may have taken any of them through a range that was rebuilt.
Task<bool> RecoveryRepair::save_postings(Job job, ImageId id) {
  const dht::Version fence = StoredRecord::read(store_, id).fence;
  if (!co_await await_finisher(job, id)) {
    co_return false;
  }
  const StoredRecord record = StoredRecord::read(store_, id);
  const std::optional<StoredBody> stored = record.has_live_listing() ? record.read_body(store_) : std::nullopt;
  const std::optional<index::Filing> filing = read_filing(store_, id);
  if (!is_current(job)) {
    co_return false;
  }
  // After a clean-up, the filing is that of a new publish, and may not be saved yet.
  if (!stored || !filing || record.fence != fence) {
    co_return true;
  }
  const Time began = runtime_.clock.now();
  if (!co_await index_.save(id.key, stored->version_of_postings(job.era()), postings_of(stored->body), *filing,
                            while_leading(id.key))) {
    co_return false;
  }
  // The thinner the line or the busier the network, the longer the pause.
  co_await Sleep(runtime_.clock, std::max(kLeastPauseAfterPostings, runtime_.clock.now() - began));
  co_return true;
}

// Every posting that a record of a rebuilt range still wants has been saved in the present era.
Task<bool> RecoveryRepair::erase_leftovers(Job job, index::Word word) {
  const auto dead_below = [this, job](dht::Key image) {
    const dht::Era era = marks_.level() == job.level ? marks_.era_at(image) : dht::Era{0};
    return era == 0 ? dht::Version::none : dht::eve_of(era);
  };
  co_await sweep_word(&runtime_.clock, &store_, &index_, word, dead_below);
  co_return is_current(job);
}

Task<bool> RecoveryRepair::await_finisher(Job job, ImageId id) {
  for (std::vector<StoredListing> awaited = StoredRecord::read(store_, id).unsettled_listings(store_);;) {
    const StoredRecord record = StoredRecord::read(store_, id);
    std::erase_if(awaited, [&](const StoredListing& listing) {
      return record.is_done(store_, listing) || (listing.live && !record.read_body(store_));
    });
    if (!is_current(job) || awaited.empty() || is_settled(store_, id)) {
      co_return is_current(job);
    }
    co_await Sleep(runtime_.clock, kTick);
  }
}

Task<bool> RecoveryRepair::save(Job job, dht::Batch batch) {
  if (batch.empty()) {
    co_return true;
  }
  dht::WriteOptions options = while_leading(job.range.first);
  options.background = job.step != RepairStep::names;
  co_return (co_await dht_.write(std::move(batch), std::move(options))).status == dht::WriteResult::Status::saved;
}

dht::WriteOptions RecoveryRepair::while_leading(dht::Key key) const {
  return {.background = true, .is_wanted = [this, key] { return dht_.leads(key).has_value(); }};
}

}  // namespace mosaic::search
