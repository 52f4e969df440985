#include "dht/juries/teller.h"

#include <algorithm>
#include <set>

#include "dht/routing_methods.h"
#include "dht/timing.h"
#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

// Enough for one request from each team of a mass outage.
constexpr size_t kMostRequests = 4096;
constexpr Duration kFurthestAhead = kLease + 1s;
// A drop changes the epochs of a small network's juries too, which takes about that long.
constexpr std::array<Duration, 2> kPausesBeforeAskingAll = {10ms, 80ms};
constexpr Duration kTimeToTellEach = 3s;
constexpr Duration kPauseInTellingEach = 200ms;

std::vector<Jury> juries_of_untold_panels(const Poll& poll) {
  std::vector<Jury> juries;
  for (size_t panel = 0; panel < kPanels; ++panel) {
    if (!poll.has_any_answered(panel_number(panel))) {
      std::ranges::copy(panel_number(panel), std::back_inserter(juries));
    }
  }
  return juries;
}

}  // namespace

Teller::Teller(Runtime& runtime, transport::Rpc& rpc, const Directory& directory)
    : context_(runtime, rpc, directory), timer_(runtime.clock) {
  rpc.serve(kAskTellerMethod, [this](transport::Request request) { take(std::move(request)); });
}

void Teller::note_told(Duration time) {
  if (context_.rpc.shared_clock().is_credible(time)) {
    told_ = std::max(told_, time);
    context_.rpc.shared_clock().hear(time);
  }
}

void Teller::take(transport::Request request) {
  ByteReader reader(request.body);
  const Duration needed(reader.read<int64_t>());
  const Duration slot_end(reader.read<int64_t>());
  if (needed <= told_ || slot_end < needed || slot_end > context_.rpc.shared_clock().now() + kFurthestAhead ||
      requests_.size() == kMostRequests) {
    request.reply(std::string(bytes_of(int64_t{told_.count()})));
    return;
  }
  requests_.push_back(
      {needed, slot_end, context_.runtime.clock.now() + context_.wait_to_tell(slot_end), std::move(request.reply)});
  tell_what_is_due();
}

void Teller::tell_what_is_due() {
  const Time now = context_.runtime.clock.now();
  Duration latest{};
  Time next = Time::max();
  for (Request& request : requests_) {
    if (std::max(request.due, next_telling_at_) <= now) {
      latest = std::max(latest, request.slot_end);
      request.due = Time::max();
    }
    next = std::min(next, request.due);
  }
  if (latest > 0s) {
    next_telling_at_ = now + kTellingSlot;
    tasks_.spawn(tell(latest));
  }
  if (next != Time::max()) {
    timer_.set(std::max(next, next_telling_at_), [this] { tell_what_is_due(); });
  }
}

Task<> Teller::tell(Duration time) {
  ++tellings_;
  const auto poll = std::make_shared<Poll>(context_, Summons{time},
                                           [](const Poll& so_far) { return juries_of_untold_panels(so_far).empty(); });
  poll->summon(choose_juries());
  for (const Duration pause : kPausesBeforeAskingAll) {
    if (!co_await poll->wait()) {
      co_await Sleep(context_.runtime.clock, pause);
      poll->summon_again(juries_of_untold_panels(*poll), std::nullopt);
    }
  }
  if (co_await poll->wait()) {
    note_told(time);
  }
  reply_through(time);
}

std::vector<Jury> Teller::choose_juries() const {
  constexpr Duration kSlow = 400ms;
  std::vector<Jury> chosen;
  std::set<PeerId> summoned;
  for (size_t panel = 0; panel < kPanels; ++panel) {
    const auto cost_of = [&](Jury jury) {
      const JuryList::Voters voters = context_.list.voters_of(jury);
      return std::pair(std::max(context_.list.time_of(voters), kSlow),
                       std::ranges::count_if(voters.peers, [&](auto voter) { return !summoned.contains(voter.id); }));
    };
    chosen.push_back(std::ranges::min(panel_number(panel), {}, cost_of));
    for (const JuryVoter& voter : context_.list.voters_of(chosen.back()).peers) {
      summoned.insert(voter.id);
    }
  }
  return chosen;
}

void Teller::reply_through(Duration slot_end) {
  std::erase_if(requests_, [&](const Request& request) {
    const bool is_settled = request.needed <= told_ || (request.due == Time::max() && request.slot_end <= slot_end);
    if (is_settled) {
      request.reply(std::string(bytes_of(int64_t{told_.count()})));
    }
    return is_settled;
  });
}

Task<> Teller::tell_each(std::vector<Jury> juries, Duration time) {
  Clock& clock = context_.runtime.clock;
  context_.rpc.shared_clock().hear(time);
  co_await Sleep(clock, context_.wait_to_tell(time));
  const auto poll = std::make_shared<Poll>(context_, Summons{time, kEveryHolder},
                                           [&juries](const Poll& so_far) { return so_far.have_all_answered(juries); });
  poll->summon(juries);
  for (const Time until = clock.now() + kTimeToTellEach; !co_await poll->wait() && clock.now() < until;) {
    co_await Sleep(clock, kPauseInTellingEach);
    poll->summon_again(juries, std::nullopt);
  }
}

}  // namespace mosaic::dht
