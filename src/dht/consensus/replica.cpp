#include "dht/consensus/replica.h"

#include <utility>

namespace mosaic::dht {
namespace {

constexpr Duration kCopyDatingInterval = 15min;
// For a copy that was dated by a release which forgot deletions after an hour.
constexpr Duration kFormerlyStaleAfter = 50min;

// Whether every majority of the successor's voters shares a run with every majority of the present ones.
// See tests/models/succeeding.pml.
bool majorities_meet(const Config& present, const Config& successor) {
  const size_t lose_their_vote = std::ranges::count_if(present.members, [&](const Member& member) {
    const std::optional<size_t> place = successor.place_of(member.peer.incarnation);
    return member.votes && !(place && successor.members[*place].votes);
  });
  return present.majority() + successor.majority() > successor.voter_count() + lose_their_vote;
}

// An epoch of 24 bits had the versions of 256 present ones. It becomes the last of those, so the next outranks them
// all.
void widen_epochs(wire::Config& config) {
  const auto widened = [](Epoch narrow) { return narrow == 0 ? 0 : ((narrow + 1) * kFirstEpoch) - 1; };
  config.set_epoch(widened(config.epoch()));
  config.set_history_since(widened(config.history_since()));
  config.set_split_in(widened(config.split_in()));
  for (wire::Member& member : *config.mutable_members()) {
    member.set_admitted(widened(member.admitted()));
  }
}

}  // namespace

wire::ReplicaNote migrated(wire::ReplicaNote note) {
  if (!note.wide_epochs()) {
    note.set_wide_epochs(true);
    widen_epochs(*note.mutable_config());
    if (note.has_accepted()) {
      std::ranges::for_each(*note.mutable_accepted()->mutable_configs(), widen_epochs);
    }
  }
  return note;
}

Replica::Replica(Config config, Incarnation self, Time now, std::optional<Replica> earlier)
    : config_(std::move(config)), place_(config_.place_of(self)), learned_at_(now), last_contact_(now) {
  const bool sits_on = earlier && earlier->place_ && earlier->me()->votes &&
                       earlier->config_.epoch + 1 == config_.epoch && earlier->config_.rebuild == config_.rebuild &&
                       earlier->config_.voter_count() == config_.voter_count();
  seated_at_ = sits_on ? earlier->seated_at_ : config_.times.told;
  for (const Member& member : config_.members) {
    Tie tie{.tried_through = now};
    known_since_.push_back(now);
    const std::optional<size_t> before = earlier ? earlier->config_.place_of(member.peer.incarnation) : std::nullopt;
    if (before && holds() == earlier->holds() && member.holds() == earlier->config_.members[*before].holds()) {
      known_since_.back() = earlier->known_since_[*before];
      tie.tried_through = earlier->ties_[*before].tried_through;
      tie.deletions_sent_to = earlier->ties_[*before].deletions_sent_to;
    }
    ties_.push_back(tie);
  }
  // Only the first holder calls witnesses, so a new one has not been silent.
  const Member* former = earlier ? earlier->config_.first_holder() : nullptr;
  if (const Member* first = config_.first_holder();
      !holds() && first != nullptr && former != nullptr && first->peer != former->peer) {
    known_since_.front() = now;
  }
  if (earlier) {
    noted_.set_copy_current_at(earlier->noted_.copy_current_at());
    set_copy_stale_at(earlier->copy_stale_at());
    copy_ = earlier->copy_;
    predates_run_ = earlier->predates_run_;
    recent_ = std::move(earlier->recent_);
  }
  if (earlier && earlier->holds() && holds() && earlier->me()->admitted == me()->admitted) {
    holding_ = earlier->holding_;
  } else if (holds()) {
    is_newly_admitted_ = true;
    recent_.start_at(me()->admitted);
  }
  if (is_whole()) {
    copy_.note_whole(config_.epoch);
  }
}

Replica::Replica(const wire::ReplicaNote& note, Incarnation self, Time now, Incarnation closed_by)
    : Replica(from_wire(note.config()), self, now, std::nullopt) {
  predates_run_ = true;
  copy_ = Copy(closed_by);
  noted_ = note;
  noted_.clear_config();
}

Replica Replica::split_off(Range half) {
  holding_.reads_per_second /= 2;
  noted_.set_outdated(true);
  noted_.clear_accepted();
  config_.split_in = 0;
  Replica part = *this;
  part.config_.range = half;
  config_.range = half == config_.range.lower_half() ? config_.range.upper_half() : config_.range.lower_half();
  return part;
}

wire::ReplicaNote Replica::note() const {
  wire::ReplicaNote note = noted_;
  *note.mutable_config() = to_wire(config_);
  note.set_wide_epochs(true);
  return note;
}

bool Replica::is_settled() const {
  return is_whole() && !outdated() && std::ranges::none_of(config_.members, [](const Member& member) {
           return member.role == Role::filling || member.retiring || member.suspended;
         });
}

void Replica::promise_ballot(const wire::Ballot& ballot, wire::Vote& vote) {
  *noted_.mutable_promised() = ballot;
  if (noted_.has_accepted()) {
    *vote.mutable_accepted_ballot() = noted_.accepted_ballot();
    *vote.mutable_accepted() = noted_.accepted();
  }
}

void Replica::accept(const wire::Ballot& ballot, const wire::Successors& value, wire::Vote& vote) {
  *noted_.mutable_promised() = *noted_.mutable_accepted_ballot() = ballot;
  *noted_.mutable_accepted() = value;
  for (size_t place = 0; place < config_.members.size(); ++place) {
    const int64_t end = ties_[place].promised_end.count();
    vote.set_promised_until(std::max(vote.promised_until(), end));
    if (!keeps_holding(value, config_.members[place].peer.incarnation)) {
      vote.set_dropped_until(std::max(vote.dropped_until(), end));
    }
  }
  if (holds() && !keeps_holding(value, me()->peer.incarnation)) {
    resign();
  }
}

bool Replica::may_be_heard() const {
  const auto needs_these_voters = [this](const wire::Config& next) {
    return majorities_meet(config_, from_wire(next));
  };
  // A restarted voter has no place, and may have forgotten what it accepted.
  return place_ && std::ranges::all_of(noted_.accepted().configs(), needs_these_voters);
}

bool Replica::stands_by(Incarnation holder) const { return may_be_heard() && keeps_holding(noted_.accepted(), holder); }

bool Replica::promise(Incarnation holder, Duration end) {
  const std::optional<size_t> asker = config_.place_of(holder);
  if (!stands_by(holder) || !asker || !config_.members[*asker].holds()) {
    return false;
  }
  ties_[*asker].promised_end = std::max(ties_[*asker].promised_end, dates_promises() ? end : 0s);
  return true;
}

void Replica::count_grant(Incarnation voter, Time asked_at, Duration end) {
  const std::optional<size_t> place = config_.place_of(voter);
  if (!place || !config_.members[*place].votes || resigned_) {
    return;
  }
  Tie& granted = ties_[*place];
  granted.granted_at = std::max(granted.granted_at.value_or(asked_at), asked_at);
  granted.granted_end = std::max(granted.granted_end, end);
  const auto is_of_a_majority = [this](const Tie& tie, auto Tie::* grant) {
    return std::cmp_greater_equal(
        std::ranges::count_if(ties_, [&](const Tie& other) { return other.*grant >= tie.*grant; }), config_.majority());
  };
  for (const Tie& tie : ties_) {
    if (tie.granted_at && is_of_a_majority(tie, &Tie::granted_at)) {
      holding_.lease_until = std::max(holding_.lease_until, *tie.granted_at + kTrustedLease);
    }
    if (is_of_a_majority(tie, &Tie::granted_end)) {
      holding_.lease_end = std::max(holding_.lease_end, tie.granted_end);
    }
  }
}

void Replica::resign() {
  resigned_ = true;
  holding_.lease_until = {};
}

void Replica::note_batch(Epoch epoch, const Batch& batch, Time now) {
  const bool awaits_holder = std::ranges::any_of(config_.members, [](const Member& member) {
    return member.suspended || (member.role == Role::filling && member.suspensions > 0);
  });
  recent_.add(epoch, now, batch, awaits_holder ? RecentWrites::kMostBytes : RecentWrites::kUsualBytes);
}

void Replica::note_damage() {
  copy_.note_damage();
  if (holds()) {
    holding_.fill = Fill::damaged;
  }
}

void Replica::note_deletion() {
  copy_.note_deletion();
  recent_.forget_before(Time::max());
}

int64_t Replica::copy_stale_at() const {
  return noted_.copy_stale_at() != 0 || noted_.copy_current_at() == 0
             ? noted_.copy_stale_at()
             : noted_.copy_current_at() + (kFormerlyStaleAfter / 1s);
}

bool Replica::is_stale(int64_t network_seconds) const {
  return copy_stale_at() != 0 && network_seconds >= copy_stale_at();
}

bool Replica::tick(Time now, int64_t network_seconds, Duration deletions_kept_for) {
  if (!holds() || now >= holding_.lease_until) {
    return false;
  }
  if (is_settled() && now - learned_at_ > RecentWrites::kKeptFor) {
    recent_.forget_before(now - RecentWrites::kKeptFor);
  }
  // A fill that never ends brings an old copy no nearer to the present.
  const Duration age = (network_seconds - noted_.copy_current_at()) * 1s;
  if (copy_stale_at() != 0 && (!is_whole() || age < kCopyDatingInterval)) {
    return false;
  }
  noted_.set_copy_current_at(network_seconds);
  // The margin is for what the network's clock loses at restarts of all peers.
  set_copy_stale_at(network_seconds + (deletions_kept_for * 5 / 6 / 1s));
  return true;
}

void Replica::average_reads(double seconds, double weight) {
  const double rate = static_cast<double>(std::exchange(holding_.reads_since_tick, 0)) / seconds;
  holding_.reads_per_second += weight * ((rate * sharing_reads()) - holding_.reads_per_second);
}

}  // namespace mosaic::dht
