// The splits that new hot clusters call for under the full load, generation by generation. No peer runs.
// Usage: hot_plans SEED_FILE. It follows hot_rates.cpp.
#include <fmt/format.h>

#include <cmath>
#include <fstream>
#include <random>

#include "index/upkeep/word_policy.h"
#include "index/vocabulary/vocabulary_file.h"
#include "search/query/pruning.h"
#include "vision/synthetic/generator.h"
using namespace mosaic;
using namespace mosaic::index;
using vision::synthetic::Edit;
int main(int, char** argv) {
  const vision::synthetic::Generator g;
  for (uint64_t hot : {1, 2}) {
    Vocabulary v;
    std::ifstream in(argv[1], std::ios::binary);
    read_vocabulary_file(std::string(std::istreambuf_iterator<char>(in), {}), [&](Plan p) { v.add(std::move(p)); });
    std::mt19937_64 r(hot);
    std::uniform_real_distribution<> f;
    for (int generation = 0; generation < 4; ++generation) {
      std::map<Word, std::vector<vision::Code>> asked;
      const int n = 12000;
      double words = 0;
      for (int s = 0; s < n; ++s) {
        uint64_t present = hot * vision::synthetic::kImagesPerHotSet + (1 << 30) + s * 500, pop = r() % 60000;
        double k = f(r);
        auto im = k < .25   ? g.unrelated(r(), present)
                  : k < .85 ? g.edited_copy(pop, k < .6 ? Edit::easy : Edit::hard, r(), present)
                  : k < .9  ? g.image(pop)
                            : g.image(present);
        search::Body b;
        for (auto& d : im.descriptors) b.codes.push_back(vision::encode(d));
        std::set<Word> distinct;
        for (auto& l : search::plan_lookups(b.codes, search::budget_for(b, {}, v.word_count()), v))
          if (l.role != search::PlannedLookup::Role::spare) asked[l.word].push_back(b.codes[l.position]), distinct.insert(l.word);
        words += distinct.size();
      }
      size_t bytes = 0, refused = 0;
      double sum = 0;
      std::vector<std::pair<int, int>> rates;
      for (auto& [word, codes] : asked) {
        const double rate = codes.size() * 5000.0 / n / 4;
        if (rate < 215) continue;
        codes.resize(std::min<size_t>(codes.size(), std::clamp<size_t>(2 * rate, 128, 1024)));
        auto plan = plan_for_traffic(word, 2000, rate / 125, codes, r());
        rates.emplace_back(rate, plan ? plan->fanout() : 0);
        sum += rate;
        plan ? (bytes += plan->bytes().size(), v.add(std::move(*plan)), 0) : ++refused;
      }
      std::ranges::sort(rates, std::greater());
      fmt::print("set {} generation {}: {:.0f} words a search; {} hot with {:.0f} a second, {} not split, {} bytes:", hot, generation, words / n, rates.size(), sum, refused, bytes);
      for (auto [rate, ways] : rates) fmt::print(" {}/{}", rate, ways);
      fmt::print("\n");
    }
  }
}
