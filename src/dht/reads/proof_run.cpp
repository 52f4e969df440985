#include "dht/reads/proof_run.h"

#include <algorithm>
#include <utility>

#include "dht/reads/read_proof.h"
#include "dht/reads/read_run.h"
#include "dht/routing_methods.h"

namespace mosaic::dht {
namespace {

// A late hearing must leave time to recheck. With little time, that would be no quicker than a far juror.
constexpr int kTimeLeftOverWait = 3;
constexpr Duration kFarRoundTrip = 300ms;
constexpr Duration kTimeToHear = 2 * kFarRoundTrip;
constexpr Duration kLeastTimeout = 700ms;
constexpr int kPatiencesInTimeout = 4;
// On top of that, for a holder that is alive.
constexpr Duration kTimeToConfirm = 2s;
// Its own, and the holder's to three voters.
constexpr int kMessagesOfARecheck = 4;
// More cost as much as a hearing.
constexpr size_t kMostRechecksUnheard = 4;

}  // namespace

ReadProof::ReadProof(Reads& reads) : run_(std::make_shared<ProofRun>(*reads.context_)) {}
ReadProof::~ReadProof() = default;

Task<std::vector<Key>> ReadProof::doubts(Time deadline) { return run_->doubts(deadline); }

ProofRun::ProofRun(ReadContext& context) : context_(context), silence_(context.clock), timer_(context.clock) {
  begin_stage();
  // Under overload the search may well be refused, and that must cost nothing.
  if (!context_.rpc.is_congested()) {
    begin_hearing();
  }
}

void ProofRun::begin_stage() { stages_.push_back({.handovers = context_.handovers.count()}); }

void ProofRun::expect_read_of(Key key) { needs_stage_ |= context_.handovers.has_since(key, stages_.back().handovers); }

ProofRun::StageNumber ProofRun::prepare_to_ask() {
  if (std::exchange(needs_stage_, false)) {
    begin_stage();
  }
  begin_hearing();
  if (is_hurried()) {
    hurry(kTimeToHear);
  } else if (!timer_.pending()) {
    timer_.set(context_.clock.now() + kFarRoundTrip, [this] { hurry(kTimeToHear); });
  }
  return stages_.size() - 1;
}

void ProofRun::hurry(Duration time_to_hear) {
  recheck_at_ = std::min(recheck_at_, context_.clock.now() + (context_.hearings.are_failing() ? 0s : time_to_hear));
  timer_.set(recheck_at_, [this] { review(); });
  for (StageNumber stage = 0; stage < stages_.size(); ++stage) {
    if (stages_[stage].hearing && !std::exchange(stages_[stage].is_awaited, true)) {
      hearings_.spawn(await_verdict(stage));
    }
  }
}

void ProofRun::begin_hearing() {
  if (!stages_.back().hearing) {
    stages_.back().hearing = context_.hearings.open();
  }
}

Task<> ProofRun::await_verdict(StageNumber stage) {
  co_await context_.hearings.await(stages_[stage].hearing);
  size_t doubtful = 0;
  for (Leased& leased : leased_) {
    if (leased.stage == stage && is_proven(leased)) {
      leased.recheck = Leased::Recheck::passed;
    }
    doubtful += leased.stage == stage && leased.recheck == Leased::Recheck::unasked ? 1 : 0;
  }
  if (doubtful > kMostRechecksUnheard && stages_[stage].hearing->told()) {
    if (const std::shared_ptr<Hearing> other = context_.hearings.open_elsewhere(*stages_[stage].hearing)) {
      stages_[stage].hearing = other;
      co_await context_.hearings.await(other);
    }
  }
  stages_[stage].is_over = true;
  review();
}

// The question serves only the answers that came before it.
Task<> ProofRun::clear(Incarnation holder) {
  std::vector<size_t> answers;
  Drop earliest{holder, Duration::max()};
  for (size_t index = 0; index < leased_.size(); ++index) {
    if (leased_[index].holder.incarnation == holder && !is_proven(leased_[index]) &&
        leased_[index].clearing == Leased::Recheck::unasked) {
      leased_[index].clearing = Leased::Recheck::asked;
      answers.push_back(index);
      earliest.end = std::min(earliest.end, leased_[index].note.end);
    }
  }
  const bool passes = co_await context_.drops.rules_out(earliest, Poll::Odds::best);
  for (const size_t index : answers) {
    leased_[index].clearing = passes ? Leased::Recheck::passed : Leased::Recheck::failed;
  }
  review();
}

void ProofRun::take(StageNumber stage, const PeerInfo& holder, const LeaseNote& note, std::span<const Key> keys) {
  const Leased leased{stage, holder, note, static_cast<uint32_t>(keys_.size()), static_cast<uint32_t>(keys.size())};
  if (keys.empty() || is_proven(leased)) {
    return;
  }
  leased_.push_back(leased);
  keys_.insert(keys_.end(), keys.begin(), keys.end());
  if (is_hurried()) {
    review();
  }
}

bool ProofRun::is_proven(const Leased& leased) const {
  const std::optional<Duration> told = stages_[leased.stage].hearing->told();
  return (told && leased.note.end > *told) || leased.recheck == Leased::Recheck::passed ||
         leased.clearing == Leased::Recheck::passed;
}

void ProofRun::review() {
  const bool is_impatient = context_.clock.now() >= recheck_at_;
  // The last reads are those of the results, which are worth most if the account cannot pay for all.
  for (size_t index = leased_.size(); index-- > 0;) {
    const Leased& leased = leased_[index];
    if (!is_proven(leased) && leased.recheck == Leased::Recheck::unasked &&
        (stages_[leased.stage].is_over || is_impatient)) {
      recheck(index);
    }
  }
  // These cost more, so they get what is left.
  for (const Leased& leased : leased_) {
    const Stage& stage = stages_[leased.stage];
    if (!is_proven(leased) && leased.clearing == Leased::Recheck::unasked && stage.is_over && stage.hearing->told()) {
      hearings_.spawn(clear(leased.holder.incarnation));
    }
  }
  const auto is_open = [this](const Leased& leased) {
    return !is_proven(leased) && (!stages_[leased.stage].is_over || leased.recheck == Leased::Recheck::asked ||
                                  leased.clearing == Leased::Recheck::asked);
  };
  if (settled_ && std::ranges::none_of(leased_, is_open)) {
    settled_->set();
  }
}

// A holder that its voters still stand by, and that has not been admitted anew, was never dropped meanwhile.
void ProofRun::recheck(size_t index) {
  Leased& leased = leased_[index];
  if (!context_.rpc.retries().spend(transport::RetryAccount::Odds::best, kMessagesOfARecheck)) {
    leased.recheck = Leased::Recheck::failed;
    return;
  }
  leased.recheck = Leased::Recheck::asked;
  std::string question(bytes_of(leased.note.admissions));
  question += bytes_of_all(keys_of(leased));
  const auto on_reply = [this, index](const std::optional<transport::Reply>& reply) {
    const bool passes = reply && reply->from == leased_[index].holder.incarnation && reply->body == kRecheckPassed;
    leased_[index].recheck = passes ? Leased::Recheck::passed : Leased::Recheck::failed;
    // Without queues the cause is a cut or a clock, and rechecks are what cures that.
    if (passes && !context_.rpc.is_congested()) {
      context_.rpc.retries().earn(kMessagesOfARecheck);
    }
    review();
  };
  const Duration timeout = std::max(kLeastTimeout, kPatiencesInTimeout * context_.patience(leased.holder));
  rechecks_.emplace_back(
      index, context_.rpc.start(leased.holder.contact(), kRecheckMethod, std::move(question),
                                {.timeout = timeout + kTimeToConfirm, .expected_hold = timeout / 3}, on_reply));
  silence_.set(context_.clock.now() + timeout, [this] {
    for (const auto& [place, call] : rechecks_) {
      leased_[place].recheck = call.was_heard() ? leased_[place].recheck : Leased::Recheck::failed;
    }
    review();
  });
}

Task<std::vector<Key>> ProofRun::doubts(Time deadline) {
  const Promise<> settled = settled_.emplace(context_.clock);
  hurry(std::max((deadline - context_.clock.now()) / kTimeLeftOverWait, kFarRoundTrip));
  review();
  Timer too_late(context_.clock);
  if (!settled.future().await_ready()) {
    too_late.set(deadline, [settled] { settled.set(); });
    co_await settled.future();
  }
  std::vector<Key> doubts;
  for (const Leased& leased : leased_) {
    if (!is_proven(leased)) {
      std::ranges::copy(keys_of(leased), std::back_inserter(doubts));
    }
  }
  ReadCounters& counters = context_.counters;
  ++counters.proofs;
  counters.proofs_with_confirmations += rechecks_.empty() ? 0 : 1;
  counters.failed_proofs += doubts.empty() ? 0 : 1;
  co_return doubts;
}

}  // namespace mosaic::dht
