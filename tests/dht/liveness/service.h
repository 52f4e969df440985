// Whether a network serves after a fault.
#pragma once

#include <ranges>

#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {

using Peers = std::vector<TestPeer*>;

inline bool reads_everything(TestNetwork& network, TestPeer& asker) {
  return std::ranges::all_of(network.saved, [&](const auto& saved) {
    const std::optional<std::string> answer = network.get(asker, saved.first);
    EXPECT_EQ(answer.value_or(saved.second), saved.second);
    return answer.has_value();
  });
}

inline bool saves_everywhere(TestNetwork& network, TestPeer& through) {
  return std::ranges::all_of(std::views::iota(uint64_t{0}, uint64_t{512}),
                             [&](uint64_t part) { return network.put(through, Key{part << 55}, "anywhere"); });
}

// Returns the last so many, which are part-time.
inline Peers found_with_laptops(TestNetwork& network, std::vector<std::string> labels, size_t count) {
  for (size_t laptop = 0; laptop < count; ++laptop) {
    labels.push_back("laptop " + std::to_string(laptop));
  }
  Peers laptops;
  for (const std::string& label : labels) {
    TestPeer& peer = network.add_on(label, network.peers.empty() ? labels.size() : 0);
    if (label.starts_with("laptop")) {
      peer.options.is_part_time = [] { return true; };
      peer.options.founding_peers = network.peers.size() == 1 ? labels.size() : 0;
      peer.kill();
      peer.start();
      peer.options.founding_peers = 0;
      laptops.push_back(&peer);
    }
  }
  network.settle();
  network.put_many(200);
  // A badly placed range looks for a better place once a minute.
  network.world.run_for(75s);
  return laptops;
}

inline void expect_full_service(TestNetwork& network) {
  network.settle(120s);
  network.put_many(20);
  network.expect_nothing_lost();
}

}  // namespace mosaic::dht::testing
