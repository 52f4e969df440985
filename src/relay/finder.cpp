#include "relay/finder.h"

#include <fmt/core.h>

#include <algorithm>

#include "relay/listing.h"
#include "relay/relay.pb.h"
#include "runtime/bytes.h"

namespace mosaic::relay {
namespace {

constexpr size_t kRelaysInARace = 3;
constexpr size_t kMostShunned = 8;
// Four searches at once, or eight publishes. With more, all would be late once they fill the quota, and none complete.
constexpr uint64_t kUploadToAdmitFor = uint64_t{128} << 10;
constexpr Duration kRaceTime = 1s;
constexpr int kMostRaceTimes = 4;
// Of the present relay, so that only one that is clearly nearer replaces it.
constexpr Duration kHeadStart = 10ms;
constexpr Duration kRenewalGap = kSeatLife / 3;
constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 30s;
constexpr int kMostDoublings = 10;
constexpr Duration kLongestGapBetweenLooks = 10min;

}  // namespace

Finder::Finder(Client client) : client_(std::move(client)), clock_(client_.runtime.clock) {
  client_.port.set_guide({.must_wait =
                              [this] {
                                if (!is_outdated()) {
                                  return false;
                                }
                                due_.set();
                                return true;
                              },
                          .on_silence =
                              [this](Address relay) {
                                shunned_.push_front(relay);
                                shunned_.resize(std::min(shunned_.size(), kMostShunned));
                                due_.set();
                              }});
  tasks_.spawn(keep_seated());
}

Finder::~Finder() {
  client_.port.set_guide({});
  do_without();
}

Task<> Finder::keep_seated() {
  for (;;) {
    due_ = Promise<>(clock_);
    const Duration pause = co_await review();
    Timer timer(clock_);
    timer.set_loosely(clock_.now() + pause, pause / 10, [this] { due_.set(); });
    co_await due_.future();
  }
}

bool Finder::is_outdated() const {
  const size_t too_few = way_at_review_ == Way::udp ? kFewPeers : 0;
  return client_.way() != way_at_review_ || client_.peers.count() > std::max(too_few, peers_at_review_ * 3 / 2);
}

bool Finder::needs(Address relay) const {
  return client_.way() != Way::udp || (client_.peers.count() > kFewPeers && client_.has_router_towards(relay));
}

Task<Duration> Finder::review() {
  ClientPort& port = client_.port;
  peers_at_review_ = client_.peers.count();
  way_at_review_ = client_.way();
  const std::vector<dht::PeerInfo> relays = draw_unshunned();
  if (relays.empty() || !needs(relays.front().address)) {
    do_without();
    co_return std::exchange(shunned_, {}).empty() ? kLongestPause : kRaceTime;
  }
  const bool are_all = relays.size() < kRelaysInARace;
  std::vector<Seat> wanted;
  if (port.seat()) {
    wanted.push_back(*port.seat());
  } else if (const std::optional<transport::Contact> witness = draw_witness(); witness && (failures_ > 0 || are_all)) {
    wanted.push_back(seat_to_ask_for(*witness));
  }
  // Now and then a nearer one gets its chance.
  if (!port.seat() || failures_ > 0 || clock_.now() >= next_look_) {
    gap_between_looks_ = port.seat() ? std::min(2 * gap_between_looks_, kLongestGapBetweenLooks) : kRenewalGap;
    next_look_ = clock_.now() + gap_between_looks_;
    for (const dht::PeerInfo& relay : relays) {
      if (std::ranges::none_of(wanted, [&](const Seat& seat) { return seat.relay.address == relay.address; })) {
        wanted.push_back(seat_to_ask_for(relay.contact()));
      }
    }
  }
  const Race outcome = co_await race(std::move(wanted));
  if (outcome.won) {
    failures_ = 0;
    take(*outcome.won);
    co_return kRenewalGap;
  }
  // While nobody answers it goes on waiting, or the line's return would find it sending directly.
  const bool has_no_other = (++failures_ > 1 || are_all) && outcome.was_answered && port.is_waiting();
  if (has_no_other && shunned_.size() > 1) {
    shunned_.resize(1);
  } else if (has_no_other) {
    client_.runtime.log.warn("no relay has a seat for this peer, so it calls every peer directly until one has");
    do_without();
    shunned_ = {};
  }
  const Duration pause = kFirstPause * (1 << std::min(failures_, kMostDoublings));
  co_return port.is_waiting() ? 0s : std::min(pause, port.seat() ? kRaceTime : kLongestPause);
}

std::vector<dht::PeerInfo> Finder::draw_unshunned() {
  const auto is_wanted = [this](const dht::PeerRow& row) {
    return std::ranges::count(shunned_, row.info.address) == 0 && (way_at_review_ != Way::ipv6 || row.ipv6_host());
  };
  // The silence may have been this peer's own line's.
  for (;; shunned_.pop_back()) {
    std::vector<dht::PeerInfo> relays = draw_relays(client_.peers, client_.runtime.random, kRelaysInARace, is_wanted);
    if (!relays.empty() || shunned_.size() <= 1) {
      return relays;
    }
  }
}

// The directory may be of no use any more, and only the invite's peers lead back.
std::optional<transport::Contact> Finder::draw_witness() const {
  if (const std::vector<Address>& contacts = client_.contacts; failures_ % 3 == 2 && !contacts.empty()) {
    return transport::Contact{contacts[client_.runtime.random.below(contacts.size())]};
  }
  const std::vector<dht::PeerInfo> listed = client_.peers.sample(1);
  return listed.empty() ? std::nullopt : std::optional(listed.front().contact());
}

Finder::Seat Finder::seat_to_ask_for(transport::Contact relay) const {
  const std::array drawn{client_.runtime.random(), client_.runtime.random()};
  return {.relay = relay, .key = std::bit_cast<HopKey>(drawn)};
}

Task<Finder::Race> Finder::race(std::vector<Seat> wanted) {
  std::vector<Address> asked(wanted.size());
  std::ranges::transform(wanted, asked.begin(), [](const Seat& seat) { return seat.relay.address; });
  client_.port.exempt(std::move(asked));
  Race outcome;
  const Promise<> over(clock_);
  size_t running = wanted.size();
  std::vector<transport::Rpc::Call> calls;
  const transport::CallOptions options{.timeout = kRaceTime * std::min(1 + failures_, kMostRaceTimes),
                                       .tell_busy = true};
  for (Seat& seat : wanted) {
    wire::SeatRequest request;
    request.set_key(std::string(bytes_of(seat.key)));
    request.set_sent(client_.port.relayed_datagrams());
    const auto on_reply = [&](std::optional<transport::Reply> reply) {
      outcome.was_answered |= reply.has_value();
      if (wire::SeatReply given; reply && !outcome.won && given.ParseFromString(reply->body) && given.seat() != 0) {
        seat.number = given.seat();
        seat.round_trip = std::max(reply->round_trip, 0us);
        outcome.won = seat;
      }
      if (--running == 0 || outcome.won) {
        over.set();
      }
    };
    calls.push_back(client_.rpc.start(seat.relay, kAskForSeat, request.SerializeAsString(), options, on_reply));
    if (client_.port.seat() && calls.size() == 1 && wanted.size() > 1) {
      co_await Sleep(clock_, kHeadStart);
    }
  }
  co_await over.future();
  client_.port.exempt({});
  co_return outcome;
}

void Finder::take(const Seat& seat) {
  if (!client_.port.seat() || client_.port.seat()->key != seat.key) {
    client_.runtime.log.info(fmt::format("this peer asks through the relay at {}", seat.relay.address.text()));
  }
  client_.admission.limit_relayed(kUploadToAdmitFor);
  client_.port.use(seat);
}

void Finder::do_without() {
  client_.admission.limit_relayed(0);
  client_.port.send_directly();
}

}  // namespace mosaic::relay
