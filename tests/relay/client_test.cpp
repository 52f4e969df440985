#include "dht/reads/reads.h"
#include "tests/relay/stage.h"

namespace mosaic::simulator {
namespace {

using Clients = Stage;

TEST_F(Clients, KeepFewFlowsFromTheirStartOn) {
  found({.peers = 40});
  HomeClient& direct = add_client(/*uses_relays=*/false);
  HomeClient& relayed = add_client();
  EXPECT_EQ(served(search(direct, 20, 1s)), 20);
  EXPECT_EQ(served(search(relayed, 60, 1s)), 60);
  EXPECT_GT(direct.most_flows(), 30);
  EXPECT_LE(relayed.most_flows(), 8);
}

TEST_F(Clients, NeedNoRelayAmongFewPeers) {
  found({.peers = relay::Finder::kFewPeers});
  EXPECT_EQ(served(search(add_client(), 20, 1s)), 20);
  for (const RelayAt& at : relays) {
    EXPECT_EQ(at.relay->counters().bytes, 0);
  }
}

TEST_F(Clients, LoseUnderTwoSecondsWithEachRelayAndWithTheLast) {
  found({});
  HomeClient& client = add_client();
  for (size_t deaths = 0; deaths < relays.size(); ++deaths) {
    RelayAt& victim = relay_of(client);
    Timer death(world.clock());
    death.set(world.now() + 1s + (30ms * deaths), [&] { victim.crash(); });
    const Requests requests = search(client, 16, 500ms);
    EXPECT_EQ(served(requests), 16);
    EXPECT_LT(quantile(requests, 1), 1500ms);
    EXPECT_NE(client.relay(), victim.peer.host.address());
    world.run_for(40s);
  }
}

TEST_F(Clients, PublishThroughTheDeathOfTheirRelay) {
  found({});
  HomeClient& client = add_client();
  Timer death(world.clock());
  death.set(world.now() + 1050ms, [&] { relay_of(client).crash(); });
  const Requests requests = publish(client, 10, 250ms);
  EXPECT_EQ(served(requests), 10);
}

TEST_F(Clients, LeaveARelayThatAnswersButPassesNothingOn) {
  found({});
  HomeClient& client = add_client();
  const Address broken = client.relay();
  world.fabric().set_filter(
      [broken](Address from, Address, std::string_view) { return from.host != broken.host || from == broken; });
  const Requests requests = search(client, 120, 500ms);
  EXPECT_EQ(served(requests), 120);
  EXPECT_LT(quantile(requests, 0.95), 500ms);
}

TEST_F(Clients, DoNotTakeTurnsBetweenTwoNearRelaysThatPassNothingOn) {
  found({.relays = 3});
  HomeClient& client = add_client();
  const Address sound = relays.back().peer.host.address();
  relays.back().peer.host.line().set_quality({.delay = 30ms});
  const std::set<uint32_t> broken{relays[0].peer.host.address().host, relays[1].peer.host.address().host};
  world.fabric().set_filter([broken, sound](Address from, Address, std::string_view) {
    return !broken.contains(from.host) || from.port == sound.port;
  });
  search(client, 10, 500ms);
  const Requests requests = search(client, 120, 500ms);
  EXPECT_EQ(served(requests), 120);
  EXPECT_LT(quantile(requests, 0.95), 500ms);
}

TEST_F(Clients, DoNotFloodTheirRouterWhenTheLineReturns) {
  found({.peers = 40});
  HomeClient& client = add_client();
  for (const Duration outage : {1s, 5s, 60s}) {
    world.fabric().isolate(client.host.address());
    Timer end(world.clock());
    end.set(world.now() + outage, [&] { world.fabric().heal(); });
    search(client, (outage + 3s) / 1s, 1s);
    EXPECT_EQ(served(search(client, 5, 1s)), 5);
  }
  EXPECT_LE(client.most_flows(), relay::Finder::kFewPeers);
}

TEST_F(Clients, KeepTheirRelayOnALossyLine) {
  found({.peers = 40});
  HomeClient& client = add_client();
  client.host.line().set_quality({.loss = 0.05});
  EXPECT_EQ(served(search(client, 120, 1s)), 120);
  EXPECT_LE(client.most_flows(), relay::Finder::kFewPeers);
}

TEST_F(Clients, PayOneNearHopForEachRoundAmongContinents) {
  found({.peers = 48, .relays = 6, .continents = 3});
  world.run_for(2min);
  HomeClient& direct = add_client(/*uses_relays=*/false);
  HomeClient& relayed = add_client();
  EXPECT_EQ(relayed.relay().host % 3, relayed.host.address().host % 3);
  struct Figures {
    Duration median;
    uint64_t hedges;
  };
  const auto measure = [&](HomeClient& client) {
    search(client, 20, 500ms);
    const uint64_t hedges = client.node->dht().reads().counters().hedge_messages;
    const Requests requests = search(client, 100, 500ms);
    EXPECT_EQ(served(requests), 100);
    return Figures{quantile(requests, 0.5), client.node->dht().reads().counters().hedge_messages - hedges};
  };
  const Figures without = measure(direct);
  const Figures with = measure(relayed);
  EXPECT_LE(with.median, without.median + (3 * kNearRoundTrip));
  EXPECT_LE(with.hedges, without.hedges + 50);
  EXPECT_EQ(relayed.node->dht().self().area, relay_of(relayed).peer.node->dht().self().area);
}

TEST_F(Clients, ShedWhatTheQuotaCannotCarryAndAreServedTheRest) {
  found({.peers = 48});
  HomeClient& client = add_client();
  const size_t seconds = 10;
  const size_t searches = served(search(client, 50 * seconds, 20ms));
  const size_t publishes = served(publish(client, 50 * seconds, 20ms));
  EXPECT_GE(searches, 5 * seconds);
  EXPECT_GE(publishes, 10 * seconds);
}

}  // namespace
}  // namespace mosaic::simulator
