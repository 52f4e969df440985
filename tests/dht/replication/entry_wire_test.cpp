#include "dht/entry_wire.h"

#include <gtest/gtest.h>

#include <random>

namespace mosaic::dht {
namespace {

TEST(EntryWire, EntriesArriveAsTheyWereWhateverTheyShare) {
  std::mt19937_64 random(1);
  const auto one_of = [&](std::initializer_list<uint64_t> some) { return std::data(some)[random() % some.size()]; };
  for (int round = 0; round < 300; ++round) {
    Batch batch;
    for (size_t entries = random() % 30; entries > 0; --entries) {
      std::string name(one_of({0, 1, 11, 11, 31, 32, 40, kMaxNameBytes}), 'n');
      if (!name.empty()) {
        name[random() % name.size()] = static_cast<char>(one_of({'n', 0, 255}));
      }
      const std::string value(one_of({0, 0, 1, 48, 254, 255, 256, round == 0 ? kMaxValueBytes : 2}), 'v');
      batch.add({Key{one_of({0, 1, 1, random()})}, name, Version{one_of({0, 2, 2, ~uint64_t{0}, random()})}, value});
    }
    ASSERT_EQ(batch_from_wire(to_wire(batch)).value().bytes(), batch.bytes());
  }
}

TEST(EntryWire, AnImagesPostingsTakeLittleMoreThanTheirKeysAndValues) {
  Batch batch;
  for (uint64_t ordinal = 0; ordinal < 100; ++ordinal) {
    batch.add({Key{ordinal + 1}, "p12345678" + std::string{0, static_cast<char>(ordinal)}, Version{7}, "value"});
  }
  EXPECT_LE(to_wire(batch).size(), 13 + (100 * (sizeof(Key) + 3 + 5)));
}

TEST(EntryWire, RefusesWhatNoBatchWouldGive) {
  Batch batch;
  batch.add({Key{1}, "name", Version{2}, std::string(300, 'v')});
  const std::string bytes = to_wire(batch);
  for (size_t size = 1; size < bytes.size(); ++size) {
    ASSERT_FALSE(batch_from_wire(bytes.substr(0, size))) << size;
  }
  const auto entry = [](size_t shared_name_bytes, uint32_t value_bytes) {
    return std::string{static_cast<char>(0b111 | (shared_name_bytes << 3)), '\xff'}
        .append(bytes_of(value_bytes))
        .append(value_bytes, 'v');
  };
  EXPECT_TRUE(batch_from_wire(bytes + entry(4, kMaxValueBytes)));
  EXPECT_FALSE(batch_from_wire(bytes + entry(4, kMaxValueBytes + 1)));
  EXPECT_FALSE(batch_from_wire(bytes + entry(5, 1)));
}

}  // namespace
}  // namespace mosaic::dht
