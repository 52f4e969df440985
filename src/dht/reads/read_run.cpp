#include "dht/reads/read_run.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/flat_map.hpp>
#include <tuple>
#include <utility>

#include "dht/routing_methods.h"
#include "runtime/check.h"

namespace mosaic::dht {
namespace {

// A read rests when every holder has failed it, or two have declined, as they do for a moment when an epoch changes.
// From then on it asks one holder after each rest, and after the longest at poor odds.
constexpr std::array<Duration, 5> kRests = {5ms, 20ms, 80ms, 240ms, 480ms};
// An account that has long been empty seldom fills soon, so a wait for it lasts up to half of the run so far.
constexpr Duration kShortestWaitForTheAccount = 20ms;
constexpr uint64_t kMostWaitsInOne = 16;
constexpr Duration kLeastCallTimeout = 1s;
constexpr int kPatiencesInCallTimeout = 8;
// A round trip passes two queues, and some are twice as long as the middling one.
constexpr int kQueuesBeforeHedge = 4;
constexpr int kOwnLagsBeforeHedge = 2;
// More records in one reply take longer than the lookups did.
constexpr uint32_t kFewReads = 2;
constexpr int kPatiencesToMend = 3;
// A peer that is wrongly listed as gone denies it sooner.
constexpr Duration kSurelyGoneAfter = 5s;
constexpr Duration kLateInAFlood = 700ms;
constexpr size_t kMaxRequestBytes = size_t{64} * 1024;
constexpr size_t kQuestionHeaderBytes = 11;
// Room for a search's first round, since growing to it would allocate and copy eight times.
constexpr size_t kUsualReads = 128;

bool has_been_heard(const transport::Rpc::Call* call) { return call != nullptr && call->was_heard(); }

}  // namespace

ReadContext::ReadContext(Runtime& runtime, transport::Rpc& rpc, Directory& directory, ReplicaView& replicas)
    : clock(runtime.clock),
      network(runtime.network),
      rpc(rpc),
      directory(directory),
      server(runtime.spare_cores, rpc, directory, replicas, counters),
      latency(runtime.clock, rpc, directory.self()),
      choice(directory, latency, runtime.random),
      hearings(runtime, rpc, directory),
      drops(runtime, rpc, directory) {}

// The learned tail follows a rising load too slowly, and a hedge cannot help when all queues are long.
Duration ReadContext::patience(const PeerInfo& holder) {
  return std::max(latency.patience(holder), kQueuesBeforeHedge * rpc.congestion()) + for_own_lag();
}

// No other holder's reply would get here sooner.
Duration ReadContext::for_own_lag() const { return kOwnLagsBeforeHedge * directory.grades().lag_of(directory.self()); }

bool ReadContext::can_afford_haste() const {
  return !rpc.is_congested() && rpc.retries().balance() > transport::RetryAccount::kMostSaved / 4;
}

ReadRun::ReadRun(ReadContext& context, Time deadline, ReadSession::AnswerHandler on_answer,
                 std::shared_ptr<ProofRun> proof)
    : context_(context),
      proof_(std::move(proof)),
      began_(context.clock.now()),
      deadline_(deadline),
      on_answer_(std::move(on_answer)),
      timer_(context.clock) {
  reads_.reserve(kUsualReads);
  queued_.reserve(kUsualReads);
  question_bytes_.reserve(kUsualReads * kUsualQuestionBytes);
}

void ReadRun::add(ServiceId service, Key key, std::string_view question, uint64_t tag) {
  check(question.size() <= kMaxQuestionBytes, "a question fits its limit");
  reads_.push_back({.key = key,
                    .tag = tag,
                    .question_start = static_cast<uint32_t>(question_bytes_.size()),
                    .question_size = static_cast<uint16_t>(question.size()),
                    .service = service});
  question_bytes_ += question;
  if (proof_) {
    proof_->expect_read_of(key);
  }
  ++open_reads_;
  ++context_.counters.reads;
  enqueue(reads_.size() - 1);
  advance_soon();
}

void ReadRun::advance_soon() {
  if (!std::exchange(will_advance_, true)) {
    context_.clock.post([weak = weak_from_this()] {
      if (const std::shared_ptr<ReadRun> run = weak.lock()) {
        run->advance();
      }
    });
  }
}

void ReadRun::renew_proof() {
  if (proof_) {
    proof_->renew();
  }
}

Future<> ReadRun::finish() {
  const Promise<>& finished = finished_.emplace(context_.clock);
  if (open_reads_ == 0) {
    finished.set();
  }
  return finished.future();
}

ServiceQuestion ReadRun::question_of(const Read& read, const Attempt& attempt) const {
  return {read.service,
          {read.key, std::string_view(question_bytes_).substr(read.question_start, read.question_size)},
          read.is_hedged,
          attempt.stage.has_value()};
}

std::span<const uint32_t> ReadRun::reads_of(const Attempt& attempt) const {
  return std::span(attempted_).subspan(attempt.first, attempt.count);
}

void ReadRun::enqueue(uint32_t read) {
  reads_[read].attempt = kNoAttempt;
  queued_.push_back(read);
}

void ReadRun::Read::note_failure(bool needs_rest) {
  odds = odds.value_or(Odds::best);
  tried.places |= needs_rest || rests > 0 ? ~uint64_t{0} : 0;
}

void ReadRun::end(uint32_t read, std::optional<std::string_view> answer) {
  reads_[read].ended = true;
  --open_reads_;
  context_.counters.failed_reads += answer ? 0 : 1;
  if (read < timed_reads_ && stopwatch_.note_parts(++timed_reads_ended_, timed_reads_)) {
    count_as_last(read);
  }
  on_answer_(reads_[read].tag, answer);
}

void ReadRun::count_as_last(uint32_t read) {
  constexpr size_t kMostMachines = 256;
  const auto first = std::ranges::find_if(attempts_, [&](const Attempt& attempt) {
    return attempt.holder && std::ranges::count(reads_of(attempt), read) > 0;
  });
  std::map<uint32_t, uint64_t>& counts = context_.counters.last_reads_by_machine;
  if (const std::optional<PeerInfo> holder = first != attempts_.end() ? first->holder : std::nullopt;
      holder && (counts.size() < kMostMachines || counts.contains(holder->machine))) {
    ++counts[holder->machine];
  }
}

void ReadRun::advance() {
  will_advance_ = true;
  if (nearly_done_ && !volleys_.empty() && std::ranges::all_of(volleys_, &Volley::awaits_only_stragglers) &&
      context_.can_afford_haste()) {
    std::exchange(nearly_done_, nullptr)();
  }
  while (!queued_.empty() && context_.clock.now() < deadline_) {
    dispatch();
  }
  will_advance_ = false;
  let_go_of_overtaken_calls();
  if (open_reads_ == 0) {
    timer_.cancel();
    if (finished_) {
      finished_->set();
    }
    return;
  }
  Time earliest = deadline_;
  for (const Attempt& attempt : attempts_) {
    earliest = std::min(earliest, due(attempt));
  }
  if (!timer_.pending() || earliest < timer_due_) {
    timer_due_ = earliest;
    // If this peer was itself held up, the replies are waiting in its socket. The second timer lets them in first.
    timer_.set(earliest, [this] { timer_.set(context_.clock.now(), [this] { on_timer(); }); });
  }
}

void ReadRun::let_go_of_overtaken_calls() {
  for (Attempt& attempt : attempts_) {
    if (attempt.call != nullptr &&
        std::ranges::all_of(reads_of(attempt), [this](uint32_t read) { return reads_[read].ended; })) {
      std::exchange(attempt.call, nullptr)->let_go();
    }
  }
}

Time ReadRun::due(const Attempt& attempt) const {
  return attempt.volley ? volleys_[*attempt.volley].due() : attempt.due;
}

void ReadRun::on_timer() {
  will_advance_ = true;
  const Time now = context_.clock.now();
  if (now >= deadline_) {
    // The handler may add reads, and those end here too.
    for (uint32_t read = 0; read < reads_.size(); ++read) {
      if (!reads_[read].ended) {
        end(read, std::nullopt);
      }
    }
    queued_.clear();
  } else {
    for (uint32_t attempt = 0; attempt < attempts_.size(); ++attempt) {
      if (due(attempts_[attempt]) <= now) {
        move_on(attempt);
      }
    }
    hasten_lone_messages();
  }
  advance();
}

// Records are often asked for just before a volley shows how long a reply takes, or a lookup proves late.
void ReadRun::hasten_lone_messages() {
  for (Attempt& attempt : attempts_) {
    if (attempt.holder && attempt.due != Time::max() && !has_been_heard(attempt.call)) {
      attempt.due = std::min(attempt.due, attempt.sent + patience_for(attempt));
    }
  }
}

void ReadRun::move_on(uint32_t index) {
  Attempt& attempt = attempts_[index];
  // A long message that has partly got through is sooner mended than sent anew.
  if (!attempt.volley && attempt.holder && has_been_heard(attempt.call)) {
    attempt.due = attempt.sent + (kPatiencesToMend * context_.patience(*attempt.holder));
    if (attempt.due > context_.clock.now()) {
      return;
    }
  }
  if (attempt.volley && volleys_[*attempt.volley].is_mostly_answered() && on_late_ && context_.can_afford_haste()) {
    std::exchange(on_late_, nullptr)();
  }
  attempt.due = Time::max();
  leave_volley(attempt, true);
  if (attempt.holder) {
    context_.latency.failed(*attempt.holder);
    silent_.push_back(index);
  }
  for (const uint32_t place : reads_of(attempt)) {
    if (Read& read = reads_[place]; !read.ended && read.attempt == index) {
      if (attempt.holder) {
        if (!read.is_hedged && (late_.empty() || late_.back() != index)) {
          late_.push_back(index);
        }
        read.is_hedged = true;
        read.note_failure(false);
      }
      enqueue(place);
    }
  }
}

// Only reads with a proof are for a client that would rather have the rest of its answer. Others wait for the range.
bool ReadRun::is_hopeless(const Read& read) const {
  if (!proof_ || read.ended || read.tried.places == 0) {
    return false;
  }
  const RouteRow* route = context_.directory.routes().find(read.key);
  if (route == nullptr || route->epoch != read.tried.epoch) {
    return false;
  }
  const PeerTable& peers = context_.directory.peers();
  uint64_t unable = read.tried.unable;
  // An unable holder sends its own rows of the others, which gossip may be slow to bring.
  const Duration doubt = unable == 0 ? kSurelyGoneAfter : 0s;
  return std::ranges::all_of(context_.directory.routes().holders(*route), [&](PeerId holder) {
    const PeerRow* row = peers.find(holder);
    return (std::exchange(unable, unable >> 1) & 1) != 0 ||
           (row != nullptr && row->gone() && !row->condition.leaving && peers.gone_for(*row) >= doubt);
  });
}

void ReadRun::note_unable(Read& read, PeerId holder) const {
  const RouteTable& routes = context_.directory.routes();
  if (const RouteRow* route = routes.find(read.key); route != nullptr && route->epoch == read.tried.epoch) {
    const std::span<const PeerId> holders = routes.holders(*route);
    const auto place = std::ranges::find(holders, holder);
    read.tried.unable |= place != holders.end() ? uint64_t{1} << (place - holders.begin()) : 0;
  }
}

void ReadRun::end_if_hopeless(uint32_t read) {
  // A search that a flood has made late would only keep the queues full for those that come after it.
  if (proof_ && !reads_[read].ended && context_.rpc.pressure().is_swamped() &&
      context_.clock.now() > began_ + kLateInAFlood) {
    end(read, std::nullopt);
    return;
  }
  if (!is_hopeless(reads_[read])) {
    return;
  }
  // Nobody has vouched for the route.
  if (reads_[read].tried.unable == 0) {
    context_.directory.refresh_in_background(reads_[read].key);
  }
  end(read, std::nullopt);
}

void ReadRun::dispatch() {
  std::vector<uint32_t> batch = std::exchange(queued_, {});
  for (const uint32_t read : batch) {
    end_if_hopeless(read);
  }
  std::erase_if(batch, [this](uint32_t read) { return reads_[read].ended; });
  std::vector<HolderChoice::Wish>& wishes = context_.wishes;
  wishes.clear();
  for (const uint32_t read : batch) {
    wishes.push_back({reads_[read].key, &reads_[read].tried});
  }
  // A holder that stays silent is passed over for as long as this run lasts.
  for (const uint32_t attempt : silent_) {
    context_.latency.failed(attempts_[attempt].holder.value_or(PeerInfo{}));
  }
  context_.choice.choose(wishes);

  // By holder, and within a message by service, so that each service sees its questions in one run.
  std::vector<uint64_t> order(batch.size());
  for (size_t index = 0; index < batch.size(); ++index) {
    const auto service = static_cast<uint8_t>(reads_[batch[index]].service);
    order[index] = (uint64_t{wishes[index].chosen + 1} << 40) | (uint64_t{service} << 32) | batch[index];
  }
  std::ranges::sort(order);
  std::ranges::transform(order, batch.begin(), [](uint64_t packed) { return static_cast<uint32_t>(packed); });

  const uint32_t first_new = attempts_.size();
  std::vector<uint32_t> remote;
  remote.reserve(batch.size());
  for (size_t start = 0, end = 0; start < batch.size(); start = end) {
    for (size_t bytes = 0; end < batch.size() && order[start] >> 40 == order[end] >> 40 && bytes < kMaxRequestBytes;) {
      bytes += kQuestionHeaderBytes + reads_[batch[end++]].question_size;
    }
    const uint32_t chosen = static_cast<uint32_t>(order[start] >> 40) - 1;
    const auto holder = chosen != HolderChoice::kNobody ? std::optional(context_.choice.peer(chosen)) : std::nullopt;
    const uint32_t attempt = open_attempt(holder, std::span(batch).subspan(start, end - start));
    if (!holder) {
      rest(attempt);
    } else if (holder->id != context_.directory.self().id && pay_for(attempts_[attempt])) {
      remote.push_back(attempt);
    }
  }
  repeat_late_attempts(remote);
  {
    const SendTogether together(context_.network);
    join_proof(std::span(attempts_).subspan(first_new));
    send_all(remote);
  }
  if (stopwatch_.note("sent")) {
    timed_reads_ = reads_.size();
  }
  // Last, so that the other holders work meanwhile.
  for (uint32_t attempt = first_new; attempt < attempts_.size(); ++attempt) {
    if (const auto& holder = attempts_[attempt].holder; holder && holder->id == context_.directory.self().id) {
      answer_locally(attempt);
    }
  }
}

uint32_t ReadRun::open_attempt(std::optional<PeerInfo> holder, std::span<const uint32_t> reads) {
  const uint32_t attempt = attempts_.size();
  attempts_.push_back({holder, static_cast<uint32_t>(attempted_.size()), static_cast<uint32_t>(reads.size())});
  attempted_.insert(attempted_.end(), reads.begin(), reads.end());
  for (const uint32_t read : reads) {
    reads_[read].attempt = attempt;
  }
  return attempt;
}

void ReadRun::repeat_late_attempts(std::vector<uint32_t>& to_send) {
  for (const uint32_t late : std::exchange(late_, {})) {
    const PeerInfo holder = attempts_[late].holder.value_or(PeerInfo{});
    std::vector<uint32_t> gone_far;
    std::ranges::copy_if(reads_of(attempts_[late]), std::back_inserter(gone_far), [&](uint32_t place) {
      const Read& read = reads_[place];
      const std::optional<PeerInfo> other = read.ended ? std::nullopt : attempts_[read.attempt].holder;
      return other && context_.latency.is_much_further(*other, holder);
    });
    if (!gone_far.empty() && context_.can_afford_haste() && context_.rpc.retries().spend(Odds::best)) {
      ++context_.counters.hedge_messages;
      to_send.push_back(attempts_.size());
      attempts_.push_back({.holder = holder,
                           .first = static_cast<uint32_t>(attempted_.size()),
                           .count = static_cast<uint32_t>(gone_far.size()),
                           .is_paid = true});
      attempted_.insert(attempted_.end(), gone_far.begin(), gone_far.end());
    }
  }
}

void ReadRun::join_proof(std::span<Attempt> attempts) {
  for (Attempt& attempt : attempts) {
    if (proof_ && attempt.holder) {
      attempt.stage = proof_->prepare_to_ask();
    }
  }
}

bool ReadRun::pay_for(Attempt& attempt) {
  // Reads that share a message go at the best of their odds, and free beside one that is free.
  const std::optional<Odds> odds =
      reads_[std::ranges::min(reads_of(attempt), {}, [this](uint32_t read) { return reads_[read].odds; })].odds;
  if (!odds) {
    return true;
  }
  attempt.is_paid = context_.rpc.retries().spend(*odds);
  if (attempt.is_paid) {
    ++context_.counters.hedge_messages;
    return true;
  }
  for (const uint32_t read : reads_of(attempt)) {
    reads_[read].tried.take_back_last();
  }
  attempt.holder.reset();
  const uint64_t waits = (context_.clock.now() - began_) / (2 * kShortestWaitForTheAccount);
  attempt.due = next_beat(kShortestWaitForTheAccount * std::bit_floor(std::clamp<uint64_t>(waits, 1, kMostWaitsInOne)));
  return false;
}

Time ReadRun::next_beat(Duration gap) const {
  const Time now = context_.clock.now();
  return now + gap - ((now - began_) % gap);
}

void ReadRun::rest(uint32_t index) {
  Attempt& attempt = attempts_[index];
  size_t rests = kRests.size() - 1;
  for (const uint32_t place : reads_of(attempt)) {
    Read& read = reads_[place];
    rests = std::min<size_t>(rests, read.rests);
    read.odds = read.rests < kRests.size() ? Odds::good : Odds::poor;
    read.rests = std::min<uint8_t>(read.rests + 1, kRests.size());
    read.tried.places = 0;
    // A holder that declines sends its own route, which is seldom stale for long.
    if (!read.was_declined || read.odds == Odds::poor) {
      context_.directory.refresh_in_background(read.key);
    }
  }
  // Rests end on a common beat, so that reads which were declined one by one travel together again.
  attempt.due = next_beat(kRests.at(rests));
}

void ReadRun::answer_locally(uint32_t index) {
  context_.questions.clear();
  for (const uint32_t read : reads_of(attempts_[index])) {
    context_.questions.push_back(question_of(reads_[read], attempts_[index]));
  }
  context_.counters.local_reads += context_.questions.size();
  const Incarnation self = context_.directory.self().incarnation;
  if (const std::optional<std::string> reply = context_.server.answer_now(context_.questions)) {
    take_reply(index, self, *reply);
    return;
  }
  context_.server.answer_later(request_of(attempts_[index]),
                               [weak = weak_from_this(), index, self](const std::string& reply) {
                                 if (const std::shared_ptr<ReadRun> run = weak.lock()) {
                                   run->on_reply(index, self, reply);
                                 }
                               });
}

std::string ReadRun::request_of(const Attempt& attempt) const {
  const std::span<const uint32_t> reads = reads_of(attempt);
  std::string request;
  request.reserve(reads.size() * (kQuestionHeaderBytes + reads_[reads.front()].question_size));
  for (const uint32_t read : reads) {
    pack_question(request, question_of(reads_[read], attempt));
  }
  return request;
}

void ReadRun::send_all(std::span<const uint32_t> attempts) {
  const auto holder_of = [this](uint32_t attempt) { return attempts_[attempt].holder.value_or(PeerInfo{}); };
  boost::container::flat_map<LatencyModel::RegionId, std::vector<uint32_t>> by_region;
  for (const uint32_t attempt : attempts) {
    by_region[context_.latency.region_id(holder_of(attempt))].push_back(attempt);
  }
  // Peers at one distance may fall on both sides of the border between two classes.
  for (auto& [region, alike] : by_region) {
    const auto further = by_region.find(LatencyModel::next_further(region));
    if (further != by_region.end() && std::min(alike.size(), further->second.size()) < Volley::kLeastMessages) {
      std::ranges::copy(std::exchange(alike, {}), std::back_inserter(further->second));
    }
  }
  for (const auto& [region, alike] : by_region) {
    if (alike.empty()) {
      continue;
    }
    const bool is_volley = alike.size() >= Volley::kLeastMessages;
    const Duration patience = patience_for(attempts_[alike.front()]);
    for (uint32_t place = 0; const uint32_t attempt : alike) {
      attempts_[attempt].place_in_volley = place++;
      send(attempt, patience, is_volley);
    }
    if (is_volley) {
      const Duration grace =
          context_.can_afford_haste() ? LatencyModel::kLeastMargin + context_.for_own_lag() : patience;
      volleys_.emplace_back(alike.size(), patience, grace, context_.clock.now());
    }
  }
}

// A peer that seldom searches learns the tail slowly, and the volley has just shown how long a reply takes. Beside one
// silent holder, another is likelier than a long tail.
Duration ReadRun::patience_for(const Attempt& attempt) {
  const PeerInfo holder = attempt.holder.value_or(PeerInfo{});
  const Duration learned = context_.patience(holder);
  if (!usual_time_ || context_.latency.is_much_further(holder, usual_time_->first) || !context_.can_afford_haste()) {
    return learned;
  }
  const Duration usual = usual_time_->second * 5 / 4;
  if (!silent_.empty()) {
    return std::min(learned, usual + LatencyModel::kLeastMargin);
  }
  const bool is_like_the_volley = time_of_most_ && attempt.count <= kFewReads;
  return is_like_the_volley
             ? std::min(learned, std::max(usual, *time_of_most_) + LatencyModel::kLeastMargin + context_.for_own_lag())
             : learned;
}

void ReadRun::send(uint32_t index, Duration patience, bool in_volley) {
  Attempt& attempt = attempts_[index];
  const PeerInfo holder = attempt.holder.value_or(PeerInfo{});
  const Time sent = context_.clock.now();
  if (in_volley) {
    attempt.volley = volleys_.size();
  } else {
    attempt.sent = sent;
    attempt.due = sent + patience;
  }
  ++context_.counters.messages;

  const auto call = context_.calls.emplace(context_.calls.end());
  const auto on_reply = [&context = context_, weak = weak_from_this(), call, holder, sent, in_volley,
                         index](const std::optional<transport::Reply>& reply) {
    const std::shared_ptr<ReadRun> run = weak.lock();
    if (run) {
      run->attempts_[index].call = nullptr;
    }
    if (reply) {
      // The wait in this peer's own socket says nothing of holders.
      const Duration took = context.clock.now() - sent - context.network.waited();
      const Volley* volley = run ? run->volley_awaiting(index) : nullptr;
      const bool in_time = in_volley ? volley != nullptr : took <= context.latency.patience(holder);
      const bool has_declined = ReplyReader(reply->body).next().declines();
      context.latency.answered(holder, in_time && !has_declined, reply->queue_delay);
      // Only the first reply to a volley has not queued behind the others.
      if (!in_volley || (in_time && !volley->has_replies())) {
        context.latency.measured(holder, took);
      }
      if (!in_time) {
        context.rpc.retries().note_late_reply();
      }
      if (run) {
        // The empty body of a `busy` declines every read.
        run->on_reply(index, reply->from, reply->body);
      }
    } else {
      context.rpc.retries().note_loss();
    }
    context.calls.erase(call);
  };
  const transport::CallOptions options{
      .timeout = std::max(kLeastCallTimeout, kPatiencesInCallTimeout * patience), .resend = false, .tell_busy = true};
  *call = context_.rpc.start(holder.contact(), kReadMethod, request_of(attempt), options, on_reply);
  attempt.call = &*call;
}

const Volley* ReadRun::volley_awaiting(uint32_t index) const {
  const std::optional<uint32_t> volley = attempts_[index].volley;
  return volley ? &volleys_[*volley] : nullptr;
}

void ReadRun::leave_volley(Attempt& attempt, bool as_straggler) {
  if (std::exchange(attempt.volley, std::nullopt) && attempt.holder) {
    context_.latency.ended_volley_message(*attempt.holder, as_straggler);
  }
}

void ReadRun::on_reply(uint32_t index, Incarnation from, std::string_view reply) {
  if (const std::optional<uint32_t> volley = attempts_[index].volley) {
    leave_volley(attempts_[index], volleys_[*volley].awaits_only_stragglers());
    volleys_[*volley].note_reply(attempts_[index].place_in_volley, context_.clock.now());
    if (const std::optional<Duration> median = volleys_[*volley].median_if_just_reached()) {
      usual_time_ = {attempts_[index].holder.value_or(PeerInfo{}), *median};
    }
    if (const std::optional<Duration> most = volleys_[*volley].time_if_only_stragglers_are_left(context_.clock.now())) {
      time_of_most_ = most;
      hasten_lone_messages();
    }
  }
  advance_soon();
  take_reply(index, from, reply);
}

void ReadRun::take_reply(uint32_t index, Incarnation from, std::string_view reply) {
  attempts_[index].due = Time::max();
  std::erase_if(silent_, [&](uint32_t late) { return attempts_[late].holder == attempts_[index].holder; });
  const std::optional<ProofRun::StageNumber> stage = attempts_[index].stage;
  const LeaseNote note = stage ? take_lease_note(reply) : LeaseNote{};
  keys_answered_.clear();
  ReplyReader reader(reply);
  bool redirected = false;
  bool has_helped = false;
  bool has_declined = false;
  for (uint32_t offset = 0; offset < attempts_[index].count; ++offset) {
    const uint32_t place = attempted_[attempts_[index].first + offset];
    const ReplyReader::Item item = reader.next();
    if (item.declines()) {
      redirected = true;
      context_.directory.absorb(item.bytes);
    }
    // Also if the read has been hedged since, most likely to a holder that is gone.
    if (item.verdict == Verdict::long_unable) {
      note_unable(reads_[place], attempts_[index].holder.value_or(PeerInfo{}).id);
      end_if_hopeless(place);
    }
    if (Read& read = reads_[place]; !read.ended && item.verdict == Verdict::answered) {
      has_helped = true;
      keys_answered_.push_back(read.key);
      end(place, item.bytes);
    } else if (!read.ended && read.attempt == index) {
      const RouteRow* route = context_.directory.routes().find(read.key);
      if (item.verdict == Verdict::deferred || (route != nullptr && route->epoch != read.tried.epoch)) {
        read.tried = {};
        read.odds.reset();
        read.rests = 0;
        read.was_declined = false;
      } else if (item.verdict == Verdict::long_unable) {
        has_declined = true;
        // It is no sign of load, and each holder says it once, so the others are asked at once and free of charge.
        read.tried.places |= read.rests > 0 ? ~uint64_t{0} : 0;
      } else {
        has_declined = true;
        read.note_failure(std::exchange(read.was_declined, true));
      }
      enqueue(place);
    }
  }
  context_.counters.redirects += redirected ? 1 : 0;
  const Attempt& attempt = attempts_[index];
  if (stage && attempt.holder) {
    PeerInfo replier = *attempt.holder;
    replier.incarnation = from;
    proof_->take(*stage, replier, note, keys_answered_);
  }
  if (has_helped && attempt.is_paid && !context_.rpc.is_congested()) {
    context_.rpc.retries().note_help();
  } else if (!has_helped && has_declined && attempt.holder) {
    context_.latency.failed(*attempt.holder);
  }
}

}  // namespace mosaic::dht
