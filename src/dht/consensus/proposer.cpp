#include "dht/consensus/proposer.h"

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/consensus/edit.h"

namespace mosaic::dht {
namespace {

constexpr Duration kUnwillingFor = 10s;
// For the votes that a quorum does not need, if they would be of use. It covers a slow disk's sync.
constexpr Duration kLastVotesWithin = 150ms;

std::vector<PeerInfo> members_of(const Config& config) {
  std::vector<PeerInfo> peers;
  std::ranges::transform(config.members, std::back_inserter(peers), &Member::peer);
  return peers;
}

// Those who should hear that the epoch is over.
void add_concerned(std::vector<PeerInfo>& peers, const Config& config) {
  std::ranges::copy(members_of(config), std::back_inserter(peers));
  std::ranges::copy(config.history | std::views::join, std::back_inserter(peers));
}

// The peers that `value` names, and that answer for no member yet.
std::vector<PeerInfo> recruits_of(const Config& current, const wire::Successors& value) {
  std::vector<PeerInfo> recruits;
  for (const wire::Config& successor : value.configs()) {
    std::ranges::copy_if(members_of(from_wire(successor)), std::back_inserter(recruits),
                         [&](const PeerInfo& peer) { return !current.seat_of(peer); });
  }
  return recruits;
}

bool has_voted(const PeerInfo& peer, const std::vector<wire::Vote>& votes) {
  return std::ranges::any_of(votes, [&](const wire::Vote& vote) { return from_wire(vote.voter()).id == peer.id; });
}

bool has_granted(const PeerInfo& peer, const std::vector<wire::Vote>& votes) {
  return std::ranges::any_of(
      votes, [&](const wire::Vote& vote) { return vote.granted() && from_wire(vote.voter()).id == peer.id; });
}

bool has_run_voted(const PeerInfo& run, const std::vector<wire::Vote>& votes) {
  return std::ranges::any_of(votes, [&](const wire::Vote& vote) { return from_wire(vote.voter()) == run; });
}

// If not, all peers may have been restored from a backup.
bool is_half_unrestarted(const Config& config, const std::vector<wire::Vote>& votes) {
  return std::cmp_greater_equal(
      std::ranges::count_if(config.members,
                            [&](const Member& member) { return member.votes && has_run_voted(member.peer, votes); }),
      (config.voter_count() + 1) / 2);
}

bool is_credible(const wire::Vote& vote, const transport::SharedClock& time) {
  return time.is_credible(
      Duration(std::max({vote.told(), vote.horizon(), vote.promised_until(), vote.dropped_until()})));
}

// The quickest first.
void add_stand_ins(wire::Edit& edit, const std::vector<wire::Vote>& votes, uint64_t bytes) {
  for (const wire::Vote& vote : votes) {
    if (edit.kind() == wire::Edit::SUSPEND && vote.granted() && vote.room_to_stand_in() > bytes &&
        std::ranges::count(edit.stand_ins(), vote.voter().incarnation()) == 0) {
      edit.add_stand_ins(vote.voter().incarnation());
    }
  }
}

}  // namespace

Config::Times times_after(const Config& current, const std::vector<wire::Vote>& votes, bool ends_a_lease) {
  Config::Times times = current.times;
  Duration horizon{};
  // A voter that has not answered, or has restarted, may have promised anything.
  std::map<Incarnation, Duration> promised_by;
  for (const wire::Vote& vote : votes) {
    const Incarnation run{vote.voter().incarnation()};
    const std::optional<size_t> place = current.place_of(run);
    horizon = std::max(horizon, Duration(place ? 0 : vote.horizon()));
    times.told = std::max(times.told, Duration(vote.told()));
    times.promised_until = std::max(times.promised_until, Duration(vote.promised_until()));
    if (place && current.members[*place].votes) {
      promised_by[run] = Duration(vote.dropped_until());
    }
  }
  std::vector<Duration> ends(current.voter_count() - promised_by.size(), Duration::max());
  std::ranges::copy(promised_by | std::views::values, std::back_inserter(ends));
  std::ranges::sort(ends, std::greater());
  Duration end = ends[current.majority() - 1];
  // A horizon makes the time leap, so it counts only if a majority may have promised what no other vote remembers.
  if (end == Duration::max()) {
    end = times.promised_until = std::max(times.promised_until, horizon);
    times.told = std::max(times.told, horizon - (ends_a_lease ? 0s : kLease));
  }
  if (ends_a_lease) {
    times.fence = std::max({times.fence, end, current.times.promised_until});
  }
  return times;
}

Config::Times Proposer::times_of(const Config& current, const wire::Successors& value, const Votes& votes) const {
  const Replica* own = replicas_.at(current);
  const auto may_answer_on = [&](const PeerInfo& holder) {
    const auto run = static_cast<uint64_t>(holder.incarnation);
    const bool has_resigned =
        has_run_voted(holder, votes) || (holder == context_.self && own != nullptr && own->resigned());
    const bool has_stopped =
        context_.store.closed_by() == run || std::ranges::count(votes, run, &wire::Vote::closed_by) > 0;
    return !has_resigned && !has_stopped && !keeps_holding(value, holder.incarnation);
  };
  // A filling holder answers nothing, whatever its lease. Nor does one that served until the epoch before, since a run
  // goes from serving to filling only when it has itself found damage, and stopped answering.
  Config::Times times = times_after(current, votes, std::ranges::any_of(current.peers(Role::serving), may_answer_on));
  for (const PeerInfo& holder : current.peers(Role::serving)) {
    if (may_answer_on(holder)) {
      times.add({holder.incarnation, times.fence});
    }
  }
  std::erase_if(times.drops, [this](const Drop& drop) { return drop.end == 0s || context_.drops.is_named(drop); });
  times.fence = context_.fences.is_told(times.fence) ? 0s : times.fence;
  return times;
}

bool Proposer::is_fenced_long(const Config& current, const wire::Successors& value, const Votes& votes) const {
  return times_of(current, value, votes).fence >
         std::max(current.times.fence, context_.rpc.shared_clock().now() + kLastVotesWithin);
}

bool Proposer::is_unwilling(PeerId peer) const {
  const auto found = unwilling_until_.find(peer);
  return found != unwilling_until_.end() && context_.now() < found->second;
}

bool Proposer::all_consented(const std::vector<PeerInfo>& recruits, const Votes& assents) {
  const Time now = context_.now();
  std::erase_if(unwilling_until_, [&](const auto& entry) { return entry.second <= now; });
  bool all = true;
  for (const PeerInfo& recruit : recruits) {
    if (!has_granted(recruit, assents)) {
      unwilling_until_[recruit.id] = now + kUnwillingFor;
      all = false;
    }
  }
  return all;
}

// One phase of Paxos for each of the ranges, which are those of the proposal.
struct Proposer::Phase {
  std::vector<Config> ranges;
  wire::Proposal proposal;
  Duration timeout;
  std::vector<PeerInfo> known{};
  // They are asked too, and waited for.
  std::vector<PeerInfo> recruits{};
  // Whether a range that has its quorum should wait a moment for more votes.
  std::function<bool(const Config&, const Votes&)> wants_more = [](const Config&, const Votes&) { return false; };

