// What a publish costs the network in the simulator, its aftermath included. Copy it to tests/search/records, change
// kDoneMarkDelay or drop the call of mark_done in publisher.cpp, and run search_tests --gtest_filter='DoneMarks.*'.
// Set `.index = {.frozen = true}` in record_network.cpp too, so that splits do not count.
#include <array>

#include "tests/search/records/record_network.h"

namespace mosaic::search {

TEST(DoneMarks, Cost) {
  for (const Duration gap : {Duration(1s), Duration(50ms)}) {
    constexpr uint32_t kImages = 100;
    std::array<double, 3> cost{};
    // The second run is the same but idle, and is subtracted.
    for (const int sign : {1, -1}) {
      RecordNetwork network;
      TaskScope scope;
      for (uint32_t number = 0; number < kImages; ++number) {
        if (sign > 0) {
          scope.spawn([](Task<Outcome<ImageId>> publishing) -> Task<> {
            EXPECT_TRUE(co_await publishing);
          }(network.node(RecordNetwork::kOurs)
                                                                .publisher()
                                                                .publish(made_up_image(number, 300), {},
                                                                         network.in(10s, RecordNetwork::kOurs))));
        }
        network.world.run_for(gap);
      }
      network.world.run_for(40s);
      cost[0] += sign * static_cast<double>(network.world.fabric().datagrams_sent()) / kImages;
      cost[1] += sign * static_cast<double>(network.world.fabric().bytes_sent()) / kImages;
      for (size_t peer = 0; peer < RecordNetwork::kHolders; ++peer) {
        cost[2] += sign * static_cast<double>(network.world.host(peer).disk().syncs()) / kImages;
      }
    }
    std::printf("%ld a second: %.1f datagrams, %.0f bytes, %.1f syncs\n", 1s / gap, cost[0], cost[1], cost[2]);
  }
}

}  // namespace mosaic::search
