#include "dht/directory/directory.h"

#include <algorithm>
#include <utility>

#include "dht/config.h"
#include "dht/era.h"
#include "dht/routing.pb.h"
#include "dht/routing_methods.h"
#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr Duration kGapBetweenSearches = 250ms;
// More would use up the long shots that the failed requests need themselves.
constexpr size_t kMaxSearches = 4;
// Keys with no route at all share a search if they are this close.
constexpr uint8_t kUnroutedDepth = 4;
// A change that has not passed by then, or by twice that for some ranges, is spread after all. The silent are replaced
// sooner, even in a mass outage.
constexpr Duration kPassesWithin = 2min;
// Readers know only the gossiped holders, and need one to ask and one to hedge with.
constexpr int kLeastThatServe = 2;
// Without a recovery, only a folder of another lineage has records to bring. Searches have lacked those all along.
constexpr Duration kHandInOfAStranger = 5min;
constexpr Duration kHandInAfterRecovery = 1h;
// A liar may have taken many steps. A recovery takes more.
constexpr Epoch kMostOutbid = kOrdinaryStep * kOrdinaryStep;

std::vector<PeerId> ids_of(const std::vector<PeerInfo>& peers) {
  std::vector<PeerId> ids(peers.size());
  std::ranges::transform(peers, ids.begin(), &PeerInfo::id);
  return ids;
}

// A newcomer that only stands in until the others are back is no news either. One that is filling is about to change
// the route again, and until then readers pass over the holders that are out.
bool is_likely_to_pass(std::span<const PeerId> gossiped, std::span<const PeerId> serving,
                       std::span<const PeerId> expected_back, const Directory& directory) {
  const auto among = [](std::span<const PeerId> some) {
    return [some](PeerId id) { return std::ranges::count(some, id) > 0; };
  };
  const bool awaits_newcomer = !std::ranges::all_of(expected_back, among(gossiped));
  const auto still_serving = std::ranges::count_if(gossiped, among(serving));
  const auto away = std::ranges::count_if(gossiped, [&](PeerId id) {
    return among(expected_back)(id) || (awaits_newcomer && !among(serving)(id) && directory.is_out(id));
  });
  return still_serving >= kLeastThatServe && still_serving + away == std::ssize(gossiped) &&
         (!expected_back.empty() || serving.size() == gossiped.size());
}

}  // namespace

Directory::Directory(Runtime& runtime, transport::Rpc& rpc, Gossip& gossip, const PeerInfo& self,
                     std::vector<Address> contacts, bool client_only, Level level)
    : clock_(runtime.clock),
      rpc_(rpc),
      gossip_(gossip),
      peers_(runtime, gossip, self, level, client_only, [this] { addresses_.save_soon(); }),
      routes_(gossip),
      addresses_(runtime, peers_, std::move(contacts)),
      false_words_(runtime) {
  rpc.serve(kFindRouteMethod, [this](const transport::Request& request) {
    request.reply(describe_route(ByteReader(request.body).read<Key>()));
  });
  rpc.set_machines([this](Address address) {
    const std::optional<PeerInfo> peer = peers_.at_address(address);
    return peer ? std::optional(peer->machine) : std::nullopt;
  });
  gossip.start(addresses_);
}

void Directory::learn(const Route& route) {
  if (routes_.learn(route.range, route.epoch, ids_of(route.holders))) {
    for (const PeerInfo& holder : route.holders) {
      peers_.mention(holder);
    }
  }
}

bool Directory::is_large() const { return peer_count() >= kLeastPeersForTeams; }

void Directory::publish(const Route& route, std::span<const PeerId> expected_back) {
  if (route.holders.empty()) {
    return;
  }
  const RouteRow* row = routes_.find(route.range.first);
  if (row == nullptr || row->range() != route.range || era_of(row->epoch) < era_of(route.epoch) ||
      routes_.any_inside(route.range, [](const RouteRow& /*false split*/) { return true; })) {
    learn(route);
    return;
  }
  const std::vector<PeerId> serving = ids_of(route.holders);
  bool is_news = !std::ranges::equal(routes_.holders(*row), serving);
  if (is_large()) {
    const Duration lasted = clock_.now() - live_routes_.hear(*row, route.epoch, serving).agreed_at;
    const Duration patience = kPassesWithin + Duration(hash64(bytes_of(route.range.first)) % kPassesWithin.count());
    is_news &= lasted >= patience || !is_likely_to_pass(routes_.holders(*row), serving, expected_back, *this);
  }
  if (is_news) {
    learn(route);
  }
}

bool Directory::can_outbid(const Route& route) const {
  const auto is_in_the_way = [&](const RouteRow& row) {
    return row.epoch >= route.epoch && row.epoch - route.epoch < kMostOutbid &&
           (row.epoch > route.epoch || row.range() != route.range ||
            !std::ranges::equal(routes_.holders(row), route.holders, {}, {}, &PeerInfo::id));
  };
  const RouteRow* row = routes_.find(route.range.first);
  return (row != nullptr && is_in_the_way(*row)) || routes_.any_inside(route.range, is_in_the_way) ||
         routes_.is_revoked({route.range, route.epoch});
}

std::vector<RouteName> Directory::far_above(Range range, Epoch epoch) const {
  std::vector<RouteName> names;
  const auto note = [&](const RouteRow& row) {
    if (row.epoch > epoch && row.epoch - epoch >= kMostOutbid) {
      names.push_back({row.range(), row.epoch});
    }
    return false;
  };
  if (const RouteRow* row = routes_.find(range.first); row != nullptr && row->depth <= range.depth) {
    note(*row);
  }
  routes_.any_inside(range, note);
  return names;
}

