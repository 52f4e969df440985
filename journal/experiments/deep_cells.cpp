// Where a deep lookup loses true matches: in the choice of cells, or in the ranking by signatures. See ../density.md.
// deep_cells SAMPLES PROBES WORDS, with the files that density_bench keeps. Link it with bench/density/lookalikes.cpp.
// Each list gets thousands of pairs, by moving its own codes as the probes' codes were moved.
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <fstream>
#include <map>
#include <numeric>
#include <random>

#include "bench/density/full_lists.h"
#include "bench/density/lookalikes.h"
#include "storage/cell_training.h"
#include "storage/signature.h"
#include "vision/centres.h"

using namespace mosaic;
using namespace bench;
using namespace storage;
using vision::Code;
using Levels = int16_t __attribute__((ext_vector_type(128)));
using Bytes = uint8_t __attribute__((ext_vector_type(64)));

constexpr size_t kLength = 6'000'000;
constexpr size_t kBudget = 17'000;

template <typename T>
std::vector<T> read_all(const char* path) {
  std::vector<T> items(std::filesystem::file_size(path) / sizeof(T));
  std::ifstream(path).read(reinterpret_cast<char*>(items.data()), items.size() * sizeof(T));
  return items;
}

Levels levels(const Code& code) {
  using Half = int16_t __attribute__((ext_vector_type(64)));
  const auto bytes = __builtin_bit_cast(Bytes, code);
  Levels all;
  all.lo = __builtin_convertvector(bytes & 15, Half);
  all.hi = __builtin_convertvector(bytes >> 4, Half);
  return all;
}

Code packed(Levels all) {
  all = __builtin_elementwise_min(__builtin_elementwise_max(all, Levels{}), Levels{} + 15);
  return __builtin_bit_cast(Code, __builtin_convertvector(all.lo | (all.hi << 4), Bytes));
}

CellTree::Leaf home(const CellTree& tree, const Code& code) {
  const Code* address = &code;
  CellTree::Leaf leaf;
  tree.twigs_of({&address, 1}, Grain::leaves, {&leaf.twig, 1});
  tree.leaves_of({&address, 1}, leaf.twig, {&leaf.cell, 1});
  return leaf;
}

std::vector<CellTree::Leaf> near(const CellTree& tree, const Code& code, Beam beam) {
  std::array<Cell, 64> twigs;
  std::vector<CellTree::Leaf> leaves(256);
  leaves.resize(
      tree.leaves_near(code, tree.twigs_near(code, beam.branches, std::span(twigs).first(beam.twigs)), leaves).size());
  return leaves;
}

// A round of k-means over all leaves at once.
void refine(TreeShape& shape, std::span<const Code> sample) {
  using Sums = float __attribute__((ext_vector_type(128)));
  const CellTree tree(shape, nullptr);
  std::vector<Sums> sums(tree.cell_count(Grain::leaves));
  std::vector<float> counts(sums.size());
  for (const Code& code : sample) {
    const Cell cell = home(tree, code).cell;
    sums[cell] += __builtin_convertvector(levels(code), Sums);
    ++counts[cell];
  }
  for (size_t cell = 0; cell < sums.size(); ++cell) {
    if (counts[cell] > 0) {
      shape.centres[shape.first_child.size() - 1 + cell] =
          packed(__builtin_convertvector(sums[cell] / counts[cell] + 0.5F, Levels));
    }
  }
}

