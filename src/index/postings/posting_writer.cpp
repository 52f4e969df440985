#include "index/postings/posting_writer.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "dht/replication/retry_pause.h"
#include "index/postings/overruled_publishes.h"
#include "index/vocabulary/loops.h"

namespace mosaic::index {
namespace {

constexpr size_t kMaxFrozenPlans = 1024;
constexpr size_t kMaxPlansOffered = 512;
// An offer to hundreds of holders takes about a second, and a full-size seed needs over a hundred offers.
constexpr size_t kMaxOffersAtOnce = 8;
constexpr size_t kTombstonesInABatch = 4096;
// The first pause is then about the time that saving a plan takes.
constexpr int kFirstPause = 2;
// Shorter than a lease, so it ends before anyone can know that the word's holders are gone.
constexpr Duration kFrozenPlanTrust = 2s;
constexpr Duration kThinningTime = 10s;

}  // namespace

Task<bool> PostingWriter::write(std::vector<RoutedPosting> postings, dht::WriteOptions options) {
  options.only_in_epoch.reset();
  dht::Batch for_frozen;
  for (int waits = 0; !postings.empty();) {
    dht::Batch batch;
    for (RoutedPosting& routed : postings) {
      routed.word = word_for(routed, for_frozen);
      routed.posting.add_to(batch, routed.word);
    }
    dht::WriteResult result = co_await dht_.write(std::move(batch), options);
    if (result.status != dht::WriteResult::Status::saved ||
        std::ranges::count(result.refusals, kOverruled, &dht::Refusal::reason) > 0) {
      co_return false;
    }
    // The few that were refused should not wait a second time.
    options.through_hubs = false;
    std::set<Word> refused;
    for (const dht::Refusal& refusal : result.refusals) {
      refused.insert(refusal.key);
    }
    std::erase_if(postings, [&refused](const RoutedPosting& routed) { return !refused.contains(routed.word); });
    if (!postings.empty() && !co_await heed(std::move(result.refusals), options, waits)) {
      co_return false;
    }
  }
  if (!for_frozen.empty()) {
    co_await thin_frozen_lists(std::move(for_frozen), options);
  }
  co_return true;
}

Task<> PostingWriter::thin_frozen_lists(dht::Batch tombstones, dht::WriteOptions options) {
  options.past_guards = true;
  options.deadline = std::min(options.deadline, runtime_.clock.now() + kThinningTime);
  co_await dht_.write(std::move(tombstones), options);
}

Task<bool> PostingWriter::spread(std::vector<storage::Posting> tombstones, Plan plan, dht::WriteOptions options) {
  std::set<Word> reached;
  std::vector<Word> waiting;
  const auto follow = [&](const Plan& ending) {
    // An imported vocabulary would multiply each tombstone by all of its words.
    for (size_t i = 0; i < ending.fanout() && ending.cause() != Cause::imported; ++i) {
      if (reached.insert(ending.successor(i)).second) {
        waiting.push_back(ending.successor(i));
      }
    }
  };
  follow(plan);
  for (int waits = 0; !waiting.empty() && !tombstones.empty();) {
    dht::Batch batch;
    for (size_t added = 0; added < kTombstonesInABatch && !waiting.empty();) {
      const Word word = waiting.back();
      waiting.pop_back();
      if (const Plan* ending = ending_of(word)) {
        follow(*ending);
        continue;
      }
      for (const storage::Posting& tombstone : tombstones) {
        tombstone.add_to(batch, word);
      }
      added += tombstones.size();
    }
    dht::WriteResult result = co_await dht_.write(std::move(batch), options);
    std::ranges::transform(result.refusals, std::back_inserter(waiting), &dht::Refusal::key);
    if (result.status != dht::WriteResult::Status::saved ||
        (!result.refusals.empty() && !co_await heed(std::move(result.refusals), options, waits))) {
      co_return false;
    }
  }
  co_return true;
}

Task<bool> PostingWriter::propose(std::vector<Plan> plans, Time deadline) {
  std::vector<Task<bool>> lanes;
  while (lanes.size() < kMaxOffersAtOnce && lanes.size() * kMaxPlansOffered < plans.size()) {
    lanes.push_back(offer_in_turn(plans, deadline));
  }
  co_return std::ranges::all_of(co_await when_all(runtime_.clock, std::move(lanes)), std::identity());
}

Task<bool> PostingWriter::offer_in_turn(std::vector<Plan>& waiting, Time deadline) {
  std::vector<Plan> offered;
  for (int waits = 0;;) {
    // From the last plan back, so that a seed's deepest words are ready before postings can reach them.
    std::erase_if(offered, [this](const Plan& plan) { return ending_of(plan.word()) != nullptr; });
    for (; offered.size() < kMaxPlansOffered && !waiting.empty(); waiting.pop_back()) {
      if (ending_of(waiting.back().word()) == nullptr) {
        waits = 0;
        offered.push_back(std::move(waiting.back()));
      }
    }
    if (offered.empty()) {
      co_return true;
    }
    // A proposal travels as a write of the ending. The first holder's guard takes it up, and always refuses the entry.
    dht::Batch batch;
    for (const Plan& plan : offered) {
      batch.add(Ending{plan}.as_entry());
    }
    dht::WriteResult result = co_await dht_.write(std::move(batch), {.deadline = deadline});
    if (result.status != dht::WriteResult::Status::saved ||
        !co_await heed(std::move(result.refusals), {.deadline = deadline}, waits)) {
      co_return false;
    }
  }
}

std::vector<Plan> PostingWriter::stale_plans() const {
  std::vector<Plan> stale;
  for (const auto& [word, frozen] : frozen_) {
    if (ending_of(word) == nullptr && !frozen.has_retired) {
      stale.push_back(frozen.plan);
    }
  }
  return stale;
}

Word PostingWriter::word_for(const RoutedPosting& routed, dht::Batch& for_frozen) const {
  const dht::Key image = routed.posting.id.image;
  Word word = vocabulary_.known().word_for(routed.code, image, routed.word);
  for (LoopWatch way(routed.word); !way.is_lost();) {
    const Plan* frozen = frozen_plan_of(word);
    if (frozen == nullptr) {
      break;
    }
    if (!routed.posting.value && !frozen_.at(word).has_retired) {
      routed.posting.add_to(for_frozen, word);
    }
    word = vocabulary_.known().word_for(routed.code, image, way.step_to(frozen->successor_for(routed.code, image)));
  }
  return word;
}

const Plan* PostingWriter::frozen_plan_of(Word word) const {
  const auto frozen = frozen_.find(word);
  const bool is_fresh = frozen != frozen_.end() && runtime_.clock.now() < frozen->second.trusted_until;
  return is_fresh ? &frozen->second.plan : nullptr;
}

const Plan* PostingWriter::ending_of(Word word) const {
  const Plan* frozen = frozen_plan_of(word);
  return frozen != nullptr ? frozen : vocabulary_.known().retirement_of(word);
}

Task<bool> PostingWriter::heed(std::vector<dht::Refusal> refusals, dht::WriteOptions options, int& waits) {
  std::erase_if(frozen_, [this](const auto& frozen) { return vocabulary_.known().retirement_of(frozen.first); });
  if (frozen_.size() >= kMaxFrozenPlans) {
    frozen_.clear();
  }
  bool undecided = false;
  for (const dht::Refusal& refusal : refusals) {
    std::optional<Ending> ending = Ending::parse(refusal.reason);
    if (!ending || ending->phase == Phase::proposed || ending->plan.word() != refusal.key) {
      undecided = true;
      continue;
    }
    if (ending->phase == Phase::retired) {
      vocabulary_.hear(ending->plan);
    }
    if (!vocabulary_.known().knows(ending->plan)) {
      frozen_.insert_or_assign(refusal.key, Frozen{std::move(ending->plan), runtime_.clock.now() + kFrozenPlanTrust,
                                                   ending->phase == Phase::retired});
    }
  }
  if (undecided) {
    co_await Sleep(runtime_.clock, dht::retry_pause(runtime_.random, kFirstPause + waits++, options.background));
  }
  co_return runtime_.clock.now() < options.deadline;
}

}  // namespace mosaic::index
