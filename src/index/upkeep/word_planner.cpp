#include "index/upkeep/word_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "dht/config.h"
#include "dht/directory/directory.h"
#include "dht/placement/harmless_loads.h"
#include "storage/run.h"

namespace mosaic::index {
namespace {

constexpr Duration kIdlePeriod = 2s;
// While lists move, or grow by this share of their limit from one look to the next.
constexpr Duration kBusyPeriod = 250ms;
constexpr double kBriskGrowth = 1.0 / 16;
constexpr size_t kMaxHandoversBegun = 4;
// The latest rate over the smoothed one: what keeps a word hot, and what it must have at the moment of splitting.
constexpr double kStillAsked = 0.25;
constexpr double kAskedAsEver = 0.9;
constexpr Duration kMaxHotPatience = 10min;
// A sample of peers may have had no reads at all.
constexpr double kLeastMeanReads = 0.1;
constexpr Duration kPollLife = 30s;
// A team polls only if its bytes are so far above the mean, and its postings so far above those at its last poll.
constexpr double kBytesWorthWeighing = 1.1;
constexpr double kGrowthWorthWeighing = 1.05;
constexpr Duration kAskTimeout = 5s;
constexpr int kSurveysPerPatience = 3;
constexpr uint64_t kSuccessorsOfASplit = 8;
// Times its size: successors fall unevenly, and publishes go on meanwhile.
constexpr uint64_t kRoomForACopy = 2;
constexpr Duration kRoomPollLife = 2s;

bool holds_several_images(storage::DiskStore& store, Word word) {
  std::optional<dht::Key> first;
  bool several = false;
  store.scan_prefix(word, {&storage::kPostingKind, 1}, [&](const dht::Entry& entry) {
    if (const std::optional<storage::Posting> posting = storage::Posting::parse(entry); posting && posting->value) {
      first = first.value_or(posting->id.image);
      several = posting->id.image != first;
    }
    return !several;
  });
  return several;
}

}  // namespace

WordPlanner::WordPlanner(Runtime& runtime, Tools tools, const IndexOptions& options)
    : runtime_(runtime), tools_(tools), options_(options) {
  scope_.spawn(tend_lists());
  if (!options_.frozen) {
    scope_.spawn(tend_families());
  }
}

Limits WordPlanner::limits() const {
  const dht::Load mean = tools_.dht.mean_load();
  const auto postings = static_cast<double>(tools_.store.totals().postings);
  const auto bytes = static_cast<double>(tools_.store.bytes_in({}));
  // The DHT counts bytes, of records too. This peer's own mix converts them.
  const double mean_postings = std::max(bytes > 0 ? mean.bytes * postings / bytes : 0,
                                        runtime_.clock.now() - polled_at_ < kPollLife ? polled_mean_postings_ : 0);
  // Words keep their size when an outage takes the network a little below the size for teams.
  const size_t peers =
      std::max(tools_.dht.directory().peer_count(), tools_.dht.has_teams() ? dht::kLeastPeersForTeams : 0);
  return Limits::from({mean_postings, mean.reads_per_second}, {postings, tools_.traffic.total_per_second()}, peers,
                      options_);
}

bool WordPlanner::is_live(Word word) const {
  return !tools_.store.version_of(word, storage::kEndingName) &&
         tools_.vocabulary.unchecked_retirement_of(word) == nullptr;
}

Task<bool> WordPlanner::has_room_to_copy(Word word, uint64_t postings) {
  for (const Word running : tools_.handovers.running_words()) {
    postings += tools_.store.list_length(running);
  }
  const uint64_t holders = tools_.dht.holder_count(word);
  const uint64_t peers = std::max<uint64_t>({tools_.dht.directory().peer_count(), holders, 1});
  const uint64_t bytes = postings * storage::kStoredRowBytes[storage::RowKind::posting];
  // Where this peer is likely to get no successor, the split only relieves it.
  if (peers > kSuccessorsOfASplit * holders ||
      kRoomForACopy * bytes * holders / peers <= tools_.store.bytes_until_full()) {
    co_return true;
  }
  // A list that fills its holders would fill any others that it moved to, so only a split can use the rest.
  co_return co_await network_has_room(word, bytes);
}

Task<bool> WordPlanner::network_has_room(Word word, uint64_t bytes) {
  if (runtime_.clock.now() >= room_is_known_until_) {
    polled_room_ = co_await tools_.census.room_at_peers(tools_.dht.directory().peer_count());
    room_is_known_until_ = runtime_.clock.now() + kRoomPollLife;
  }
  const std::vector<dht::PeerInfo> holders = tools_.dht.directory().route(word).value_or(dht::Route{}).holders;
  uint64_t usable = 0;
  for (const auto& [peer, room] : polled_room_) {
    // The others need no margin: if they fill up too, the whole network is full. No peer takes two copies.
    const bool holds_list = std::ranges::count(holders, peer, &dht::PeerInfo::id) > 0;
    usable += std::min(bytes, holds_list ? room / kRoomForACopy : room);
  }
  co_return usable >= dht::kMinCopies* bytes;
}

Task<> WordPlanner::tend_lists() {
  uint64_t postings = 0;
  while (true) {
    const auto before = static_cast<double>(std::exchange(postings, tools_.store.totals().postings));
    const bool changed = std::abs(static_cast<double>(postings) - before) > kBriskGrowth * limits().most.postings;
    // A new network's whole load goes to one list, and all that arrives before it splits has to be copied.
    const bool busy =
        changed || tools_.handovers.running() > 0 || (tools_.dht.leads(kFirstWord) && is_live(kFirstWord));
    co_await rest(busy);
    tools_.traffic.update(runtime_.clock.now());
    tools_.handovers.review();
    // In an outage the loads mislead, and so do the limits that follow from them.
    const bool trusts_loads = !tools_.dht.directory().peers().has_mass_outage();
    if (!options_.frozen && (trusts_loads || options_.split_at)) {
      co_await divide_long_words();
    }
    if (!options_.frozen && trusts_loads) {
      co_await relieve_team();
      co_await divide_hot_words();
    }
  }
}

Task<> WordPlanner::rest(bool busy) {
  const Promise<> over(runtime_.clock);
  Timer timer(runtime_.clock);
  timer.set_loosely(runtime_.clock.now() + runtime_.random.jitter(busy ? kBusyPeriod : kIdlePeriod),
                    busy ? 0s : kSlackOfChores, [&over] { over.set(); });
  const double swamping = kSwampedShare * typical_reads();
  tools_.traffic.watch_for_surge(static_cast<uint64_t>(swamping * (kIdlePeriod / 1s)), over);
  co_await over.future();
}

std::vector<storage::ListSummary> WordPlanner::long_lists() const {
  std::vector<storage::ListSummary> lists = tools_.store.lists_in({});
  std::erase_if(lists, [this, limit = limits().most.postings](const storage::ListSummary& list) {
    return static_cast<double>(list.length) < limit || !tools_.dht.leads(list.word) || !is_live(list.word);
  });
  std::ranges::sort(lists, std::greater(),
                    [](const storage::ListSummary& list) { return std::pair(list.length, list.word); });
  return lists;
}

Task<> WordPlanner::divide_long_words() {
  if (!options_.split_at && !long_lists().empty()) {
    // The DHT's mean may be a minute old, which in a young network would split words that need not split.
    polled_mean_postings_ = co_await tools_.census.mean_postings();
    polled_at_ = runtime_.clock.now();
    // The empty peers that join a lone survivor are about to hold as much as it does.
    const auto is_short = [](const dht::RangeStatus& range) { return range.serving.size() < dht::kMinCopies; };
    if (std::ranges::any_of(tools_.dht.status().ranges, is_short)) {
      polled_mean_postings_ = std::max(polled_mean_postings_, static_cast<double>(tools_.store.totals().postings));
    }
  }
  for (const storage::ListSummary list : long_lists()) {
    if (tools_.handovers.running() < kMaxHandoversBegun && is_live(list.word)) {
      co_await divide(list);
      co_await Sleep(runtime_.clock, 0s);
    }
  }
}

Task<> WordPlanner::relieve_team() {
  const uint64_t postings = tools_.store.totals().postings;
  const bool has_grown = static_cast<double>(postings) > kGrowthWorthWeighing * static_cast<double>(weighed_.postings);
  if (options_.split_at || runtime_.clock.now() < weighed_.at + kPollLife || !(has_grown || weighed_.was_overloaded) ||
      !limits().has_teams) {
    co_return;
  }
  const bool was_overloaded = std::exchange(weighed_, {runtime_.clock.now(), postings}).was_overloaded;
  storage::ListSummary longest{};
  for (const storage::ListSummary& list : tools_.store.lists_in({})) {
    longest = list.length > longest.length ? list : longest;
  }
  // A poll asks two dozen peers, so there is none for a list that would not be split whatever their mean.
  if (!tools_.dht.leads(longest.word) || !overloads_team(longest.length, postings, 1) ||
      static_cast<double>(tools_.store.bytes_in({})) < kBytesWorthWeighing * tools_.dht.mean_load().bytes) {
    co_return;
  }
  const bool is_overloaded =
      overloads_team(longest.length, postings, co_await tools_.census.mean_postings()) && is_live(longest.word);
  weighed_.was_overloaded = is_overloaded && !was_overloaded;
  if (is_overloaded && was_overloaded) {
    co_await divide(longest);
  }
}

Task<> WordPlanner::divide(storage::ListSummary list) {
  // Stripes go by image, so one image with many identical codes would be striped again for ever.
  if (!holds_several_images(tools_.store, list.word)) {
    co_return;
  }
  // Asking for room takes time, in which the word may end or move.
  const bool has_room = co_await has_room_to_copy(list.word, list.length);
  if (!has_room || !is_live(list.word) || !tools_.dht.leads(list.word)) {
    co_return;
  }
  const size_t fanout = fanout_for(list.length, limits());
  std::vector<vision::Code> sample = tools_.store.sample_codes(list.word, sample_size_for(fanout));
  if (sample.empty()) {
    co_return;
  }
  const Time deadline = runtime_.clock.now() + kAskTimeout;
  const std::optional<Word> neighbour =
      options_.border_merges ? neighbour_to_join(tools_.vocabulary, list.word, sample) : std::nullopt;
  const std::optional<WordLoad> beyond =
      neighbour ? co_await tools_.census.load_of(*neighbour, deadline) : std::nullopt;
  // A neighbour that is due to split itself might choose another partner at the same moment.
  bool joining = beyond && beyond->postings < limits().most.postings;
  if (joining) {
    joining = co_await has_room_to_copy(list.word, list.length + static_cast<uint64_t>(beyond->postings));
  }
  storage::ListSummary whole = list;
  const size_t own_codes = sample.size();
  if (joining) {
    whole = {union_of(list.word, *neighbour), list.length + static_cast<uint64_t>(beyond->postings)};
    const auto count = static_cast<uint16_t>(sample.size() * (whole.length - list.length) / list.length);
    std::ranges::copy(co_await tools_.census.sample_of(*neighbour, count, deadline), std::back_inserter(sample));
  }
  // On the peer's thread: it takes a few milliseconds at most, and workers starve just when a split is most needed.
  const Plan plan = plan_for_length(whole.word, whole.length, fanout, sample, runtime_.random());
  if (plan.rule() == Rule::stripe) {
    // Searches pass over stripes, so these must take in neither a neighbour nor other codes that may come.
    tools_.handovers.begin(
        plan_to_set_apart(tools_.vocabulary, list.word, list.length, std::span(sample).first(own_codes))
            .value_or(Plan::stripe(list.word, fanout, Cause::length, list.length)));
  } else if (!joining) {
    tools_.handovers.begin(plan);
  } else if (co_await tools_.writer.propose({plan}, deadline)) {
    // The union has split before anything merges into it, so each posting moves once.
    co_await tools_.writer.propose(
        {Plan::merge(list.word, whole.word, Cause::border), Plan::merge(*neighbour, whole.word, Cause::border)},
        deadline);
  }
}

double WordPlanner::typical_reads() const {
  return std::max({tools_.dht.mean_load().reads_per_second, kLeastMeanReads,
                   dht::harmless_reads_per_second(tools_.dht.directory().peer_count())});
}

double WordPlanner::share_of(double reads_per_second) const { return reads_per_second / typical_reads(); }

double WordPlanner::reads_share_at(Word word) const {
  const TrafficMeter::Traffic& traffic = tools_.traffic.words().at(word);
  return share_of(
      std::max(tools_.dht.holders_reads_per_second(word), traffic.is_surging ? traffic.per_second_lately : 0));
}

Task<> WordPlanner::divide_hot_words() {
  const Limits limits = this->limits();
  const Time now = runtime_.clock.now();
  const Time last_look = std::exchange(looked_at_, now);
  const std::map<Word, Heat> hot_before = std::exchange(hot_, {});
  for (const auto& [word, traffic] : tools_.traffic.words()) {
    if (traffic.per_second >= limits.most.lookups_per_second &&
        traffic.per_second_lately >= kStillAsked * traffic.per_second && reads_share_at(word) > kCopingShare) {
      Heat& heat = hot_[word] = hot_before.contains(word) ? hot_before.at(word) : Heat{now, now};
      heat.lasted = (traffic.is_surging ? now : last_look) - heat.since;
    }
  }
  for (auto& [word, heat] : hot_) {
    const uint64_t length = tools_.store.list_length(word);
    if (length < limits.least_hot_postings || !is_live(word)) {
      continue;
    }
    if (!co_await has_room_to_copy(word, length)) {
      continue;
    }
    tools_.traffic.start_sample(word);
    const TrafficMeter::Traffic& traffic = tools_.traffic.words().at(word);
    if (now < heat.next_try || traffic.per_second_lately < kAskedAsEver * traffic.per_second ||
        !tools_.traffic.has_sample(word) || !needs_relief_from(word, heat, reads_share_at(word))) {
      continue;
    }
    heat.next_try = now + std::min(now - heat.since, kMaxHotPatience);
    // When the whole network gets busier, every peer is far above a mean that is some seconds old.
    co_await tools_.dht.refresh_mean_load();
    // The mean is smoothed too, so a surge is believed only once like compared with like shows it.
    const double smoothed = share_of(tools_.dht.holders_reads_per_second(word));
    const double share = share_of(traffic.per_second_lately);
    if (std::optional<Plan> plan =
            needs_relief_from(word, heat, smoothed > kSwampedShare ? reads_share_at(word) : smoothed)
                ? plan_for_traffic(word, length, share, tools_.traffic.take_sample(word), runtime_.random())
                : std::nullopt) {
      co_await tools_.writer.propose({std::move(*plan)}, runtime_.clock.now() + kAskTimeout);
    }
  }
}

bool WordPlanner::needs_relief_from(Word word, Heat heat, double reads_share) const {
  std::vector<Member> live;
  for (const auto& [asked, traffic] : tools_.traffic.words()) {
    if (is_live(asked)) {
      live.push_back({asked, {.lookups_per_second = traffic.per_second}});
    }
  }
  const std::vector<Word> hottest = words_to_relieve(std::move(live), tools_.traffic.total_per_second(), reads_share,
                                                     heat.lasted, tools_.store.list_length(word));
  return std::ranges::count(hottest, word) > 0;
}

Task<> WordPlanner::tend_families() {
  while (true) {
    const Duration patience = merge_patience(tools_.dht.directory().peer_count(), options_);
    co_await Sleep(runtime_.clock, runtime_.random.jitter(patience / kSurveysPerPatience));
    std::vector<const Plan*> divisions;
    for (const Word word : retired_words(tools_.store)) {
      const Plan* plan = tools_.vocabulary.retirement_of(word);
      // A seed's words are empty until they are published into, and that is no reason to merge them.
      if (plan != nullptr && plan->rule() != Rule::merge && plan->cause() != Cause::imported &&
          tools_.dht.leads(word)) {
        divisions.push_back(plan);
      }
    }
    const std::map<Word, Time> shrunk_before = std::exchange(shrunk_since_, {});
    for (const Plan* division : divisions) {
      const std::vector<Word> merging = co_await members_to_merge_now(division);
      if (merging.empty()) {
        continue;
      }
      const auto before = shrunk_before.find(division->word());
      const Time since = before == shrunk_before.end() ? runtime_.clock.now() : before->second;
      shrunk_since_.emplace(division->word(), since);
      if (runtime_.clock.now() - since >= patience) {
        std::vector<Plan> plans;
        plans.reserve(merging.size());
        for (const Word word : merging) {
          plans.push_back(Plan::merge(word, division->pool(), Cause::shrunk));
        }
        co_await tools_.writer.propose(std::move(plans), runtime_.clock.now() + kAskTimeout);
      }
    }
  }
}

Task<std::vector<Word>> WordPlanner::members_to_merge_now(const Plan* division) {
  const Vocabulary& vocabulary = tools_.vocabulary;
  std::vector<Word> words;
  bool pool_in_use = false;
  for (size_t index = 0; index < division->fanout(); ++index) {
    if (const std::optional<Word> heir = vocabulary.heir_of(division->successor(index))) {
      if (const Plan* merge = vocabulary.retirement_of(*heir)) {
        pool_in_use |= merge->successor(0) == division->pool();
      } else {
        words.push_back(*heir);
      }
    }
  }
  const std::optional<Word> pool = vocabulary.heir_of(division->pool());
  if (!pool || words.size() < (pool_in_use ? 1 : 2)) {
    co_return {};
  }

  // One at a time, since most families are ruled out by their first few members.
  const Limits limits = this->limits();
  const Time deadline = runtime_.clock.now() + kAskTimeout;
  std::vector<Member> members;
  for (const Word word : words) {
    const std::optional<WordLoad> load = co_await tools_.census.load_of(word, deadline);
    if (!load) {
      co_return {};
    }
    members.push_back({word, *load});
    if (!has_shrunk(members, limits)) {
      co_return {};
    }
  }
  const std::optional<WordLoad> pooled = pool_in_use ? co_await tools_.census.load_of(*pool, deadline) : std::nullopt;
  if (pool_in_use && !pooled) {
    co_return {};
  }
  co_return members_to_merge(*division, std::move(members), pooled, limits);
}

}  // namespace mosaic::index
