#include "dht/replication/inquests.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "dht/common_wire.h"
#include "dht/wire_time.h"
#include "transport/frame.h"

namespace mosaic::dht {
namespace {

// These two are beyond two round trips. Most suspects echo within the first, and then nobody else is asked.
constexpr Duration kHeadStart = 50ms;
constexpr Duration kPatienceWithSilence = 250ms;
constexpr Duration kUntimedRoundTrip = 100ms;
// An overload makes some machines several times later than others.
constexpr int kTimesTheReferees = 6;
constexpr Duration kTurn = 200ms;
constexpr Duration kPause = 500ms;
constexpr Duration kPauseWhileAllAreLate = 2s;

// What the referees have said so far.
struct Opinions {
  size_t reached = 0;
  size_t failed = 0;
  std::set<Incarnation> missing;
  // The round trip to each, which for the missing is a guess.
  std::map<Incarnation, Duration> paths;
  // Beyond their patience, until enough had failed.
  std::optional<Duration> quorum_took;

  // Referees that do not answer themselves show trouble that is not the suspect's.
  bool find_late() const { return failed >= reached + missing.size() || (failed > 1 && failed > missing.size()); }
};

void fill_datagram(auto& message) {
  // For the padding's tag and length.
  constexpr size_t kFraming = 3;
  message.mutable_padding()->resize(transport::kFragmentBytes - message.ByteSizeLong() - kFraming);
}

}  // namespace

std::vector<PeerInfo> referees_for(const Config& config, const PeerInfo& judge, const PeerInfo& suspect) {
  const auto those = [&](auto is_fit) {
    std::vector<PeerInfo> found;
    for (const Member& member : config.members) {
      if (!member.suspended && member.peer.id != judge.id && member.peer.id != suspect.id && is_fit(member.peer)) {
        found.push_back(member.peer);
      }
    }
    return found;
  };
  std::vector<PeerInfo> elsewhere =
      those([&](const PeerInfo& peer) { return peer.machine != judge.machine && peer.machine != suspect.machine; });
  if (!elsewhere.empty()) {
    return elsewhere;
  }
  // Nothing tells the two ends of a bad line apart, so the machine with most votes prevails.
  const size_t own_votes = std::ranges::count_if(
      config.members, [&](const Member& member) { return member.votes && member.peer.machine == judge.machine; });
  const uint32_t trusted = own_votes >= config.majority() ? judge.machine : suspect.machine;
  return those([&](const PeerInfo& peer) { return peer.machine == trusted; });
}

Inquests::Inquests(Context& context, const Replicas& replicas, std::function<void()> on_verdict)
    : context_(context), replicas_(replicas), on_verdict_(std::move(on_verdict)) {
  context_.rpc.answer<wire::Probe>(method::kProbe, tasks_, [this](transport::Contact /*from*/, wire::Probe probe) {
    return answer(std::move(probe));
  });
}

const Config* Inquests::range_shared_with(Incarnation run) const {
  for (const Replica& replica : replicas_.all() | std::views::values) {
    const std::optional<size_t> place = replica.config().place_of(run);
    if (replica.holds() && !replica.outdated() && place && place != replica.place() &&
        replica.config().members[*place].holds()) {
      return &replica.config();
    }
  }
  return nullptr;
}

void Inquests::open_in_turn(Incarnation suspect) {
  // A small network also tells its operator of a slow peer that holds up no write.
  const bool matters = !context_.neighbours.is_idle(context_.now()) || !context_.has_teams();
  const Config* config = matters ? range_shared_with(suspect) : nullptr;
  if (config != nullptr) {
    const size_t own = *config->place_of(context_.self.incarnation);
    tasks_.spawn(open_after(suspect, static_cast<int64_t>(own - (config->place_of(suspect) < own ? 1 : 0)) * kTurn));
  }
}

Task<> Inquests::open_after(Incarnation suspect, Duration wait) {
  co_await Sleep(context_.clock(), wait);
  if (context_.now() > context_.neighbours[suspect].refereed_at + kHeartbeatInterval) {
    open(suspect, true);
  }
}

void Inquests::open(Incarnation suspect, bool is_silent) {
  const Time due = std::max(context_.neighbours[suspect].next_inquest, all_were_late_at_ + kPauseWhileAllAreLate);
  const bool is_due = context_.now() >= due && !context_.neighbours.has_queues();
  const Config* config = is_due ? range_shared_with(suspect) : nullptr;
  if (config == nullptr || !context_.account.spend(ControlAccount::Need::epoch)) {
    return;
  }
  context_.neighbours.edit(suspect, context_.now()).next_inquest = Time::max();
  tasks_.spawn(hold(*config, config->members[*config->place_of(suspect)].peer, is_silent));
}

Task<> Inquests::hold(Config config, PeerInfo suspect, bool is_silent) {
  const Finding finding = co_await examine(std::move(config), suspect, is_silent);
  Neighbour& examined = context_.neighbours.edit(suspect.incarnation, context_.now());
  // Held back by an upload limit much like its own, this peer would do no better in the suspect's place.
  const uint64_t upload_limit = context_.rpc.upload_limit();
  const bool is_excused =
      (upload_limit != 0 && upload_limit < 2 * examined.said.held_to()) || context_.neighbours.has_queues();
  examined.next_inquest = context_.now() + (finding == Finding::broken_path ? kLongestReply : kPause);
  if (finding == Finding::all_are_late) {
    all_were_late_at_ = context_.now();
  }
  // Just after that, the referees may have been quick by chance, and it takes a second verdict.
  if (finding == Finding::late && std::exchange(all_were_late_at_, Time::min()) < context_.now() - kLongestReply &&
      !is_excused) {
    examined.found_late_at = context_.now();
    examined.next_inquest += kVerdictLife / 2;
    on_verdict_();
  }
}

transport::Rpc::Call Inquests::probe(const PeerInfo& peer, wire::Probe question, OnEcho on_echo) {
  fill_datagram(question);
  auto on_reply = [run = peer.incarnation, on_echo = std::move(on_echo)](const std::optional<transport::Reply>& reply) {
    if (wire::Echo echo; reply && reply->from == run && echo.ParseFromString(reply->body)) {
      on_echo(echo.reached(), reply->round_trip);
    }
  };
  // A lossy line should fail.
  return context_.rpc.start(peer.contact(), method::kProbe, question.SerializeAsString(),
                            {.timeout = kLongestReply, .resend = false}, std::move(on_reply));
}

Task<Inquests::Finding> Inquests::examine(Config config, PeerInfo suspect, bool is_silent) {
  const Time began = context_.now();
  const Duration round_trips = 2 * context_.rpc.round_trip(suspect.address).value_or(kUntimedRoundTrip);
  const Duration patience = is_silent ? std::min(kPatienceWithSilence + round_trips, kLateAfter) : kLateAfter;
  std::vector<PeerInfo> referees = referees_for(config, context_.self, suspect);
  std::erase_if(referees, [this](const PeerInfo& peer) { return context_.directory.is_gone(peer.id); });

  Promise<> news(context_.clock());
  Timer alarm(context_.clock());
  const auto until = [&](Time time) {
    news = Promise<>(context_.clock());
    alarm.set(time, [&news] { news.set(); });
    return news.future();
  };
  std::optional<Duration> echo_took;
  std::vector<transport::Rpc::Call> calls;
  calls.push_back(probe(suspect, {}, [&](bool /*reached*/, Duration /*round_trip*/) {
    echo_took = context_.now() - began;
    news.set();
  }));
  co_await until(began + std::min(kHeadStart + round_trips, patience));
  if (echo_took || referees.empty() || !context_.account.spend(ControlAccount::Need::epoch, 2 * referees.size())) {
    co_return Finding::nothing;
  }

  const Time judged_at = context_.now() + patience;
  Opinions opinions;
  const auto count = [&](Incarnation referee, bool reached, Duration round_trip) {
    ++(reached ? opinions.reached : opinions.failed);
    opinions.missing.erase(referee);
    opinions.paths[referee] = round_trip;
    if (!opinions.quorum_took && opinions.find_late()) {
      opinions.quorum_took = context_.now() - judged_at;
      // The write would next wait for those.
      std::ranges::for_each(opinions.missing, [this](Incarnation other) { open(other, true); });
    }
    news.set();
  };
  wire::Probe question;
  *question.mutable_suspect() = to_wire(suspect);
  question.set_patience_ms(to_wire_ms(patience));
  const auto last_path = [&](const PeerInfo& peer) {
    return context_.neighbours[peer.incarnation].recent_round_trip(began);
  };
  for (const PeerInfo& referee : referees) {
    // Beside a deep queue, silence may be another.
    opinions.paths[referee.incarnation] = last_path(last_path(suspect) > kMissedBeat ? suspect : referee);
    opinions.missing.insert(referee.incarnation);
    calls.push_back(probe(referee, question, std::bind_front(count, referee.incarnation)));
  }

  while (true) {
    // Among teams, a queue at any other member may be an overload, which suspensions would add to.
    const Duration slowest = context_.neighbours.scaled(std::ranges::max(opinions.paths | std::views::values));
    const Duration took = opinions.quorum_took.value_or(0s);
    const Duration allowed =
        std::max(judged_at - began + (kTimesTheReferees / 2 * took), kTimesTheReferees * std::max(took, slowest));
    const Duration for_the_missing = opinions.quorum_took ? context_.neighbours.scaled(kLateAfter) : kLateAfter;
    const Time over_at =
        std::max(began + std::min(allowed, kLease), judged_at + (opinions.missing.empty() ? 0s : for_the_missing));
    if (echo_took && *echo_took <= allowed) {
      co_return Finding::nothing;
    }
    if (context_.now() >= over_at && opinions.quorum_took) {
      co_return allowed < kLease ? Finding::late : Finding::nothing;
    }
    if (context_.now() >= over_at) {
      const Finding unless_reached =
          2 * opinions.missing.size() > referees.size() ? Finding::all_are_late : Finding::nothing;
      co_return opinions.reached == referees.size() ? Finding::broken_path : unless_reached;
    }
    co_await until(over_at);
  }
}

Task<wire::Echo> Inquests::answer(wire::Probe question) {
  wire::Echo echo;
  if (question.has_suspect()) {
    context_.neighbours.edit(from_wire(question.suspect()).incarnation, context_.now()).refereed_at = context_.now();
    const Promise<bool> reached(context_.clock());
    const transport::Rpc::Call call = probe(
        from_wire(question.suspect()), {}, [reached](bool /*reached*/, Duration /*round_trip*/) { reached.set(true); });
    Timer timer(context_.clock());
    timer.set(context_.now() + std::min<Duration>(question.patience_ms() * 1ms, kLateAfter),
              [reached] { reached.set(false); });
    echo.set_reached(co_await reached.future());
  }
  // A referee syncs last, so that a stall of all the disks is not blamed on the suspect's.
  if (!echo.reached() && !question.padding().empty()) {
    context_.touch_store();
    co_await context_.store.sync();
  }
  if (!question.padding().empty()) {
    fill_datagram(echo);
  }
  co_return echo;
}

}  // namespace mosaic::dht
