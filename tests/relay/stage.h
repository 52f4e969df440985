#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "tests/relay/cast.h"
#include "tests/simulator/stress/traffic.h"

namespace mosaic::simulator {

// A settled network with many words. Host n lies on continent n % continents, be it a peer or a client.
class Stage : public ::testing::Test {
 protected:
  struct Layout {
    size_t peers = 24;
    // The first peers.
    size_t relays = 3;
    size_t continents = 1;
  };
  struct Request {
    Time began;
    // Nothing unless it was acknowledged, or answered completely.
    std::optional<Duration> took;
  };
  using Requests = std::deque<Request>;

  static constexpr Duration kNearRoundTrip = 20ms;
  static constexpr Duration kFarRoundTrip = 160ms;

  ~Stage() override;

  void found(Layout layout);
  // It is ready, and has published what it will search for.
  HomeClient& add_client(bool uses_relays = true);
  RelayAt& relay_of(const HomeClient& client);
  // These two spread the requests evenly, and return once all have ended. A wrong answer fails the test.
  Requests search(HomeClient& client, size_t count, Duration gap);
  Requests publish(HomeClient& client, size_t count, Duration gap);
  static size_t served(const Requests& requests);
  // Of those served.
  static Duration quantile(const Requests& requests, double share);

  simulated::World world{1};
  std::optional<Cluster> cluster;
  std::deque<RelayAt> relays;
  std::deque<HomeClient> clients;

 private:
  using Job = Task<bool> (Stage::*)(HomeClient*);

  Requests repeat(Job job, HomeClient& client, size_t count, Duration gap);
  Task<bool> search_once(HomeClient* client);
  Task<bool> publish_once(HomeClient* client);

  std::optional<Traffic> traffic_;
  vision::synthetic::Generator generator_;
  uint64_t next_image_ = 1'000'000;
  std::vector<uint64_t> published_;
};

}  // namespace mosaic::simulator