  Votes quorum_of(size_t range, const Votes& votes) const {
    const Config& config = ranges[range];
    Votes in_favour;
    std::vector<Assent> assents;
    for (const wire::Vote& vote : votes) {
      const bool is_for_range = !proposal.has_edit() || (std::cmp_less(range, vote.is_for_range_size()) &&
                                                         vote.is_for_range(static_cast<int>(range)));
      if (!is_for_range || !(vote.granted() || vote.unsaved())) {
        continue;
      }
      in_favour.push_back(vote);
      const PeerInfo voter = from_wire(vote.voter());
      if (!proposal.has_edit() || (vote.granted() && config.place_of(voter.incarnation))) {
        assents.push_back({voter, vote.granted(),
                           std::ranges::count(known, voter.incarnation, &PeerInfo::incarnation) > 0,
                           Incarnation{vote.closed_by()}});
      }
    }
    return config.is_settled_by(assents) ? in_favour : Votes();
  }

  // How much longer to wait for votes. Nothing for as long as the timeout allows.
  std::optional<Duration> time_left(const Votes& votes) const {
    if (votes.back().has_promised() || votes.back().has_newer()) {
      return ranges.size() == 1 ? 0s : kLastVotesWithin;
    }
    bool any_has_quorum = false;
    bool all_are_done = true;
    for (size_t range = 0; range < ranges.size(); ++range) {
      const Votes quorum = quorum_of(range, votes);
      any_has_quorum |= !quorum.empty();
      all_are_done &= !quorum.empty() && !wants_more(ranges[range], quorum);
    }
    if (!any_has_quorum || !std::ranges::all_of(recruits, [&](const PeerInfo& one) { return has_voted(one, votes); })) {
      return std::nullopt;
    }
    return all_are_done ? 0s : kLastVotesWithin;
  }
};

Task<std::vector<Proposer::Votes>> Proposer::run_phase(Phase phase) {
  std::vector<PeerInfo> asked;
  for (const Config& config : phase.ranges) {
    std::ranges::copy(members_of(config), std::back_inserter(asked));
    if (phase.proposal.has_edit()) {
      *phase.proposal.mutable_edit()->add_ranges() = range_epoch(config);
    }
  }
  for (const PeerInfo& recruit : phase.recruits) {
    asked.push_back(recruit);
    phase.proposal.add_recruits(static_cast<uint64_t>(recruit.id));
  }
  const std::vector<transport::Contact> contacts = replicas_.contacts(asked);
  const std::string question = phase.proposal.SerializeAsString();
  Votes votes;
  size_t waiting = contacts.size();
  const Promise<> over(context_.clock());
  Timer last_votes(context_.clock());
  const auto hear = [&](const std::optional<transport::Reply>& reply) {
    std::optional<Duration> left;
    if (wire::Vote vote; reply && vote.ParseFromString(reply->body) && is_credible(vote, context_.rpc.shared_clock())) {
      votes.push_back(std::move(vote));
      left = phase.time_left(votes);
    }
    if (--waiting == 0 || left == 0s) {
      over.set();
    } else if (left && !last_votes.pending()) {
      last_votes.set(context_.now() + *left, [over] { over.set(); });
    }
  };
  std::vector<transport::Rpc::Call> calls;
  calls.reserve(contacts.size());
  for (const transport::Contact& contact : contacts) {
    calls.push_back(context_.rpc.start(contact, method::kPropose, question, {.timeout = phase.timeout}, hear));
  }
  co_await over.future();

  for (const wire::Vote& vote : votes) {
    replicas_.hear(vote.voter(), vote.newer());
    highest_round_ = std::max(highest_round_, vote.promised().round());
  }
  // Then the recruits were not waited for, and their silence is not held against them.
  const bool outbid = !phase.recruits.empty() && std::ranges::any_of(votes, &wire::Vote::has_promised);
  std::vector<Votes> quorums;
  for (size_t range = 0; range < phase.ranges.size(); ++range) {
    const bool is_open = !outbid && replicas_.at(phase.ranges[range]) != nullptr;
    quorums.push_back(is_open ? phase.quorum_of(range, votes) : Votes());
  }
  co_return quorums;
}

wire::Ballot Proposer::next_ballot(const std::vector<Config>& ranges) {
  for (const Config& config : ranges) {
    if (const Replica* replica = replicas_.at(config)) {
      highest_round_ = std::max(highest_round_, replica->promised().round);
    }
  }
  return to_wire(Ballot{++highest_round_, context_.self.incarnation});
}

Task<std::optional<wire::Successors>> Proposer::propose(Config current, std::optional<wire::Successors> value,
                                                        std::vector<PeerInfo> known, Duration patience) {
  if (replicas_.at(current) == nullptr) {
    co_return std::nullopt;
  }
  const std::vector<PeerInfo> recruits = recruits_of(current, value.value_or(wire::Successors()));
  Phase phase{
      .ranges = {current}, .proposal = {}, .timeout = patience, .known = std::move(known), .recruits = recruits};
  *phase.proposal.mutable_current() = to_wire(current);
  *phase.proposal.mutable_ballot() = next_ballot(phase.ranges);
  const Votes promises = (co_await run_phase(phase)).front();
  if (promises.empty()) {
    co_return std::nullopt;
  }
  const wire::Vote& latest =
      *std::ranges::max_element(promises, {}, [](const wire::Vote& vote) { return from_wire(vote.accepted_ballot()); });
  const bool is_own = !latest.has_accepted();
  if (is_own && !(value && all_consented(recruits, promises))) {
    co_return std::nullopt;
  }
  wire::Successors& chosen = *phase.proposal.mutable_value() = is_own ? *value : latest.accepted();
  // A rebuilt range names the runs that were there, which may all have restarted.
  if (is_own && current.range.contains(Lineage::kAnchor) &&
      (current.is_rebuilt() || !is_half_unrestarted(current, promises))) {
    *chosen.mutable_mark() = replicas_.lineage().draw_mark();
  }
  phase.recruits.clear();
  phase.timeout += kLease;
  phase.wants_more = [&](const Config& config, const Votes& votes) { return is_fenced_long(config, chosen, votes); };
  const Votes votes = (co_await run_phase(phase)).front();
  if (votes.empty()) {
    co_return std::nullopt;
  }
  const wire::Times times = to_wire(times_of(current, chosen, votes));
  for (wire::Config& successor : *chosen.mutable_configs()) {
    *successor.mutable_times() = times;
  }

  ++epochs_decided_;
  replicas_.lineage().add(chosen.mark());
  wire::Configs decided;
  *decided.mutable_configs() = chosen.configs();
  std::vector<PeerInfo> concerned = recruits;
  add_concerned(concerned, current);
  replicas_.announce(decided, std::move(concerned));
  co_return chosen;
}

Task<std::vector<std::optional<Config>>> Proposer::propose(std::vector<Config> ranges, wire::Edit edit,
                                                           Duration patience) {
  uint64_t bytes = 0;
  for (const Config& config : ranges) {
    bytes += context_.store.bytes_in(config.range);
  }
  Phase phase{.ranges = ranges, .proposal = {}, .timeout = patience};
  *phase.proposal.mutable_edit() = edit;
  *phase.proposal.mutable_ballot() = next_ballot(ranges);
  phase.wants_more = [&](const Config& config, const Votes& votes) {
    add_stand_ins(edit, votes, bytes);
    return !edited(config, edit);
  };
  const std::vector<Votes> promises = co_await run_phase(phase);

  // From here on the edit must not change, since a ballot has one value.
  std::vector<std::optional<Config>> successors(ranges.size());
  std::map<Range, std::pair<size_t, wire::Successors>> values;
  phase.ranges.clear();
  for (size_t range = 0; range < ranges.size(); ++range) {
    if (const std::optional<Config> next = promises[range].empty() ? std::nullopt : edited(ranges[range], edit)) {
      values[next->range] = {range, as_value(*next)};
      phase.ranges.push_back(ranges[range]);
    }
  }
  if (phase.ranges.empty()) {
    co_return successors;
  }
  *phase.proposal.mutable_edit() = edit;
  phase.proposal.set_is_second_phase(true);
  phase.wants_more = [&](const Config& config, const Votes& votes) {
    return is_fenced_long(config, values.at(config.range).second, votes);
  };
  const std::vector<Votes> votes = co_await run_phase(phase);

  wire::DecidedEdit decided;
  *decided.mutable_edit() = edit;
  Config::Times times;
  std::vector<PeerInfo> concerned;
  for (size_t range = 0; range < phase.ranges.size(); ++range) {
    if (const Config& current = phase.ranges[range]; !votes[range].empty()) {
      const auto& [place, value] = values.at(current.range);
      times.raise_to(times_of(current, value, votes[range]));
      *decided.mutable_edit()->add_ranges() = range_epoch(current);
      add_concerned(concerned, current);
      successors[place] = from_wire(value.configs(0));
      ++epochs_decided_;
    }
  }
  *decided.mutable_times() = to_wire(times);
  replicas_.announce(decided, concerned);
  co_return successors;
}

}  // namespace mosaic::dht
