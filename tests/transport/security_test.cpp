#include "runtime/bytes.h"
#include "tests/transport/pair.h"
#include "transport/frame.h"
#include "transport/sessions.h"

namespace mosaic::transport {
namespace {

class Security : public Pair {
 protected:
  Security() {
    world.fabric().set_filter([this](Address from, Address to, std::string_view datagram) {
      if (recording && from == client_host.address() && to == server_host.address()) {
        recorded.emplace_back(datagram);
      }
      return true;
    });
  }

  void inject(const std::string& datagram) {
    recording = false;
    world.fabric().send(client_host.address(), server_host.address(), datagram);
    world.run_for(10ms);
  }

  std::vector<std::string> recorded;
  bool recording = true;
};

TEST_F(Security, BodyIsNotOnTheWire) {
  ASSERT_TRUE(call(kEcho, "a private thing"));
  EXPECT_EQ(recorded.at(0).find("private"), std::string::npos);
}

TEST_F(Security, ReplayIsIgnoredEvenAfterItsExchangeIsForgotten) {
  ASSERT_TRUE(call(kEcho, "x"));
  for (const Duration pause : {Duration(), Duration(2s), Duration(1h)}) {
    world.run_for(pause);
    inject(recorded.at(0));
    ASSERT_TRUE(call(kEcho, "moves the window on"));
    inject(recorded.at(0));
  }
  EXPECT_EQ(handled, 4);
  EXPECT_EQ(server->counters().datagrams_rejected, 6);
}

TEST_F(Security, ReplayToALaterRunIsIgnored) {
  ASSERT_TRUE(call(kEcho, "x"));
  restart_server();
  inject(recorded.at(0));
  EXPECT_EQ(handled, 1);
}

TEST_F(Security, EveryChangedOrMissingByteIsNoticed) {
  world.fabric().block(client_host.address(), server_host.address());
  ASSERT_FALSE(call(kEcho, "x", {.resend = false}));
  world.fabric().heal();
  const std::string genuine = recorded.at(0);
  for (size_t i = 0; i < genuine.size(); ++i) {
    std::string changed = genuine;
    changed[i] ^= 1;
    inject(changed);
    inject(genuine.substr(0, i));
  }
  EXPECT_EQ(handled, 0);
  EXPECT_EQ(server->counters().sent[static_cast<size_t>(kEcho.priority)].datagrams, 0);
  inject(genuine);
  EXPECT_EQ(handled, 1);
}

TEST_F(Security, AFrameWithAnUnknownPriorityIsRejected) {
  const Frame frame{.priority = Priority{kPriorities}, .method = kEcho.id, .fragments = 1, .ends_burst = 1};
  std::string datagram;
  Cipher(kSecret).seal({Incarnation{1}, server->self().incarnation, 1}, bytes_of(frame), {}, datagram);
  world.fabric().send(client_host.address(), server_host.address(), datagram);
  world.run_for(1s);
  EXPECT_EQ(server->counters().datagrams_rejected, 1);
}

TEST_F(Security, AnotherNetworkGetsNoAnswer) {
  simulated::Host& host = world.add_host();
  Rpc stranger(host.runtime(), NetworkSecret{9}, host.address());
  EXPECT_FALSE(world.run(stranger.call({.address = server_host.address()}, kEcho, "x", {})));
  EXPECT_EQ(world.fabric().datagrams_sent(), server->counters().datagrams_rejected);
}

TEST_F(Security, WrongCalendarsCostNoCall) {
  for (const std::chrono::seconds error : {std::chrono::seconds(24h * 1000), -std::chrono::seconds(24h * 30000)}) {
    client_host.clock().set_calendar_error(error);
    EXPECT_TRUE(call(kEcho, "x", {.resend = false}));
    server_host.clock().set_calendar_error(-error);
    EXPECT_TRUE(call(kEcho, "x", {.resend = false}));
  }
}

// Under one nonce, the blocks that two texts share are sealed alike.
TEST(Ciphers, TwoCopiesOfOneRunUseDifferentNonces) {
  const Envelope envelope{.sender = Incarnation{1}, .receiver = Incarnation{2}, .sequence = 3};
  const std::string shared(64, '.');
  std::string one;
  std::string other;
  Cipher(kSecret).seal(envelope, shared, "a", one);
  Cipher(kSecret).seal(envelope, shared, "b", other);
  const size_t text_at = Cipher::kOverheadBytes - Cipher::kTagBytes;
  EXPECT_NE(one.substr(text_at, shared.size()), other.substr(text_at, shared.size()));
  EXPECT_EQ(Cipher(kSecret).open(other).value().text.size(), shared.size() + 1);
}

TEST(Sessions, FullTableForgetsWithoutAcceptingAReplayOrRepeatingANumber) {
  simulated::World world(1);
  constexpr size_t kCapacity = 10;
  Sessions ours(world.clock(), kCapacity / PeerMap<int, int>::kParts);
  Sessions theirs(world.clock());
  std::vector<std::pair<Incarnation, uint64_t>> accepted;
  std::map<Incarnation, uint64_t> last_sent;
  for (int step = 0; step < 2000; ++step) {
    world.run_for(world.random().between(0s, 2s));
    const Incarnation peer{1 + world.random().below(40)};
    uint64_t sequence = theirs.next_to(peer);
    for (int hellos = 0; ours.accept_from(peer, sequence) != Sessions::Verdict::fresh; ++hellos) {
      ASSERT_LT(hellos, 2);
      theirs.catch_up(peer, ours.acceptable_from(peer));
      sequence = theirs.next_to(peer);
    }
    accepted.emplace_back(peer, sequence);
    const uint64_t sent = ours.next_to(peer);
    ASSERT_GT(sent, std::exchange(last_sent[peer], sent));
    const auto& [old_peer, old_sequence] = accepted[world.random().below(accepted.size())];
    ASSERT_NE(ours.accept_from(old_peer, old_sequence), Sessions::Verdict::fresh);
    ASSERT_LE(ours.size(), kCapacity);
  }
}

}  // namespace
}  // namespace mosaic::transport