void Directory::revoke(RouteName name) {
  // Peers that had the order first have already passed on the true routes.
  if (routes_.revoke(name)) {
    gossip_.compare_soon(TopicId::routes);
  }
}

std::optional<Route> Directory::route(Key key) const {
  const RouteRow* row = routes_.find(key);
  if (row == nullptr) {
    return std::nullopt;
  }
  const LiveRoutes::Entry* live = live_routes_.find(*row);
  Route route{row->range(), live != nullptr ? live->epoch : row->epoch, {}};
  route.holders.reserve(row->holder_count);
  std::vector<PeerInfo> out;
  for (const PeerId id : live != nullptr ? live->holders : routes_.holders(*row)) {
    if (const PeerRow* holder = peers_.find(id)) {
      // The next in line has then most likely become the first holder. If not, it redirects.
      (live == nullptr && is_large() && holder->is_out() ? out : route.holders).push_back(holder->info);
    }
  }
  route.holders.insert(route.holders.end(), out.begin(), out.end());
  return route;
}

Task<> Directory::refresh(Key key, Time deadline) {
  refresh_in_background(key);
  co_await Sleep(clock_, std::min(kGapBetweenSearches, deadline - clock_.now()));
}

// The known holders have been asked already, by the very requests that failed.
void Directory::refresh_in_background(Key key) {
  std::erase_if(searched_,
                [now = clock_.now()](const auto& entry) { return now >= entry.second + kGapBetweenSearches; });
  const RouteRow* row = routes_.find(key);
  if (searched_.size() >= kMaxSearches ||
      !searched_.emplace(row != nullptr ? row->range() : Range::around(key, kUnroutedDepth), clock_.now()).second) {
    return;
  }
  for (const auto& peers : {random_peers(2), peers_near(key, 1)}) {
    for (const PeerInfo& peer : peers) {
      if (peer.id != self().id && rpc_.retries().spend(transport::RetryAccount::Odds::poor)) {
        questions_.spawn(ask_for_route(peer, key));
      }
    }
  }
}

Task<> Directory::ask_for_route(PeerInfo peer, Key key) {
  const std::string before = describe_route(key);
  if (const auto reply =
          co_await rpc_.call(peer.contact(), kFindRouteMethod, std::string(bytes_of(key)), {.resend = false})) {
    absorb(reply->body);
    rpc_.retries().earn(describe_route(key) != before ? 1 : 0);
  }
}

std::string Directory::describe_route(Key key) const {
  wire::RouteDescription description;
  if (const RouteRow* row = routes_.find(key)) {
    description.set_route(routes_.fact(*row));
    for (const PeerId id : routes_.holders(*row)) {
      if (const PeerRow* holder = peers_.find(id)) {
        description.add_peers(holder->fact());
      }
    }
    if (const LiveRoutes::Entry* live = live_routes_.find(*row)) {
      description.set_live_key(static_cast<uint64_t>(key));
      description.set_live_epoch(live->epoch);
      for (const PeerId id : live->holders) {
        description.add_live_holders(static_cast<uint64_t>(id));
      }
    }
  }
  return description.SerializeAsString();
}

void Directory::absorb(std::string_view description) {
  if (wire::RouteDescription parsed; parsed.ParseFromArray(description.data(), static_cast<int>(description.size()))) {
    for (const std::string& peer : parsed.peers()) {
      gossip_.hear(TopicId::peers, peer);
    }
    gossip_.hear(TopicId::routes, parsed.route());
    if (const RouteRow* row = parsed.live_holders().empty() ? nullptr : routes_.find(Key{parsed.live_key()})) {
      std::vector<PeerId> holders;
      std::ranges::transform(parsed.live_holders(), std::back_inserter(holders),
                             [](uint64_t id) { return PeerId{id}; });
      live_routes_.hear(*row, parsed.live_epoch(), std::move(holders));
    }
  }
}

std::optional<PeerInfo> Directory::peer(PeerId id) const {
  const PeerRow* row = peers_.find(id);
  return row != nullptr ? std::optional(row->info) : std::nullopt;
}

bool Directory::awaits_records() const {
  return peers_.has_new_debtor(routes_.knows_later_era() ? kHandInAfterRecovery : kHandInOfAStranger);
}

bool Directory::knows_only(Address address) const {
  return addresses_.has_only(address) && peers_.rows().ascend({}, [&](const PeerRow& row) {
    return row.info.id == self().id || row.info.address == address;
  });
}

bool Directory::is_gone(PeerId id) const {
  const PeerRow* row = peers_.find(id);
  return row != nullptr && row->gone();
}

bool Directory::is_out(PeerId id) const {
  const PeerRow* row = peers_.find(id);
  return row != nullptr && row->is_out();
}

std::vector<Directory::ListedPeer> Directory::list_peers(PeerId from, size_t count,
                                                         const std::function<bool(const PeerRow&)>& is_wanted) const {
  std::vector<ListedPeer> listed;
  peers_.rows().ascend({static_cast<uint64_t>(from), 0}, [&](const PeerRow& row) {
    if (listed.size() < count && (row.alive() || row.gone()) && (!is_wanted || is_wanted(row))) {
      listed.push_back({row.info, row.gone()});
    }
    return listed.size() < count;
  });
  return listed;
}

}  // namespace mosaic::dht
