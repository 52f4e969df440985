#include "dht/reads/keeper_time.h"

#include <gtest/gtest.h>

#include "dht/reads/recent_handovers.h"

namespace mosaic::dht {
namespace {

constexpr KeeperId kKeeper{7};
constexpr Time kPolled(100s);
constexpr Time kHeard = kPolled + 500ms;

KeeperTime with_one_reading() {
  KeeperTime time;
  time.add({.keeper = kKeeper, .time = 50s, .before = 100ms, .after = 200ms}, kPolled, kHeard);
  return time;
}

TEST(KeeperTime, TheLatestTimeCountsFromThePollAndAllowsForDrift) {
  EXPECT_EQ(with_one_reading().note(kPolled + 10s).latest, 50s + 10'410ms - 100ms);
}

TEST(KeeperTime, ALeaseCountsFromTheReplyAndOnlyIfThatCameFirst) {
  EXPECT_EQ(with_one_reading().note(kHeard + 2s, kHeard + 1s).leases_end, 50s + 200ms + 1s + kLease);
  EXPECT_EQ(with_one_reading().note(kHeard + 2s, kHeard).leases_end, std::nullopt);
}

// The keeper's clock may have shown that reading for an hour.
TEST(KeeperTime, NoLeasePassesByTheReadingThatItCountsFrom) {
  EXPECT_LE(with_one_reading().note(kHeard + 10s, kHeard + 10s).leases_end, with_one_reading().note(kHeard).latest);
}

TEST(KeeperTime, ForgetsAReadingAfterTwelveSeconds) {
  EXPECT_EQ(with_one_reading().note(kPolled + 11'500ms).keeper, kKeeper);
  // A clock that is 2% slow has run for 12 s by then.
  EXPECT_EQ(with_one_reading().note(kPolled + 11'760ms).keeper, KeeperId::none);
}

TEST(KeeperTime, ForgetsTheReadingsOfAnEarlierKeeper) {
  KeeperTime time = with_one_reading();
  time.add({.keeper = KeeperId{8}, .time = 1s}, kHeard, kHeard);
  EXPECT_EQ(time.note(kHeard + 1s, kHeard + 1s).leases_end, 2s + kLease);
}

TEST(TimeNote, IsRoundedToTheSafeSide) {
  const TimeNote sent{.by_keeper = {{{kKeeper, 1h - 1500us, 1h, 1h + 1500us}, {kKeeper, 0s, 1h, 1s}}}, .admissions = 0};
  std::string bytes;
  sent.append_to(bytes);
  ASSERT_EQ(bytes.size(), TimeNote::kBytes);
  ByteReader reader(bytes);
  const TimeNote note = TimeNote::read(reader);
  EXPECT_EQ(note.by_keeper[0].earliest, 1h - 2ms);
  EXPECT_EQ(note.by_keeper[0].latest, 1h);
  EXPECT_EQ(note.by_keeper[0].leases_end, 1h + 1ms);
  EXPECT_EQ(note.by_keeper[1].leases_end, std::nullopt);
  EXPECT_EQ(note.admissions, 0);
}

TEST(RecentHandovers, NameOnlyTheirKeysUntilTheyHaveForgottenSome) {
  RecentHandovers handovers;
  handovers.add(Key{1});
  const uint64_t began = handovers.count();
  for (uint64_t key = 2; key < 5000; ++key) {
    handovers.add(Key{key});
    ASSERT_TRUE(handovers.has_since(Key{2}, began));
    ASSERT_TRUE(key > 1000 || !handovers.has_since(Key{1}, began));
  }
}

}  // namespace
}  // namespace mosaic::dht
