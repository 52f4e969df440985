// What each key would be sent under `mosaic load` among 60,000 peers, and which team the founding deals it to. No peer
// runs. It is built like full_size_loads.cpp, and full_size_teams.py reads its output. See ../full-size-balance.md.
//
//   ./full_size_keys SEED_FILE > keys.txt
#include <cmath>
#include <cstdio>
#include <fstream>
#include <future>
#include <map>
#include <random>
#include <set>
#include <unordered_map>

#include "dht/placement/deal.h"
#include "index/vocabulary_file.h"
#include "search/query/pruning.h"
#include "vision/synthetic/generator.h"

using namespace mosaic;
using namespace mosaic::index;
using vision::synthetic::Edit;

constexpr uint64_t kPeers = 60'000, kPeersOnAMachine = 240, kImages = 600'000, kSeconds = 600;
constexpr uint64_t kSearches = 5000, kPublishes = 2000, kFirstNew = 1 << 30, kStep = 7;

// Postings or lookups, and the messages that carry them.
struct Count {
  double items = 0, messages = 0;
};
using Counts = std::unordered_map<Word, Count>;

std::vector<vision::Code> codes_of(const vision::Features& features) {
  std::vector<vision::Code> codes;
  for (const auto& descriptor : features.descriptors) codes.push_back(vision::encode(descriptor));
  return codes;
}

void add(Counts& counts, const std::vector<Word>& words, double weight) {
  for (const Word word : words) counts[word].items += weight;
  for (const Word word : std::set(words.begin(), words.end())) counts[word].messages += weight;
}

int main(int, char** argv) {
  const vision::synthetic::Generator generator;
  Vocabulary vocabulary;
  std::ifstream given(argv[1], std::ios::binary);
  read_vocabulary_file(std::string(std::istreambuf_iterator<char>(given), {}), [&](Plan plan) { vocabulary.add(std::move(plan)); });

  const auto postings = [&](uint64_t first, uint64_t count) {
    Counts counts;
    for (uint64_t image = first; image < first + count; image += kStep) {
      std::vector<Word> words;
      for (const auto& code : codes_of(generator.image(image))) words.push_back(vocabulary.word_for(code, Word{image * 0x9e3779b97f4a7c15}));
      add(counts, words, kStep);
    }
    return counts;
  };
  const auto lookups = [&](uint64_t hot_set) {
    constexpr uint64_t kSampled = 200'000;
    Counts counts;
    std::mt19937_64 random(hot_set);
    std::uniform_real_distribution<> fraction;
    for (uint64_t search = 0; search < kSampled; ++search) {
      const uint64_t first = hot_set * vision::synthetic::kImagesPerHotSet + kFirstNew;
      const uint64_t published = search * kPublishes * kSeconds / kSampled, present = first + published;
      const auto rank = uint64_t(std::pow(1 + fraction(random) * (std::pow(kImages + 1.0, 0.2) - 1), 5));
      const uint64_t popular = (rank + hot_set * (kImages / 7)) * 1'000'000'007 % kImages;
      const double kind = fraction(random);
      const search::Body body{codes_of(kind < 0.25   ? generator.unrelated(random(), present)
                                       : kind < 0.85 ? generator.edited_copy(popular, kind < 0.6 ? Edit::easy : Edit::hard, random(), present)
                                       : kind < 0.9  ? generator.image(popular)
                                       : kind < 0.95 ? generator.image(present)
                                                     : generator.image(first + random() % (published + 1)))};
      auto chosen = search::choose_descriptors(body.codes, search::promises_of(body.codes), search::budget_for(body, {}, vocabulary.word_count()), vocabulary);
      // Searches that find no copy look again: all but those for copies, and a guessed fifth of the hard ones.
      if (kind < 0.25 || kind >= 0.8)
        chosen = search::choose_more(body.codes, search::promises_of(body.codes), chosen, search::second_look_budget(body, {}, vocabulary.word_count()), vocabulary);
      std::vector<Word> words;
      for (const auto& placed : chosen) words.insert(words.end(), placed.words.begin(), placed.words.end());
      add(counts, words, double(kSearches) / kSampled);
    }
    return counts;
  };
  std::future<Counts> work[] = {std::async(postings, 0, kImages), std::async(postings, kFirstNew, kPublishes * kSeconds),
                                std::async(postings, kFirstNew + vision::synthetic::kImagesPerHotSet, kPublishes * kSeconds),
                                std::async(lookups, 0), std::async(lookups, 1)};

  std::mt19937_64 random(1);
  std::vector<dht::PeerInfo> roster;
  for (uint32_t i = 0; i < kPeers; ++i)
    roster.push_back({dht::PeerId{random()}, transport::Incarnation{random()}, {i, 1}, uint32_t(i / kPeersOnAMachine), 0});
  const dht::Deal deal(std::move(roster));
  std::map<Word, std::pair<size_t, size_t>> ranges;
  for (size_t team = 0; team < deal.team_count(); ++team)
    for (const dht::Config& config : deal.ranges_of(team)) ranges.emplace(config.range.first, std::pair(ranges.size(), team));

  std::vector<Counts> columns;
  std::set<Word> words;
  for (auto& column : work)
    for (const auto& [word, count] : columns.emplace_back(column.get())) words.insert(word);
  std::printf("%zu teams, %zu ranges. Range, team, and then items and messages of: the preload, ten minutes of publishes, the same after "
              "a hot change, a second of searches, the same after a hot change\n", deal.team_count(), ranges.size());
  for (const Word word : words) {
    const auto [range, team] = std::prev(ranges.upper_bound(word))->second;
    std::printf("%zu %zu", range, team);
    for (Counts& column : columns) std::printf(" %g %g", column[word].items, column[word].messages);
    std::printf("\n");
  }
}
