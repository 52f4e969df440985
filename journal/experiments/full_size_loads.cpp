// What each word of a seed vocabulary would store and be asked under `mosaic load`, without running any peer. It trains
// the seed on the preload's images unless the file exists, and prints a line for each word. See ../calm-balance.md.
//
//   clang++-19 -std=c++20 -O2 -DXXH_INLINE_ALL -Isrc journal/experiments/full_size_loads.cpp \
//     build/libmosaic_{search,index,dht,vision,runtime}.a -lsodium -o full_size_loads
//   ./full_size_loads PEERS SEED_FILE > words.txt
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <fstream>
#include <future>
#include <random>
#include <unordered_map>

#include "index/vocabulary_file.h"
#include "index/word_policy.h"
#include "search/query/pruning.h"
#include "vision/synthetic/generator.h"

using namespace mosaic;
using namespace mosaic::index;
using Codes = std::vector<vision::Code>;
using Counts = std::unordered_map<Word, double>;

Codes codes_of(const vision::Features& features) {
  Codes codes;
  for (const auto& descriptor : features.descriptors) codes.push_back(vision::encode(descriptor));
  return codes;
}

void divide(Vocabulary& vocabulary, Word word, Codes codes, size_t split_at) {
  if (codes.size() < split_at) return;
  const Plan plan = plan_for_length(word, codes.size(), 8, std::span(codes).first(std::min<size_t>(codes.size(), 2048)), 1);
  if (plan.rule() != Rule::split) return;
  vocabulary.add(plan);
  std::vector<Codes> parts(plan.fanout());
  for (const auto& code : codes) parts[plan.centres().nearest(code).index].push_back(code);
  codes = Codes();
  for (size_t part = 0; part < parts.size(); ++part) divide(vocabulary, plan.successor(part), std::move(parts[part]), split_at);
}

int main(int, char** argv) {
  const uint64_t peers = std::stoul(argv[1]), images = 10 * peers;
  // A new era every second, whatever the size.
  const vision::synthetic::Generator generator({.images_per_era = peers / 30});
  Vocabulary vocabulary;
  if (std::ifstream given(argv[2], std::ios::binary); given) {
    read_vocabulary_file(std::string(std::istreambuf_iterator<char>(given), {}), [&](Plan plan) { vocabulary.add(std::move(plan)); });
  } else {
    const uint64_t stride = images > 60'000 ? images / 60'000 : 1;
    Codes codes;
    for (uint64_t image = 0; image < images; image += stride) std::ranges::copy(codes_of(generator.image(image)), std::back_inserter(codes));
    std::ranges::shuffle(codes, std::mt19937_64(1));
    const size_t split_at = codes.size() / peers;
    divide(vocabulary, kFirstWord, std::move(codes), split_at);
    std::ofstream(argv[2], std::ios::binary) << export_vocabulary(vocabulary);
  }
  const uint64_t words = vocabulary.word_count();

  const auto postings = [&](uint64_t first, uint64_t count) {
    Counts counts;
    const uint64_t step = std::max<uint64_t>(1, count / 150'000);
    for (uint64_t image = first + 1; image < first + count; image += step)
      for (const auto& code : codes_of(generator.image(image))) counts[vocabulary.word_for(code, {})] += step;
    return counts;
  };
  const auto lookups = [&](uint64_t hot_set) {
    constexpr int kSearches = 100'000;
    Counts counts;
    std::mt19937_64 random(hot_set);
    std::uniform_real_distribution<> fraction;
    for (int search = 0; search < kSearches; ++search) {
      const uint64_t present = hot_set * vision::synthetic::kImagesPerHotSet + (1 << 30) + search * peers / 5000;
      const auto popular = uint64_t(std::pow(1 + fraction(random) * (std::pow(images + 1.0, 0.2) - 1), 5)) * 1'000'000'007 % images;
      const double kind = fraction(random);
      using vision::synthetic::Edit;
      const search::Body body{codes_of(kind < 0.25   ? generator.unrelated(random(), present)
                                       : kind < 0.85 ? generator.edited_copy(popular, kind < 0.6 ? Edit::easy : Edit::hard, random(), present)
                                                     : generator.image(kind < 0.9 ? popular : present))};
      for (const auto& placed : search::choose_descriptors(body.codes, search::promises_of(body.codes), search::budget_for(body, {}, words), vocabulary))
        for (const Word word : placed.words) counts[word] += peers / 12.0 / kSearches;
    }
    return counts;
  };
  std::future<Counts> work[] = {std::async(postings, 0, images), std::async(postings, 1 << 30, 2 * images), std::async(lookups, 0), std::async(lookups, 1)};
  Counts columns[4];
  for (int column = 0; column < 4; ++column) columns[column] = work[column].get();
  std::printf("# %lu words: preloaded postings, published in 10 minutes, lookups a second, the same after a hot change\n", words);
  for (const auto& [word, preloaded] : columns[0]) std::printf("%.0f %.0f %.3f %.3f\n", preloaded, columns[1][word], columns[2][word], columns[3][word]);
}
