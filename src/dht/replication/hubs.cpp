#include "dht/replication/hubs.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <utility>

#include "dht/directory/route_table.h"
#include "dht/entry_wire.h"
#include "dht/flow/patience.h"
#include "dht/replication/checksums.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr size_t kLargestShareBytes = size_t{64} * 1024;
constexpr size_t kFullCollectionBytes = size_t{512} * 1024;
// A peer is its own hub once it collects about six publishes, and a datagram for each first holder.
constexpr size_t kLeastBulkBytes = size_t{128} * 1024;
constexpr size_t kBulkBytesForEachTeam = 1024;
constexpr size_t kMaxBytesHeld = size_t{2} << 20;
// A hub with an upload limit holds only what it can send in a quarter of a second.
constexpr uint64_t kCollectionsInASecond = 4;
// A long way there and back, between two peers.
constexpr Duration kRoundTrip = 300ms;
constexpr Duration kLongestCall = 10s;
// Beyond its usual time, for a hub that has answered: by then a late holder has been suspended, and its fence told.
constexpr Duration kReserveAfter = 2s;
// Direct writes meet the same first holders, at many times the messages. So they are the last resort.
constexpr Duration kDirectAfter = 4s;
// A share that a hub declines goes to one that is not on duty for long, chosen among twice as many each time.
constexpr int kMostHubsAsked = 6;
constexpr uint64_t kTurnsToAReserve = 1009;
constexpr uint64_t kGoldenStep = 0x9e3779b97f4a7c15;

// What peers must agree on to meet at the same hubs. It changes only when their number passes a power of two.
struct Schedule {
  explicit Schedule(const Context& context) {
    const size_t peers = std::bit_ceil(context.directory.peer_count());
    teams = std::max<size_t>(peers / kHolders, 1);
    const double root = std::sqrt(peers);
    zones = static_cast<size_t>(std::ceil(root / 5));
    // At the load that peers are built for, a hub then collects under 400 KB on average.
    hold = std::clamp<Duration>(std::min(1500us * static_cast<int64_t>(peers), 90'000'000us / std::lround(root)), 40ms,
                                900ms);
    // If the hub has waited about as long as a first holder would, that need not wait again.
    haste = 3 * hold >= 2 * flush_gap(context, Haste::patient) ? Haste::prompt : Haste::patient;
    usual_time = hold + Writer::usual_time(context, haste, teams / zones);
    limit = usual_time + kDirectAfter;
  }

  // At most.
  size_t teams;
  // First holders are divided into so many by their ids, and each zone has one hub at a time.
  size_t zones;
  // How long a hub collects in a busy network.
  Duration hold;
  Haste haste;
  // So long after it began to collect, a hub has usually answered, and so long after, it gives up in a calm.
  Duration usual_time;
  Duration limit;
};

// Nearly every share has a posting for the slowest machine, and a second try would meet the same queue.
bool has_slow_machine(const Context& context) { return context.directory.grades().count_machines(kRoundTrip) > 0; }

bool do_queues_explain_lateness(const Context& context) {
  const transport::Pressure& pressure = context.rpc.pressure();
  return pressure.on_publishes() > 0 || pressure.is_strained() || has_slow_machine(context);
}

Task<> then_set(Task<WriteResult> write, Promise<> over) {
  co_await write;
  over.set();
}

Task<WriteResult> then_note(Task<WriteResult> share, const Stopwatch* stopwatch, size_t* ended, size_t shares) {
  WriteResult result = co_await share;
  stopwatch->note_parts(++*ended, shares);
  co_return result;
}

}  // namespace

// One request to this hub.
struct Hubs::Sender {
  Promise<> answered;
  size_t entries_left = 0;
};

// The entries that a hub passes on together. Their senders each hear as soon as their own keys are answered.
struct Hubs::Collection {
  struct UnderKey {
    // One for each entry.
    std::vector<std::shared_ptr<Sender>> senders;
    size_t answered = 0;
    size_t saved = 0;

    void release() {
      for (const std::shared_ptr<Sender>& sender : senders) {
        if (--sender->entries_left == 0) {
          sender->answered.set();
        }
      }
    }
  };

  // Soon after the end of the turn, whose middle is the mean arrival even if a few senders are early. In a quiet
  // network there is nobody to wait for.
  Time closing_time() const {
    const Duration hold = schedule.hold;
    return began + std::min({sum_of_arrivals / shares + hold * 9 / 16, last_arrival + hold / 4, hold * 5 / 4});
  }

