#include "dht/replication/writer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "dht/entry_wire.h"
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
constexpr Duration kScoutGap = 2s;

PeerInfo first_holder(const std::optional<Route>& route) {
  return route && !route->holders.empty() ? route->holders.front() : PeerInfo{};
}

bool may_be_cut(const WriteOptions& options) { return !options.only_in_epoch && !options.past_guards; }

bool leaves_unsaved(const wire::WriteReply::Outcome& outcome, Key key) {
  const bool is_answered =
      outcome.status() == wire::WriteReply::SAVED || outcome.status() == wire::WriteReply::EPOCH_OVER;
  return !is_answered ||
         std::ranges::find(outcome.unsaved_keys(), static_cast<uint64_t>(key)) != outcome.unsaved_keys().end();
}

}  // namespace

// One call of `write`.
struct Writer::Job {
  WriteOptions options;
  Extras extras;
  Time began;
  Promise<> ended;
  Haste haste = Haste::prompt;
  size_t parcels_left = 0;
  WriteResult result{.status = WriteResult::Status::saved};

  // Returns the entries that are still unsaved.
  Batch take(const wire::WriteReply::Outcome& outcome, const Batch& sent) {
    const bool is_epoch_over = outcome.status() == wire::WriteReply::EPOCH_OVER;
    result.status = is_epoch_over ? WriteResult::Status::epoch_over : result.status;
    result.version = Version{outcome.version()};
    for (const wire::WriteReply::Refusal& refusal : outcome.refusals()) {
      if (!has_refused(Key{refusal.key()})) {
        result.refusals.push_back({Key{refusal.key()}, refusal.reason()});
      }
    }
    for (const wire::WriteReply::Receipt& receipt : outcome.receipts()) {
      if (!leaves_unsaved(outcome, Key{receipt.key()})) {
        result.receipts[Key{receipt.key()}] = receipt.text();
      }
    }
    if (extras.on_answer) {
      for (const Entry& entry : sent) {
        if (!leaves_unsaved(outcome, entry.key)) {
          extras.on_answer(entry.key, !has_refused(entry.key));
        }
      }
    }
    Batch unsaved = unsaved_of(sent, outcome);
    if (unsaved.empty() && --parcels_left == 0) {
      ended.set();
    }
    return unsaved;
  }

  bool has_refused(Key key) const { return std::ranges::count(result.refusals, key, &Refusal::key) > 0; }
};

Batch Writer::unsaved_of(const Batch& sent, const wire::WriteReply::Outcome& outcome) {
  Batch unsaved;
  for (const Entry& entry : sent) {
    if (leaves_unsaved(outcome, entry.key)) {
      unsaved.add(entry);
    }
  }
  return unsaved;
}

Duration Writer::usual_time(const Context& context, Haste haste, size_t first_holders) {
  // A write waits for one flush at the first holder, and for another at each of the rest.
  return kWaveGap * static_cast<int64_t>(first_holders / kParcelsInAWave) + flush_gap(context, haste) +
         flush_gap(context, haste == Haste::patient ? Haste::passed_on : Haste::prompt);
}

Task<WriteResult> Writer::write(Batch batch, WriteOptions options, Extras extras) {
  if (!may_be_cut(options) && batch.bytes().size() > kMaxUncutBatchBytes) {
    context_.runtime.log.warn(
        fmt::format("a write of {} bytes fails, since it must travel as one message of at most {}",
                    batch.bytes().size(), kMaxUncutBatchBytes));
    co_return WriteResult{.status = WriteResult::Status::busy};
  }
  const auto job =
      std::make_shared<Job>(std::move(options), std::move(extras), context_.now(), Promise<>(context_.clock()));
  std::vector<Parcel> parcels = pack(job, std::exchange(batch, {}));
  if (!job->options.urgent && !is_hurried()) {
    const Haste if_narrow = job->options.crowded ? Haste::crowded : Haste::prompt;
    job->haste = job->extras.haste.value_or(parcels.size() > kParcelsInAWave ? Haste::patient : if_narrow);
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
  const bool may_cut = may_be_cut(job->options);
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
  job->parcels_left += parcels.size();
  return parcels;
}

void Writer::enqueue(Parcel parcel, bool is_retry) {
  const std::shared_ptr<const Job> job = parcel.job.lock();
  const QueueId id{.holder = parcel.to.incarnation,
                   .background = job->options.background,
                   .takes_turns = job->options.background && !job->options.urgent,
                   .retries = is_retry || parcel.to.incarnation == Incarnation::unknown};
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
    for (Parcel& parcel : std::exchange(queue.waiting, {})) {
      if (!dispose_of(parcel, false)) {
        queue.waiting.push_back(std::move(parcel));
      }
    }
    if (queue.waiting.empty()) {
      break;
    }
    // An overload makes background work, which passes no door: each publish that it cuts short must be finished.
    if (id.takes_turns && !turns_.take()) {
      co_await turns_.wait();
      continue;
    }
    // Urgent work has a pace of its own, which the account's half a message a second would undercut.
    const bool is_extra = id.retries || (id.takes_turns && context_.rpc.is_congested());
    const bool has_lasted = failures++ >= kPassingFailures;
    const bool is_scout = context_.now() >= next_scout_;
    if (is_extra && !account.spend(id.retries && (!has_lasted || is_scout) ? Odds::good : Odds::poor)) {
      continue;
    }
    if (id.retries && has_lasted) {
      next_scout_ = is_scout ? context_.now() + kScoutGap : next_scout_;
      context_.directory.refresh_in_background((*queue.waiting.front().batch.begin()).key);
    }
    if (id.holder == Incarnation::unknown) {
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
      next_scout_ = id.retries ? context_.now() : next_scout_;
    }
  }
  if (--queue.senders == 0) {
    queues_.erase(id);
  }
}

