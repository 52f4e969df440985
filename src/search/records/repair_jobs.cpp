#include "search/records/repair_jobs.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "dht/directory/directory.h"

namespace mosaic::search {

namespace {

constexpr size_t kMaxJobsOfAStep = 8192;
constexpr Duration kJobsKeptFor = 1h;
// Each takes up to half a kilobyte of a reply.
constexpr size_t kSuccessionsInAReply = 64;

// What one pass gathers, in postings. Any other key that it reads weighs one, so that no pass is long.
constexpr size_t kFullWeight = 2048;
constexpr size_t kWeightOfAListing = 16;
// Read before searches get a turn. Finding the words of an image's postings takes about as long as a search.
constexpr size_t kBodiesPerTurn = 4;
constexpr size_t kKeysPerTurn = 64;
// A job whose delivery takes longer falls behind the others, and gets passes of its own.
constexpr Duration kPatience = 5s;
constexpr Duration kPoll = 10ms;
// One pass sweeps about as much of each list as a range of this depth has images in.
constexpr uint8_t kDepthOfASweep = 4;

dht::Key after(dht::Key key) { return dht::Key{static_cast<uint64_t>(key) + 1}; }
dht::Key before(dht::Key key) { return dht::Key{static_cast<uint64_t>(key) - 1}; }

bool sends_postings(RepairStep step) { return step == RepairStep::postings || step == RepairStep::own_postings; }

bool is_well_formed(const wire::RepairRequest& request) {
  return request.step() >= static_cast<uint32_t>(RepairStep::names) &&
         request.step() <= static_cast<uint32_t>(RepairStep::leftovers) && request.depth() <= dht::Range::kMaxDepth &&
         std::ranges::all_of(request.more(), [&](const wire::RepairRequest& other) {
           return other.step() == request.step() && other.depth() <= dht::Range::kMaxDepth;
         });
}

}  // namespace

RepairJobs::RepairJobs(Clock& clock, dht::Dht& dht, storage::DiskStore& store, index::Index& index, RepairSteps& steps)
    : clock_(clock), dht_(dht), store_(store), index_(index), steps_(steps) {
  dht.add_write_guard([this](const dht::Entry& entry) -> std::optional<std::string> {
    if (entry.name != kRepairRequestName) {
      return std::nullopt;
    }
    wire::RepairRequest request;
    const bool is_parsed = request.ParseFromArray(entry.value.data(), static_cast<int>(entry.value.size()));
    return is_parsed && is_well_formed(request) ? answer(entry.key, request).SerializeAsString() : "";
  });
}

void RepairJobs::expire() {
  for (Table& table : tables_ | std::views::values) {
    std::erase_if(table.jobs, [this](const auto& job) {
      return !job.second.is_open() && clock_.now() > job.second.asked_at + kJobsKeptFor;
    });
  }
}

wire::RepairReply RepairJobs::answer(dht::Key first, const wire::RepairRequest& joint) {
  const auto step = static_cast<RepairStep>(joint.step());
  const Stretch keys{first, dht_.holding(first).value().range.last()};
  wire::RepairReply plain;
  plain.set_last(static_cast<uint64_t>(keys.last));
  if (step == RepairStep::feeders) {
    list_successions(first, plain);
    return plain;
  }
  plain.set_done(is_bare(step, keys));
  const auto reply_to = [&](const wire::RepairRequest& request) {
    dht_.directory().absorb(request.route());
    return plain.done() ? plain : advance(keys, request);
  };
  wire::RepairReply reply = reply_to(joint);
  for (const wire::RepairRequest& request : joint.more()) {
    *reply.add_more() = reply_to(request);
  }
  return reply;
}

bool RepairJobs::is_bare(RepairStep step, Stretch keys) const {
  const bool is_empty = step == RepairStep::leftovers ? store_.lists_in(dht_.holding(keys.first).value().range).empty()
                                                      : !first_key_to_read(step, keys);
  return is_empty && has_all({.first = keys.first, .last = keys.last});
}

bool RepairJobs::make_room(Table& table) {
  if (table.jobs.size() == kMaxJobsOfAStep && clock_.now() >= table.cleared_at + kPoll) {
    table.cleared_at = clock_.now();
    std::erase_if(table.jobs,
                  [](const auto& job) { return !job.second.is_open() && job.second.state != Job::State::done; });
  }
  return table.jobs.size() < kMaxJobsOfAStep;
}

wire::RepairReply RepairJobs::advance(Stretch keys, const wire::RepairRequest& request) {
  const auto [first, last] = keys;
  const auto step = static_cast<RepairStep>(request.step());
  const JobId id{{dht::Range::around(dht::Key{request.first()}, request.depth()), static_cast<dht::Era>(request.era()),
                  request.rebuild()},
                 request.round(),
                 first};
  wire::RepairReply reply;
  Table& table = tables_[step];
  if (!table.jobs.contains(id)) {
    const dht::RouteRow* route = dht_.directory().routes().find(id.rebuild.range.first);
    const bool has_route = !request.route().empty() || (route != nullptr && route->epoch >= request.epoch());
    if (!has_route || !make_room(table)) {
      return reply;
    }
    Job& job = table.jobs[id] = {.rebuild = id.rebuild, .next = first, .last = last};
    const dht::Range words = request.all_words() ? dht::Range() : id.rebuild.range;
    job.words.push_back({words.first, words.last()});
    for (const uint64_t word : request.feeders()) {
      job.words.push_back({index::Word{word}, index::Word{word}});
    }
  }
  Job& job = table.jobs.at(id);
  job.asked_at = clock_.now();
  if (job.state == Job::State::failed) {
    // The range may have split.
    job.last = std::min(job.last, last);
    job.state = job.next > job.last ? Job::State::done : Job::State::waiting;
  }
  if (job.is_open()) {
    wake(step);
  } else {
    job.state = Job::State::reported;
  }
  reply.set_last(static_cast<uint64_t>(job.last));
  reply.set_done(!job.is_open());
  return reply;
}

void RepairJobs::list_successions(dht::Key first, wire::RepairReply& reply) const {
  const std::vector<index::Succession> all = index_.successions(first, dht::Key{reply.last()}, kSuccessionsInAReply);
  for (const index::Succession& succession : all) {
    wire::RepairReply::Succession& added = *reply.add_successions();
    added.set_word(static_cast<uint64_t>(succession.word));
    for (const index::Word successor : succession.successors) {
      added.add_successors(static_cast<uint64_t>(successor));
    }
  }
  if (all.size() == kSuccessionsInAReply) {
    reply.set_last(static_cast<uint64_t>(all.back().word));
  }
  reply.set_done(dht_.is_current(first));
}

void RepairJobs::wake(RepairStep step) {
  if (!std::exchange(tables_[step].has_worker, true)) {
    tasks_.spawn(work(step));
  }
}

Task<> RepairJobs::work(RepairStep step) {
  // The guard wakes it, and must not write from inside another write. Requests that came together also begin together.
  co_await Sleep(clock_, kPoll);
  for (Pass pass = next_pass(step); !pass.jobs.empty(); pass = next_pass(step)) {
    const bool is_read = co_await read(pass);
    std::vector<Future<>> deliveries;
    for (size_t i = 0; i < pass.jobs.size(); ++i) {
      if (is_read) {
        const Promise<> ended(clock_);
        deliveries.push_back(ended.future());
        tasks_.spawn(deliver(step, pass.jobs[i], pass.last, std::move(pass.loads[i]), ended));
      } else {
        pass.jobs[i]->state = Job::State::failed;
      }
    }
    const Time began = clock_.now();
    do {
      co_await Sleep(clock_, kPoll);
    } while (!std::ranges::all_of(deliveries, &Future<>::await_ready) && clock_.now() < began + kPatience);
    // The thinner the line or the busier the network, the longer the pause.
    co_await Sleep(clock_, sends_postings(step) ? clock_.now() - began : 0s);
  }
  tables_[step].has_worker = false;
}

RepairJobs::Pass RepairJobs::next_pass(RepairStep step) {
  std::vector<Job*> waiting;
  for (Job& job : tables_[step].jobs | std::views::values) {
    if (job.state == Job::State::waiting) {
      waiting.push_back(&job);
    }
  }
  std::ranges::sort(waiting, {}, &Job::next);
  Pass pass{.step = step, .first = waiting.empty() ? dht::Key{} : waiting.front()->next, .last = dht::Range().last()};
  for (Job* job : waiting) {
    if (job->next > pass.first) {
      pass.last = std::min(pass.last, before(job->next));
      break;
    }
    job->state = Job::State::working;
    pass.jobs.push_back(job);
    pass.last = std::min(pass.last, job->last);
    // Each sweeps its own part of a list, so they have nothing to share.
    if (step == RepairStep::leftovers &&
        std::cmp_greater(std::bit_width(pass.jobs.size()) + kDepthOfASweep, job->rebuild.range.depth)) {
      break;
    }
  }
  pass.loads.resize(pass.jobs.size());
  return pass;
}

Task<bool> RepairJobs::read(Pass& pass) {
  if (!co_await dht_.confirm(pass.first)) {
    co_return false;
  }
  if (pass.step == RepairStep::leftovers) {
    co_return add_words(pass);
  }
  const size_t keys_per_turn = sends_postings(pass.step) ? kBodiesPerTurn : kKeysPerTurn;
  dht::Key from = pass.first;
  for (size_t keys = 1;; ++keys) {
    const std::optional<dht::Key> key = first_key_to_read(pass.step, {from, pass.last});
    if (key && sends_postings(pass.step)) {
      add_postings(pass, *key);
    } else if (key) {
      add_listings(pass, *key);
    }
    if (key && pass.step == RepairStep::names) {
      add_catalogue_entries(pass, *key);
    }
    if (!has_all(pass)) {
      co_return false;
    }
    if (!key || key == pass.last || ++pass.weight >= kFullWeight) {
      pass.last = key.value_or(pass.last);
      co_return true;
    }
    from = after(*key);
    if (keys % keys_per_turn == 0) {
      co_await Sleep(clock_, 1ms);
    }
  }
}

bool RepairJobs::has_all(const Pass& pass) const {
  return dht_.leads(pass.first) && dht_.is_current(pass.first) &&
         dht_.holding(pass.first).value().range.contains(pass.last);
}

std::optional<dht::Key> RepairJobs::first_key_to_read(RepairStep step, Stretch keys) const {
  std::optional<dht::Key> key;
  const auto note = [&key](const dht::Entry& entry) {
    key = entry.key;
    return false;
  };
  store_.scan_names(layout::kListingKind, keys.first, keys.last, note);
  if (step == RepairStep::names) {
    store_.scan_names(layout::kCatalogueKind, keys.first, key.value_or(keys.last), note);
  }
  return key;
}

bool RepairJobs::add_words(Pass& pass) const {
  if (!has_all(pass)) {
    return false;
  }
  for (const storage::ListSummary& list : store_.lists_in(dht_.holding(pass.first).value().range)) {
    if (pass.first <= list.word && list.word <= pass.last) {
      for (RepairLoad& load : pass.loads) {
        load.words.push_back(list.word);
      }
    }
  }
  return true;
}

void RepairJobs::add_postings(Pass& pass, dht::Key key) const {
  for (const ImageId id : images_under(store_, key)) {
    std::vector<index::WantedPosting> postings = steps_.wanted_postings(id);
    std::ranges::sort(postings, {}, &index::WantedPosting::word);
    for (size_t i = 0; i < pass.jobs.size(); ++i) {
      for (const auto [first, last] : pass.jobs[i]->words) {
        for (auto one = std::ranges::lower_bound(postings, first, {}, &index::WantedPosting::word);
             one != postings.end() && one->word <= last; ++one, ++pass.weight) {
          pass.loads[i].add(id);
          pass.loads[i].postings.push_back(*one);
        }
      }
    }
  }
}

void RepairJobs::add_listings(Pass& pass, dht::Key key) const {
  store_.scan_names(layout::kListingKind, key, key, [&pass, key](const dht::Entry& entry) {
    const std::optional<layout::ParsedName> name = layout::parse_name(entry);
    if (!name || !name->name) {
      return true;
    }
    const dht::Key shard = layout::catalogue_key(name->id, {*name->publisher, *name->name});
    for (size_t i = 0; i < pass.jobs.size(); ++i) {
      if (const dht::Range range = pass.jobs[i]->rebuild.range; range.contains(shard) || range.contains(key)) {
        pass.loads[i].add(name->id);
        pass.weight += kWeightOfAListing;
      }
    }
    return true;
  });
}

void RepairJobs::add_catalogue_entries(Pass& pass, dht::Key shard) const {
  store_.scan_names(layout::kCatalogueKind, shard, shard, [&pass](const dht::Entry& entry) {
    const std::optional<ImageId> id = layout::catalogue_image(entry.name);
    for (size_t i = 0; id && i < pass.jobs.size(); ++i) {
      if (const Rebuild& rebuild = pass.jobs[i]->rebuild;
          rebuild.range.contains(id->key) && entry.version < dht::dawn_of(rebuild.era)) {
        pass.loads[i].catalogue_entries.emplace_back(entry.key, entry.name);
        ++pass.weight;
      }
    }
    return true;
  });
}

Task<> RepairJobs::deliver(RepairStep step, Job* job, dht::Key last, RepairLoad load, Promise<> ended) {
  if (!co_await steps_.take(step, job->rebuild, job->next, std::move(load))) {
    job->state = Job::State::failed;
  } else if (last == job->last) {
    job->state = Job::State::done;
  } else {
    job->next = after(last);
    job->state = Job::State::waiting;
    wake(step);
  }
  ended.set();
}

}  // namespace mosaic::search
