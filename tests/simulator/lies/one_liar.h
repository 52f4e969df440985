#pragma once

#include <gtest/gtest.h>

#include "dht/config.h"
#include "dht/directory/directory.h"
#include "tests/simulator/simulation.h"
#include "transport/frame.h"

namespace mosaic::simulator {

// A settled network with some images, in which one holder can be made to say anything. The parameter is its size.
class OneLiar : public ::testing::TestWithParam<int> {
 protected:
  // May change the frame, and what follows it.
  using Edit = std::function<void(transport::Frame& frame, std::string& rest)>;

  explicit OneLiar(ClusterOptions options = {});

  std::vector<Peer*> honest();
  // Applies to each of the liar's datagrams from now on, before it is sealed.
  void tamper(Edit edit);
  // To each honest peer.
  void tell_all(transport::Method method, const std::string& body) { tell_all(liar, method, body); }
  void tell_all(Peer& teller, transport::Method method, const std::string& body);
  // Likewise, as news.
  void spread(Peer& teller, dht::TopicId topic, const std::string& fact);
  bool has_seat(dht::Key key);
  // As its first holder knows it.
  dht::RangeStatus range_of(dht::Key key);
  // One in whose range the liar has no seat.
  dht::Key foreign_key();
  // Publishes and searches at honest peers for that long. Returns the share of the answers that were complete.
  double serve_for(Duration length);
  // By any honest peer's health.
  std::set<Address> named();
  // Ends the liar for good, and requires a full recovery.
  void expect_no_lasting_harm();

  Simulation simulation;
  Cluster& cluster = simulation.cluster;
  simulated::SeededRandom& random = simulation.world.random();
  Peer& liar = cluster.peers().back();

 private:
  transport::Cipher cipher_{Cluster::kSecret};
  bool is_resending_ = false;
};

// Without teams, and with them.
inline const auto kSizes = ::testing::Values(16, 100);

}  // namespace mosaic::simulator
