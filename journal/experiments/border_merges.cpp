// Grows a vocabulary in one process from real descriptors that arrive in ten eras, and measures how often an edited
// copy's descriptor lands in the word of its original's. See ../border-merges.md.
//
//   clang++-19 -std=c++20 -O2 -DXXH_INLINE_ALL -Isrc journal/experiments/border_merges.cpp \
//     build/libmosaic_{index,vision,runtime}.a -o border_merges && ./border_merges COPY_SET SPLIT_AT KINDS [tight]
#include <algorithm>
#include <cstdio>
#include <fstream>
#include <map>
#include <random>
#include <string>

#include "index/word_policy.h"

using namespace mosaic;
using namespace mosaic::index;
using vision::Code;
using Codes = std::vector<Code>;

constexpr int kEras = 10;
constexpr size_t kPhotographs = 6400;

struct Set {
  std::vector<Codes> images;
  std::vector<int32_t> truth;
};

Set read_set(const std::string& path) {
  std::ifstream in(path, std::ios::binary);
  int32_t n = 0;
  in.read(reinterpret_cast<char*>(&n), 4);
  std::vector<int32_t> counts(n);
  Set set{{}, std::vector<int32_t>(n)};
  in.read(reinterpret_cast<char*>(counts.data()), 4L * n);
  in.read(reinterpret_cast<char*>(set.truth.data()), 4L * n);
  for (size_t image = 0; image < std::min<size_t>(n, kPhotographs); ++image) {
    Codes& codes = set.images.emplace_back();
    for (vision::Descriptor d; codes.size() < size_t(counts[image]) && in.read(reinterpret_cast<char*>(d.data()), 128);) {
      codes.push_back(vision::encode(d));
    }
  }
  return set;
}

struct Grower {
  size_t split_at;
  // Merges with a neighbour if more than this share of a word's postings lies within `near` of their border.
  double crowded;
  uint32_t near;
  std::mt19937_64 random;
  Vocabulary vocabulary;
  std::map<Word, Codes> lists;
  size_t moved = 0, unions = 0;
  bool frozen = false;

  Codes sample(const Codes& codes) {
    Codes out;
    std::ranges::sample(codes, std::back_inserter(out), 4096, random);
    return out;
  }

  void add(const Code& code, Word from = kFirstWord) {
    const Word word = vocabulary.word_for(code, dht::Key{random()}, from);
    lists[word].push_back(code);
    if (!frozen && lists[word].size() >= split_at) divide(word);
  }

  void divide(Word word) {
    Codes codes = std::move(lists.extract(word).mapped());
    const Codes drawn = sample(codes);
    std::map<Word, size_t> close;
    for (const Code& code : drawn) {
      const Quantized q = vocabulary.quantize(code);
      if (q.second && q.margin < near) ++close[*q.second];
    }
    const auto worst = std::ranges::max_element(close, {}, [](auto& pair) { return pair.second; });
    if (worst != close.end() && worst->second > crowded * drawn.size()) {
      const Word other = worst->first, both = union_of(word, other);
      codes.insert(codes.end(), lists[other].begin(), lists[other].end());
      lists.erase(other);
      vocabulary.add(Plan::merge(word, both, Cause::border));
      vocabulary.add(Plan::merge(other, both, Cause::border));
      word = both;
      ++unions;
    }
    vocabulary.add(plan_for_length(word, codes.size(), 8, sample(codes), random()));
    moved += codes.size();
    for (const Code& code : codes) add(code, word);
  }
};

