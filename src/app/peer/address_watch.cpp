#include "app/peer/address_watch.h"

#include <algorithm>
#include <random>

#include "app/peer/addresses.h"
#include "app/peer/probes.h"
#include "dht/consensus/lineage.h"
#include "dht/directory/address_book.h"
#include "dht/gossip/gossip.h"
#include "runtime/real/udp_socket.h"

namespace mosaic::app {

namespace {

constexpr transport::Method kLocate{77, transport::Priority::control};

// A holder gets several heartbeats in this time.
constexpr Duration kSilence = 2s;
// Calls to several peers have failed in this time.
constexpr Duration kUnanswered = 8s;
constexpr Duration kLongestPause = 30s;
constexpr Duration kPingTime = 1s;
constexpr Duration kLocateTime = 2 * kPingTime;
constexpr size_t kHelpers = 4;

uint64_t datagrams(const std::array<transport::Traffic, transport::kPriorities>& classes) {
  uint64_t count = 0;
  for (const transport::Traffic& traffic : classes) {
    count += traffic.datagrams;
  }
  return count;
}

Task<wire::Location> find_caller(transport::Rpc* rpc, transport::Contact caller, wire::LocateQuestion question) {
  const Address guess{caller.address.host, static_cast<uint16_t>(question.port())};
  const std::optional<transport::Reply> reply = co_await rpc->call({guess}, kPing, {}, {.timeout = kPingTime});
  wire::Location location;
  if (reply && reply->from == transport::Incarnation{question.incarnation()}) {
    location.set_host(guess.host);
  }
  co_return location;
}

// While the line is down, a neighbour at home still reaches the peer, but the rest of the network never would there.
bool reaches_as_far(Address found, Address old) { return !is_loopback(found) && (!is_local(found) || is_local(old)); }

}  // namespace

AddressWatch::AddressWatch(Runtime& runtime, boost::asio::io_context& io, search::Node& node,
                           const search::NodeOptions& options, Address listen, std::function<void(Place)> on_move)
    : runtime_(runtime), io_(io), node_(node), options_(options), listen_(listen), on_move_(std::move(on_move)) {
  node.rpc().answer<wire::LocateQuestion>(kLocate, tasks_, std::bind_front(find_caller, &node.rpc()));
  if (!options.dht.client_only && !is_loopback(options.address)) {
    tasks_.spawn(watch());
  }
}

Task<> AddressWatch::watch() {
  for (Duration pause = kSilence;;) {
    const transport::Counters& counters = node_.rpc().counters();
    const uint64_t sent = datagrams(counters.sent);
    const uint64_t received = datagrams(counters.received);
    co_await Sleep(runtime_.clock, runtime_.random.jitter(pause), kSlackOfChores);
    // A spare may well neither send nor receive for this long.
    const bool hears_nothing = datagrams(counters.received) == received && datagrams(counters.sent) != sent;
    // At another peer's former address it gets that one's mail, but still no replies.
    if (!hears_nothing && node_.dht().gossip().unanswered_for() < kUnanswered) {
      pause = kSilence;
    } else if (const std::optional<Place> found = co_await locate(choose_helpers())) {
      on_move_(*found);
      co_return;
    } else {
      pause = std::min(2 * pause, kLongestPause);
    }
  }
}

// None for a peer that has never been reached: it has not moved, and a founding's contacts are spared the questions.
std::vector<Address> AddressWatch::choose_helpers() {
  std::vector<Address> helpers = dht::AddressBook::saved_addresses(runtime_.disk);
  std::erase(helpers, options_.address);
  std::shuffle(helpers.begin(), helpers.end(), std::mt19937_64(runtime_.random()));
  helpers.resize(std::min(helpers.size(), kHelpers));
  return helpers;
}

Task<std::optional<Place>> AddressWatch::locate(std::vector<Address> helpers) {
  if (helpers.empty()) {
    co_return std::nullopt;
  }
  std::optional<real::UdpSocket> socket;
  try {
    socket.emplace(runtime_.clock, io_, Address{kAnyHost, 0});
  } catch (const std::runtime_error&) {
    co_return std::nullopt;
  }
  Runtime aside{runtime_.clock,   runtime_.random,      *socket,     runtime_.disk,
                runtime_.workers, runtime_.spare_cores, runtime_.log};
  transport::Rpc client(aside, options_.secret, socket->address());
  client.check_lineage(&node_.dht().lineage());
  wire::LocateQuestion question;
  question.set_port(options_.address.port);
  question.set_incarnation(static_cast<uint64_t>(node_.rpc().self().incarnation));
  for (const Address helper : helpers) {
    const std::optional<wire::Location> location =
        co_await client.ask<wire::Location>({helper}, kLocate, question, kLocateTime);
    if (!location) {
      continue;
    }
    // The line works, but the machine itself has another address now. The next run finds out which.
    if (!is_this_machine(listen_)) {
      co_return Place{{kAnyHost, listen_.port}, options_.address};
    }
    const Address found{location->host(), options_.address.port};
    if (found.host == kAnyHost || found == options_.address || !reaches_as_far(found, options_.address)) {
      continue;
    }
    // The silence may have been a passing fault, on a machine that sends from another address than it is known by.
    if (!co_await node_.rpc().call({helper}, kPing, {}, {.timeout = kPingTime})) {
      co_return Place{listen_, found};
    }
  }
  co_return std::nullopt;
}

}  // namespace mosaic::app
