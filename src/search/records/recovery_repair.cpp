#include "search/records/recovery_repair.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <map>
#include <ranges>

#include "dht/config.h"
#include "dht/directory/directory.h"
#include "search/records/record_reader.h"

namespace mosaic::search {

namespace {

constexpr Duration kTick = 1s;
constexpr size_t kRangesAtOnce = 512;
constexpr int kMaxFeeders = 4096;
// Between two questions to the same range, which grow rarer as the step lasts.
constexpr Duration kLeastPause = 50ms;
constexpr Duration kLongestPause = 32 * kLeastPause;
// A handover can carry leftovers from a word that has yet to be swept to one that has been. So sweeps are repeated
// while words retire, though in a large network some always do.
constexpr Duration kTimeBetweenSweeps = 15s;
constexpr uint32_t kMostSweeps = 4;

// Users wait for the first, so it never queues behind postings.
constexpr std::array kCatalogueCourse = {RepairStep::names, RepairStep::catalogue, RepairStep::edits};
constexpr std::array kIndexCourse = {RepairStep::removals, RepairStep::postings, RepairStep::own_postings,
                                     RepairStep::leftovers};
constexpr std::array kStepsUntilWhole = {RepairStep::catalogue, RepairStep::postings};

// Each is thought to have one first holder.
std::deque<Stretch> stretches_of(dht::Range range, const dht::RouteTable& routes) {
  std::deque<Stretch> stretches{{range.first, range.last()}};
  routes.rows().ascend({static_cast<uint64_t>(range.first), 0}, [&](const dht::RouteRow& row) {
    if (range.contains(row.first) && row.first != stretches.back().first) {
      stretches.back().last = dht::Key{static_cast<uint64_t>(row.first) - 1};
      stretches.push_back({row.first, range.last()});
    }
    return range.contains(row.first);
  });
  return stretches;
}

wire::RepairRequest request_for(RepairStep step, const Rebuild& rebuild) {
  wire::RepairRequest request;
  request.set_step(static_cast<uint32_t>(step));
  request.set_first(static_cast<uint64_t>(rebuild.range.first));
  request.set_depth(rebuild.range.depth);
  request.set_era(rebuild.era);
  request.set_rebuild(rebuild.id);
  request.set_all_words(step == RepairStep::own_postings);
  return request;
}

// It ends on a beat, so that this peer's ranges ask together.
Duration pause_at(Time now, Time began) {
  const auto beats = static_cast<uint64_t>(std::clamp((now - began) / 4, kLeastPause, kLongestPause) / kLeastPause);
  const Duration period = static_cast<int64_t>(std::bit_floor(beats)) * kLeastPause;
  return period - (now.time_since_epoch() % period);
}

// `parents` gives, for each successor, the words that lead to it.
std::set<index::Word> feeders_of(dht::Range range, const std::multimap<index::Word, index::Word>& parents) {
  std::set<index::Word> feeders;
  for (std::vector<Stretch> open{{range.first, range.last()}}; !open.empty();) {
    const Stretch words = open.back();
    open.pop_back();
    for (auto one = parents.lower_bound(words.first); one != parents.end() && one->first <= words.last; ++one) {
      if (!range.contains(one->second) && feeders.insert(one->second).second) {
        open.push_back({one->second, one->second});
      }
    }
  }
  return feeders;
}

}  // namespace

RecoveryRepair::RecoveryRepair(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, index::Index& index,
                               CatalogueReader& catalogues, Absorber& absorber, Finisher& finisher, RepairMarks& marks)
    : runtime_(runtime),
      dht_(dht),
      store_(store),
      index_(index),
      finisher_(finisher),
      marks_(marks),
      steps_(runtime.clock, dht, store, index, catalogues, absorber, marks),
      jobs_(runtime.clock, dht, store, index, steps_),
      spot_checks_(runtime, dht, store, index, steps_, marks) {
  index.set_mending([&marks](index::Word word) { return marks.lacks(RepairStep::postings, word); });
  dht.reads().withhold(kRecordService, [this](dht::Key key) { return must_withhold_records(key); });
  dht.directory().on_later_era([this] { start(); });
  if (dht.directory().routes().knows_later_era()) {
    start();
  }
}

RecoveryRepair::~RecoveryRepair() { dht_.directory().on_later_era(nullptr); }

Task<bool> RecoveryRepair::finish_again(dht::Key image) {
  for (const RepairStep step : {RepairStep::names, RepairStep::postings, RepairStep::catalogue}) {
    if (!co_await dht_.confirm(image)) {
      co_return false;
    }
    RepairLoad load;
    store_.scan_names(layout::kListingKind, image, image, [&load](const dht::Entry& entry) {
      if (const std::optional<layout::ParsedName> name = layout::parse_name(entry)) {
        load.add(name->id);
      }
      return true;
    });
    for (const ImageId id : step == RepairStep::postings ? load.images : std::vector<ImageId>()) {
      std::ranges::copy(steps_.wanted_postings(id), std::back_inserter(load.postings));
    }
    if (!dht_.leads(image) || !dht_.is_current(image) || !co_await steps_.take(step, {}, image, std::move(load))) {
      co_return false;
    }
  }
  co_return true;
}

bool RecoveryRepair::must_withhold_records(dht::Key key) {
  const std::optional<Rebuild> rebuild = marks_.rebuild_at(key);
  if (!rebuild || marks_.has_taken(RepairStep::removals, *rebuild)) {
    return false;
  }
  look_for_unsaved_removals(*rebuild);
  return !unsaved_removals_.are_known_to_spare(*rebuild, key) && !images_under(store_, key).empty();
}

void RecoveryRepair::look_for_unsaved_removals(const Rebuild& rebuild) {
  const dht::Key key = rebuild.range.first;
  if (dht_.is_current(key) && dht_.holder_count(key) < dht::kMinCopies &&
      !marks_.has_taken(RepairStep::removals, rebuild)) {
    unsaved_removals_.look_into(rebuild);
  }
}

void RecoveryRepair::start() {
  watch();
  if (checking_.size() == 0) {
    checking_.spawn(spot_checks_.keep_checking());
  }
}

void RecoveryRepair::watch() {
  if (watching_.size() == 0) {
    watching_.spawn(watch_ranges());
  }
}

Task<> RecoveryRepair::watch_ranges() {
  // The route table starts it, and must not be used until that returns.
  for (co_await Sleep(runtime_.clock, 0s);; co_await Sleep(runtime_.clock, kTick, kSlackOfChores)) {
    bool is_mending = false;
    for (const dht::RangeStatus& held : dht_.status().ranges) {
      const std::optional<Rebuild> rebuild = marks_.rebuild_at(held.range.first);
      const bool holds =
          std::ranges::count(held.serving, dht_.self()) + std::ranges::count(held.filling, dht_.self()) > 0;
      is_mending |= holds && marks_.awaits_hand_in(held.range);
      if (!rebuild || held.outdated || !holds) {
        continue;
      }
      is_mending |=
          std::ranges::any_of(kStepsUntilWhole, [&](RepairStep step) { return marks_.lacks(step, held.range.first); });
      look_for_unsaved_removals(*rebuild);
      if (!leads(*rebuild)) {
        continue;
      }
      for (const Course course : {Course(kCatalogueCourse), Course(kIndexCourse)}) {
        if (const CourseId id(held.range.first, rebuild->era, rebuild->id, course.front()); begun_.insert(id).second) {
          tasks_.spawn(follow(course, *rebuild, id));
        }
      }
    }
    dht_.directory().declare_mending(is_mending);
    jobs_.expire();
  }
}

bool RecoveryRepair::leads(const Rebuild& rebuild) const {
  const std::optional<Rebuild> present = marks_.rebuild_at(rebuild.range.first);
  return dht_.leads(rebuild.range.first) && present && present->era == rebuild.era && present->id == rebuild.id;
}

// A mark that is found is saved too. It may be at this holder alone, or be the lower half's.
Task<> RecoveryRepair::follow(Course course, Rebuild rebuild, CourseId id) {
  const dht::WriteOptions options{.is_wanted = [this, rebuild] { return leads(rebuild); }};
  for (const RepairStep step : course) {
    const bool is_new = !marks_.has_taken(step, rebuild);
    if ((is_new && !co_await take(step, rebuild)) ||
        (co_await dht_.write(RepairMarks::mark(step, rebuild), options)).status != dht::WriteResult::Status::saved) {
      begun_.erase(id);
      co_return;
    }
    if (is_new && (step == RepairStep::names || step == RepairStep::removals)) {
      tasks_.spawn(finisher_.sweep(rebuild.range));
    }
    if (is_new && step == RepairStep::postings) {
      runtime_.log.info(fmt::format("range {}: has the postings of all live images again", rebuild.range.text()));
    }
  }
}

Task<bool> RecoveryRepair::take(RepairStep step, Rebuild rebuild) {
  if (step == RepairStep::postings) {
    return gather_postings(rebuild);
  }
  if (step == RepairStep::leftovers) {
    return erase_leftovers(rebuild);
  }
  return ask(rebuild, asks_only_itself(step) ? rebuild.range : dht::Range(), request_for(step, rebuild));
}

// A record's first holder may not know that a word is being handed over into the range, or has been.
Task<bool> RecoveryRepair::gather_postings(Rebuild rebuild) {
  std::multimap<index::Word, index::Word> parents;
  const OnReply note_parents = [&parents](const wire::RepairReply& reply) {
    for (const wire::RepairReply::Succession& succession : reply.successions()) {
      for (const uint64_t successor : succession.successors()) {
        parents.emplace(index::Word{successor}, index::Word{succession.word()});
      }
    }
  };
  if (!co_await ask(rebuild, {}, request_for(RepairStep::feeders, rebuild), note_parents)) {
    co_return false;
  }
  wire::RepairRequest request = request_for(RepairStep::postings, rebuild);
  for (const index::Word word : feeders_of(rebuild.range, std::exchange(parents, {}))) {
    request.add_feeders(static_cast<uint64_t>(word));
  }
  if (request.feeders_size() > kMaxFeeders) {
    request.clear_feeders();
    request.set_all_words(true);
  }
  co_return co_await ask(rebuild, {}, std::move(request));
}

Task<bool> RecoveryRepair::erase_leftovers(Rebuild rebuild) {
  wire::RepairRequest request = request_for(RepairStep::leftovers, rebuild);
  for (std::optional<uint64_t> swept; swept != index_.vocabulary().digest() && request.round() < kMostSweeps;
       request.set_round(request.round() + 1)) {
    swept = index_.vocabulary().digest();
    if (!co_await ask(rebuild, {}, request)) {
      co_return false;
    }
    co_await Sleep(runtime_.clock, kTimeBetweenSweeps);
  }
  co_return true;
}

Task<bool> RecoveryRepair::ask(Rebuild rebuild, dht::Range asked, wire::RepairRequest request, OnReply on_done) {
  const Time began = runtime_.clock.now();
  std::deque<Stretch> open = stretches_of(asked, dht_.directory().routes());
  for (size_t until_pause = open.size(); !open.empty();) {
    if (until_pause == 0) {
      co_await Sleep(runtime_.clock, pause_at(runtime_.clock.now(), began));
      until_pause = open.size();
    }
    if (!leads(rebuild)) {
      co_return false;
    }
    const size_t count = std::min(until_pause, kRangesAtOnce);
    std::vector<dht::Key> keys;
    std::ranges::transform(open | std::views::take(count), std::back_inserter(keys), &Stretch::first);
    std::vector<std::optional<dht::Key>> done_through(count);
    const RepairQuestions::OnDone note_done = [&](size_t i, const wire::RepairReply& reply) {
      done_through[i] = dht::Key{reply.last()};
      if (on_done) {
        on_done(reply);
      }
    };
    co_await questions_.put(request, std::move(keys), note_done);
    for (const std::optional<dht::Key> through : done_through) {
      const auto [first, last] = open.front();
      open.pop_front();
      if (through < last) {
        open.push_back({through ? dht::Key{static_cast<uint64_t>(*through) + 1} : first, last});
      }
    }
    until_pause -= count;
  }
  co_return true;
}

}  // namespace mosaic::search
