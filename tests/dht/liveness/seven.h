// The range of the table tests. Its members are named by letters: A to D serve, and E to G are witnesses.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "dht/config.h"

namespace mosaic::dht::testing {

inline constexpr Time kNow = Time() + 1h;

inline size_t place_of(char name) { return name - 'A'; }

inline PeerInfo peer_named(char name) {
  const auto number = static_cast<uint32_t>(place_of(name) + 1);
  return {PeerId{number}, Incarnation{number}, Address{number, 1}, number};
}

inline char name_of(const PeerInfo& peer) { return static_cast<char>('A' + static_cast<int>(peer.id) - 1); }

inline std::string names_of(const std::vector<PeerInfo>& peers) {
  std::string names;
  std::ranges::transform(peers, std::back_inserter(names), name_of);
  return names;
}

// With one character for the machine of each member.
inline Config range_of_seven(std::string_view machines = "1234567") {
  Config config{.epoch = 1};
  for (const char name : std::string_view("ABCDEFG")) {
    Member& member = config.members.emplace_back(peer_named(name), name <= 'D' ? Role::serving : Role::witness);
    member.peer.machine = machines[place_of(name)] - '0';
    config.steady_peers.push_back(member.peer.id);
  }
  config.record_holders();
  return config;
}

}  // namespace mosaic::dht::testing
