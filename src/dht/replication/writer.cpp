#include "dht/replication/writer.h"

#include <algorithm>
#include <set>
#include <utility>

#include "dht/replication/retry_pause.h"

namespace mosaic::dht {
namespace {

using Odds = transport::RetryAccount::Odds;

// Storing this much keeps the holder's thread from searches for about a third of a millisecond.
constexpr size_t kParcelBytes = size_t{64} * 1024;
// In a large network a publish goes to hundreds of peers. Sent at once, it would hold up every search on this machine.
constexpr size_t kParcelsInAWave = 16;
constexpr Duration kWaveGap = 20ms;
// Messages in flight to one holder, besides one of retries. A healthy holder seldom has as many.
constexpr size_t kFlight = 64;
constexpr size_t kBackgroundFlight = 8;
constexpr Duration kCallTimeout = 8s;
// Longer than a healthy holder gathers.
constexpr Duration kStall = 2s;
constexpr Duration kHurryAfterStall = 1s;
// So many failures may only mean that news of an epoch is still on its way.
constexpr int kPassingFailures = 4;

PeerInfo first_holder(const std::optional<Route>& route) {
  return route && !route->holders.empty() ? route->holders.front() : PeerInfo{};
}

}  // namespace

Task<WriteResult> Writer::write(Batch batch, WriteOptions options) {
  const auto job = std::make_shared<Job>(std::move(options), context_.now(), Promise<>(context_.clock()));
  std::vector<Parcel> parcels = pack(job, batch);
  batch = {};
  job->parcels_left = parcels.size();
  if (!job->options.urgent && context_.now() >= hurry_until_) {
    const Haste if_narrow = job->options.crowded ? Haste::crowded : Haste::prompt;
    job->haste = parcels.size() > kParcelsInAWave ? Haste::patient : if_narrow;
  }
  for (size_t i = 0; i < parcels.size(); ++i) {
    if (i > 0 && i % kParcelsInAWave == 0) {
      co_await Sleep(context_.clock(), kWaveGap);
    }
    enqueue(std::move(parcels[i]), false);
  }
  Timer deadline(context_.clock());
  if (job->options.deadline != Time::max()) {
    deadline.set(job->options.deadline, [&job] { job->ended.set(); });
  }
  if (job->parcels_left > 0) {
    co_await job->ended.future();
  }
  job->result.status = job->parcels_left > 0 ? WriteResult::Status::busy : job->result.status;
  co_return std::move(job->result);
}

std::vector<Writer::Parcel> Writer::pack(const std::shared_ptr<Job>& job, const Batch& batch) const {
  std::vector<Parcel> parcels;
  const bool may_cut = !job->options.only_in_epoch && !job->options.past_guards;
  std::map<Incarnation, size_t> open_parcels;
  std::map<Key, std::optional<Route>> routes;
  for (const Entry& entry : batch) {
    const auto [known, is_new_key] = routes.try_emplace(entry.key);
    if (is_new_key) {
      known->second = context_.directory.route(entry.key);
    }
    const std::optional<Route>& route = known->second;
    const PeerInfo holder = first_holder(route);
    const auto [open, is_new] = open_parcels.try_emplace(holder.incarnation);
    if (is_new || (parcels[open->second].batch.bytes().size() >= kParcelBytes && may_cut)) {
      open->second = parcels.size();
      parcels.push_back({.job = job, .to = holder});
    }
    Parcel& parcel = parcels[open->second];
    parcel.batch.add(entry);
    parcel.routes.try_emplace(route ? route->range : Range{}, entry.key, route ? route->epoch : 0);
  }
  return parcels;
}

void Writer::enqueue(Parcel parcel, bool has_failed) {
  const QueueId id{.holder = parcel.to.incarnation,
                   .background = parcel.job.lock()->options.background,
                   .retries = has_failed || parcel.to.incarnation == Incarnation::unknown};
  Queue& queue = queues_[id];
  queue.waiting.push_back(std::move(parcel));
  if (const size_t flight = id.background ? kBackgroundFlight : kFlight; queue.senders < (id.retries ? 1 : flight)) {
    ++queue.senders;
    senders_.spawn(send_from(id));
  }
}

Task<> Writer::send_from(QueueId id) {
  Queue& queue = queues_.at(id);
  transport::RetryAccount& account = context_.rpc.retries();
  for (int failures = 0; !queue.waiting.empty();) {
    if (id.retries || failures > 0) {
      co_await Sleep(context_.clock(), retry_pause(context_.runtime.random, failures, id.background));
    }
    std::deque<Parcel> waiting = std::exchange(queue.waiting, {});
    for (Parcel& parcel : waiting) {
      if (!dispose_of(parcel)) {
        queue.waiting.push_back(std::move(parcel));
      }
    }
    if (queue.waiting.empty()) {
      break;
    }
    // An overload makes background work, which passes no door: each publish that it cuts short must be finished.
    const bool may_go = id.retries ? pay_for_retry(failures, (*queue.waiting.front().batch.begin()).key)
                                   : !id.background || context_.congestion.delay() == 0s || account.spend(Odds::poor);
    ++failures;
    if (!may_go || id.holder == Incarnation::unknown) {
      continue;
    }
    std::vector<Parcel> merged;
    for (size_t bytes = 0; !queue.waiting.empty(); queue.waiting.pop_front()) {
      bytes += queue.waiting.front().batch.bytes().size();
      if (bytes > kParcelBytes && !merged.empty()) {
        break;
      }
      merged.push_back(std::move(queue.waiting.front()));
    }
    if (co_await send(std::move(merged), id.background) || !id.retries) {
      failures = 0;
      account.earn(id.retries ? 1 : 0);
    }
  }
  if (--queue.senders == 0) {
    queues_.erase(id);
  }
}

bool Writer::dispose_of(Parcel& parcel) {
  const std::shared_ptr<Job> job = parcel.job.lock();
  if (!job) {
    return true;
  }
  if (context_.now() >= job->options.deadline || (job->options.is_wanted && !job->options.is_wanted())) {
    job->ended.set();
    return true;
  }
  if (std::ranges::all_of(parcel.routes, [&](const auto& went_by) {
        const std::optional<Route> route = context_.directory.route(went_by.second.first);
        return (route ? route->epoch : 0) == went_by.second.second && first_holder(route) == parcel.to;
      })) {
    return false;
  }
  // This happens once for each epoch, so it needs neither a pause nor the account.
  if (!job->options.background && context_.now() - job->began > kStall) {
    hurry_until_ = job->haste == Haste::patient ? hurry_until_ : context_.now() + kHurryAfterStall;
    job->options.urgent = true;
  }
  repack(parcel, false);
  return true;
}

void Writer::repack(const Parcel& parcel, bool has_failed) {
  const std::shared_ptr<Job> job = parcel.job.lock();
  std::vector<Parcel> parts = pack(job, parcel.batch);
  job->parcels_left += parts.size() - 1;
  for (Parcel& part : parts) {
    const bool is_retry = has_failed && part.to == parcel.to;
    enqueue(std::move(part), is_retry);
  }
}

Task<bool> Writer::send(std::vector<Parcel> parcels, bool background) {
  Detours::Errand errand{.holder = parcels.front().to,
                         .key = (*parcels.front().batch.begin()).key,
                         .method = background ? method::kBackgroundWrite : method::kWrite};
  wire::WriteRequest request;
  Haste haste = Haste::patient;
  for (const Parcel& parcel : parcels) {
    const std::shared_ptr<const Job> job = parcel.job.lock();
    wire::WriteRequest::Part& part = *request.add_parts();
    part.set_entries(parcel.batch.bytes());
    part.set_only_in_epoch(job->options.only_in_epoch.value_or(0));
    part.set_past_guards(job->options.past_guards);
    haste = std::min(haste, job->options.urgent ? Haste::prompt : job->haste);
    errand.timeout = std::max(errand.timeout, std::min(kCallTimeout, job->options.deadline - context_.now()));
    for (const auto& [range, went_by] : parcel.routes) {
      if (std::ranges::none_of(errand.led_keys, [&range](Key key) { return range.contains(key); })) {
        errand.led_keys.push_back(went_by.first);
      }
    }
  }
  request.set_patient(haste == Haste::patient);
  request.set_crowded(haste == Haste::crowded);
  // A write waits for one flush at the first holder, and for another at each of the rest.
  errand.usual_hold =
      flush_gap(context_, haste) + flush_gap(context_, request.patient() ? Haste::passed_on : Haste::prompt);
  const std::optional<transport::Reply> answer =
      co_await detours_.call(std::move(errand), std::exchange(request, {}).SerializeAsString());

  wire::WriteReply reply;
  if (!answer || !reply.ParseFromString(answer->body) || std::cmp_not_equal(reply.outcomes_size(), parcels.size())) {
    reply.Clear();
  }
  std::ranges::for_each(reply.routes(), [this](const std::string& route) { context_.directory.absorb(route); });
  bool has_progressed = false;
  for (int i = 0; Parcel & parcel : parcels) {
    const size_t bytes = parcel.batch.bytes().size();
    const std::shared_ptr<Job> job = parcel.job.lock();
    if (const int place = i++; job && place < reply.outcomes_size()) {
      settle(parcel, *job, reply.outcomes(place));
    }
    has_progressed |= parcel.batch.bytes().size() < bytes;
    if (!parcel.batch.empty() && !dispose_of(parcel)) {
      repack(parcel, true);
    }
  }
  co_return has_progressed;
}

void Writer::settle(Parcel& parcel, Job& job, const wire::WriteReply::Outcome& outcome) {
  for (const wire::WriteReply::Refusal& refusal : outcome.refusals()) {
    if (std::ranges::count(job.result.refusals, Key{refusal.key()}, &Refusal::key) == 0) {
      job.result.refusals.push_back({Key{refusal.key()}, refusal.reason()});
    }
  }
  if (outcome.status() == wire::WriteReply::EPOCH_OVER) {
    job.result.status = WriteResult::Status::epoch_over;
  } else if (outcome.status() != wire::WriteReply::SAVED) {
    return;
  }
  const Batch sent = std::exchange(parcel.batch, {});
  const std::set<uint64_t> unsaved(outcome.unsaved_keys().begin(), outcome.unsaved_keys().end());
  for (auto entry = sent.begin(); !unsaved.empty() && entry != Batch::end(); ++entry) {
    if (unsaved.contains(static_cast<uint64_t>((*entry).key))) {
      parcel.batch.add(*entry);
    }
  }
  if (parcel.batch.empty() && --job.parcels_left == 0) {
    job.ended.set();
  }
}

bool Writer::pay_for_retry(int failures, Key key) {
  if (!context_.rpc.retries().spend(failures < kPassingFailures ? Odds::good : Odds::poor)) {
    return false;
  }
  if (failures >= kPassingFailures) {
    context_.directory.refresh_in_background(key);
  }
  return true;
}

Task<std::optional<Version>> Writer::take_version(Key key, Time deadline) {
  wire::VersionRequest request;
  request.set_key(static_cast<uint64_t>(key));
  const Time began = context_.now();
  PeerInfo asked;
  for (int failures = 0; context_.now() < deadline;) {
    const PeerInfo holder = first_holder(context_.directory.route(key));
    const bool may_ask = std::exchange(asked, holder) != holder || pay_for_retry(failures++, key);
    if (may_ask && holder.incarnation != Incarnation::unknown) {
      Detours::Errand errand{holder, key,  method::kVersion, std::min(kCallTimeout, deadline - context_.now()),
                             0s,     {key}};
      const auto answer = co_await detours_.call(std::move(errand), request.SerializeAsString());
      if (wire::VersionReply reply; answer && reply.ParseFromString(answer->body)) {
        if (reply.version() != 0) {
          hurry_until_ = context_.now() - began > kStall ? context_.now() + kHurryAfterStall : hurry_until_;
          co_return Version{reply.version()};
        }
        context_.directory.absorb(reply.route());
      }
    }
    co_await Sleep(context_.clock(), std::clamp(deadline - context_.now(), Duration(0),
                                                retry_pause(context_.runtime.random, failures, false)));
  }
  co_return std::nullopt;
}

}  // namespace mosaic::dht
