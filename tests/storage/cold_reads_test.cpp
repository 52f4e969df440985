#include "storage/cold_reads.h"

#include <gtest/gtest.h>

namespace mosaic::storage {
namespace {

struct CountingFile : MappedFile {
  std::string_view bytes() const override { return "part"; }
  void expect_scattered_reads() const override {}
  void expect_unchecked_reads() const override {}
  void read_ahead(std::string_view /*part*/) const override { ++reads_ahead; }
  bool is_cached(const char* /*byte*/) const override {
    ++checks;
    return misses_one_in == 0 || checks % misses_one_in != 0;
  }

  int misses_one_in = 0;
  mutable int checks = 0;
  mutable int reads_ahead = 0;
};

TEST(ColdReads, AsksTheDiskAheadOnlyWhilePagesAreMissing) {
  constexpr int kReads = 100'000;
  CountingFile file;
  ColdReads reads;
  const auto read_with = [&](int misses_one_in) {
    file.misses_one_in = misses_one_in;
    file.checks = file.reads_ahead = 0;
    for (int i = 0; i < kReads; ++i) {
      reads.announce(file, file.bytes());
    }
  };
  read_with(0);
  EXPECT_EQ(file.reads_ahead, 0);
  EXPECT_LT(file.checks, kReads / 100);

  read_with(10);
  EXPECT_GT(file.reads_ahead, kReads * 95 / 100);

  read_with(0);
  EXPECT_LT(file.reads_ahead, kReads * 5 / 100);
}

}  // namespace
}  // namespace mosaic::storage
