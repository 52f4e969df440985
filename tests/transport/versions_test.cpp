// Peers of different wire versions name each other.
#include "transport/versions.h"

#include "tests/transport/pair.h"

namespace mosaic::transport {
namespace {

constexpr Method kControl{.id = 2, .priority = Priority::control};

// The server's host runs a later release, which understands nothing of the client's but its notices.
class LaterServer : public Pair {
 protected:
  struct Sent {
    Address from;
    std::string datagram;
  };

  LaterServer() {
    server.reset();
    run_later_release(kSecret);
    client.check_versions(&versions);
    world.fabric().set_filter([this](Address from, Address /*to*/, std::string_view datagram) {
      sent.push_back({from, std::string(datagram)});
      return true;
    });
  }

  void run_later_release(const NetworkSecret& secret) {
    later.emplace(server_host.runtime(), door_key_of(secret), Versions::Version{kWireVersion + 1, "9.9.9\x1b[2J"});
    Network& network = server_host.runtime().network;
    network.set_receiver([&](Address from, std::string_view datagram) { later->receive(network, from, datagram); });
  }

  bool call_server() {
    return world.run(client.call({server_host.address()}, kControl, {}, {.timeout = 2s})).has_value();
  }

  Versions versions{client_host.runtime(), door_key_of(kSecret), {.release = "1.0.0"}};
  std::optional<Versions> later;
  std::vector<Sent> sent;
};

TEST_F(LaterServer, IsNamedBeforeTheCallFails) {
  EXPECT_FALSE(call_server());
  EXPECT_EQ(client.version_mismatch(),
            "The peer at " + server_host.address().text() + " runs another version of Mosaic: 9.9.9 (wire version " +
                std::to_string(kWireVersion + 1) + "), where this one runs 1.0.0 (wire version " +
                std::to_string(kWireVersion) + "). They cannot work together, so upgrade this one.");
}

TEST_F(LaterServer, CountsTheClientOnlyOnceItHasCalledItToo) {
  call_server();
  EXPECT_FALSE(later->mismatch());
  later->ask(server_host.runtime().network, client_host.address());
  world.run_for(1s);
  EXPECT_TRUE(later->mismatch().value_or("").ends_with("upgrade the older peers."));
}

TEST_F(LaterServer, IsForgottenAsSoonAsItSpeaksThisVersion) {
  call_server();
  start_server();
  server->serve(kControl, [](const Request& request) { request.reply({}); });
  EXPECT_TRUE(call_server());
  EXPECT_FALSE(client.version_mismatch());
}

TEST_F(LaterServer, OfAnotherNetworkSaysNothing) {
  run_later_release({9});
  call_server();
  EXPECT_FALSE(client.version_mismatch());
  EXPECT_EQ(std::ranges::count(sent, server_host.address(), &Sent::from), 0);
}

TEST_F(LaterServer, IsNotBelievedFromARecordingAndAmplifiesNone) {
  call_server();
  world.run_for(Versions::kMemory);
  size_t answered = 0;
  for (const auto& [from, datagram] : std::exchange(sent, {})) {
    world.fabric().send(from, from == client_host.address() ? server_host.address() : client_host.address(), datagram);
    world.run_for(2s);
    EXPECT_FALSE(client.version_mismatch());
    ASSERT_LE(sent.size(), 2);
    EXPECT_LE(sent.back().datagram.size(), datagram.size());
    answered += std::exchange(sent, {}).size() - 1;
  }
  EXPECT_GT(answered, 0);
}

TEST_F(LaterServer, AnswersNoNoticeThatWasChanged) {
  versions.ask(client_host.runtime().network, server_host.address());
  const std::string notice = sent.front().datagram;
  world.run_for(1s);
  sent.clear();
  for (size_t at = 0; at < notice.size(); ++at) {
    std::string changed = notice;
    changed[at] ^= 1;
    for (const std::string& datagram : {changed, notice.substr(0, at), notice + notice.substr(at)}) {
      world.fabric().send(client_host.address(), server_host.address(), datagram);
    }
  }
  world.run_for(1s);
  EXPECT_EQ(std::ranges::count(sent, server_host.address(), &Sent::from), 0);
}

TEST_F(Pair, OfOneVersionAnswerNoQuestionsAboutIt) {
  Versions asking(client_host.runtime(), door_key_of(kSecret), {.release = "1.0.0"});
  Versions asked(server_host.runtime(), door_key_of(kSecret), {.release = "1.0.1"});
  server->check_versions(&asked);
  asking.ask(client_host.runtime().network, server_host.address());
  const uint64_t questions = world.fabric().datagrams_sent();
  world.run_for(5s);
  EXPECT_EQ(world.fabric().datagrams_sent(), questions);
  EXPECT_EQ(server->counters().datagrams_rejected, 0);
}

}  // namespace
}  // namespace mosaic::transport
