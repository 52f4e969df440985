// The bits of a version: eras, epochs and tickets.
#include "dht/consensus/replica.h"
#include "dht/era.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

// As a release with epochs of 24 bits would have left it.
void store_with_narrow_epoch(TestPeer& peer, Epoch epoch) {
  for (auto& [name, value] : peer.disk.notes) {
    if (wire::ReplicaNote note; name.starts_with("seat/") && note.ParseFromString(value)) {
      note.clear_wide_epochs();
      note.mutable_config()->set_epoch(epoch);
      value = note.SerializeAsString();
    }
  }
}

TEST(Versions, OutrankThoseOfNarrowEpochsAndKeepTheirEra) {
  for (const Epoch narrow : {Epoch{65'000}, Epoch{(3 << 16) + 500}}) {
    TestNetwork network(4);
    network.put_many(20);
    const Version last_of_epoch{((uint64_t{narrow} + 1) << 40) - 1};
    for (TestPeer& peer : network.peers) {
      peer.kill();
      store_with_narrow_epoch(peer, narrow);
    }
    // The second start must not widen them again.
    for (int start = 0; start < 2; ++start) {
      std::ranges::for_each(network.peers, &TestPeer::start);
      network.settle();
      network.expect_nothing_lost();
      const Version version = network.world.run(network.peers[0].dht().take_version(kKey, Time::max())).value();
      EXPECT_GT(version, last_of_epoch);
      EXPECT_EQ(era_of(epoch_of(version)), narrow >> 16);
      std::ranges::for_each(network.peers, &TestPeer::kill);
    }
  }
}

TEST(Versions, AnAcceptedSplitIsWidenedWithItsNote) {
  const Config stored{.epoch = 7, .members = {{.role = Role::serving, .admitted = 7}, {}}, .history_since = 7};
  wire::ReplicaNote note;
  *note.mutable_config() = to_wire(stored);
  *note.mutable_accepted()->add_configs() = to_wire(stored.halves(false).front());
  note = migrated(note);
  const Config current = from_wire(note.config());
  const Config half = from_wire(note.accepted().configs(0));
  EXPECT_EQ(current.history_since, current.epoch);
  EXPECT_EQ(current.members[0].admitted, current.epoch);
  EXPECT_EQ(current.members[1].admitted, 0);
  EXPECT_GT(half.epoch, current.epoch);
  EXPECT_TRUE(half.sibling());
}

TEST(Versions, AYearOfEpochsIsNoEra) { EXPECT_EQ(era_of(kFirstEpoch + (365 * 24h / 45s)), 0); }

TEST(Versions, TheFirstHolderEndsAnEpochBeforeItsTicketsRunOut) {
  const Member first{.peer = {.incarnation = Incarnation{1}}, .role = Role::serving};
  Replica replica({.epoch = kFirstEpoch, .members = {first}}, first.peer.incarnation, {}, std::nullopt);
  Version last{};
  while (!replica.is_short_of_tickets()) {
    last = replica.next_version();
  }
  EXPECT_TRUE(replica.must_end_epoch(false));
  EXPECT_TRUE(replica.leads());
  EXPECT_EQ(epoch_of(last), kFirstEpoch);
}

}  // namespace
}  // namespace mosaic::dht::testing
