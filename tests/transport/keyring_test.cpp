#include "transport/keyring.h"

#include "tests/transport/pair.h"

namespace mosaic::transport {
namespace {

constexpr Method kForHolders{2, Priority::control};

// The pair's one key, and guests by the test's choice.
struct TestKeyring final : Keyring {
  Incarnation incarnation() const override { return Incarnation{4}; }
  bool is_guest(Incarnation run) const override { return run == guest; }
  void seal(const Envelope& envelope, std::string_view head, std::string_view tail, std::string& out) override {
    cipher.seal(envelope, head, tail, out);
  }
  std::optional<Cipher::Opened> open(std::string_view datagram) override { return cipher.open(datagram); }
  bool receive(Address /*source*/, std::string_view /*datagram*/) override { return false; }
  bool lets_pass(Incarnation /*guest*/, uint8_t method, std::string& /*body*/) const override {
    return method == kEcho.id;
  }
  uint64_t digest() const override { return own_digest; }
  void note_answer(Address /*callee*/, bool has_same_digest) override { differences += has_same_digest ? 0 : 1; }
  void note_silence(Address callee) override { silent = callee; }

  Cipher cipher{kSecret};
  Incarnation guest = Incarnation::unknown;
  uint64_t own_digest = 0;
  int differences = 0;
  Address silent;
};

// The pair's client and server both deal with a holder that has a keyring.
class WithKeyring : public Pair {
 protected:
  WithKeyring() {
    for (const Method method : {kEcho, kForHolders}) {
      holder.serve(method, [](const Request& request) { request.reply(request.from.address.text()); });
    }
  }
  std::optional<Reply> ask(Rpc& from, const Rpc& to, Method method) {
    return world.run(from.call(to.self(), method, {}, {}));
  }

  TestKeyring keyring;
  simulated::Host& holder_host = world.add_host();
  Rpc holder{holder_host.runtime(), {}, holder_host.address(), &keyring};
};

TEST_F(WithKeyring, AGuestOnlyCallsAndOnlyWhatItMay) {
  keyring.guest = server->self().incarnation;
  EXPECT_TRUE(ask(*server, holder, kEcho));
  EXPECT_FALSE(ask(*server, holder, kForHolders));
  EXPECT_TRUE(ask(client, holder, kForHolders));
  EXPECT_FALSE(ask(holder, *server, kEcho));
}

TEST_F(WithKeyring, AGuestCannotClaimAnothersAddress) {
  simulated::Host& host = world.add_host();
  Rpc guest(host.runtime(), kSecret, server_host.address());
  keyring.guest = guest.self().incarnation;
  EXPECT_EQ(ask(guest, holder, kEcho).value().body, host.address().text());
}

TEST_F(WithKeyring, MostRepliesShowAnotherDigest) {
  const auto ask_often = [this] {
    for (int count = 0; count < 64; ++count) {
      ask(holder, *server, kEcho);
    }
  };
  ask_often();
  EXPECT_EQ(keyring.differences, 0);
  keyring.own_digest = world.random()();
  ask_often();
  EXPECT_GT(keyring.differences, 48);
}

TEST_F(WithKeyring, AnotherKeyShowsAsSilence) {
  ASSERT_TRUE(ask(holder, *server, kEcho));
  keyring.cipher.change_secret({9});
  EXPECT_FALSE(ask(holder, *server, kForHolders));
  EXPECT_EQ(keyring.silent, server_host.address());
}

}  // namespace
}  // namespace mosaic::transport
