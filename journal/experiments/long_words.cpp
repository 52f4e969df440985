// How many of a seed's words outgrow their limit in each 10 s of the full load's publishes. No peer runs, and no word
// is counted twice. Usage: long_words SEED_FILE. It follows hot_rates.cpp.
#include <fmt/format.h>

#include <fstream>
#include <unordered_map>

#include "index/vocabulary/vocabulary_file.h"
#include "vision/synthetic/generator.h"
using namespace mosaic;
using namespace mosaic::index;
int main(int, char** argv) {
  const vision::synthetic::Generator g;
  Vocabulary v;
  std::ifstream in(argv[1], std::ios::binary);
  read_vocabulary_file(std::string(std::istreambuf_iterator<char>(in), {}), [&](Plan p) { v.add(std::move(p)); });
  std::unordered_map<Word, double> length;
  for (uint64_t n = 0, crossed = 0; n < 360'000; ++n) {
    const uint64_t number = n < 60'000 ? n : n + (1 << 30) + (n >= 240'000 ? vision::synthetic::kImagesPerHotSet : 0);
    const double limit = std::max(4000.0, 1.25 * n * 300 * 4 / 60160);
    for (auto& d : g.image(number).descriptors)
      if (double& l = length[v.quantize(vision::encode(d)).word]; ++l > limit) ++crossed, l = -1e18;
    if (n % 20'000 == 19'999) fmt::print("{} s: {}\n", (int(n) - 59'999) / 2000, std::exchange(crossed, 0));
  }
}
