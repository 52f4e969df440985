#include <gtest/gtest.h>

#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {
namespace {

const PeerRow kLater{.info = {PeerId{7}, Incarnation{8}, {9, 10}}, .level = 200, .stamp = 1};

void tell(Directory& directory, const std::string& fact) {
  wire::RouteDescription description;
  description.add_peers(fact);
  directory.absorb(description.SerializeAsString());
}

TEST(LaterFacts, KeepTheirTailsThroughPeersThatCannotReadThem) {
  RoutingNetwork network(1);
  ASSERT_TRUE(network.grow(6));
  tell(network[0].directory, kLater.fact() + "a card");
  tell(network[5].directory, kLater.fact());
  network.world().run_for(1s);
  network[3].directory.report_gone(kLater.info);
  network.world().run_for(1s);
  for (size_t i = 0; i < 6; ++i) {
    const PeerRow* row = network[i].directory.peers().find(kLater.info.id);
    ASSERT_NE(row, nullptr);
    EXPECT_TRUE(row->gone());
    EXPECT_EQ(row->level, kLater.level);
    EXPECT_TRUE(row->fact().ends_with("a card"));
  }
}

TEST(LaterFacts, HaveTailsOfBoundedLength) {
  EXPECT_TRUE(PeerRow::parse(kLater.fact() + std::string(FactTail::kMaxBytes, '.'), 0));
  EXPECT_FALSE(PeerRow::parse(kLater.fact() + std::string(FactTail::kMaxBytes + 1, '.'), 0));
}

}  // namespace
}  // namespace mosaic::dht::testing
