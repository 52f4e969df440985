#include "dht/consensus/overruled_copies.h"

#include <gtest/gtest.h>

#include "runtime/simulated/world.h"
#include "tests/dht/replication/memory_store.h"

namespace mosaic::dht::testing {
namespace {

TEST(OverruledCopies, AreTheSameAfterARestart) {
  simulated::World world(1);
  MemoryStore::Contents disk;
  MemoryStore store(world.add_host().clock(), disk);
  const Range whole{};
  disk.entries[{whole.first, "name"}] = {Version{2}, "value"};

  OverruledCopies copies(store);
  copies.add(whole);
  EXPECT_EQ(OverruledCopies(store).all(), std::set{whole});
  copies.erase(whole.lower_half());
  EXPECT_EQ(OverruledCopies(store).all(), std::set{whole.upper_half()});
  copies.erase(whole.upper_half());
  EXPECT_TRUE(OverruledCopies(store).all().empty());
}

}  // namespace
}  // namespace mosaic::dht::testing