  Schedule schedule;
  Time began;
  int64_t shares = 0;
  // Both count from `began`.
  Duration last_arrival{};
  Duration sum_of_arrivals{};
  Batch entries;
  std::map<Key, UnderKey> keys;
};

Hubs::Hubs(Context& context, Writer& writer, const Admission& admission)
    : context_(context), writer_(writer), admission_(admission), closing_(context.clock()) {
  context_.rpc.answer<wire::HubWrite>(
      method::kHubWrite, tasks_,
      [this](transport::Contact /*from*/, wire::HubWrite request) { return take(std::move(request)); });
}

Task<WriteResult> Hubs::write(Batch batch, WriteOptions options) {
  const Schedule schedule(context_);
  const auto bytes = std::make_shared<const size_t>(batch.bytes().size());
  const bool has_time =
      !writer_.is_hurried() &&
      (options.deadline >= context_.now() + 2 * (schedule.usual_time + kRoundTrip) || context_.rpc.is_congested());
  if (has_time && !options.background && !batch.empty() && joins_bulk(bytes)) {
    co_return co_await collect_here(std::move(batch), std::move(options));
  }
  if (has_time && context_.directory.peer_count() >= context_.options.hubs_from_peers) {
    co_return co_await write_in_shares(std::move(batch), std::move(options));
  }
  co_return co_await writer_.write(std::move(batch), std::move(options), {});
}

bool Hubs::joins_bulk(const std::shared_ptr<const size_t>& bytes) {
  // Among few holders a single publish fills its datagrams, and a flood's collections would hold them up for too long.
  if (context_.directory.peer_count() < kLeastPeersForTeams) {
    return false;
  }
  const Schedule schedule(context_);
  own_bytes_.emplace_back(context_.now(), bytes);
  while (own_bytes_.front().first < context_.now() - schedule.hold) {
    own_bytes_.pop_front();
  }
  const size_t least = std::max(kLeastBulkBytes, schedule.teams * kBulkBytesForEachTeam);
  size_t sum = 0;
  for (auto own = own_bytes_.rbegin(); own != own_bytes_.rend() && sum < least; ++own) {
    const std::shared_ptr<const size_t> unfinished = own->second.lock();
    sum += unfinished ? *unfinished : 0;
  }
  return least <= kFullCollectionBytes && sum >= least && *bytes < least;
}

Task<WriteResult> Hubs::collect_here(Batch batch, WriteOptions options) {
  const wire::WriteReply::Outcome outcome = co_await collect(&batch, checksums_of(batch), options.deadline);
  co_return co_await writer_.write(Writer::unsaved_of(batch, outcome), std::move(options), {.haste = Haste::crowded});
}

Task<WriteResult> Hubs::write_in_shares(Batch batch, WriteOptions options) {
  const Schedule schedule(context_);
  std::map<size_t, Batch> shares;
  const RouteTable& routes = context_.directory.routes();
  for (const Entry& entry : batch) {
    const RouteRow* row = routes.find(entry.key);
    const PeerId first_holder = row != nullptr && row->holder_count > 0 ? routes.holders(*row).front() : PeerId{};
    shares[static_cast<uint64_t>(first_holder) % schedule.zones].add(entry);
  }
  batch = {};
  size_t ended = 0;
  std::vector<Task<WriteResult>> writes;
  for (auto& [zone, share] : shares) {
    writes.push_back(
        then_note(write_share(zone, std::move(share), options), &options.stopwatch, &ended, shares.size()));
  }
  WriteResult whole{.status = WriteResult::Status::saved};
  for (WriteResult& part : co_await when_all(context_.clock(), std::move(writes))) {
    whole.status = part.status == WriteResult::Status::saved ? whole.status : part.status;
    std::ranges::move(part.refusals, std::back_inserter(whole.refusals));
  }
  co_return whole;
}

