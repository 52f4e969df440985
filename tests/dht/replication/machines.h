// For networks in which peers share machines.
#pragma once

#include "dht/directory/copy_counter.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {

// A peer on the machine of each letter.
inline std::vector<std::string> machines(std::string_view letters) {
  std::vector<std::string> labels;
  std::ranges::transform(letters, std::back_inserter(labels), [](char letter) { return std::string(1, letter); });
  return labels;
}

inline size_t confined_ranges(const TestPeer& peer) {
  return CopyCounter(peer.dht().directory()).count({}, peer.dht().status().makeup).confined_ranges;
}

inline bool is_stored_outside(TestNetwork& network, Key key, std::string_view machine) {
  return std::ranges::any_of(
      network.live(), [&](const TestPeer* peer) { return peer->options.machine != machine && peer->stores(key); });
}

inline void expect_all_stored_outside(TestNetwork& network, std::string_view machine) {
  for (const auto& [key, value] : network.saved) {
    ASSERT_TRUE(is_stored_outside(network, key, machine));
  }
}

inline void restart_as_part_time(TestPeer& peer) {
  peer.options.is_part_time = [] { return true; };
  peer.kill();
  peer.start();
}

inline void allow_one_machine_at(TestPeer& peer) {
  peer.kill();
  peer.options.allow_one_machine = true;
  peer.start();
  peer.options.allow_one_machine = false;
}

}  // namespace mosaic::dht::testing
