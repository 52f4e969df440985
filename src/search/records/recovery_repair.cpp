#include "search/records/recovery_repair.h"

#include <algorithm>
#include <functional>
#include <set>

#include "dht/directory/directory.h"
#include "search/records/new_record.h"

namespace mosaic::search {

namespace {

constexpr Duration kTick = 1s;
constexpr Duration kReadTime = 10s;
constexpr size_t kRecordsPerTurn = 64;

}  // namespace

RecoveryRepair::RecoveryRepair(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, RepairMarks& marks)
    : runtime_(runtime), dht_(dht), store_(store), marks_(marks) {
  dht.directory().on_later_era([this] { start(); });
  if (marks.level() > 0) {
    start();
  }
}

RecoveryRepair::~RecoveryRepair() { dht_.directory().on_later_era(nullptr); }

void RecoveryRepair::start() {
  if (tasks_.size() == 0) {
    tasks_.spawn(keep_names_repaired());
    tasks_.spawn(keep_catalogues_repaired());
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

Task<> RecoveryRepair::keep_catalogues_repaired() {
  for (;;) {
    co_await Sleep(runtime_.clock, kTick, kSlackOfChores);
    co_await take_everywhere(RepairStep::catalogue);
  }
}

Task<> RecoveryRepair::pass_on_marks() {
  dht::Batch passed;
  for (const Job& job : jobs_for(RepairStep::names)) {
    for (const RepairStep step : {RepairStep::names, RepairStep::catalogue}) {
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
  if (step == RepairStep::names) {
    std::vector<Task<bool>> all;
    std::ranges::transform(jobs, std::back_inserter(all), [this](const Job& job) { return take(job); });
    co_return std::ranges::all_of(co_await when_all(runtime_.clock, std::move(all)), std::identity());
  }
  bool took_all = true;
  for (const Job& job : jobs) {
    took_all &= co_await take(job);
  }
  co_return took_all;
}

Task<bool> RecoveryRepair::take(Job job) {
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
  if (!co_await save(job, RepairMarks::mark(job.step, job.range, job.level, job.era()))) {
    co_return false;
  }
  left_at_.erase(place);
  co_return true;
}

std::vector<dht::Key> RecoveryRepair::next_keys(const Job& job, dht::Key from) const {
  std::vector<dht::Key> keys;
  store_.scan_names(layout::kListingKind, from, job.range.last(), [&](const dht::Entry& entry) {
    if (keys.empty() || keys.back() != entry.key) {
      keys.push_back(entry.key);
    }
    return keys.size() < kRecordsPerTurn;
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
  if (job.step == RepairStep::names) {
    co_return co_await announce_names(job, images_at(keys));
  }
  co_return co_await enter_listings(job, images_at(keys));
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
