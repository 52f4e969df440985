#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "dht/config.h"
#include "dht/consensus/copy.h"
#include "dht/consensus/recent_writes.h"
#include "dht/liveness/verdict.h"

namespace mosaic::dht {

struct Ballot {
  uint64_t round = 0;
  Incarnation incarnation{};

  auto operator<=>(const Ballot&) const = default;
};

inline Ballot from_wire(const wire::Ballot& ballot) { return {ballot.round(), Incarnation{ballot.incarnation()}}; }

inline wire::Ballot to_wire(Ballot ballot) {
  wire::Ballot out;
  out.set_round(ballot.round);
  out.set_incarnation(static_cast<uint64_t>(ballot.incarnation));
  return out;
}

// Brings a note of any release to the present form.
wire::ReplicaNote migrated(wire::ReplicaNote note);

// One peer's part in one range, present or past: the newest configuration that it knows, its votes on the next, the
// leases that it has given and got, and the state of its copy. It does no I/O. Callers hand it the time, and save its
// `note` after the steps that say so. Members are named by their place in the configuration.
class Replica {
 public:
  // `earlier` is what this run knew of the range until now.
  Replica(Config config, Incarnation self, Time now, std::optional<Replica> earlier);
  // As an earlier run left it. See Store::closed_by.
  Replica(const wire::ReplicaNote& note, Incarnation self, Time now, Incarnation closed_by = Incarnation::unknown);
  // After a split: takes one half out, whose own configuration is not known yet, and goes on as the other.
  Replica split_off(Range half);
  wire::ReplicaNote note() const;

  const Config& config() const { return config_; }
  // The range has split since `config`, which is cut down to this part.
  bool outdated() const { return noted_.outdated(); }
  // Of this very run.
  std::optional<size_t> place() const { return place_; }
  const Member* me() const { return place_ ? &config_.members[*place_] : nullptr; }
  bool holds() const { return place_ && me()->holds(); }
  // This is the first epoch of its admission as a holder that it has heard of, so it has acknowledged nothing since.
  bool is_newly_admitted() const { return is_newly_admitted_; }
  // Has every write that was acknowledged in this epoch or before.
  bool is_whole() const { return place_ && me()->role == Role::serving && !damaged(); }
  bool leads() const { return is_whole() && !outdated() && config_.first_holder() == me() && tickets_ < kTickets; }
  // Higher than all that this run has handed out for the range. REQUIRES: it `leads`.
  Version next_version() { return Version{(uint64_t{config_.epoch} << kTicketBits) | (tickets_ += 2)}; }
  bool is_short_of_tickets() const { return tickets_ >= kTickets / 2; }
  // Whole here, and no holder is coming or going.
  bool is_settled() const;
  // Whether the range may miss this peer, which is `self`, if it goes.
  bool binds(const PeerInfo& self) const { return consented() || config_.seat_of(self) || config_.lists(self); }
  // When this run first knew of the member as a holder, or as none. Silence counts from here at the earliest.
  Time known_since(size_t member) const { return known_since_[member]; }
  RangeVerdict verdict(const Evidence& evidence) const { return judge(config_, known_since_, evidence); }
  Time last_contact() const { return last_contact_; }
  void note_contact(Time now) { last_contact_ = now; }

  // Voting on the next epoch.

  Ballot promised() const { return from_wire(noted_.promised()); }
  std::optional<wire::Successors> accepted() const {
    return noted_.has_accepted() ? std::optional(noted_.accepted()) : std::nullopt;
  }
  // The two phases. The vote may be granted once the note is synced. A holder that accepts its own drop resigns.
  // REQUIRES: the ballot is no lower than `promised`.
  void promise_ballot(const wire::Ballot& ballot, wire::Vote& vote);
  void accept(const wire::Ballot& ballot, const wire::Successors& value, wire::Vote& vote);
  // This peer is no member, but agrees that the next epoch may name it. Save the note.
  void consent() { noted_.set_consented(true); }
  bool consented() const { return noted_.consented(); }
  // Another peer is proposing, so this one holds back.
  void contest(Time until) { contested_until_ = until; }
  Time contested_until() const { return contested_until_; }

  // Leases.

  // Whether this voter may renew the holder's lease and confirm its reads. Once it has accepted a successor, that must
  // keep the holder, and be unable to end without one of any majority of the present voters.
  bool stands_by(Incarnation holder) const;
  // Whether this voter renews the holder's lease. If it `dates_promises`, its vote will then cover that end.
  bool promise(Incarnation holder, Duration end);
  // `end` is zero for a promise without one.
  void count_grant(Incarnation voter, Time asked_at, Duration end);
  // Whether its promises may state an end by the SharedClock. A vote hands on only those that came before it.
  bool dates_promises() const { return place_ && !noted_.has_accepted(); }
  // The latest that a majority of one epoch's voters have each stated.
  Duration lease_end() const { return holding_.lease_end; }
  // What the jury had been told when this run became one of so many voters. Any majority of those that were seated
  // before a drop was named includes one that remembers it.
  Duration seated_at() const { return seated_at_; }
  // Whether no later voters can have been told a time without some of any majority of the present ones.
  bool may_be_heard() const;
  std::optional<Time> granted_at(size_t voter) const { return ties_[voter].granted_at; }
  Time lease_until() const { return holding_.lease_until; }
  // In this epoch. Below zero while it has one.
  Duration without_lease_for(Time now) const { return now - std::max(lease_until(), learned_at_); }
  // Gives up the lease for the rest of the epoch, so that no write need wait for its end.
  void resign();
  bool resigned() const { return resigned_; }
  // Even if nothing changes. A holder that has resigned serves nothing until then. A consent binds until then too, even
  // if its proposal was abandoned, because any voter that accepted that proposal may yet revive it.
  bool must_end_epoch(bool is_leaving) const {
    return resigned_ || (consented() && is_leaving) || is_short_of_tickets() || must_outbid_;
  }
  // A false route outranks this epoch's.
  void set_must_outbid(bool must) { must_outbid_ = must; }
  bool must_outbid() const { return must_outbid_; }

