#include "dht/replication/writer.h"

#include <algorithm>
#include <map>
#include <set>

#include "dht/consensus/replica.h"
#include "dht/replication.pb.h"
#include "dht/replication/succession.h"

namespace mosaic::dht {
namespace {

// Storing this much keeps the holder's thread from searches for about a third of a millisecond.
constexpr size_t kParcelBytes = size_t{64} * 1024;
// In a large network a publish goes to hundreds of peers. Sent at once, it would hold up every search on this machine.
constexpr size_t kParcelsInAWave = 16;
constexpr Duration kWaveGap = 20ms;
constexpr Duration kCallTimeout = 8s;
constexpr Duration kWatchInterval = 200ms;
// A healthy holder may take a second to answer, because it gathers batches.
constexpr Duration kRefreshInterval = 2s;
constexpr Duration kHurryAfterStall = 1s;
constexpr Duration kTurnPoll = 1s;
constexpr size_t kMaxSuperseded = 64;
constexpr double kQuestionsForEachAnswer = 2;
constexpr Duration kFirstBackOff = 4ms;
constexpr int kBackOffDoublings = 6;
// The first retries are usually for a new epoch or a redirect, which need no search for a route.
constexpr int kAttemptsBeforeRefresh = 3;

void merge(WriteResult& total, WriteResult part) {
  total.status = std::max(total.status, part.status);
  for (Refusal& refusal : part.refusals) {
    if (std::ranges::count(total.refusals, refusal.key, &Refusal::key) == 0) {
      total.refusals.push_back(std::move(refusal));
    }
  }
}

bool has_unsaved_keys(transport::Method method, const std::string& answer) {
  wire::WriteReply reply;
  return method.id != method::kVersion.id && reply.ParseFromString(answer) &&
         (reply.epoch_over() || !reply.unsaved_keys().empty());
}

Batch only_keys(const Batch& batch, const std::set<uint64_t>& keys) {
  Batch kept;
  for (const Entry& entry : batch) {
    if (keys.contains(static_cast<uint64_t>(entry.key))) {
      kept.add(entry);
    }
  }
  return kept;
}

}  // namespace

std::optional<PeerInfo> Writer::first_holder(Key key) const {
  const std::optional<Route> route = context_.directory.route(key);
  return route && !route->holders.empty() ? std::optional(route->holders.front()) : std::nullopt;
}

std::vector<Writer::Parcel> Writer::pack(const Batch& batch) const {
  std::vector<Parcel> parcels;
  std::map<Address, size_t> open_parcels;
  std::map<Key, std::optional<PeerInfo>> holders;
  for (const Entry& entry : batch) {
    const auto [holder, is_new_key] = holders.try_emplace(entry.key);
    if (is_new_key) {
      holder->second = first_holder(entry.key);
    }
    const auto [open, is_new] = open_parcels.try_emplace(holder->second.value_or(PeerInfo{}).address);
    if (is_new || parcels[open->second].batch.bytes().size() >= kParcelBytes) {
      open->second = parcels.size();
      parcels.push_back({holder->second, {}});
    }
    parcels[open->second].batch.add(entry);
  }
  return parcels;
}

Task<WriteResult> Writer::write(Batch batch, WriteOptions options) {
  if (options.background && !co_await wait_for_background_turn(options.deadline)) {
    co_return WriteResult{WriteResult::Status::busy, {}};
  }
  co_return co_await deliver_all(std::move(batch), options, 0);
}

// Background writes pass no door, and an overload makes more of them: each publish that it cuts short must be finished.
Task<bool> Writer::wait_for_background_turn(Time deadline) {
  while (true) {
    const Time now = context_.now();
    const Time turn = last_background_write_ + context_.congestion.gap_between_background_writes();
    if (now >= turn) {
      last_background_write_ = now;
      co_return true;
    }
    if (now >= deadline) {
      co_return false;
    }
    co_await Sleep(context_.clock(), std::min({turn, deadline, now + kTurnPoll}) - now);
  }
}

Task<WriteResult> Writer::deliver_all(Batch batch, WriteOptions options, int attempt) {
  std::vector<Task<WriteResult>> deliveries;
  std::vector<Parcel> parcels = pack(batch);
  const bool may_wait = attempt == 0 && !options.background && context_.now() >= hurry_until_;
  const Haste if_narrow = options.crowded ? Haste::crowded : Haste::prompt;
  const Haste haste = !may_wait ? Haste::prompt : (parcels.size() > kParcelsInAWave ? Haste::patient : if_narrow);
  for (Parcel& parcel : parcels) {
    parcel.haste = haste;
    const Duration wait = kWaveGap * static_cast<int64_t>(deliveries.size() / kParcelsInAWave);
    deliveries.push_back(deliver(std::move(parcel), options, attempt, wait));
  }
  WriteResult total{WriteResult::Status::saved, {}};
  for (WriteResult& part : co_await when_all(context_.clock(), std::move(deliveries))) {
    merge(total, std::move(part));
  }
  co_return total;
}

Task<WriteResult> Writer::deliver(Parcel parcel, WriteOptions options, int attempt, Duration wait) {
  if (wait > 0s) {
    co_await Sleep(context_.clock(), wait);
  }
  WriteResult result{WriteResult::Status::saved, {}};
  while (context_.now() < options.deadline) {
    std::optional<std::string> body;
    if (parcel.to) {
      wire::WriteRequest request;
      request.set_entries(parcel.batch.bytes());
      request.set_only_in_epoch(options.only_in_epoch.value_or(0));
      request.set_patient(parcel.haste == Haste::patient);
      request.set_crowded(parcel.haste == Haste::crowded);
      // A write waits for one flush at the first holder, and for another at each of the rest.
      const Duration hold =
          flush_gap(context_, parcel.haste) + flush_gap(context_, request.patient() ? Haste::passed_on : Haste::prompt);
      body = co_await call(*parcel.to, (*parcel.batch.begin()).key,
                           options.background ? method::kBackgroundWrite : method::kWrite, request.SerializeAsString(),
                           hold, options.deadline);
    }
    if (wire::WriteReply reply; body && reply.ParseFromString(*body)) {
      for (const std::string& route : reply.routes()) {
        context_.directory.absorb(route);
      }
      for (const wire::WriteReply::Refusal& refusal : reply.refusals()) {
        result.refusals.push_back({Key{refusal.key()}, refusal.reason()});
      }
      if (reply.epoch_over()) {
        result.status = WriteResult::Status::epoch_over;
      }
      if (reply.epoch_over() || reply.unsaved_keys().empty()) {
        co_return result;
      }
      parcel.batch = only_keys(parcel.batch, {reply.unsaved_keys().begin(), reply.unsaved_keys().end()});
      if (parcel.batch.empty()) {
        break;
      }
    }
    co_await back_off((*parcel.batch.begin()).key, attempt++, options.deadline);
    std::vector<Parcel> repacked = pack(parcel.batch);
    if (repacked.size() > 1) {
      merge(result, co_await deliver_all(std::move(parcel.batch), options, attempt));
      co_return result;
    }
    parcel = std::move(repacked.front());
  }
  result.status = WriteResult::Status::busy;
  co_return result;
}

Task<std::optional<Version>> Writer::take_version(Key key, Time deadline) {
  wire::VersionRequest request;
  request.set_key(static_cast<uint64_t>(key));
  for (int attempt = 0; context_.now() < deadline; ++attempt) {
    if (const std::optional<PeerInfo> holder = first_holder(key)) {
      const auto body = co_await call(*holder, key, method::kVersion, request.SerializeAsString(), 0s, deadline);
      if (wire::VersionReply reply; body && reply.ParseFromString(*body)) {
        if (reply.version() != 0) {
          co_return Version{reply.version()};
        }
        context_.directory.absorb(reply.route());
      }
    }
    co_await back_off(key, attempt, deadline);
  }
  co_return std::nullopt;
}

Task<std::optional<std::string>> Writer::call(PeerInfo holder, Key key, transport::Method method, std::string body,
                                              Duration expected_hold, Time deadline) {
  // The successor of a holder that is known to be gone is due at any moment.
  const bool suspect = context_.directory.is_gone(holder.id) || std::ranges::count(superseded_, holder.incarnation) > 0;
  const Time began = context_.now();
  const Detours::Errand errand{.holder = holder,
                               .key = key,
                               .method = method,
                               .timeout = std::min(kCallTimeout, deadline - began),
                               .usual_hold = expected_hold,
                               .overdue_at_once = suspect && context_.has_teams()};
  const auto watch = [&](const transport::Rpc::Call& direct, const Detours::Outcome& outcome) {
    // With teams, a search is needed only if the other holders are gone too.
    const Time refresh_at = context_.has_teams() ? context_.now() + kLease : began + (suspect ? 0s : kRefreshInterval);
    return watch_route(holder, key, refresh_at, deadline, &direct, outcome);
  };
  std::optional<transport::Reply> reply = co_await detours_.call(errand, std::move(body), std::cref(watch));
  if (context_.now() - began > kRefreshInterval && (!reply || has_unsaved_keys(method, reply->body))) {
    hurry_until_ = context_.now() + kHurryAfterStall;
  }
  if (!reply) {
    co_return std::nullopt;
  }
  std::erase(superseded_, reply->from);
  co_return std::move(reply->body);
}

Task<> Writer::watch_route(PeerInfo holder, Key key, Time refresh_at, Time deadline, const transport::Rpc::Call* direct,
                           Detours::Outcome outcome) {
  std::vector<transport::Rpc::Call> asking;
  while (first_holder(key) == holder) {
    if (context_.has_teams() && asking.empty() && !direct->was_heard() && successor_questions_.take(context_.now())) {
      asking = ask_for_successor(holder, key, outcome);
    }
    co_await Sleep(context_.clock(), kWatchInterval);
    if (context_.now() >= refresh_at) {
      co_await context_.directory.refresh(key, std::min(deadline, context_.now() + kWatchInterval));
      refresh_at = context_.now() + (kRefreshInterval / 4);
    }
  }
  outcome.set(std::nullopt);
}

std::vector<transport::Rpc::Call> Writer::ask_for_successor(const PeerInfo& holder, Key key,
                                                            const Detours::Outcome& outcome) {
  wire::SuccessorRequest request;
  request.set_key(static_cast<uint64_t>(key));
  request.set_silent(static_cast<uint64_t>(holder.id));
  const auto on_reply = [this, holder, key, outcome](const std::optional<transport::Reply>& reply) {
    if (reply) {
      context_.directory.absorb(reply->body);
    }
    if (first_holder(key) != holder) {
      successor_questions_.earn(kQuestionsForEachAnswer);
      if (std::ranges::count(superseded_, holder.incarnation) == 0) {
        superseded_.push_front(holder.incarnation);
        superseded_.resize(std::min(superseded_.size(), kMaxSuperseded));
      }
      outcome.set(std::nullopt);
    }
  };
  std::vector<transport::Rpc::Call> calls;
  const std::vector<PeerInfo> holders = context_.directory.route(key).value_or(Route{}).holders;
  // Of two that die together, one is the silent holder.
  for (size_t place = 1; place < std::min<size_t>(holders.size(), 3); ++place) {
    calls.push_back(context_.rpc.start(holders[place].contact(), method::kSuccessor, request.SerializeAsString(),
                                       {.timeout = Succession::kLongestWait, .resend = false}, on_reply));
  }
  return calls;
}

Task<> Writer::back_off(Key key, int attempt, Time deadline) {
  const Duration pause = context_.runtime.random.jitter(kFirstBackOff * (1 << std::min(attempt, kBackOffDoublings)));
  const Time until = std::min(deadline, context_.now() + pause);
  if (attempt >= kAttemptsBeforeRefresh) {
    co_await context_.directory.refresh(key, until);
  }
  co_await Sleep(context_.clock(), std::max(Duration(0), until - context_.now()));
}

}  // namespace mosaic::dht
