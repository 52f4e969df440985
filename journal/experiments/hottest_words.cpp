// The hottest words of a seed under the load generator's queries, as shares of one team's lookups, for three sets of
// hot clusters. No peer runs. Usage: hottest_words SEED_FILE PEERS. It is built like simulated_balance.cpp.
#include <fmt/format.h>

#include <cmath>
#include <fstream>
#include <random>
#include <unordered_map>

#include "index/vocabulary/vocabulary_file.h"
#include "search/query/pruning.h"
#include "vision/synthetic/generator.h"
using namespace mosaic;
using namespace mosaic::index;
using vision::synthetic::Edit;
int main(int, char** argv) {
  const vision::synthetic::Generator g;
  Vocabulary v;
  std::ifstream in(argv[1], std::ios::binary);
  uint64_t peers = std::stoul(argv[2]), images = 10 * peers;
  read_vocabulary_file(std::string(std::istreambuf_iterator<char>(in), {}), [&](Plan p) { v.add(std::move(p)); });
  fmt::print("{} words\n", v.word_count());
  for (uint64_t hot : {0, 1, 2}) {
    std::mt19937_64 r(hot);
    std::uniform_real_distribution<> f;
    std::unordered_map<Word, double> c;
    double all = 0;
    int n = peers / 6;
    for (int s = 0; s < n; ++s) {
      uint64_t present = hot * vision::synthetic::kImagesPerHotSet + (1 << 30) + s * 500;
      auto rank = uint64_t(std::pow(1 + f(r) * (std::pow(images + 1.0, 0.2) - 1), 5));
      uint64_t pop = (rank + hot * (images / 7)) * 1000000007 % images;
      double k = f(r);
      auto im = k < .25   ? g.unrelated(r(), present)
                : k < .85 ? g.edited_copy(pop, k < .6 ? Edit::easy : Edit::hard, r(), present)
                : k < .9  ? g.image(pop)
                          : g.image(present);
      search::Body b;
      for (auto& d : im.descriptors) b.codes.push_back(vision::encode(d));
      for (auto& l : search::plan_lookups(b.codes, search::budget_for(b, {}, v.word_count()), v))
        if (l.role != search::PlannedLookup::Role::spare) {
          c[l.word]++;
          all++;
        }
    }
    std::vector<double> s;
    for (auto& [w, x] : c) s.push_back(x / all * peers / 4);
    std::ranges::sort(s, std::greater());
    fmt::print("hot {} lookups {:.0f}:", hot, all / n);
    for (int i : {0, 1, 2, 5, 10, 20, 50, 100, 200, 500}) fmt::print(" #{} {:.1f}", i, s[i]);
    fmt::print("\n");
  }
}
