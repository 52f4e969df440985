#include "tests/transport/pair.h"
#include "transport/callee.h"

namespace mosaic::transport {
namespace {

using Delivery = Pair;

TEST_F(Delivery, ShortCallCostsTwoDatagrams) {
  EXPECT_EQ(call(kEcho, "hello"), "hello");
  world.run_for(5s);
  EXPECT_EQ(world.fabric().datagrams_sent(), 2);
}

TEST_F(Delivery, CarriesEverySizeAroundTheBorders) {
  for (const size_t size : {size_t{0}, kFragmentBytes, kFragmentBytes + 1, kBurstFragments * kFragmentBytes,
                            (kBurstFragments * kFragmentBytes) + 1, kMaxMessageBytes}) {
    const std::string body = noise(size);
    EXPECT_TRUE(call(kEcho, body) == body) << size;
  }
  EXPECT_EQ(client.counters().datagrams_resent + server->counters().datagrams_resent, 0);
}

TEST_F(Delivery, OversizedRequestFailsAtOnce) {
  for (Rpc* caller : {&client, &*server}) {
    const Time start = world.now();
    EXPECT_FALSE(world.run(caller->call(server->self(), kEcho, noise(kMaxMessageBytes + 1), {})));
    EXPECT_LT(world.now() - start, 1ms);
    EXPECT_EQ(caller->counters().messages_too_large, 1);
  }
  EXPECT_EQ(handled, 0);
  EXPECT_EQ(call(kEcho, "next"), "next");
}

TEST_F(Delivery, OversizedReplyCountsAsLost) {
  constexpr Method kTooMuch{.id = 2, .priority = Priority::control};
  server->serve(kTooMuch, [this](const Request& request) { request.reply(noise(kMaxMessageBytes + 1)); });
  for (Rpc* caller : {&client, &*server}) {
    EXPECT_FALSE(world.run(caller->call(server->self(), kTooMuch, {}, {})));
  }
  EXPECT_EQ(server->counters().messages_too_large, 2);
  EXPECT_EQ(call(kEcho, "next"), "next");
}

TEST_F(Delivery, CallToSelfSkipsTheNetwork) {
  const std::optional<Reply> reply = world.run(server->call({.address = server_host.address()}, kEcho, "me", {}));
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->body, "me");
  EXPECT_EQ(reply->from, server->self().incarnation);
  EXPECT_EQ(world.fabric().datagrams_sent(), 0);
}

TEST_F(Delivery, ClientThatDoesNotKnowItsAddressIsAnswered) {
  Rpc hidden(world.add_host().runtime(), kSecret, {.host = 0, .port = 1});
  EXPECT_TRUE(world.run(hidden.call({.address = server_host.address()}, kEcho, noise(5000), {})));
}

TEST_F(Delivery, TimesOutOnTime) {
  world.fabric().isolate(server_host.address());
  EXPECT_FALSE(call(kEcho, "x", {.timeout = 3s}));
  EXPECT_LE(std::chrono::abs(took - 3s), 1ms);
}

TEST_F(Delivery, DroppedCallNeverCallsBack) {
  bool called = false;
  (void)client.start(server->self(), kEcho, "x", {}, [&](const std::optional<Reply>&) { called = true; });
  world.run_for(5s);
  EXPECT_EQ(handled, 1);
  EXPECT_FALSE(called);
}

TEST_F(Delivery, CallThatIsLetGoAsksForNothingLostButTakesAWholeReply) {
  ASSERT_TRUE(call(kEcho, "hello"));
  for (const bool loses_one : {true, false}) {
    world.fabric().set_filter([&, replies = 0](Address from, Address /*to*/, std::string_view /*datagram*/) mutable {
      return from != server_host.address() || !loses_one || ++replies != 2;
    });
    const uint64_t sent = client_host.datagrams_sent();
    std::optional<bool> was_answered;
    const Rpc::Call pending =
        client.start(server->self(), kEcho, noise(3000), {},
                     [&](const std::optional<Reply>& reply) { was_answered = reply.has_value(); });
    pending.let_go();
    world.run_for(2s);
    EXPECT_EQ(was_answered, !loses_one);
    EXPECT_EQ(client_host.datagrams_sent() - sent, 3);
  }
}

TEST_F(Delivery, StaleIncarnationCostsOneRoundTripOnce) {
  const Contact stale = server->self();
  restart_server();
  for (const uint64_t datagrams : {4, 6}) {
    const std::optional<Reply> reply = world.run(client.call(stale, kEcho, "x", {.resend = false}));
    ASSERT_TRUE(reply);
    EXPECT_EQ(reply->from, server->self().incarnation);
    EXPECT_EQ(world.fabric().datagrams_sent(), datagrams);
  }
}

TEST_F(Delivery, SurvivesLossDuplicationAndReordering) {
  world.fabric().set_all_links({.loss = 0.2, .duplication = 0.2, .stragglers = 0.2});
  constexpr int kCalls = 200;
  for (int i = 0; i < kCalls; ++i) {
    const std::string body = noise(world.random().below(i % 20 == 0 ? kMaxMessageBytes : 5000));
    ASSERT_TRUE(call(kEcho, body, {.timeout = 60s}) == body) << i;
  }
  EXPECT_EQ(handled, kCalls);
}

TEST_F(Delivery, ResendsLittleMoreThanWasLostOnAFarLink) {
  world.fabric().set_all_links({.delay = 75ms, .loss = 0.01});
  const std::string body = noise(kMaxMessageBytes);
  constexpr int kCalls = 20;
  Duration total{};
  for (int i = 0; i < kCalls; ++i) {
    ASSERT_TRUE(call(kEcho, body, {.timeout = 10s}) == body);
    total += took;
  }
  EXPECT_LT(client.counters().datagrams_resent + server->counters().datagrams_resent, kCalls * 2 * kMaxFragments / 50);
  EXPECT_LT(total / kCalls, 4 * 150ms);
  EXPECT_LE(std::chrono::abs(*client.round_trip(server_host.address()) - 150ms), 2ms);
}

TEST_F(Delivery, HeldRequestIsHandledOnceAndProbedRarely) {
  constexpr Method kSlow{.id = 2, .priority = Priority::write};
  ASSERT_TRUE(call(kEcho, "measures the round trip"));
  int started = 0;
  server->serve(kSlow, [&](Request request) {
    ++started;
    Clock& clock = server_host.clock();
    clock.schedule(clock.now() + 3s, [reply = std::move(request.reply)] { reply("done"); });
  });
  EXPECT_EQ(call(kSlow, noise(50'000), {.timeout = 10s}), "done");
  EXPECT_EQ(started, 1);
  EXPECT_LE(client.counters().datagrams_resent, 5);
  EXPECT_LT(client.round_trip(server_host.address()), 1ms);
}

TEST_F(Delivery, NeverMixesTwoRepliesToOneRequest) {
  constexpr Method kChanging{.id = 2, .priority = Priority::write};
  constexpr size_t kSize = 10 * kFragmentBytes;
  char letter = 'a';
  server->serve(kChanging, [&](const Request& request) { request.reply(std::string(kSize, letter++)); });
  // Half of the first reply arrives, and then the server has to forget it.
  int replied = 0;
  world.fabric().set_filter(
      [&](Address, Address to, std::string_view) { return to != client_host.address() || ++replied <= 5; });
  std::optional<Reply> reply;
  const Rpc::Call pending = client.start(server->self(), kChanging, "", {.timeout = 20s},
                                         [&](std::optional<Reply> got) { reply = std::move(got); });
  world.run_for(1ms);
  simulated::Host& other_host = world.add_host();
  Rpc other(other_host.runtime(), kSecret, other_host.address());
  for (size_t i = 0; i < Callee::kMaxKeptReplies; ++i) {
    ASSERT_TRUE(world.run(other.call(server->self(), kEcho, "", {})));
  }
  world.fabric().set_filter({});
  ASSERT_TRUE(world.run_until([&] { return reply.has_value(); }));
  EXPECT_TRUE(reply->body == std::string(kSize, 'b'));
}

TEST_F(Delivery, FinishesALongMessageWhoseEndIsLostThoughTheCallIsNotResent) {
  for (const Address deaf : {server_host.address(), client_host.address()}) {
    for (const size_t datagrams : {1, 5}) {
      size_t sent = 0;
      ASSERT_EQ(call(kEcho, "x"), "x");
      world.fabric().set_filter(
          [&](Address, Address to, std::string_view) { return to != deaf || ++sent != datagrams; });
      EXPECT_EQ(call(kEcho, noise(datagrams * kFragmentBytes), {.resend = false}).has_value(), datagrams > 1);
      world.fabric().set_filter({});
    }
  }
}

TEST_F(Delivery, FinishesWithTheNewRunWhenTheServerRestartsMidReply) {
  const std::string body = noise(kMaxMessageBytes);
  std::optional<Reply> reply;
  const Rpc::Call pending = client.start(server->self(), kEcho, body, {.timeout = 5s},
                                         [&](std::optional<Reply> got) { reply = std::move(got); });
  ASSERT_TRUE(world.run_until([&] { return handled == 1; }));
  restart_server();
  ASSERT_TRUE(world.run_until([&] { return reply.has_value(); }));
  EXPECT_EQ(reply->from, server->self().incarnation);
  EXPECT_TRUE(reply->body == body);
}

TEST_F(Pair, APatientCallWaitsInBothSocketsWithoutLookingSlow) {
  size_t patient_datagrams = 0;
  ASSERT_EQ(call(kEcho, "x"), "x");
  const Duration prompt = took;
  world.fabric().set_filter([&](Address, Address, std::string_view datagram) {
    patient_datagrams += is_patient(datagram) ? 1 : 0;
    return true;
  });
  const CallOptions patiently{.expected_hold = 2 * kLongestPatientWait, .patient = true};
  for (int i = 0; i < 20; ++i) {
    ASSERT_EQ(call(kEcho, "x", patiently), "x");
    EXPECT_GT(took, 10 * prompt);
    EXPECT_EQ(client.queue_delay() + server->queue_delay(), 0s);
  }
  EXPECT_LT(client.round_trip(server->self().address), 2 * prompt);
  EXPECT_EQ(client.counters().datagrams_resent, 0);
  EXPECT_TRUE(call(kEcho, noise(5000), patiently));
  EXPECT_EQ(patient_datagrams, 2 * 20);
}

}  // namespace
}  // namespace mosaic::transport
