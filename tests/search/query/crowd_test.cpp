// Crowds too large to publish in a test, against an index that only draws their postings.
#include "search/query/crowd.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "index/postings/roll_wire.h"
#include "runtime/hash.h"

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

// Each copy has 70% of the descriptors that the swarm shares, but the best has all. The other lookups meet only
// strangers.
class ASwarm : public testing::TestWithParam<Swarm> {
 protected:
  static constexpr uint64_t kFirstStranger = uint64_t{1} << 40;
  static constexpr uint64_t kBest = 123;
  // A holder scans no more.
  static constexpr uint64_t kScanned = 50'000;

  ASwarm() {
    for (uint16_t i = 0; i < 88; ++i) {
      Findings& found = findings.emplace_back(Findings{.descriptor = i, .wanted_hits = kFirstHits});
      std::vector<storage::Hit> hits = postings_near(i);
      std::ranges::partial_sort(hits, hits.begin() + kFirstHits, {}, &storage::Hit::distance);
      found.add(std::span(hits).first(kFirstHits), static_cast<uint16_t>(mean_distance(i)));
    }
  }

  // An odd factor, so that it can be undone.
  static dht::Key key_of(uint64_t number) { return dht::Key{(number + 1) * 0x9e3779b97f4a7c15}; }
  static uint64_t number_of(dht::Key key) { return (static_cast<uint64_t>(key) * 0xf1de83e19937733d) - 1; }

  static float mean_distance(uint16_t descriptor) {
    return descriptor < GetParam().lookups ? GetParam().distance : (GetParam().is_dense ? 300 : 800);
  }

  static std::optional<uint16_t> distance_of(uint64_t number, uint16_t descriptor) {
    const uint64_t draw = hash64(bytes_of(number), descriptor);
    std::minstd_rand random(draw >> 32);
    std::normal_distribution<float> distance(mean_distance(descriptor), mean_distance(descriptor) * GetParam().spread);
    return draw % 10 < 7 || number == kBest ? std::optional<uint16_t>(std::abs(distance(random))) : std::nullopt;
  }

  static std::vector<storage::Hit> postings_near(uint16_t descriptor) {
    const bool is_shared = descriptor < GetParam().lookups;
    const uint64_t images = is_shared ? GetParam().copies : (GetParam().is_dense ? 400'000'000 : 1000);
    std::vector<storage::Hit> hits;
    for (uint64_t i = 0, first = hash64(bytes_of(descriptor)) % images; i < std::min(images, kScanned); ++i) {
      const uint64_t number = ((first + i) % images) + (is_shared ? 0 : kFirstStranger);
      if (const std::optional<uint16_t> distance = distance_of(number, descriptor)) {
        hits.push_back({.image = key_of(number), .ordinal = descriptor, .distance = *distance});
      }
    }
    return hits;
  }

  static storage::Roll answer(const Crowd::Call& call) {
    storage::Roll roll;
    for (size_t read = 0; const storage::Hit& hit : postings_near(call.position)) {
      roll.is_full = hit.distance < call.roll.limit && ++read > call.roll.most;
      if (roll.is_full) {
        break;
      }
      const std::vector<storage::Initials>& among = call.roll.among;
      if (hit.distance < call.roll.limit &&
          (among.empty() || std::ranges::binary_search(among, storage::initials_of(hit.image)))) {
        roll.members.push_back({hit.image, hit.distance, 100});
      }
    }
    std::string bytes;
    index::append_roll(bytes, roll, call.roll.most_named);
    ByteReader reader(bytes);
    return index::read_roll(reader);
  }

  bool read(const std::vector<dht::Key>& images) {
    for (const dht::Key image : images) {
      Verdicts::Compared compared{.record = {.id = {image}, .descriptor_count = 300}};
      for (uint16_t i = 0; number_of(image) < kFirstStranger && i < GetParam().lookups; ++i) {
        if (const std::optional<uint16_t> distance = distance_of(number_of(image), i)) {
          compared.matches.push_back({.query = i, .distance = *distance, .weight = 2});
        }
      }
      crowd.note(compared);
      shortlist.set_standing(image, verdicts.standing_of(compared));
    }
    return !images.empty();
  }

  bool follow_the_crowd() {
    const Crowd::Step step = crowd.next();
    for (const Crowd::Call& call : step.calls) {
      crowd.add(call.number, answer(call));
    }
    return read(step.to_read) || !step.calls.empty();
  }

  std::vector<Findings> findings;
  Shortlist shortlist{10, false};
  const QueryImage query{.body = {.codes = std::vector<vision::Code>(88)}};
  const Verdicts verdicts{query};
  Crowd crowd{findings, shortlist, verdicts};
};

TEST_P(ASwarm, YieldsItsBestForFewReadsOrIsCutShort) {
  while (follow_the_crowd() ||
         read(shortlist.worth_reading(count_votes(findings, {}, Shortlist::kFaintVotes), findings)) ||
         read(shortlist.take_probes(findings))) {
  }
  EXPECT_EQ(crowd.is_cut_short(), GetParam().copies > kScanned);
  EXPECT_GE(shortlist.count(Standing::convincing), 10);
  EXPECT_LE(shortlist.count(Standing::convincing) + shortlist.count(Standing::unlike), 32);
  EXPECT_TRUE(crowd.is_cut_short() || shortlist.standing(key_of(kBest)) == Standing::convincing);
}

INSTANTIATE_TEST_SUITE_P(Of, ASwarm,
                         testing::Values(Swarm{"AThousand", 1000, 150, 88}, Swarm{"EightThousand", 8000, 150, 88},
                                         Swarm{"FortyThousand", 40'000, 150, 88},
                                         Swarm{"TenMillion", 10'000'000, 150, 88},
                                         Swarm{"AThousandFaintOnes", 1000, 340, 88},
                                         Swarm{"TwelveThousandFaintOnes", 11'950, 300, 88},
                                         Swarm{"AMillionFaintOnes", 1'000'000, 340, 88},
                                         Swarm{"AMillionOfUnevenQuality", 1'000'000, 300, 88, 0.2},
                                         Swarm{"HundredsAmongDenseStrangers", 600, 240, 24, 0.06, true},
                                         Swarm{"AMillionAmongDenseStrangers", 1'000'000, 240, 24, 0.06, true},
                                         Swarm{"AMillionOfASmallPart", 1'000'000, 200, 10}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace mosaic::search