Task<> Writer::await_background_turn() {
  while (!turns_.take()) {
    co_await turns_.wait();
  }
}

bool Writer::dispose_of(const Parcel& parcel, bool has_failed) {
  const std::shared_ptr<Job> job = parcel.job.lock();
  if (!job) {
    return true;
  }
  if (context_.now() >= job->options.deadline || (job->options.is_wanted && !job->options.is_wanted())) {
    job->ended.set();
    return true;
  }
  // This happens once for each epoch, so it needs neither a pause nor the account.
  const bool is_redirected = std::ranges::any_of(parcel.routes, [&](const auto& went_by) {
    const std::optional<Route> route = context_.directory.route(went_by.second.first);
    return (route ? route->epoch : 0) != went_by.second.second || first_holder(route) != parcel.to;
  });
  if (is_redirected && !job->options.background && context_.now() - job->began > kStall) {
    hurry_until_ = job->haste == Haste::patient ? hurry_until_ : context_.now() + kHurryAfterStall;
    job->options.urgent = true;
  }
  if (!is_redirected && !has_failed) {
    return false;
  }
  --job->parcels_left;
  for (Parcel& part : pack(job, parcel.batch)) {
    const bool is_retry = !is_redirected && part.to == parcel.to;
    enqueue(std::move(part), is_retry);
  }
  return true;
}

Task<bool> Writer::send(std::vector<Parcel> parcels, bool background) {
  Detours::Errand errand{.holder = parcels.front().to,
                         .key = (*parcels.front().batch.begin()).key,
                         .method = background ? method::kBackgroundWrite : method::kWrite,
                         .patient = true};
  wire::WriteRequest request;
  Haste haste = Haste::patient;
  for (const Parcel& parcel : parcels) {
    const std::shared_ptr<const Job> job = parcel.job.lock();
    wire::WriteRequest::Part& part = *request.add_parts();
    *(job->extras.has_checksums ? part.mutable_entries_with_checksums() : part.mutable_entries()) =
        to_wire(parcel.batch);
    part.set_only_in_epoch(job->options.only_in_epoch.value_or(0));
    part.set_past_guards(job->options.past_guards);
    part.set_confirms_refusals(job->options.confirms_refusals);
    part.set_wants_version(job->extras.wants_version);
    haste = std::min(haste, job->options.urgent ? Haste::prompt : job->haste);
    errand.patient &= !job->extras.haste;
    errand.timeout = std::max(errand.timeout, std::min(kCallTimeout, job->options.deadline - context_.now()));
    for (const auto& [range, went_by] : parcel.routes) {
      if (std::ranges::none_of(errand.led_keys, [&range](Key key) { return range.contains(key); })) {
        errand.led_keys.push_back(went_by.first);
      }
    }
  }
  request.set_patient(haste == Haste::patient);
  request.set_crowded(haste == Haste::crowded);
  // In a smaller network, that would be most of a publish's time.
  errand.patient &= flush_gap(context_, haste) >= 2 * kLongestPatientWait;
  errand.usual_hold = usual_time(context_, haste, 1) + (errand.patient ? 2 * kLongestPatientWait : 0s);
  const std::optional<transport::Reply> answer =
      co_await detours_.call(std::move(errand), std::exchange(request, {}).SerializeAsString());

  wire::WriteReply reply;
  if (!answer || !reply.ParseFromString(answer->body) || std::cmp_not_equal(reply.outcomes_size(), parcels.size())) {
    reply.Clear();
  }
  std::ranges::for_each(reply.routes(), [this](const std::string& route) { context_.directory.absorb(route); });
  bool has_progressed = false;
  for (size_t i = 0; i < parcels.size(); ++i) {
    Batch& batch = parcels[i].batch;
    const size_t bytes = batch.bytes().size();
    if (const std::shared_ptr<Job> job = parcels[i].job.lock(); job && !reply.outcomes().empty()) {
      batch = job->take(reply.outcomes(static_cast<int>(i)), batch);
    }
    has_progressed |= batch.bytes().size() < bytes;
    if (!batch.empty()) {
      dispose_of(parcels[i], true);
    }
  }
  co_return has_progressed;
}

}  // namespace mosaic::dht
