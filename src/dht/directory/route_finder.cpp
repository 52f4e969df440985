#include "dht/directory/route_finder.h"

#include <algorithm>

#include "dht/directory/route_table.h"
#include "dht/routing_methods.h"
#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

constexpr Duration kGapBetweenSearches = 250ms;
constexpr Duration kQuestionTimeout = 1s;
constexpr Duration kGapBetweenLooks = 10ms;
// Keys with no route at all share a search if they are this close.
constexpr uint8_t kUnroutedDepth = 4;

}  // namespace

RouteFinder::RouteFinder(Clock& clock, transport::Rpc& rpc, Directory& directory)
    : clock_(clock), rpc_(rpc), directory_(directory) {
  rpc.serve(kFindRouteMethod, [this](const transport::Request& request) {
    request.reply(directory_.describe_route(ByteReader(request.body).read<Key>()));
  });
}

void RouteFinder::start(Key key) {
  const RouteRow* row = directory_.routes().find(key);
  if (const Range range = row != nullptr ? row->range() : Range::around(key, kUnroutedDepth);
      searching_.insert(range).second) {
    tasks_.spawn(search(range, key));
  }
}

Task<> RouteFinder::find(Key key, Time deadline) {
  const auto epoch = [&] {
    const RouteRow* row = directory_.routes().find(key);
    return row != nullptr ? row->epoch : 0;
  };
  const Epoch before = epoch();
  start(key);
  for (const Time end = std::min(deadline, clock_.now() + kGapBetweenSearches);
       clock_.now() < end && epoch() == before;) {
    co_await Sleep(clock_, std::min(kGapBetweenLooks, end - clock_.now()));
  }
}

// The known holders have been asked already, by the very requests that failed.
Task<> RouteFinder::search(Range range, Key key) {
  for (const auto& peers : {directory_.random_peers(2), directory_.peers_near(key, 1)}) {
    for (const PeerInfo& peer : peers) {
      if (peer.id != directory_.self().id && rpc_.retries().spend(transport::RetryAccount::Odds::poor)) {
        tasks_.spawn(ask(peer, key));
      }
    }
  }
  co_await Sleep(clock_, kGapBetweenSearches);
  searching_.erase(range);
}

Task<> RouteFinder::ask(PeerInfo peer, Key key) {
  const std::string before = directory_.describe_route(key);
  if (const auto reply = co_await rpc_.call(peer.contact(), kFindRouteMethod, std::string(bytes_of(key)),
                                            {.timeout = kQuestionTimeout, .resend = false})) {
    directory_.absorb(reply->body);
    rpc_.retries().earn(directory_.describe_route(key) != before ? 1 : 0);
  }
}

}  // namespace mosaic::dht
