// Networks whose peers lie far apart.
#pragma once

#include <ranges>

#include "tests/dht/replication/regions.h"

namespace mosaic::dht::testing {

// Each letter is a place. Round trips are assumed, not measured: E, N, A, S and O are five continents, and any other
// two places are 150 ms apart. Each end adds 2 to 12 ms of its own.
class Geography {
 public:
  using Label = std::function<std::string(size_t number, char place)>;

  explicit Geography(uint64_t seed = 1) : network(0, 1000, seed) {
    network.world.fabric().set_links([this](Address from, Address to) {
      return simulated::Link{.delay = round_trip(places_.at(from), places_.at(to)) / 2 + access(from) + access(to),
                             .jitter = 1ms + unevenness(from) + unevenness(to)};
    });
  }

  // A peer on a machine of its own at each place. They found the network if it has no peers.
  void add(std::string_view places, const Label& label = nullptr) {
    for (const char place : places) {
      const size_t number = network.peers.size();
      places_[network.add_on(std::to_string(number), number == 0 ? places.size() : 0, label ? label(number, place) : "")
                  .host.address()] = place;
    }
  }
  void move(const TestPeer& peer, char place) { places_[peer.host.address()] = place; }
  char place_of(Address address) const { return places_.at(address); }

  // The places of each area's peers, sorted and without repeats.
  std::multiset<std::string> areas() {
    std::map<uint32_t, std::set<char>> by_area;
    for (const TestPeer* peer : network.live()) {
      by_area[peer->dht().self().area].insert(place_of(peer->host.address()));
    }
    std::multiset<std::string> found;
    for (const auto& [area, places] : by_area) {
      found.emplace(places.begin(), places.end());
    }
    return found;
  }

  size_t ranges_without_a_copy_at(std::string_view places) {
    return count_ranges([&](const Config& config) {
      return std::ranges::any_of(places, [&](char place) { return count_at(place, config.peers(Role::serving)) == 0; });
    });
  }

  size_t ranges_that_need_one_place() {
    return count_ranges([&](const Config& config) {
      std::vector<PeerInfo> voters;
      for (const Member& member : config.members) {
        voters.insert(voters.end(), member.votes ? 1 : 0, member.peer);
      }
      return std::ranges::any_of(
          voters, [&](const PeerInfo& one) { return 2 * count_at(place_of(one.address), voters) >= voters.size(); });
    });
  }

  // The copies of its mean peer, over those of the network's.
  double load_at(char place) {
    std::vector<PeerInfo> copies;
    for (const auto& [first, config] : newest_configs(network)) {
      std::ranges::copy(config.peers(Role::serving), std::back_inserter(copies));
    }
    const auto peers_there = std::ranges::count(places_ | std::views::values, place);
    return static_cast<double>(count_at(place, copies) * places_.size()) /
           static_cast<double>(copies.size() * peers_there);
  }

  // Of any peer, since the founding.
  uint64_t epochs_decided() {
    uint64_t sum = 0;
    for (const TestPeer* peer : network.live()) {
      sum += peer->dht().status().epochs_decided;
    }
    return sum;
  }

  TestNetwork network;
  // Up to so much more for whatever that host sends or gets.
  std::function<Duration(Address)> unevenness = [](Address) { return 0us; };
  // And always so much.
  std::function<Duration(Address)> queue = [](Address) { return 0us; };

 private:
  static Duration round_trip(char one, char other) {
    constexpr std::string_view kContinents = "ENASO";
    constexpr std::array<std::array<int, 5>, 5> kRoundTrips = {{{20, 100, 220, 200, 280},
                                                                {100, 35, 160, 130, 170},
                                                                {220, 160, 50, 300, 130},
                                                                {200, 130, 300, 30, 300},
                                                                {280, 170, 130, 300, 20}}};
    if (kContinents.find(one) == std::string_view::npos || kContinents.find(other) == std::string_view::npos) {
      return one == other ? 0ms : 150ms;
    }
    return kRoundTrips.at(kContinents.find(one)).at(kContinents.find(other)) * 1ms;
  }

  Duration access(Address address) const { return 1ms + ((address.host * 7919 % 5000) * 1us) + queue(address); }

  size_t count_at(char place, const std::vector<PeerInfo>& peers) const {
    return std::ranges::count(peers, place, [this](const PeerInfo& peer) { return place_of(peer.address); });
  }

  size_t count_ranges(const std::function<bool(const Config&)>& counts) {
    const std::map<Key, Config> configs = newest_configs(network);
    return std::ranges::count_if(configs | std::views::values, counts);
  }

  std::map<Address, char> places_;
};

}  // namespace mosaic::dht::testing
