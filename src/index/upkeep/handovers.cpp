#include "index/upkeep/handovers.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "dht/directory/directory.h"
#include "dht/era.h"
#include "index/index.pb.h"
#include "index/services.h"
#include "runtime/hash.h"

namespace mosaic::index {
namespace {

// A chunk is read and routed in one turn of the event loop, so searches wait for no more than that.
constexpr size_t kChunkPostings = 1024;
// By their sizes in a message.
constexpr size_t kTombstonesForAPosting = 3;
// A tombstone has no code, and so goes to every successor. Each gets so many, or as many as weigh what its postings do.
constexpr size_t kLeastTombstonesHandedOver = 2048;
// Over all of a peer's handovers. Each takes about 400 KB until it is saved.
constexpr size_t kMaxChunksInFlight = 24;
// A range that lacks a whole vocabulary's retirements stores them in turns, since each takes 4 KB meanwhile.
constexpr size_t kMostStoredAtOnce = 512;
// Timers fire late and reading takes time. Without making that up, copying falls a third short of its rate.
constexpr Duration kPacingSlack = 3ms;
// What a change of first holder makes the next one copy again, at most.
constexpr Duration kCheckpointPeriod = 1s;
constexpr Duration kReminderPeriod = 30s;
constexpr Duration kReminderTime = 10s;
constexpr Duration kAskTime = 2s;
constexpr Duration kMendingPoll = 500ms;
constexpr Duration kTimeToSpread = 3s;

}  // namespace

Handovers::Handovers(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, SharedVocabulary& vocabulary,
                     PostingWriter& writer, const IsMending& is_mending, uint64_t postings_per_second)
    : runtime_(runtime),
      dht_(dht),
      store_(store),
      vocabulary_(vocabulary),
      writer_(writer),
      is_mending_(is_mending),
      postings_per_second_(postings_per_second) {
  dht_.add_write_guard([this](const dht::Entry& entry) { return guard(entry); });
  vocabulary_.second_as_holder(std::bind_front(&Handovers::seconds, this));
}

bool Handovers::seconds(Word word, uint64_t plan, Address teller) {
  // One peer may be all that is left of those who knew.
  if (dht_.is_current(word) && may_have_retired_apart(word)) {
    return true;
  }
  const std::optional<Ending> stored = stored_ending(store_, word);
  if (!stored || hash64(stored->plan.bytes()) != plan) {
    return false;
  }
  // The first holder tells of a retirement before the others have stored that it is over.
  const std::vector<dht::PeerInfo> holders = dht_.directory().route(word).value_or(dht::Route()).holders;
  return stored->phase == Phase::retired || std::ranges::count(holders, teller, &dht::PeerInfo::address) > 0;
}

std::optional<std::string> Handovers::guard(const dht::Entry& entry) {
  // Every holder would learn it.
  if (entry.name.starts_with(kRivalKind) && !may_have_retired_apart(entry.key)) {
    const std::optional<Plan> rival = Plan::parse(entry.value);
    return rival && vocabulary_.known().knows(*rival) ? std::nullopt : std::optional<std::string>("");
  }
  const bool is_proposal = entry.name == storage::kEndingName;
  if (!is_proposal && !entry.name.starts_with(storage::kPostingKind)) {
    return std::nullopt;
  }
  if (store_.version_of(entry.key, storage::kEndingName)) {
    if (const auto running = running_.find(entry.key); running != running_.end()) {
      return running->second.bytes();
    }
    const std::optional<Ending> stored = stored_ending(store_, entry.key);
    if (stored && stored->phase != Phase::retired) {
      begin(stored->plan);
    }
    return stored ? stored->bytes() : "";
  }
  // A word that `recover` has rebuilt may lack its ending.
  if (const Plan* retirement = vocabulary_.known().retirement_of(entry.key)) {
    return Ending{*retirement, Phase::retired}.bytes();
  }
  if (!is_proposal) {
    return std::nullopt;
  }
  if (std::optional<Ending> offered = Ending::parse(entry.value); offered && offered->plan.word() == entry.key) {
    begin(std::move(offered->plan));
  }
  return "";
}

void Handovers::begin(Plan plan) {
  const Word word = plan.word();
  if (is_mending_(word) && !store_.version_of(word, storage::kEndingName) && !vocabulary_.known().knows(plan)) {
    return;
  }
  if (running_.try_emplace(word, Ending{std::move(plan)}).second) {
    scope_.spawn(run(word));
  }
}

Task<> Handovers::run(Word word) {
  // The guard begins handovers, and must not write from inside another write.
  co_await Sleep(runtime_.clock, 0s);
  Ending& ending = running_.at(word);
  if (co_await hand_over(ending)) {
    runtime_.log.info(fmt::format("word {:016x} retired: {} for {}", static_cast<uint64_t>(word),
                                  name_of(ending.plan.rule()), name_of(ending.plan.cause())));
  }
  running_.erase(word);
}

Task<bool> Handovers::hand_over(Ending& ending) {
  const Word word = ending.plan.word();
  // A stored plan may have been saved in an earlier epoch, so no other may be proposed. Reading it and recording the
  // choice are one step.
  if (std::optional<Ending> stored = stored_ending(store_, word)) {
    ending = std::move(*stored);
  } else if (const Plan* retirement = vocabulary_.known().retirement_of(word)) {
    // It retired at holders that a recovery has replaced, without what this list has taken since. Nothing is recorded
    // until that is copied, since an ending that is known to have retired deletes the list.
    ending = {*retirement, Phase::frozen};
  }
  if (ending.phase == Phase::retired || !dht_.leads(word)) {
    co_return false;
  }
  if (ending.phase == Phase::proposed) {
    if (!co_await record(ending)) {
      co_return false;
    }
    ending.phase = Phase::frozen;
  }
  if (!co_await copy_list(ending)) {
    co_return false;
  }
  // What the list lacks is going straight to the successors, whose holders cannot tell when it has all come.
  while (is_mending_(word) && dht_.leads(word)) {
    co_await Sleep(runtime_.clock, kMendingPoll);
  }
  if (!dht_.leads(word)) {
    co_return false;
  }
  // The retirement is a fact from here on, whether or not this write reaches every holder: those that miss it hear of
  // it by gossip, or copy again.
  ending.phase = Phase::retired;
  if (keeps_list_for_now(word)) {
    vocabulary_.learn(ending.plan);
    co_await Sleep(runtime_.clock, kTimeToSpread);
    if (!dht_.leads(word)) {
      co_return true;
    }
  }
  Future<bool> recorded = record(ending);
  vocabulary_.learn(ending.plan);
  co_await recorded;
  co_return true;
}

Future<bool> Handovers::record(const Ending& ending) {
  return dht_.write_as_first_holder(ending.as_entry(dht_.next_version(ending.plan.word())));
}

std::vector<storage::PostingId> Handovers::tombstones_to_hand_over(const Plan& plan) {
  const size_t most =
      std::max(kLeastTombstonesHandedOver, kTombstonesForAPosting * store_.list_length(plan.word()) / plan.fanout());
  std::vector<storage::PostingId> newest = store_.newest_tombstones(plan.word(), most);
  // Until retirements lead to the word, an earlier word may still be copying the postings of any of them.
  if (newest.size() == most && std::ranges::count(vocabulary_.known().live_words(), plan.word()) == 0) {
    return store_.newest_tombstones(plan.word(), SIZE_MAX);
  }
  return newest;
}

Task<bool> Handovers::copy_list(Ending& ending) {
  struct Sent {
    Future<bool> saved;
    std::optional<dht::Key> next;
  };

  const Word word = ending.plan.word();
  const std::vector<storage::PostingId> tombstones = tombstones_to_hand_over(ending.plan);
  std::deque<Sent> sent;
  std::optional<dht::Key> next = ending.copied_below;
  Time checkpoint = runtime_.clock.now() + kCheckpointPeriod;
  while (next || !sent.empty()) {
    if (next && (sent.empty() || !sent.front().saved.await_ready()) && sent.size() < 2 * kMaxChunksInFlight) {
      co_await wait_for_turn();
      Chunk chunk = read_chunk(ending.plan, *next, tombstones);
      // Only a first holder's store is sure to have every acknowledged posting. Reading may reveal damage.
      if (!dht_.leads(word)) {
        co_return false;
      }
      next = chunk.next;
      const Promise<bool> saved(runtime_.clock);
      sent.push_back({saved.future(), next});
      scope_.spawn(save_chunk(ending.plan, std::move(chunk), saved));
      continue;
    }
    if (!co_await sent.front().saved) {
      co_return false;
    }
    ending.copied_below = sent.front().next.value_or(ending.copied_below);
    sent.pop_front();
    if (runtime_.clock.now() >= checkpoint && dht_.leads(word) && store_.version_of(word, storage::kEndingName)) {
      checkpoint = runtime_.clock.now() + kCheckpointPeriod;
      // A checkpoint that is lost only costs copying again.
      std::ignore = record(ending);
    }
  }
  co_return true;
}

Task<> Handovers::wait_for_turn() {
  do {
    if (chunks_in_flight_ >= kMaxChunksInFlight) {
      co_await awaiting_room_.emplace_back(runtime_.clock).future();
    }
    co_await Sleep(runtime_.clock, std::max(Duration(0), next_turn_ - runtime_.clock.now()));
  } while (chunks_in_flight_ >= kMaxChunksInFlight || next_turn_ > runtime_.clock.now());
}

Handovers::Chunk Handovers::read_chunk(const Plan& plan, dht::Key from,
                                       std::span<const storage::PostingId> tombstones) {
  Chunk chunk;
  size_t seen = 0;
  dht::Key image = from;
  store_.scan(plan.word(), storage::PostingName({from, 0}).view(), plan.word(), [&](const dht::Entry& entry) {
    const std::optional<storage::Posting> posting = storage::Posting::parse(entry);
    if (!posting) {
      return true;
    }
    if (++seen > kChunkPostings && posting->id.image != image) {
      chunk.next = posting->id.image;
      return false;
    }
    image = posting->id.image;
    if (posting->value) {
      chunk.postings.push_back({*posting, posting->value->code, plan.successor_for(posting->value->code, image)});
    } else if (std::ranges::binary_search(tombstones, posting->id)) {
      chunk.tombstones.push_back(*posting);
      seen += plan.fanout() / kTombstonesForAPosting;
    }
    return true;
  });
  next_turn_ = std::max(next_turn_, runtime_.clock.now() - kPacingSlack) +
               Duration(seen * Duration(1s).count() / postings_per_second_);
  return chunk;
}

Task<> Handovers::save_chunk(Plan plan, Chunk chunk, Promise<bool> saved) {
  ++chunks_in_flight_;
  const size_t postings = chunk.postings.size();
  const dht::WriteOptions options{.background = true, .urgent = true, .is_wanted = [this, word = plan.word()] {
                                    return dht_.leads(word).has_value();
                                  }};
  // Side by side, since each waits for the slowest holder of any successor, while a hot word keeps all its load.
  std::vector<Task<bool>> writes;
  writes.push_back(writer_.write(std::move(chunk.postings), options));
  writes.push_back(writer_.spread(std::move(chunk.tombstones), plan, options));
  const bool done = std::ranges::all_of(co_await when_all(runtime_.clock, std::move(writes)), std::identity());
  --chunks_in_flight_;
  for (const Promise<>& waiter : std::exchange(awaiting_room_, {})) {
    waiter.set();
  }
  postings_copied_ += done ? postings : 0;
  saved.set(done);
}

Task<> Handovers::remind(Plan plan) {
  co_await writer_.propose({std::move(plan)}, runtime_.clock.now() + kReminderTime);
}

bool Handovers::may_have_retired_apart(Word word) const {
  return dht::era_of(dht_.holding(word).value_or(dht::Holding()).epoch) > 0;
}

Task<> Handovers::follow_other_holders(Plan plan) {
  const std::vector<dht::HolderAnswer> replies =
      co_await dht_.reads().read_all(kAuditService, plan.word(), "", runtime_.clock.now() + kAskTime);
  const std::string retired = Ending{plan, Phase::retired}.bytes();
  const auto has_retired_it = [&retired](const dht::HolderAnswer& reply) {
    const auto& [holder, bytes] = reply;
    wire::AuditAnswer answer;
    return bytes && answer.ParseFromString(*bytes) && answer.ending() == retired;
  };
  if (std::ranges::any_of(replies, has_retired_it)) {
    delete_list(std::move(plan));
  }
}

bool Handovers::keeps_list_for_now(Word retired) {
  const Time now = runtime_.clock.now();
  return dht_.directory().peers().landscape().large_areas() > 1 && !may_have_retired_apart(retired) &&
         now < kept_until_.try_emplace(retired, now + kTimeToSpread).first->second;
}

void Handovers::delete_list(Plan plan) {
  // If the disk refuses, the next review tries again.
  std::ignore = store_.apply(Ending{std::move(plan), Phase::retired}.as_entry());
}

void Handovers::review() {
  const bool reminds = runtime_.clock.now() >= next_reminder_;
  next_reminder_ = reminds ? runtime_.clock.now() + kReminderPeriod : next_reminder_;
  for (const Word word : ending_words(store_)) {
    std::optional<Ending> ending = stored_ending(store_, word);
    const bool is_known = ending && vocabulary_.known().knows(ending->plan);
    if (is_known && !may_have_retired_apart(word)) {
      if (!keeps_list_for_now(word)) {
        delete_list(std::move(ending->plan));
      }
    } else if (ending && dht_.leads(word)) {
      begin(std::move(ending->plan));
    } else if (is_known) {
      scope_.spawn(follow_other_holders(std::move(ending->plan)));
    } else if (ending && reminds) {
      scope_.spawn(remind(std::move(ending->plan)));
    }
  }
  std::erase_if(kept_until_,
                [this](const auto& kept) { return !dht_.holding(kept.first) || has_retired(store_, kept.first); });
  if (reminds || !has_begun_all_ || dht_.directory().routes().knows_later_era()) {
    has_begun_all_ = store_retirements();
  }
  if (reminds) {
    for (Plan& plan : writer_.stale_plans()) {
      scope_.spawn(remind(std::move(plan)));
    }
  }
  for (const Word word : retired_words(store_)) {
    if (retirements_read_.insert(word).second || vocabulary_.known().retirement_of(word) == nullptr) {
      if (std::optional<Ending> ending = stored_ending(store_, word)) {
        // The entry is only one first holder's word.
        may_have_retired_apart(word) ? vocabulary_.learn(std::move(ending->plan)) : vocabulary_.hear(ending->plan);
      }
    }
  }
  for (Plan& rival : stored_rivals(store_)) {
    vocabulary_.learn(std::move(rival));
  }
}

// A rebuilt range may lack them, and a power cut can take every peer's vocabulary.
bool Handovers::store_retirements() {
  for (const dht::RangeStatus& held : dht_.status().ranges) {
    if (!dht_.leads(held.range.first)) {
      continue;
    }
    for (const Word word : vocabulary_.retired_between(held.range.first, held.range.last())) {
      const std::vector<const Plan*> plans = vocabulary_.known().plans_of(word);
      if (!plans.empty() && !store_.version_of(word, storage::kEndingName)) {
        if (running_.size() >= kMostStoredAtOnce) {
          return false;
        }
        begin(*plans.front());
      }
      for (const Plan* plan : std::span(plans).first(plans.size() > 1 ? plans.size() : 0)) {
        if (const dht::Batch rival = as_rival_entry(*plan);
            !store_.version_of(word, (*rival.begin()).name) && dht_.leads(word)) {
          scope_.spawn(save_rival(rival));
        }
      }
    }
  }
  return true;
}

Task<> Handovers::save_rival(dht::Batch entry) {
  co_await dht_.write(std::move(entry), {.deadline = runtime_.clock.now() + kReminderTime});
}

std::optional<HandoverReport> Handovers::report(Word word) const {
  const auto running = running_.find(word);
  if (running == running_.end()) {
    return std::nullopt;
  }
  // Image keys are hashes, so the cursor's place on the ring is the share copied.
  const Ending& ending = running->second;
  return HandoverReport{std::string(name_of(ending.plan.rule())), std::string(name_of(ending.plan.cause())),
                        static_cast<double>(ending.copied_below) / 0x1p64};
}

std::vector<Word> Handovers::running_words() const {
  std::vector<Word> words;
  words.reserve(running_.size());
  for (const auto& [word, ending] : running_) {
    words.push_back(word);
  }
  return words;
}

}  // namespace mosaic::index
