// Crowds too large to publish in a test, against an index that only draws their hits.
#include "search/query/crowd.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace mosaic::search {
namespace {

struct Swarm {
  std::string name;
  uint64_t copies = 0;
  // Their mean distance, which is also the background.
  float distance = 0;
  // Of 88.
  size_t lookups = 0;
  // Of the distances, over their mean.
  float spread = 0.125;
  // Strangers are endless, and nearly as near.
  bool is_dense = false;
};

// Each copy has 70% of the descriptors that the swarm shares. The other lookups meet only strangers.
class ASwarm : public testing::TestWithParam<Swarm> {
 protected:
  static constexpr uint64_t kFirstStranger = uint64_t{1} << 40;
  // A holder scans no more.
  static constexpr uint64_t kScanned = 25'000;

  ASwarm() {
    for (uint16_t i = 0; i < 88; ++i) {
      findings.push_back({.descriptor = i, .wanted_hits = kFirstHits});
      look_up(findings.back());
    }
  }

  static void look_up(Findings& found) {
    const bool is_shared = found.descriptor < GetParam().lookups;
    const float mean = is_shared ? GetParam().distance : (GetParam().is_dense ? 300 : 800);
    const uint64_t images = is_shared ? GetParam().copies : (GetParam().is_dense ? 400'000'000 : 1000);
    std::mt19937_64 random(found.descriptor);
    std::normal_distribution<float> distance(mean, mean * GetParam().spread);
    std::vector<storage::Hit> hits;
    for (uint64_t i = 0, first = random() % images; i < std::min(images, kScanned); ++i) {
      if (random() % 10 < 7) {
        hits.push_back({.image = dht::Key{((first + i) % images) + (is_shared ? 0 : kFirstStranger)},
                        .ordinal = found.descriptor,
                        .distance = static_cast<uint16_t>(std::abs(distance(random)))});
      }
    }
    found.add(hits, static_cast<uint16_t>(mean));
  }

  bool read(const std::vector<dht::Key>& images) {
    for (const dht::Key image : images) {
      shortlist.set_standing(image, image < dht::Key{kFirstStranger} ? Standing::convincing : Standing::unlike);
    }
    return !images.empty();
  }

  Crowd search() {
    while (read(shortlist.worth_reading(count_votes(findings, {}, Shortlist::kFaintVotes), findings)) ||
           read(shortlist.take_probes(findings))) {
    }
    for (;;) {
      Crowd crowd = Crowd::in(findings, shortlist, verdicts);
      for (const size_t i : crowd.to_widen) {
        findings[i].wanted_hits = shortlist.widened_hits(findings[i]);
        look_up(findings[i]);
      }
      if (!read(crowd.to_read) && crowd.to_widen.empty()) {
        return crowd;
      }
    }
  }

  std::vector<Findings> findings;
  Shortlist shortlist{10, false};
  const QueryImage query{.body = {.codes = std::vector<vision::Code>(88)}};
  const Verdicts verdicts{query};
};

TEST_P(ASwarm, IsReadToItsEndOrCutShort) {
  const bool is_too_large = GetParam().copies > Shortlist::kWidestHits;
  EXPECT_EQ(search().is_cut_short, is_too_large);
  EXPECT_GE(shortlist.count(Standing::convincing), is_too_large ? 10 : GetParam().copies * 95 / 100);
}

INSTANTIATE_TEST_SUITE_P(Of, ASwarm,
                         testing::Values(Swarm{"AThousand", 1000, 150, 88}, Swarm{"EightThousand", 8000, 150, 88},
                                         Swarm{"TenMillion", 10'000'000, 150, 88},
                                         Swarm{"AThousandFaintOnes", 1000, 340, 88},
                                         Swarm{"AMillionFaintOnes", 1'000'000, 340, 88},
                                         Swarm{"AMillionOfUnevenQuality", 1'000'000, 300, 88, 0.2},
                                         Swarm{"HundredsAmongDenseStrangers", 600, 240, 24, 0.06, true},
                                         Swarm{"AMillionAmongDenseStrangers", 1'000'000, 240, 24, 0.06, true},
                                         Swarm{"AMillionOfASmallPart", 1'000'000, 200, 10}),
                         [](const auto& test) { return test.param.name; });

// At these sizes the strays are met again while few of the last hits recur.
INSTANTIATE_TEST_SUITE_P(OfAnAwkwardSize, ASwarm,
                         testing::Values(Swarm{"4100", 4100, 300, 88}, Swarm{"4350", 4350, 300, 88},
                                         Swarm{"11400", 11'400, 300, 88}, Swarm{"11950", 11'950, 300, 88}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace mosaic::search
