#include "dht/reads/recent_handovers.h"

#include <gtest/gtest.h>

namespace mosaic::dht {
namespace {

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
