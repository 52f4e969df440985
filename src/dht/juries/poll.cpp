#include "dht/juries/poll.h"

#include <algorithm>

#include "dht/config.h"
#include "dht/routing_methods.h"
#include "dht/timing.h"

namespace mosaic::dht {
namespace {

constexpr size_t kSpareVoters = 2;
constexpr Duration kLeastPatience = 10ms;
constexpr Duration kMostPatience = 500ms;
constexpr int kQueuesInPatience = 4;
constexpr Duration kCallTimeout = 2s;

}  // namespace

Duration PollContext::wait_to_tell(Duration time) const {
  const transport::SharedClock& shared = rpc.shared_clock();
  const Duration until_it_comes = std::max(time - shared.now(), Duration::zero());
  // A small network follows a leap at once, and can afford to recheck the leases that it has not renewed yet.
  const Duration most_for_a_leap = directory.peer_count() < kLeastPeersForTeams ? 0s : kLease;
  return std::clamp(-shared.age_of(time), until_it_comes, until_it_comes + most_for_a_leap);
}

Poll::Poll(PollContext& context, Summons matter, std::function<bool(const Poll&)> has_enough)
    : context_(context), matter_(std::move(matter)), has_enough_(std::move(has_enough)) {}

bool Poll::has_answered(Jury jury) const {
  const auto count = counts_.find(jury);
  return count != counts_.end() && count->second.has_answered;
}

bool Poll::has_any_answered(std::span<const Jury> juries) const {
  return std::ranges::any_of(juries, std::bind_front(&Poll::has_answered, this));
}

bool Poll::have_all_answered(std::span<const Jury> juries) const {
  return std::ranges::all_of(juries, std::bind_front(&Poll::has_answered, this));
}

void Poll::summon(std::span<const Jury> juries) { send(juries, false, std::nullopt); }

void Poll::summon_again(std::span<const Jury> juries, std::optional<Odds> odds) {
  for (const Jury jury : juries) {
    Count& count = counts_[jury];
    if (!count.asked.empty() && count.votes.empty()) {
      context_.list.forget(jury);
    }
    // Those that answered for an earlier epoch may have learned of the newest since.
    const Epoch newest = count.votes.empty() ? 0 : std::ranges::max(count.votes, {}, &Vote::epoch).epoch;
    count.asked.clear();
    for (const Vote& vote : count.votes) {
      count.asked.insert(count.asked.end(), vote.epoch == newest ? 1 : 0, vote.juror);
    }
  }
  send(juries, true, odds);
}

void Poll::send(std::span<const Jury> juries, bool to_all_voters, std::optional<Odds> odds) {
  std::map<Incarnation, std::pair<JuryVoter, Summons>> messages;
  Duration longest{};
  for (const Jury jury : juries) {
    Count& count = counts_[jury];
    if (count.has_answered) {
      continue;
    }
    const JuryList::Voters voters = context_.list.voters_of(jury);
    for (size_t place = 0; const JuryVoter& voter : voters.peers) {
      const bool is_needed = to_all_voters || place < voters.majority;
      const bool is_spare = place++ < voters.majority + kSpareVoters && context_.list.lag_of(voter) < kLagOfAQueue;
      if ((is_needed || is_spare) && std::ranges::count(count.asked, voter.contact.incarnation) == 0) {
        count.asked.push_back(voter.contact.incarnation);
        messages.try_emplace(voter.contact.incarnation, voter, matter_)
            .first->second.second.items.push_back({jury, voters.digest});
      }
    }
    longest = std::max(longest, std::min(context_.list.time_of(voters), kMostPatience));
  }
  const Duration patience = kLeastPatience + (longest * 3 / 2) + (kQueuesInPatience * context_.rpc.congestion());
  late_at_ = std::max(late_at_, context_.runtime.clock.now() + patience);
  const SendTogether together(context_.runtime.network);
  for (auto& [run, message] : messages) {
    if (!odds || context_.rpc.retries().spend(*odds)) {
      paid_ += odds ? 1 : 0;
      std::ranges::sort(message.second.items, {}, &Summons::Item::jury);
      call(message.first, std::move(message.second));
    }
  }
}

void Poll::call(const JuryVoter& voter, Summons summons) {
  ++unanswered_;
  context_.list.note_asked(voter.id);
  std::string body = summons.bytes();
  const auto call = context_.calls.emplace(context_.calls.end());
  auto on_reply = [&context = context_, weak = weak_from_this(), call, peer = voter.id, summons = std::move(summons),
                   sent = context_.runtime.clock.now()](const std::optional<transport::Reply>& reply) {
    if (reply) {
      context.list.note_answer(peer, context.runtime.clock.now() - sent - context.runtime.network.waited());
    }
    if (const std::shared_ptr<Poll> poll = weak.lock()) {
      poll->take_reply(summons, reply ? reply->from : Incarnation::unknown, reply ? reply->body : "");
    }
    context.calls.erase(call);
  };
  // Behind a deep queue, a poll that gave up on its replies would be repeated for ever, and keep that queue full.
  const Duration timeout = kCallTimeout + (kQueuesInPatience * context_.rpc.congestion());
  *call = context_.rpc.start(voter.contact, matter_.to_tell > 0s ? kTellMethod : kHearMethod, std::move(body),
                             {.timeout = timeout, .resend = false}, std::move(on_reply));
}

void Poll::take_reply(const Summons& summons, Incarnation from, std::string_view body) {
  --unanswered_;
  const Testimony testimony = Testimony::parse(body).value_or(Testimony{});
  std::vector<Jury> with_new_voters;
  bool has_progressed = false;
  auto asked = summons.items.begin();
  for (const Testimony::Item& item : testimony.items) {
    for (size_t left = item.juries; left > 0 && asked != summons.items.end(); --left) {
      const Jury jury = asked++->jury;
      if (!item.voters.empty() && context_.list.learn(jury, item.epoch, item.voters)) {
        with_new_voters.push_back(jury);
      }
      const bool had_answered = has_answered(jury);
      if (testimony.latest < bar_) {
        count(jury, from, item);
      }
      has_progressed |= has_answered(jury) != had_answered;
    }
  }
  latest_ = std::max(latest_, testimony.latest);
  const bool is_enough = has_progressed && has_enough_(*this);
  if (!is_enough && !with_new_voters.empty()) {
    send(with_new_voters, false, std::nullopt);
  }
  if (woken_ && (is_enough || unanswered_ == 0)) {
    woken_->set();
  }
}

void Poll::count(Jury jury, Incarnation from, const Testimony::Item& item) {
  Count& count = counts_[jury];
  if (!item.counts || item.epoch < context_.list.least_epoch(jury)) {
    return;
  }
  const auto is_alike = [&](const Vote& vote) { return vote.epoch == item.epoch && vote.rebuild == item.rebuild; };
  if (std::ranges::none_of(count.votes, [&](const Vote& vote) { return vote.juror == from && is_alike(vote); })) {
    count.votes.push_back({from, item.epoch, item.rebuild});
    count.has_answered |= std::ranges::count_if(count.votes, is_alike) > item.voter_count / 2;
  }
}

Task<bool> Poll::wait() {
  Clock& clock = context_.runtime.clock;
  while (!has_enough_(*this) && unanswered_ > 0 && clock.now() < late_at_) {
    const Promise<> woken = woken_.emplace(clock);
    Timer late(clock);
    // If this peer was itself held up, the replies are waiting in its socket. The second timer lets them in first.
    late.set(late_at_, [&] { late.set(clock.now(), [woken] { woken.set(); }); });
    co_await woken.future();
  }
  co_return has_enough_(*this);
}

}  // namespace mosaic::dht
