// The memory and the speed of a full-size vocabulary. Built like border_merges.cpp.
#include <malloc.h>

#include <chrono>
#include <cstdio>
#include <ctime>

#include "index/vocabulary.h"
#include "runtime/simulated/seeded_random.h"
#include "tests/index/clusters.h"

using namespace mosaic;
using namespace mosaic::index;

int main() {
  simulated::SeededRandom random(1);
  const auto codes = random_codes(200'000, random);
  for (const size_t words : {64, 4096, 250'000}) {
    const auto heap = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
    const size_t before = heap();
    Vocabulary vocabulary;
    for (size_t split = 0; 1 + 7 * split < words; ++split) {
      const Word word = split == 0 ? kFirstWord : vocabulary.retirements()[(split - 1) / 8].successor((split - 1) % 8);
      vocabulary.add(Plan::split(word, vision::Centres(random_codes(8, random)), Cause::length, 0));
    }
    const double mebibytes = (heap() - before) / 1048576.0;
    uint64_t sum = 0;
    const auto nanoseconds = [&](auto descend) {
      const clock_t start = clock();
      for (const auto& code : codes) sum += static_cast<uint64_t>(descend(code));
      return 1000.0 * (clock() - start) / codes.size();
    };
    const double publish = nanoseconds([&](auto& code) { return vocabulary.word_for(code, {}); });
    const double search = nanoseconds([&](auto& code) { return vocabulary.quantize(code).word; });
    printf("%lu words: %.2f MiB, word_for %.0f ns, quantize %.0f ns (%lx)\n", vocabulary.word_count(), mebibytes, publish,
           search, sum);
  }
}
