#include "dht/reads/proof_run.h"

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <tuple>
#include <utility>

#include "dht/reads/read_proof.h"
#include "dht/reads/read_run.h"
#include "dht/routing_methods.h"

namespace mosaic::dht {
namespace {

// Giving up on a clock costs more than a hedge does, so it gets longer.
constexpr int kPatiencesForClock = 2;
constexpr Duration kLeastWaitForClock = 30ms;
// While reads go on, their replies may still bring the clocks.
constexpr Duration kExtraWaitWhileReading = 300ms;
constexpr int kQueuesInWait = 4;
// A slow clock must leave time to confirm. With little time, confirming would be no quicker than a far clock.
constexpr int kTimeLeftOverWait = 3;
constexpr Duration kFarRoundTrip = 300ms;
constexpr Duration kLeastTimeout = 700ms;
constexpr int kPatiencesInTimeout = 4;
// On top of that, for a holder that is alive. Repeating the search would only wait for the same voters again.
constexpr Duration kTimeToConfirm = 2s;

Duration timeout_for(ReadContext& context, const PeerInfo& peer) {
  return std::max(kLeastTimeout, kPatiencesInTimeout * context.patience(peer));
}

}  // namespace

ReadProof::ReadProof(Reads& reads) : run_(std::make_shared<ProofRun>(*reads.context_)) { run_->begin(); }
ReadProof::~ReadProof() = default;

Task<bool> ReadProof::holds(Time deadline) { return run_->holds(deadline); }

ProofRun::ProofRun(ReadContext& context)
    : context_(context),
      takes_leases_(!context.options.always_confirm && context.clocks.are_clocks_worth_asking()),
      timer_(context.clock),
      silence_(context.clock) {}

void ProofRun::begin() {
  begin_stage();
  // Under overload the search may well be refused, and that must cost nothing.
  if (takes_leases_ && !context_.rpc.is_congested()) {
    ask_far_clocks();
  }
}

void ProofRun::begin_stage() { stages_.push_back({.handovers = context_.handovers.count()}); }

void ProofRun::expect_read_of(Key key) { needs_stage_ |= context_.handovers.has_since(key, stages_.back().handovers); }

ProofRun::StageNumber ProofRun::prepare_to_ask(std::span<const PeerInfo> holders) {
  if (std::exchange(needs_stage_, false)) {
    begin_stage();
  }
  const StageNumber number = stages_.size() - 1;
  Stage& stage = stages_.back();
  if (stage.asked_holders_at) {
    return number;
  }
  stage.asked_holders_at = context_.clock.now();
  heard_.reserve(heard_.size() + holders.size() + (2 * ClockQuorum::kLeastMachines));
  if (const PeerInfo& self = context_.directory.self(); !context_.options.client_only) {
    stage.expected.count(self);
    hear(number, self, self.incarnation, context_.time.note(), {});
  }
  ask_far_clocks();
  for (const PeerInfo& holder : holders) {
    stage.expected.count(holder);
  }
  stage.wanted.want_half_of(stage.expected.machines());
  for (const PeerInfo& peer : context_.clocks.further_clocks(stage.expected)) {
    ask_for_time(peer);
  }
  takes_leases_ = stage.expected.is_complete();
  clocks_due_ = std::max(clocks_due_, context_.clock.now() + kLeastWaitForClock);
  wait_for_clocks(clocks_due_ + kExtraWaitWhileReading);
  return number;
}

void ProofRun::ask_far_clocks() {
  if (!std::exchange(stages_.back().has_asked_far, true)) {
    const SendTogether together(context_.network);
    for (const PeerInfo& peer : context_.clocks.far_clocks()) {
      ask_for_time(peer);
    }
  }
}

void ProofRun::ask_for_time(const PeerInfo& peer) {
  stages_.back().expected.count(peer);
  const Time sent = context_.clock.now();
  const Duration patience = context_.patience(peer);
  clocks_due_ = std::max(clocks_due_, sent + (kPatiencesForClock * patience));
  const auto call = context_.calls.emplace(context_.calls.end());
  const auto on_reply = [&context = context_, weak = weak_from_this(), call, peer, sent, patience,
                         stage = stages_.size() - 1](const std::optional<transport::Reply>& reply) {
    if (reply && reply->body.size() == TimeNote::kBytes) {
      const Duration took = context.clock.now() - sent - context.network.waited();
      context.latency.measured(peer, took);
      if (took > kPatiencesForClock * patience) {
        context.latency.failed(peer);
      }
      if (const std::shared_ptr<ProofRun> run = weak.lock()) {
        ByteReader reader(reply->body);
        run->hear(stage, peer, reply->from, TimeNote::read(reader), {});
      }
    } else {
      context.latency.failed(peer);
    }
    context.calls.erase(call);
  };
  *call = context_.rpc.start(peer.contact(), kTellTimeMethod, {},
                             {.timeout = timeout_for(context_, peer), .resend = false}, on_reply);
}

void ProofRun::hear(StageNumber stage, const PeerInfo& peer, Incarnation replier, const TimeNote& note,
                    std::span<const Key> keys) {
  // Another run may be on another machine.
  const bool counts = replier == peer.incarnation;
  const bool is_unproven = note.admissions && !keys.empty();
  heard_.push_back({stage, peer, note, context_.clock.now(), counts, is_unproven, static_cast<uint32_t>(keys_.size()),
                    static_cast<uint32_t>(keys.size())});
  heard_.back().peer.incarnation = replier;
  keys_.insert(keys_.end(), keys.begin(), keys.end());
  unproven_ += is_unproven ? 1 : 0;
  has_fallen_back_ |= note.was_confirmed && !keys.empty();
  if (verdict_ || (is_unproven && !takes_leases_)) {
    review();
  }
}

std::optional<Duration> ProofRun::latest_time(StageNumber stage, size_t which, KeeperId keeper) const {
  std::vector<std::pair<Duration, uint32_t>> by_time;
  by_time.reserve(heard_.size());
  // One peer that is certain of a later time outweighs any number of frozen ones.
  Duration certain = Duration::min();
  for (uint32_t place = 0; place < heard_.size(); ++place) {
    const Heard& one = heard_[place];
    const TimeNote::ByKeeper& times = one.note.by_keeper.at(which);
    if (one.counts_as_clock && one.stage >= stage && times.keeper == keeper) {
      by_time.emplace_back(times.latest, place);
      const Duration since = one.heard_at - stages_[stage].asked_holders_at.value_or(one.heard_at);
      certain = std::max(certain, std::max(times.earliest, 0us) - std::max(since, 0us));
    }
  }
  // The quorum with the earliest times is taken, so that a peer which is late or unsure costs nothing.
  std::ranges::sort(by_time);
  ClockQuorum quorum = stages_[stage].wanted;
  for (const auto& [latest, place] : by_time) {
    if (quorum.count(heard_[place].peer); quorum.is_complete()) {
      return std::max(latest, certain);
    }
  }
  return std::nullopt;
}

bool ProofRun::judge() {
  boost::container::small_flat_map<std::tuple<StageNumber, size_t, KeeperId>, std::optional<Duration>, 4> known;
  bool lacks_clocks = false;
  for (Heard& one : heard_) {
    bool has_quorum = false;
    for (size_t which = 0; which < kKeepers && one.is_unproven; ++which) {
      const TimeNote::ByKeeper& times = one.note.by_keeper.at(which);
      if (!times.leases_end) {
        continue;
      }
      const auto [latest, is_new] = known.try_emplace({one.stage, which, times.keeper});
      if (is_new) {
        latest->second = latest_time(one.stage, which, times.keeper);
      }
      has_quorum |= latest->second.has_value();
      if (latest->second && times.leases_end > latest->second) {
        one.is_unproven = false;
        --unproven_;
      }
    }
    lacks_clocks |= one.is_unproven && !has_quorum;
  }
  return lacks_clocks;
}

void ProofRun::review() {
  if (!judge() || !takes_leases_) {
    recheck_unproven();
  }
  end_if_settled();
}

void ProofRun::wait_for_clocks(Time until) {
  // When everything is late, more questions would only make it later.
  const auto look = [this] {
    const Time now = context_.clock.now();
    const Time congested = std::min(clocks_due_, confirm_at_) + (kQueuesInWait * context_.rpc.congestion());
    const Time last_heard = heard_.empty() ? clocks_due_ : heard_.back().heard_at;
    const Time due = std::max({congested, verdict_ ? now : last_heard + kExtraWaitWhileReading});
    due > now ? wait_for_clocks(due) : stop_waiting_for_clocks();
  };
  // If this peer was itself held up, the notes are waiting in its socket. The second timer lets them in first.
  timer_.set(until, [this, look] { timer_.set(context_.clock.now(), look); });
}

void ProofRun::stop_waiting_for_clocks() {
  if (judge()) {
    takes_leases_ = false;
    // Under pressure the clocks are late as all are, and confirming later searches too would treble their cost.
    if (context_.rpc.pressure().level() == 0) {
      context_.clocks.note_shortage();
    }
  }
  recheck_unproven();
  end_if_settled();
}

// A holder that its voters still stand by, and that has not been admitted anew, was never dropped meanwhile.
void ProofRun::recheck_unproven() {
  const SendTogether together(context_.network);
  for (Heard& one : heard_) {
    if (!std::exchange(one.is_unproven, false)) {
      continue;
    }
    --unproven_;
    has_failed_ = has_failed_ || !context_.rpc.retries().spend_under_pressure(1);
    if (has_failed_) {
      continue;
    }
    std::string question;
    append(question, one.note.admissions.value_or(0));
    for (const Key key : std::span(keys_).subspan(one.first_key, one.key_count)) {
      append(question, key);
    }
    const auto on_reply = [this, holder = one.peer.incarnation](const std::optional<transport::Reply>& reply) {
      const bool passes = reply && reply->from == holder && reply->body == kRecheckPassed;
      rechecks_passed_ += passes ? 1 : 0;
      has_failed_ |= !passes;
      end_if_settled();
    };
    const Duration timeout = timeout_for(context_, one.peer);
    rechecks_.push_back(context_.rpc.start(one.peer.contact(), kRecheckMethod, std::move(question),
                                           {.timeout = timeout + kTimeToConfirm, .expected_hold = timeout / 3},
                                           on_reply));
    silent_at_ = std::max(silent_at_, context_.clock.now() + timeout);
    silence_.set(silent_at_, [this] {
      has_failed_ |= !std::ranges::all_of(rechecks_, &transport::Rpc::Call::was_heard);
      end_if_settled();
    });
  }
}

void ProofRun::end_if_settled() {
  if (verdict_ && (has_failed_ || (unproven_ == 0 && rechecks_passed_ == rechecks_.size()))) {
    verdict_->set(!has_failed_);
  }
}

Task<bool> ProofRun::holds(Time deadline) {
  const Promise<bool> verdict = verdict_.emplace(context_.clock);
  review();
  Timer too_late(context_.clock);
  if (unproven_ > 0 || !rechecks_.empty()) {
    const Time now = context_.clock.now();
    confirm_at_ = now + std::max((deadline - now) / kTimeLeftOverWait, kFarRoundTrip);
    wait_for_clocks(std::min(clocks_due_, confirm_at_));
    too_late.set(deadline, [verdict] { verdict.set(false); });
  }
  const bool is_proven = co_await verdict.future();
  timer_.cancel();
  ReadCounters& counters = context_.counters;
  ++counters.proofs;
  counters.proofs_with_confirmations += has_fallen_back_ || !takes_leases_ || !rechecks_.empty() ? 1 : 0;
  counters.failed_proofs += is_proven ? 0 : 1;
  co_return is_proven;
}

}  // namespace mosaic::dht