int main(int, char** argv) {
  const auto samples = read_all<WordSample>(argv[1]);
  auto probes = read_all<Probe>(argv[2]);
  std::erase_if(probes, [](const Probe& one) { return !one.has_truth; });
  std::map<std::string, double> kept;
  double all = 0;
  for (int word = 0; word < std::atoi(argv[3]); ++word) {
    const Codes codes = lookalikes_of(samples[word].members(), kLength + 2000, word);
    const auto trained = [&](size_t length) {
      std::vector<const Code*> sample(tree_sample_size(length));
      std::iota(sample.begin(), sample.end(), codes.data());
      return train_tree(sample, length, 1);
    };
    TreeShape shape = trained(kLength);
    const CellTree tree(shape, nullptr);
    std::vector<Codes> cells(tree.cell_count(Grain::leaves));
    for (const Code& code : std::span(codes).first(kLength)) {
      cells[home(tree, code).cell].push_back(code);
    }

    std::vector<std::pair<Code, Code>> pairs;
    std::mt19937 random(word);
    for (const Code& truth : std::span(codes).subspan(kLength)) {
      const Probe& like = probes[random() % probes.size()];
      const Code query = packed(levels(truth) + levels(like.code) - levels(like.truth));
      const auto leaves = near(tree, query, {16, 64});
      size_t nearer = 0;
      for (const auto leaf : leaves) {
        std::vector<uint16_t> distances(cells[leaf.cell].size());
        vision::distances(query, cells[leaf.cell], distances);
        const uint32_t own = vision::distance(query, truth);
        nearer += std::ranges::count_if(distances, [own](uint16_t distance) { return distance <= own; });
      }
      if (nearer >= 2) {
        continue;
      }
      pairs.emplace_back(query, truth);
      ++all;

      // The weight of a turned bit, by how many levels the query lies from turning it; and that of the twig's distance.
      struct Ranking {
        const char* name;
        int16_t most;
        float twig;
        float leaf;
      };
      constexpr std::array<Ranking, 10> kRankings{{{"1", 1, 0, 0},
                                                  {"1 3", 3, 0, 0},
                                                  {"1 3 5", 5, 0, 0},
                                                  {"1 3 5 7", 7, 0, 0},
                                                  {"all", 99, 0, 0},
                                                  {"1 3, twig 0.03", 3, 0.03F, 0},
                                                  {"1 3, twig 0.06", 3, 0.06F, 0},
                                                  {"1 3, leaf 0.06", 3, 0, 0.06F},
                                                  {"1 3 5 7, twig 0.06", 7, 0.06F, 0},
                                                  {"1 3 5 7, leaf 0.12", 7, 0, 0.12F}}};
      const auto scores = [&](const Code& code, CellTree::Leaf leaf, uint32_t to_twig, uint32_t to_leaf) {
        const Levels centre = levels(tree.centre(leaf.twig));
        const Levels offset = levels(query) - centre;
        const Levels turned = ((levels(code) > centre) ^ (offset > 0)) & __builtin_elementwise_abs(2 * offset - 1);
        std::array<float, kRankings.size()> result;
#pragma unroll
        for (size_t i = 0; i < result.size(); ++i) {
          result[i] = __builtin_reduce_add(__builtin_elementwise_min(turned, Levels{} + kRankings[i].most)) +
                      kRankings[i].twig * to_twig + kRankings[i].leaf * to_leaf;
        }
        return result;
      };
      const auto to_twig = [&](CellTree::Leaf leaf) { return vision::distance(query, tree.centre(leaf.twig)); };
      const auto to_leaf = [&](CellTree::Leaf leaf) {
        return vision::distance(query, shape.centres[shape.first_child.size() - 1 + leaf.cell]);
      };
      const auto its = home(tree, truth);
      const auto own = scores(truth, its, to_twig(its), to_leaf(its));
      std::array<float, kRankings.size()> ranks{};
      bool is_scanned = false;
      for (size_t scanned = 0; const auto leaf : near(tree, query, tree.beam_for(100))) {
        if ((scanned += cells[leaf.cell].size()) > kBudget) {
          break;
        }
        is_scanned |= leaf.cell == its.cell;
        const uint32_t a = to_twig(leaf), b = to_leaf(leaf);
        for (const Code& code : cells[leaf.cell]) {
          const auto other = scores(code, leaf, a, b);
          for (size_t i = 0; i < ranks.size(); ++i) {
            ranks[i] += other[i] < own[i] ? 1 : other[i] == own[i] ? 0.5F : 0;
          }
        }
      }
      kept["ranked by whole codes"] += is_scanned;
      for (size_t i = 0; i < ranks.size(); ++i) {
        for (const int read : {4, 6, 9}) {
          kept["read " + std::to_string(read) + " by weights " + kRankings[i].name] += is_scanned && ranks[i] < read;
        }
      }
    }

    const auto try_cells = [&](const std::string& name, const TreeShape& shape, Beam beam) {
      constexpr size_t kThinning = 20;
      const CellTree tree(shape, nullptr);
      std::vector<size_t> sizes(tree.cell_count(Grain::leaves));
      for (const Code& code : std::span(codes).last(kLength / kThinning)) {
        sizes[home(tree, code).cell] += kThinning;
      }
      for (const auto& [query, truth] : pairs) {
        const Cell its = home(tree, truth).cell;
        for (size_t scanned = 0; const auto leaf : near(tree, query, beam)) {
          scanned += sizes[leaf.cell];
          for (const size_t budget : {10'000, 17'000, 28'000}) {
            kept[std::to_string(budget) + " scanned, " + name] += leaf.cell == its && scanned <= budget;
          }
        }
      }
    };
    const Beam usual = tree.beam_for(100);
    try_cells("as built", shape, usual);
    try_cells("lookups follow 24 branches and 64 twigs", shape, {24, 64});
    try_cells("lookups follow 8 branches and 32 twigs", shape, {8, 32});
    for (const Beam placing : {Beam{}, Beam{2, 4}, Beam{8, 24}}) {
      TreeShape other = shape;
      other.placing = placing;
      try_cells("placed by " + std::to_string(placing.twigs) + " twigs", other, usual);
    }
    TreeShape refined = shape;
    refine(refined, std::span(codes).first(tree_sample_size(kLength)));
    try_cells("leaves refined on the sample", refined, usual);
    refine(shape, std::span(codes).first(4'000'000));
    try_cells("leaves refined on 4 million", shape, usual);
  }
  std::printf("%.0f pairs\n", all);
  for (const auto& [name, count] : kept) {
    std::printf("%.3f %s\n", count / all, name.c_str());
  }
}
