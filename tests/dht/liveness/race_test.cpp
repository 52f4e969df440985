// Which holders of one flush the first holder counts as late.
#include "dht/gossip/gossip.h"
#include "dht/liveness/probes.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr uint32_t kOwnMachine = 1;
constexpr size_t kSmall = 200;
constexpr size_t kLarge = 5000;

struct Entrant {
  uint32_t machine;
  size_t bytes;
};

// The first entrant syncs at once, and the others never do. Nobody answers a probe.
wire::Strikes strikes_after(const std::vector<Entrant>& entrants) {
  simulated::World world(1);
  simulated::Host& host = world.add_host();
  transport::Rpc rpc(host.runtime(), {}, host.address());
  MemoryStore::Contents disk;
  MemoryStore store(host.clock(), disk);
  Gossip gossip(host.runtime(), rpc, false);
  PeerInfo self;
  self.machine = kOwnMachine;
  Directory directory(host.runtime(), rpc, gossip, self, {}, false);
  const Options options;
  Context context{host.runtime(), rpc, store, directory, options, self};
  Probes probes(context);

  Race race(context, probes);
  std::vector<PeerInfo> holders;
  for (const Entrant& entrant : entrants) {
    PeerInfo& holder = holders.emplace_back();
    holder.incarnation = Incarnation{holders.size()};
    holder.machine = entrant.machine;
    race.enter(holder, entrant.bytes);
  }
  race.finish(holders.front(), entrants.front().bytes, true);
  world.run_for(2s);
  return context.own_strikes();
}

// How many are given strikes. Once another has been, the first entrant is probed, and its silence does not count.
ptrdiff_t struck(const std::vector<Entrant>& entrants) {
  const wire::Strikes strikes = strikes_after(entrants);
  return std::ranges::count_if(strikes.counts(), [&](const auto& count) {
    return count.incarnation() != 1 || count.batches() > 0 || strikes.counts_size() == 1;
  });
}

TEST(Race, APeerOfTheSameMachineSetsThePaceOnlyBesideOneOtherMachine) {
  EXPECT_EQ(struck({{kOwnMachine, kLarge}, {2, kLarge}, {3, kLarge}}), 0);
  EXPECT_EQ(struck({{kOwnMachine, kLarge}, {2, kLarge}, {2, kLarge}}), 2);
  EXPECT_EQ(struck({{kOwnMachine, kLarge}, {kOwnMachine, kLarge}}), 1);
  EXPECT_EQ(struck({{2, kLarge}, {kOwnMachine, kLarge}, {3, kLarge}}), 2);
}

TEST(Race, ASmallMessageSetsNoPaceForLargerDatagrams) {
  EXPECT_EQ(struck({{2, kSmall}, {3, kLarge}, {4, kLarge}}), 0);
  EXPECT_EQ(struck({{2, kSmall}, {3, kSmall}, {4, kLarge}}), 1);
  EXPECT_EQ(struck({{2, kLarge}, {3, 10 * kLarge}, {4, kSmall}}), 2);
}

TEST(Race, APaceGivesOneStrikeUnlessTheOwnLineStillWorks) {
  const wire::Strikes strikes = strikes_after({{2, kLarge}, {3, kLarge}});
  ASSERT_FALSE(strikes.counts().empty());
  EXPECT_EQ(std::ranges::max(strikes.counts(), {}, &wire::Strikes::Count::batches).batches(), 1);
}

}  // namespace
}  // namespace mosaic::dht::testing
