#include "dht/directory/directory.h"

#include <algorithm>
#include <utility>

#include "dht/directory/address_book.h"
#include "dht/directory/peer_table.h"
#include "dht/directory/route_finder.h"
#include "dht/directory/route_table.h"
#include "dht/gossip/gossip.h"
#include "dht/routing.pb.h"

namespace mosaic::dht {

struct Directory::Parts {
  Parts(Runtime& runtime, transport::Rpc& rpc, Gossip& gossip, Directory& directory, const PeerInfo& self,
        std::vector<Address> contacts, bool client_only)
      : finder(runtime.clock, rpc, directory),
        peers(runtime, gossip, self, client_only, [this] { addresses.save_soon(); }),
        routes(gossip),
        addresses(runtime, peers, std::move(contacts)) {}

  // Leaves out holders that this peer has not heard of.
  Route expand(const RouteRow& row) const {
    Route route{row.range(), row.epoch, {}};
    route.holders.reserve(row.holder_count);
    for (const PeerId id : routes.holders(row)) {
      if (const PeerRow* holder = peers.find(id)) {
        route.holders.push_back(holder->info);
      }
    }
    return route;
  }

  RouteFinder finder;
  PeerTable peers;
  RouteTable routes;
  AddressBook addresses;
};

Directory::Directory(Runtime& runtime, transport::Rpc& rpc, Gossip& gossip, const PeerInfo& self,
                     std::vector<Address> contacts, bool client_only)
    : parts_(std::make_unique<Parts>(runtime, rpc, gossip, *this, self, std::move(contacts), client_only)) {
  gossip.start(parts_->addresses);
}

Directory::~Directory() = default;

const PeerInfo& Directory::self() const { return peers().self(); }
const PeerTable& Directory::peers() const { return parts_->peers; }
const RouteTable& Directory::routes() const { return parts_->routes; }

void Directory::learn(const Route& route) {
  std::vector<PeerId> ids(route.holders.size());
  std::ranges::transform(route.holders, ids.begin(), &PeerInfo::id);
  if (parts_->routes.learn(route.range, route.epoch, ids)) {
    for (const PeerInfo& holder : route.holders) {
      parts_->peers.mention(holder);
    }
  }
}

std::optional<Route> Directory::route(Key key) const {
  const RouteRow* row = routes().find(key);
  return row != nullptr ? std::optional(parts_->expand(*row)) : std::nullopt;
}

bool Directory::has_routes() const { return routes().rows().size() > 0; }
bool Directory::covers_ring() const { return routes().covers_ring(); }

Task<> Directory::refresh(Key key, Time deadline) { return parts_->finder.find(key, deadline); }

void Directory::refresh_in_background(Key key) { parts_->finder.start(key); }

std::string Directory::describe_route(Key key) const {
  wire::RouteDescription description;
  if (const RouteRow* row = routes().find(key)) {
    description.set_route(routes().fact(*row));
    for (const PeerId id : routes().holders(*row)) {
      if (const PeerRow* holder = peers().find(id)) {
        description.add_peers(holder->fact());
      }
    }
  }
  return description.SerializeAsString();
}

void Directory::absorb(std::string_view description) {
  if (wire::RouteDescription parsed; parsed.ParseFromArray(description.data(), static_cast<int>(description.size()))) {
    for (const std::string& peer : parsed.peers()) {
      parts_->peers.merge(peer);
    }
    parts_->routes.merge(parsed.route());
  }
}

std::optional<PeerInfo> Directory::peer(PeerId id) const {
  const PeerRow* row = peers().find(id);
  return row != nullptr ? std::optional(row->info) : std::nullopt;
}

bool Directory::is_gone(PeerId id) const {
  const PeerRow* row = peers().find(id);
  return row != nullptr && row->gone();
}

void Directory::report_gone(const PeerInfo& peer) { parts_->peers.report_gone(peer); }
void Directory::report_staying() { parts_->peers.report_staying(); }
void Directory::declare(const Condition& condition) { parts_->peers.declare(condition); }
size_t Directory::peer_count() const { return peers().count(); }
std::vector<PeerInfo> Directory::peers_near(Key key, size_t count) const { return peers().near(key, count); }
std::vector<PeerInfo> Directory::random_peers(size_t count) const { return peers().sample(count); }

std::vector<Directory::ListedPeer> Directory::list_peers(PeerId from, size_t count) const {
  std::vector<ListedPeer> listed;
  peers().rows().ascend({static_cast<uint64_t>(from), 0}, [&](const PeerRow& row) {
    if (listed.size() < count && (row.alive() || row.gone())) {
      listed.push_back({row.info, row.gone()});
    }
    return listed.size() < count;
  });
  return listed;
}

}  // namespace mosaic::dht
