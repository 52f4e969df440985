// For networks in regions.
#pragma once

#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {

// Adds a peer on a machine of its own in the region of each letter. They found the network if it has no peers.
inline void add_in_regions(TestNetwork& network, std::string_view letters) {
  for (const char letter : letters) {
    network.add_on(std::to_string(network.peers.size()), network.peers.empty() ? letters.size() : 0, {letter});
  }
  network.settle();
}

inline std::string repeated(std::string_view letters, size_t times) {
  std::string all;
  while (times-- > 0) {
    all += letters;
  }
  return all;
}

// Of each range, as the disks of its live members have them.
inline std::map<Key, Config> newest_configs(TestNetwork& network) {
  std::map<Key, Config> newest;
  for (const TestPeer* peer : network.live()) {
    for (const auto& [name, value] : peer->disk.notes) {
      if (wire::ReplicaNote note; name.starts_with("seat/") && note.ParseFromString(value) && !note.outdated()) {
        if (Config& known = newest[Key{note.config().range().first()}]; note.config().epoch() > known.epoch) {
          known = from_wire(note.config());
        }
      }
    }
  }
  return newest;
}

}  // namespace mosaic::dht::testing
