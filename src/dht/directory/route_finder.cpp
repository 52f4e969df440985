#include "dht/directory/route_finder.h"

#include <algorithm>
#include <optional>

#include "dht/directory/route_table.h"
#include "dht/routing_methods.h"
#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

constexpr size_t kMaxSearches = 32;
constexpr size_t kHoldersAsked = 4;
constexpr size_t kNeighboursAsked = 2;
constexpr size_t kStrangersAsked = 2;
// A search that finds nothing lasts between these two, which paces callers that loop.
constexpr Duration kShortestSearch = 100ms;
constexpr Duration kLongestSearch = 500ms;
// Keys with no route at all share a search if they are this close.
constexpr uint8_t kUnroutedDepth = 4;

}  // namespace

RouteFinder::RouteFinder(Clock& clock, transport::Rpc& rpc, Directory& directory)
    : clock_(clock), rpc_(rpc), directory_(directory), check_timer_(clock) {
  rpc.serve(kFindRouteMethod, [this](const transport::Request& request) {
    request.reply(directory_.describe_route(ByteReader(request.body).read<Key>()));
  });
}

void RouteFinder::find(Key key, const Promise<>& done) {
  const RouteRow* row = directory_.routes().find(key);
  const Range range = row != nullptr ? row->range() : Range::around(key, kUnroutedDepth);
  if (searches_.size() >= kMaxSearches && !searches_.contains(range)) {
    // The caller gets its turn when room is made.
    searches_.begin()->second.waiters.push_back(done);
    return;
  }
  const auto [place, is_new] = searches_.try_emplace(range, clock_);
  place->second.waiters.push_back(done);
  if (is_new) {
    place->second.key = key;
    if (budget_.take(clock_.now())) {
      start(range, place->second);
    } else {
      place->second.route_before = directory_.describe_route(key);
      place->second.give_up.set(clock_.now() + kShortestSearch, [this, range] { end(range); });
    }
  }
}

void RouteFinder::start(Range range, Search& search) {
  search.route_before = directory_.describe_route(search.key);
  std::vector<PeerInfo> peers = directory_.route(search.key).value_or(Route{}).holders;
  peers.resize(std::min(peers.size(), kHoldersAsked));
  for (const auto& more :
       {directory_.peers_near(search.key, kNeighboursAsked), directory_.random_peers(kStrangersAsked)}) {
    peers.insert(peers.end(), more.begin(), more.end());
  }
  std::ranges::sort(peers, {}, &PeerInfo::id);
  peers.erase(std::unique(peers.begin(), peers.end()), peers.end());
  std::erase_if(peers, [this](const PeerInfo& peer) { return peer.id == directory_.self().id; });

  const Time started = clock_.now();
  const auto on_reply = [this, &search, range, started](const std::optional<transport::Reply>& reply) {
    if (reply) {
      directory_.absorb(reply->body);
    }
    if (--search.unanswered == 0) {
      search.give_up.set(started + kShortestSearch, [this, range] { end(range); });
    }
  };
  search.unanswered = peers.size();
  for (const PeerInfo& peer : peers) {
    search.calls.push_back(rpc_.start(peer.contact(), kFindRouteMethod, std::string(bytes_of(search.key)),
                                      {.timeout = kLongestSearch, .resend = false}, on_reply));
  }
  search.give_up.set(started + kLongestSearch, [this, range] { end(range); });
}

void RouteFinder::check_soon() {
  if (searches_.empty() || check_timer_.pending()) {
    return;
  }
  check_timer_.set(clock_.now(), [this] {
    for (auto next = searches_.begin(); next != searches_.end();) {
      const auto& [range, search] = *next++;
      if (directory_.describe_route(search.key) != search.route_before) {
        budget_.earn(search.calls.empty() ? 0 : 1);
        end(range);
      }
    }
  });
}

void RouteFinder::end(Range range) {
  const auto ended = searches_.extract(range);
  for (const Promise<>& waiter : ended.mapped().waiters) {
    waiter.set();
  }
}

}  // namespace mosaic::dht