std::optional<PeerInfo> Hubs::hub_of(size_t zone, uint64_t reserve) const {
  const Schedule schedule(context_);
  // Somewhat shorter than the hold, for senders whose calendars or paths differ.
  const Duration turn = schedule.hold * 7 / 8;
  // The zones change hubs one after another, or all holders would sync at the same moment.
  const Duration offset = turn * static_cast<int64_t>(zone) / static_cast<int64_t>(schedule.zones);
  const int64_t number = (context_.clock().exact_calendar_time().time_since_epoch() + offset) / turn;
  // Steps of the golden ratio visit the teams evenly, where chance would make some peer a hub seven times as often as
  // most.
  const uint64_t duty = ((static_cast<uint64_t>(number) + (reserve * kTurnsToAReserve)) * schedule.zones) + zone;
  const Key key{duty * kGoldenStep};
  const uint64_t round = duty / schedule.teams;
  std::vector<PeerInfo> holders = context_.directory.route(key).value_or(Route{}).holders;
  std::erase_if(holders, [this](const PeerInfo& holder) { return context_.directory.is_out(holder.id); });
  if (holders.size() <= 1) {
    return std::nullopt;
  }
  // The first has enough to do with writes. Senders that know the next to be slow all turn to the one after it, since a
  // hub of a large network gets a thousand datagrams in its turn.
  const std::span others = std::span(holders).subspan(1);
  std::ranges::rotate(others, others.begin() + static_cast<ptrdiff_t>(round % others.size()));
  return std::ranges::min(
      others, {}, [this](const PeerInfo& holder) { return context_.directory.grades().lag_of(holder) > kLagOfStalls; });
}

Task<std::optional<transport::Reply>> Hubs::ask(PeerInfo hub, size_t zone, std::string request, Time deadline) {
  const Schedule schedule(context_);
  const Time now = context_.now();
  const transport::CallOptions options{
      .timeout = std::min(kLongestCall, deadline - now), .expected_hold = schedule.usual_time, .tell_busy = true};
  const Promise<std::optional<transport::Reply>> answer(context_.clock());
  const transport::Rpc::Call call =
      context_.rpc.start(hub.contact(), method::kHubWrite, std::move(request), options,
                         [&answer](std::optional<transport::Reply> reply) { answer.set(std::move(reply)); });

  transport::Rpc::Call second;
  const auto ask_reserve = [&] {
    // In a flood all hubs are late, and a second share would only add to it.
    const bool is_flood = context_.rpc.pressure().on_publishes() > 0 || context_.rpc.is_congested();
    const std::optional<PeerInfo> reserve = hub_of(zone, 1);
    const bool waits_for_others = call.was_heard() && has_slow_machine(context_);
    if (!is_flood && !waits_for_others && reserve && reserve != hub && call.request() &&
        context_.rpc.retries().spend(transport::RetryAccount::Odds::good)) {
      ++counters_.shares_repeated;
      second = context_.rpc.start(reserve->contact(), method::kHubWrite, std::string(*call.request()), options,
                                  [&answer](std::optional<transport::Reply> reply) {
                                    if (reply && !reply->body.empty()) {
                                      answer.set(std::move(reply));
                                    }
                                  });
    }
  };
  Timer overdue(context_.clock());
  overdue.set(now + schedule.usual_time + kRoundTrip, [&] {
    call.was_heard() ? overdue.set(now + schedule.usual_time + kReserveAfter, ask_reserve) : ask_reserve();
  });
  Patience patience(
      context_.clock(), [&] { return call.was_heard() && do_queues_explain_lateness(context_); },
      [&answer] { answer.set(std::nullopt); });
  patience.set(now, schedule.limit + kRoundTrip);
  co_return co_await answer.future();
}

Task<WriteResult> Hubs::write_share(size_t zone, Batch batch, WriteOptions options) {
  wire::WriteReply::Outcome outcome;
  for (int asked = 0; asked < kMostHubsAsked && batch.bytes().size() <= kLargestShareBytes; ++asked) {
    if (options.background) {
      co_await writer_.await_background_turn();
    }
    const uint64_t reserves = (uint64_t{1} << asked) / 2;
    const std::optional<PeerInfo> hub =
        hub_of(zone, asked == 0 ? 0 : reserves + context_.runtime.random.below(reserves));
    if (!hub || (options.is_wanted && !options.is_wanted())) {
      break;
    }
    wire::HubWrite request;
    request.set_entries(to_wire(batch));
    request.set_checksums(checksums_of(batch));
    const std::optional<transport::Reply> reply =
        co_await ask(*hub, zone, std::exchange(request, {}).SerializeAsString(), options.deadline);
    if (!reply || !outcome.ParseFromString(reply->body)) {
      outcome.Clear();
      break;
    }
    if (outcome.status() == wire::WriteReply::SAVED) {
      break;
    }
  }
  Batch rest = Writer::unsaved_of(batch, outcome);
  if (hash64(rest.bytes()) != outcome.hash_of_unsaved()) {
    rest = std::move(batch);
  }
  ++(rest.empty() ? counters_.shares_saved : counters_.shares_unsaved);
  co_return co_await writer_.write(std::move(rest), std::move(options), {.haste = Haste::crowded});
}

