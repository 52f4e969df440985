#include "dht/directory/directory.h"

#include <algorithm>
#include <utility>

#include "dht/routing.pb.h"
#include "dht/routing_methods.h"
#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

constexpr Duration kGapBetweenSearches = 250ms;
// More would use up the long shots that the failed requests need themselves.
constexpr size_t kMaxSearches = 4;
// Keys with no route at all share a search if they are this close.
constexpr uint8_t kUnroutedDepth = 4;

}  // namespace

Directory::Directory(Runtime& runtime, transport::Rpc& rpc, Gossip& gossip, const PeerInfo& self,
                     std::vector<Address> contacts, bool client_only)
    : clock_(runtime.clock),
      rpc_(rpc),
      peers_(runtime, gossip, self, client_only, [this] { addresses_.save_soon(); }),
      routes_(gossip),
      addresses_(runtime, peers_, std::move(contacts)) {
  rpc.serve(kFindRouteMethod, [this](const transport::Request& request) {
    request.reply(describe_route(ByteReader(request.body).read<Key>()));
  });
  gossip.start(addresses_);
}

void Directory::learn(const Route& route) {
  std::vector<PeerId> ids(route.holders.size());
  std::ranges::transform(route.holders, ids.begin(), &PeerInfo::id);
  if (routes_.learn(route.range, route.epoch, ids)) {
    for (const PeerInfo& holder : route.holders) {
      peers_.mention(holder);
    }
  }
}

std::optional<Route> Directory::route(Key key) const {
  const RouteRow* row = routes_.find(key);
  if (row == nullptr) {
    return std::nullopt;
  }
  Route route{row->range(), row->epoch, {}};
  route.holders.reserve(row->holder_count);
  for (const PeerId id : routes_.holders(*row)) {
    if (const PeerRow* holder = peers_.find(id)) {
      route.holders.push_back(holder->info);
    }
  }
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
  }
  return description.SerializeAsString();
}

void Directory::absorb(std::string_view description) {
  if (wire::RouteDescription parsed; parsed.ParseFromArray(description.data(), static_cast<int>(description.size()))) {
    for (const std::string& peer : parsed.peers()) {
      peers_.merge(peer);
    }
    routes_.merge(parsed.route());
  }
}

std::optional<PeerInfo> Directory::peer(PeerId id) const {
  const PeerRow* row = peers_.find(id);
  return row != nullptr ? std::optional(row->info) : std::nullopt;
}

bool Directory::is_gone(PeerId id) const {
  const PeerRow* row = peers_.find(id);
  return row != nullptr && row->gone();
}

std::vector<Directory::ListedPeer> Directory::list_peers(PeerId from, size_t count) const {
  std::vector<ListedPeer> listed;
  peers_.rows().ascend({static_cast<uint64_t>(from), 0}, [&](const PeerRow& row) {
    if (listed.size() < count && (row.alive() || row.gone())) {
      listed.push_back({row.info, row.gone()});
    }
    return listed.size() < count;
  });
  return listed;
}

}  // namespace mosaic::dht
