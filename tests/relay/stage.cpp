#include "tests/relay/stage.h"

#include "search/records/new_record.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kWordsForEachPeer = 8;
constexpr size_t kFirstImages = 4;

}  // namespace

Stage::~Stage() {
  clients.clear();
  relays.clear();
  for (Peer& peer : cluster->peers()) {
    cluster->crash(peer);
  }
}

void Stage::found(Layout layout) {
  world.fabric().set_links([layout](Address from, Address to) {
    const Duration round_trip =
        from.host % layout.continents == to.host % layout.continents ? kNearRoundTrip : kFarRoundTrip;
    return from.host == to.host ? simulated::Link() : simulated::Link{.delay = round_trip / 2, .jitter = 2ms};
  });
  cluster.emplace(world,
                  ClusterOptions{.peers = layout.peers, .store = {.min_free_bytes = 0}, .index = {.frozen = true}});
  const auto settle = [&] {
    for (int seconds = 0; cluster->why_unsettled(); ++seconds) {
      check(seconds < 300, "the network settles");
      world.run_for(1s);
    }
  };
  settle();
  for (size_t number = 0; number < layout.relays; ++number) {
    relays.emplace_back(world, *cluster, cluster->peer(number));
    settle();
  }
  traffic_.emplace(world, *cluster).seed(kWordsForEachPeer * layout.peers);
  world.run_for(10s);
}

HomeClient& Stage::add_client(bool uses_relays) {
  HomeClient& client =
      clients.emplace_back(world.add_host(), std::vector{cluster->peers().back().host.address()}, uses_relays);
  const uint64_t words = cluster->peers().back().node->index().status().digest;
  const auto is_ready = [&] {
    return client.node->dht().status().ready && client.node->index().status().digest == words;
  };
  for (int tenths = 0; !is_ready(); ++tenths) {
    check(tenths < 300, "the client joins");
    world.run_for(100ms);
  }
  check(served(publish(client, kFirstImages, 1s)) == kFirstImages, "the client publishes");
  return client;
}

RelayAt& Stage::relay_of(const HomeClient& client) {
  const auto found = std::ranges::find(relays, client.relay(), [](RelayAt& at) { return at.peer.host.address(); });
  check(found != relays.end(), "the client has a relay");
  return *found;
}

Stage::Requests Stage::search(HomeClient& client, size_t count, Duration gap) {
  return repeat(&Stage::search_once, client, count, gap);
}

Stage::Requests Stage::publish(HomeClient& client, size_t count, Duration gap) {
  return repeat(&Stage::publish_once, client, count, gap);
}

Stage::Requests Stage::repeat(Job job, HomeClient& client, size_t count, Duration gap) {
  const auto time = [](Task<bool> work, simulated::World* world, Request* request) -> Task<> {
    if (co_await work) {
      request->took = world->now() - request->began;
    }
  };
  Requests requests;
  TaskScope running;
  while (requests.size() < count) {
    Request* request = &requests.emplace_back(Request{.began = world.now()});
    client.host.clock().post([&, request] { running.spawn(time((this->*job)(&client), &world, request)); });
    world.run_for(gap);
  }
  check(world.run_until([&] { return running.size() == 0; }), "every request ends");
  return requests;
}

Task<bool> Stage::search_once(HomeClient* client) {
  const uint64_t number = published_.at(world.random().below(published_.size()));
  const auto answer =
      co_await client->node->searcher().search({.image = generator_.with_one_descriptor_changed(number)});
  const bool is_complete = answer && !answer->partial();
  EXPECT_TRUE(!is_complete || (!answer->results.empty() && answer->results.front().record.id ==
                                                               search::NewRecord::of(generator_.image(number)).id));
  co_return is_complete;
}

Task<bool> Stage::publish_once(HomeClient* client) {
  const uint64_t number = next_image_++;
  const auto outcome =
      co_await client->node->publisher().publish(generator_.image(number), {.name = std::to_string(number)},
                                                 client->host.clock().now() + search::Publisher::kTimeLimit);
  if (outcome) {
    published_.push_back(number);
  }
  co_return static_cast<bool>(outcome);
}

size_t Stage::served(const Requests& requests) {
  return std::ranges::count_if(requests, [](const Request& request) { return request.took.has_value(); });
}

Duration Stage::quantile(const Requests& requests, double share) {
  std::vector<Duration> times;
  for (const Request& request : requests) {
    if (request.took) {
      times.push_back(*request.took);
    }
  }
  std::ranges::sort(times);
  return times.at(static_cast<size_t>(share * static_cast<double>(times.size() - 1)));
}

}  // namespace mosaic::simulator
