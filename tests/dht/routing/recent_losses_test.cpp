#include "dht/directory/recent_losses.h"

#include <gtest/gtest.h>

#include "runtime/simulated/world.h"

namespace mosaic::dht {
namespace {

// Nine of 120 peers go, and one returns.
int seconds_of_outage(Duration until_the_return) {
  simulated::World world(1);
  RecentLosses losses(world.clock());
  for (uint64_t report = 0; report < 20; ++report) {
    losses.add(PeerId{report % 9});
  }
  const Time began = world.now();
  while (losses.are_a_mass_outage(120)) {
    world.run_for(1s);
    if (world.now() == began + until_the_return) {
      losses.note_return(PeerId{0});
    }
  }
  return static_cast<int>((world.now() - began) / 1s);
}

TEST(MassOutage, EndsAtOnceIfAReportIsDenied) { EXPECT_EQ(seconds_of_outage(2s), 2); }
TEST(MassOutage, EndsSoonAfterThePeersReturn) { EXPECT_NEAR(seconds_of_outage(25s), 45, 1); }
TEST(MassOutage, IsNotProlongedByALateReturn) { EXPECT_NEAR(seconds_of_outage(85s), 90, 1); }

}  // namespace
}  // namespace mosaic::dht
