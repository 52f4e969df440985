#include <gtest/gtest.h>

#include <deque>

#include "index/vocabulary/vocabulary_file.h"
#include "tests/index/clusters.h"
#include "tests/index/index_network.h"

namespace mosaic::index {
namespace {

// One word takes every test code. The others lie under a centre that is far from all of them.
std::string vocabulary_file_with(size_t words, Random& random) {
  vision::Code far;
  far.fill(0xff);
  const Plan root = Plan::split(kFirstWord, vision::Centres({random_code(random), far}), Cause::imported, 0);
  std::string file = std::string(kVocabularyFileHeader) + vocabulary_record(root);
  for (std::deque<Word> open{root.successor(1)}; open.size() + 1 < words; open.pop_front()) {
    const Plan plan =
        Plan::split(open.front(), vision::Centres(random_codes(Plan::kMaxFanout, random)), Cause::imported, 0);
    file += vocabulary_record(plan);
    for (size_t i = 0; i < plan.fanout(); ++i) {
      open.push_back(plan.successor(i));
    }
  }
  return file;
}

uint64_t scanned_with(size_t words) {
  IndexNetwork network(1, 3, {.frozen = true});
  const std::string file = vocabulary_file_with(words, network.world.random());
  for (const size_t peer : network.running()) {
    network.cut_power(peer);
    EXPECT_TRUE(network.world.host(peer).disk().create("vocabulary")->append(file));
    network.start(peer);
  }
  network.world.run_for(30s);
  network.publish(random_codes(30'000, network.world.random()), 300);
  network.world.run_for(30s);
  network.world.run(network.peer(0).look_up(random_codes(20, network.world.random())));
  uint64_t scanned = 0;
  for (const size_t peer : network.running()) {
    scanned += network.peer(peer).store.totals().postings_scanned;
  }
  return scanned;
}

TEST(LookupDepth, AHolderJudgesTheCollectionByItsVocabulary) {
  const uint64_t shallow = scanned_with(2);
  EXPECT_GT(shallow, 0);
  EXPECT_GT(scanned_with(250'000), 2 * shallow);
}

}  // namespace
}  // namespace mosaic::index
