// How soon a new traffic key reaches every member. To run it, copy it to tests/members, and give members_tests
// --gtest_filter='*Spread*' with PEERS, DELAY_MS and LOSS_PERCENT in the environment.
#include <fmt/core.h>

#include "tests/members/community.h"

namespace mosaic::members {
namespace {

int setting(const char* name) { return std::stoi(std::getenv(name)); }

TEST_F(Community, Spread) {
  const size_t holders = setting("PEERS");
  found(holders);
  const Ticket ticket = ticket_from(peers[0], {.role = Role::search, .uses = 20});
  while (peers.size() < holders + 20) {
    join(ticket);
  }
  world.fabric().set_all_links({.delay = 1ms * setting("DELAY_MS"), .loss = setting("LOSS_PERCENT") / 100.0});
  world.run_for(30s);
  for (int round = 0; round < 3; ++round) {
    const Order order = draft(peers[round], {});
    const uint64_t old = peers[0].papers->key()->fingerprint();
    TaskScope giving;
    giving.spawn([](auto task) -> Task<> { co_await task; }(peers[round].duties->submit(order, Time::max())));
    ASSERT_TRUE(world.run_until([&] { return peers[round].papers->key()->fingerprint() != old; }));
    std::vector<int> after_ms(peers.size());
    for (int ms = 20; ms < 6000; ms += 20) {
      for (size_t i = 0; i < peers.size(); ++i) {
        after_ms[i] = peers[i].papers->key()->fingerprint() == old ? ms : after_ms[i];
      }
      world.run_for(20ms);
    }
    std::sort(after_ms.begin(), after_ms.begin() + holders);
    std::sort(after_ms.begin() + holders, after_ms.end());
    fmt::print("holders: median {} ms, last {} ms; guests: median {} ms, last {} ms\n", after_ms[holders / 2],
               after_ms[holders - 1], after_ms[holders + 10], after_ms.back());
  }
}

}  // namespace
}  // namespace mosaic::members