int main(int argc, char** argv) {
  const Set collection = read_set(std::string(argv[1]) + "/collection"), hard = read_set(std::string(argv[1]) + "/hard");
  const size_t split_at = std::stoul(argv[2]), kinds = std::stoul(argv[3]);
  Codes all;
  for (const Codes& image : collection.images) all.insert(all.end(), image.begin(), image.end());
  std::ranges::shuffle(all, std::mt19937_64(1));

  // Pairs that pass Lowe's ratio test against the original, and are near.
  std::vector<std::pair<Code, Code>> pairs;
  for (size_t query = 0; query < hard.images.size(); ++query) {
    if (size_t(hard.truth[query]) >= kPhotographs) continue;
    const Codes& original = collection.images[hard.truth[query]];
    for (const Code& code : hard.images[query]) {
      const auto two = vision::nearest_two(code, original);
      if (two.first.distance < 400 && 2 * two.first.distance < two.second.distance) {
        pairs.emplace_back(code, original[two.first.index]);
      }
    }
  }

  // Each kind is a cluster of real descriptors, and belongs to one era.
  const auto clusters = vision::Centres::train(std::span(all).first(100'000), kinds, 7);
  std::vector<Codes> eras(kEras);
  for (const Code& code : all) eras[clusters.nearest(code).index % kEras].push_back(code);

  // With a fourth argument the kinds are tight instead: one real descriptor each, plus noise.
  if (argc > 4) {
    std::mt19937_64 random(2);
    const auto noisy = [&](Code code, double deviation) {
      std::normal_distribution<double> noise(0, deviation);
      const auto moved = [&](int value) { return std::clamp<int>(std::lround(value + noise(random)), 0, 15); };
      for (uint8_t& pair : code) pair = moved(pair & 15) | moved(pair >> 4) << 4;
      return code;
    };
    const Codes centres(all.begin(), all.begin() + kinds);
    pairs.clear();
    eras.assign(kEras, {});
    for (size_t index = 0; index < all.size(); ++index) {
      const size_t kind = random() % kinds;
      eras[kind % kEras].push_back(all[index] = noisy(centres[kind], 1.5));
      if (index % 50 == 0) pairs.emplace_back(noisy(all[index], 1.2), all[index]);
    }
  }

  printf("%zu postings, %zu pairs\n%-26s words unions same  either  list  largest moves\n", all.size(), pairs.size(), "");
  const auto run = [&](const std::string& name, bool in_eras, bool freeze, double crowded, uint32_t near) {
    constexpr int kSeeds = 6;
    double words = 0, unions = 0, same = 0, either = 0, met = 0, largest = 0, moved = 0;
    for (uint64_t seed = 0; seed < kSeeds; ++seed) {
      Grower grower{split_at, crowded, near, std::mt19937_64(seed)};
      for (int era = 0; era < (in_eras ? kEras : 1); ++era) {
        for (const Code& code : in_eras ? eras[(era + seed) % kEras] : all) grower.add(code);
        grower.frozen = freeze;
      }
      for (const auto& [copy, original] : pairs) {
        const Quantized q = grower.vocabulary.quantize(copy);
        const Word word = grower.vocabulary.quantize(original).word;
        same += q.word == word;
        either += q.word == word || q.second == word;
        met += grower.lists[q.word].size();
      }
      words += grower.vocabulary.word_count(), unions += grower.unions, moved += grower.moved;
      largest += std::ranges::max_element(grower.lists, {}, [](auto& list) { return list.second.size(); })->second.size();
    }
    const double n = kSeeds * pairs.size();
    printf("%-26s %5.0f %5.0f  %.3f %.3f %7.0f %7.0f %.2f\n", name.c_str(), words / kSeeds, unions / kSeeds, same / n,
           either / n, met / n, largest / kSeeds, moved / kSeeds / all.size());
  };
  run("no drift", false, false, 1, 0);
  run("frozen after one era", true, true, 1, 0);
  run("splits only", true, false, 1, 0);
  for (const double crowded : {0.05, 0.07, 0.1}) {
    run("border merges at " + std::to_string(crowded).substr(0, 4), true, false, crowded, 16);
  }
  run("no drift, merges at 0.05", false, false, 0.05, 16);
  run("no drift, merges at 0.07", false, false, 0.07, 16);
}