  // The copy.

  // Call it before the batch can be acknowledged.
  void note_batch(Epoch epoch, const Batch& batch, Time now);
  const RecentWrites& recent_writes() const { return recent_; }
  // A suspended member has been sent the batches up to this time.
  Time tried_through(size_t member) const { return ties_[member].tried_through; }
  void note_tried(size_t member, Time through) { ties_[member].tried_through = through; }
  RecentWrites::Place& deletions_sent_to(size_t member) { return ties_[member].deletions_sent_to; }
  // The last epoch whose acknowledged writes the copy is known to have, even if this peer has stopped holding since.
  std::optional<Epoch> whole_through() const { return is_whole() ? config_.epoch : copy_.whole_through(); }
  // REQUIRES: the fill is synced, and the copy is not `damaged`.
  void note_filled() { holding_.fill = Fill::done; }
  bool filled() const { return holding_.fill == Fill::done; }
  // Some of the copy was lost, or all of it deleted.
  void note_damage();
  void note_deletion();
  bool damaged() const { return holding_.fill == Fill::damaged; }
  bool intact() const { return copy_.is_intact(); }
  Incarnation copy_left_by() const { return copy_.left_by(); }
  // This peer knew the range before it last started.
  bool predates_run() const { return predates_run_; }
  // Whether the store refuses the range's writes.
  void set_unfit(bool unfit) { holding_.unfit = unfit && holds(); }
  bool unfit() const { return holding_.unfit; }
  bool is_leftover() const { return copy_.is_leftover(); }
  void set_leftover(bool is_leftover) { copy_.set_leftover(is_leftover); }
  // Whether the copy, if there is one, may keep what the other holders have deleted and forgotten by this reading of
  // the NetworkClock.
  bool is_stale(int64_t network_seconds) const;
  // Whether it is known not to.
  bool is_young(int64_t network_seconds) const { return copy_stale_at() != 0 && !is_stale(network_seconds); }
  // By that clock, or zero if the copy has no date. Save the note after a change.
  int64_t copy_stale_at() const;
  void set_copy_stale_at(int64_t network_seconds) { noted_.set_copy_stale_at(network_seconds); }
  // This peer's own reading when it last dated the copy.
  int64_t copy_dated_at() const { return noted_.copy_current_at(); }
  // Call it about once a second. Returns whether to save the note.
  bool tick(Time now, int64_t network_seconds, Duration deletions_kept_for);

  // When to compare the whole copy with the other holders' next.
  void plan_comparison(Time when) { holding_.compare_at = when; }
  std::optional<Time> compare_at() const { return holding_.compare_at; }

  void count_read() { ++holding_.reads_since_tick; }
  // Moves the rate that part of the way to what was counted in the last `seconds`.
  void average_reads(double seconds, double weight);
  // This holder's share, if each serving holder gets as many.
  double reads_per_second() const { return holding_.reads_per_second / sharing_reads(); }

 private:
  static constexpr uint64_t kTickets = (uint64_t{1} << kTicketBits) - 2;

  // This peer's dealings with one member, in one epoch.
  struct Tie {
    Time tried_through{};
    // How far a suspended member has been sent the deletions of later batches.
    RecentWrites::Place deletions_sent_to;
    // The latest end that this peer has promised the member.
    Duration promised_end{};
    // When this peer asked for the last promise that the member gave it.
    std::optional<Time> granted_at;
    // The latest end that the member has stated.
    Duration granted_end{};
  };
  // Only a new admission mends a damaged one.
  enum class Fill : uint8_t { under_way, done, damaged };
  // For as long as one admission as a holder lasts.
  struct Holding {
    Time lease_until{};
    Duration lease_end{};
    Fill fill = Fill::under_way;
    bool unfit = false;
    std::optional<Time> compare_at;
    uint64_t reads_since_tick = 0;
    // Of all the serving holders together.
    double reads_per_second = 0;
  };

  double sharing_reads() const { return static_cast<double>(std::max<size_t>(config_.count(Role::serving), 1)); }

  // Durable.
  Config config_;
  // The rest of the note. Its `copy_current_at` is when the copy was last kept up to date, to within minutes.
  wire::ReplicaNote noted_;

  // For this epoch.
  std::optional<size_t> place_;
  std::vector<Tie> ties_;
  std::vector<Time> known_since_;
  Time learned_at_{};
  Time last_contact_{};
  Time contested_until_{};
  bool is_newly_admitted_ = false;
  bool resigned_ = false;
  bool must_outbid_ = false;
  Duration seated_at_{};
  uint64_t tickets_ = 0;

  Holding holding_;

  // For as long as the copy lasts in this run.
  RecentWrites recent_;
  Copy copy_;
  bool predates_run_ = false;
};

}  // namespace mosaic::dht