Task<wire::WriteReply::Outcome> Hubs::take(wire::HubWrite request) {
  const std::optional<Batch> batch = batch_from_wire(request.entries());
  const uint64_t upload = admission_.upload_limit();
  const size_t room = upload == 0 ? kMaxBytesHeld : std::min(kMaxBytesHeld, upload / kCollectionsInASecond);
  if (!batch || batch->empty() || batch->bytes().size() > kLargestShareBytes ||
      bytes_held_ + batch->bytes().size() > room) {
    co_return wire::WriteReply::Outcome();
  }
  wire::WriteReply::Outcome outcome = co_await collect(&*batch, request.checksums(), Time::max());
  outcome.set_hash_of_unsaved(hash64(Writer::unsaved_of(*batch, outcome).bytes()));
  co_return outcome;
}

Task<wire::WriteReply::Outcome> Hubs::collect(const Batch* batch, std::string checksums, Time deadline) {
  const Batch checked = with_checksums(*batch, checksums);
  if (!open_) {
    open_ = std::make_shared<Collection>(Schedule(context_), context_.now());
  }
  const std::shared_ptr<Collection> collection = open_;
  const auto sender = std::make_shared<Sender>(Promise<>(context_.clock()));
  bytes_held_ += checked.bytes().size();
  ++collection->shares;
  collection->last_arrival = context_.now() - collection->began;
  collection->sum_of_arrivals += collection->last_arrival;
  collection->entries.add(checked);
  for (const Entry& entry : *batch) {
    collection->keys[entry.key].senders.push_back(sender);
    ++sender->entries_left;
  }
  if (collection->entries.bytes().size() >= kFullCollectionBytes) {
    close();
  } else {
    closing_.set(collection->closing_time(), [this] { close(); });
  }
  Timer giving_up(context_.clock());
  if (deadline != Time::max()) {
    giving_up.set(deadline, [&sender] { sender->answered.set(); });
  }
  co_await sender->answered.future();
  wire::WriteReply::Outcome outcome;
  outcome.set_status(wire::WriteReply::SAVED);
  for (const Entry& entry : *batch) {
    if (const Collection::UnderKey& under = collection->keys.at(entry.key); under.saved < under.senders.size()) {
      outcome.add_unsaved_keys(static_cast<uint64_t>(entry.key));
    }
  }
  co_return outcome;
}

void Hubs::close() {
  closing_.cancel();
  tasks_.spawn(pass_on(std::exchange(open_, nullptr)));
}

Task<> Hubs::pass_on(std::shared_ptr<Collection> collection) {
  ++counters_.collections;
  const size_t bytes = collection->entries.bytes().size();
  const Schedule& schedule = collection->schedule;
  // A brief collection waits for company at the holders, or each wrong calendar would cause hundreds of syncs.
  const Haste haste =
      2 * collection->last_arrival >= schedule.hold ? schedule.haste : std::max(schedule.haste, Haste::crowded);
  // A refusal may be meant for another sender's entry, so it only counts as unsaved. Each then hears its own directly.
  const auto on_answer = [collection](Key key, bool is_saved) {
    Collection::UnderKey& under = collection->keys.at(key);
    under.saved += is_saved ? 1 : 0;
    if (++under.answered == under.senders.size()) {
      under.release();
    }
  };
  const Promise<> over(context_.clock());
  const auto is_awaited = [&] {
    return context_.now() < collection->began + kLongestCall && do_queues_explain_lateness(context_);
  };
  Patience patience(context_.clock(), is_awaited, [&over] { over.set(); });
  patience.set(collection->began, schedule.limit);
  TaskScope writing;
  writing.spawn(then_set(writer_.write(std::move(collection->entries), {},
                                       {.haste = haste, .on_answer = on_answer, .has_checksums = true}),
                         over));
  co_await over.future();
  for (auto& [key, under] : collection->keys) {
    if (under.answered < under.senders.size()) {
      under.release();
    }
  }
  bytes_held_ -= bytes;
}

}  // namespace mosaic::dht
