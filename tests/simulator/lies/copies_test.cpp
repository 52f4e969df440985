#include "dht/context.h"
#include "runtime/bytes.h"
#include "tests/simulator/lies/one_liar.h"

namespace mosaic::simulator {
namespace {

using FalseCopy = OneLiar;

INSTANTIATE_TEST_SUITE_P(Peers, FalseCopy, ::testing::Values(16));

TEST_P(FalseCopy, ThatLacksEntriesUnawaresGetsThemBackAndIsNotNamed) {
  const uint64_t images = liar.node->images_stored();
  ASSERT_GT(images, 0);
  liar.node->store().drop(dht::Range{});
  ASSERT_EQ(liar.node->images_stored(), 0);
  simulation.world.run_for(10min);
  EXPECT_GT(liar.node->images_stored(), images / 2);
  EXPECT_EQ(named(), std::set<Address>());
}

TEST_P(FalseCopy, ThatKeepsLackingThemIsNamed) {
  liar.node->rpc().serve(dht::method::kCrossCheck, [](const transport::Request& request) {
    const std::vector<uint64_t> all_missing(16, 1);
    request.reply(std::string(bytes_of_all(std::span(all_missing))));
  });
  simulation.run_for(10min);
  EXPECT_EQ(named(), std::set{liar.host.address()});
}

}  // namespace
}  // namespace mosaic::simulator
