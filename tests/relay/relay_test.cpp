#include "relay/relay.pb.h"
#include "runtime/bytes.h"
#include "tests/relay/stage.h"

namespace mosaic::simulator {
namespace {

using relay::Hop;

// Speaks to one relay by hand, and counts what that passes on.
class Relays : public Stage {
 protected:
  static constexpr relay::HopKey kKey = {7};

  void SetUp() override {
    found({.peers = 5, .relays = 1});
    world.fabric().set_filter([this](Address from, Address to, std::string_view datagram) {
      if (from.host == at().host && from != at()) {
        seat_port = from;
        ++passed[to];
      } else if (from == at() && datagram.starts_with(kRelayedMark)) {
        ++passed[to];
      }
      return true;
    });
  }

  Address at() { return relays.front().peer.host.address(); }
  Address listed() { return cluster->peer(1).host.address(); }

  // As a new run, from a new address unless one is given. Zero if it gets none.
  uint8_t ask_for_seat(std::optional<Address> from = std::nullopt, transport::NetworkSecret secret = Cluster::kSecret) {
    simulated::Host& host = world.add_host();
    if (from) {
      host.move_to(*from);
    }
    home = host.address();
    HomeClient client(host, {at()}, /*uses_relays=*/false, secret);
    world.run_for(200ms);
    relay::wire::SeatRequest request;
    request.set_key(std::string(bytes_of(kKey)));
    const auto reply =
        world.run(client.node->rpc().ask<relay::wire::SeatReply>({at()}, relay::kAskForSeat, request, 1s));
    return reply ? reply->seat() : 0;
  }

  static std::string bytes_for(const Hop& hop, const relay::HopKey& key = kKey) {
    std::string bytes;
    hop.append_to(bytes, key);
    return bytes;
  }

  // How many datagrams the relay sends for it.
  size_t effect_of(Address from, Address to, std::string_view bytes) {
    passed.clear();
    world.fabric().send(from, to, bytes);
    world.run_for(50ms);
    size_t count = 0;
    for (const auto& [address, datagrams] : passed) {
      count += datagrams;
    }
    return count;
  }

  Address home;
  Address seat_port;
  std::map<Address, size_t> passed;
};

TEST_F(Relays, PassOnlyGenuineDatagramsOnceAndOnlyBetweenClientsAndListedPeers) {
  const uint8_t seat = ask_for_seat();
  const Address stranger = world.new_address();
  const std::string largest(kMaxDatagramBytes, 'x');
  const std::string first = bytes_for({seat, listed(), 1, largest});
  EXPECT_EQ(effect_of(home, at(), first), 1);
  EXPECT_EQ(effect_of(stranger, at(), first), 0);
  EXPECT_EQ(effect_of(home, at(), bytes_for({seat, stranger, 2, "x"})), 0);
  EXPECT_EQ(effect_of(home, at(), bytes_for({seat, {listed().host, 53}, 3, "x"})), 0);
  EXPECT_EQ(effect_of(home, at(), bytes_for({seat, listed(), 4, "x"}, {8})), 0);
  const std::string fifth = bytes_for({seat, listed(), 5, "x"});
  for (size_t i = 1; i < fifth.size(); ++i) {
    std::string changed = fifth;
    changed[i] ^= 1;
    EXPECT_EQ(effect_of(home, at(), changed), 0);
    EXPECT_EQ(effect_of(home, at(), fifth.substr(0, i)), 0);
  }
  EXPECT_EQ(effect_of(stranger, seat_port, "x"), 0);
  EXPECT_EQ(effect_of(listed(), seat_port, largest), 1);
  EXPECT_EQ(passed[home], 1);
}

TEST_F(Relays, AnswerWhereTheNewestDatagramCameFrom) {
  const uint8_t seat = ask_for_seat();
  const Address moved = world.new_address();
  EXPECT_EQ(effect_of(moved, at(), bytes_for({seat, listed(), 2, "x"})), 1);
  EXPECT_EQ(effect_of(home, at(), bytes_for({seat, listed(), 1, "x"})), 1);
  effect_of(listed(), seat_port, "x");
  EXPECT_EQ(passed[moved], 1);
}

TEST_F(Relays, StillReachAPeerThatIsListedAsGone) {
  const uint8_t seat = ask_for_seat();
  const dht::PeerInfo leaver = cluster->peer(1).node->dht().self();
  cluster->crash(cluster->peer(1));
  relays.front().peer.node->dht().directory().report_gone(leaver);
  EXPECT_EQ(effect_of(home, at(), bytes_for({seat, listed(), 1, "x"})), 1);
}

TEST_F(Relays, SeatOnlyMembersAndOnlyForAWhile) {
  EXPECT_EQ(ask_for_seat(std::nullopt, {2}), 0);
  const uint8_t seat = ask_for_seat();
  world.run_for(relay::kSeatLife - 1s);
  EXPECT_EQ(effect_of(home, at(), bytes_for({seat, listed(), 1, "x"})), 1);
  world.run_for(1s + kSlackOfChores);
  EXPECT_EQ(effect_of(home, at(), bytes_for({seat, listed(), 2, "x"})), 0);
  EXPECT_EQ(relays.front().relay->clients(), 0);
}

TEST_F(Relays, SeatNobodyOnALineThatIsThinnerThanTheQuota) {
  relays.front().peer.node->rpc().limit_upload(relay::kQuotaBytesPerSecond - 1);
  EXPECT_EQ(ask_for_seat(), 0);
}

TEST_F(Relays, HaveOnlySoManySeats) {
  const uint32_t crowded = world.new_address().host;
  for (size_t asked = 1; asked <= relay::Relay::kSeatsOfOneHost + 1; ++asked) {
    EXPECT_EQ(ask_for_seat(Address{crowded, static_cast<uint16_t>(asked)}) != 0,
              asked <= relay::Relay::kSeatsOfOneHost);
  }
  for (size_t asked = relay::Relay::kSeatsOfOneHost + 1; asked <= relay::Relay::kSeats + 1; ++asked) {
    EXPECT_EQ(ask_for_seat() != 0, asked <= relay::Relay::kSeats);
  }
}

TEST_F(Relays, KeepToTheirQuotaAndGiveOneClientHalfOfIt) {
  const std::array seats{ask_for_seat(), ask_for_seat(), ask_for_seat()};
  const std::string datagram(kMaxDatagramBytes, 'x');
  uint32_t number = 0;
  const auto share_passed_for = [&](std::span<const uint8_t> flooding) {
    passed.clear();
    for (int round = 0; round < 20'000; ++round, world.run_for(500us)) {
      for (const uint8_t seat : flooding) {
        world.fabric().send(home, at(), bytes_for({seat, listed(), ++number, datagram}));
      }
    }
    return static_cast<double>(passed[listed()] * datagram.size()) / 10 / relay::kQuotaBytesPerSecond;
  };
  EXPECT_NEAR(share_passed_for(std::span(seats).first(1)), 0.5, 0.05);
  EXPECT_NEAR(share_passed_for(seats), 1, 0.1);
  EXPECT_EQ(ask_for_seat(), 0);
}

}  // namespace
}  // namespace mosaic::simulator
