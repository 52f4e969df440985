// Looks up every descriptor of a copy set's hard queries in an idealised index, for pruning_curves.py.
// Words form an 8-way tree, each word has flat cells of about 256 postings, and cells are scanned by full code.
//
//   clang++-19 -std=c++20 -O3 -Isrc journal/experiments/pruning_hits.cpp build/libmosaic_{vision,runtime}.a
//   ./a.out COPY_SET TREE_DEPTH DESCRIPTORS_INDEXED_PER_IMAGE OUT
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "vision/centres.h"

using namespace mosaic::vision;

struct Images {
  explicit Images(const std::string& path) {
    const auto* words = static_cast<const int32_t*>(
        mmap(nullptr, std::filesystem::file_size(path), PROT_READ, MAP_SHARED, open(path.c_str(), O_RDONLY), 0));
    const int count = words[0];
    truth = words + 1 + count;
    const auto* descriptor = reinterpret_cast<const Descriptor*>(truth + count);
    codes.resize(count);
    for (int image = 0; image < count; ++image) {
      for (int i = 0; i < words[1 + image]; ++i) {
        codes[image].push_back(encode(*descriptor++));
      }
    }
  }
  const int32_t* truth;
  std::vector<std::vector<Code>> codes;
};

struct Posting {
  const Code* code;
  int32_t image;
};

// An inner node's centres lead to children, and a word's to cells.
struct Node {
  Centres centres;
  std::vector<Node> children;
  std::vector<Posting> postings;
  bool is_word = false;
};

struct Hit {
  int32_t distance = 2000;
  int32_t image = -1;
  auto operator<=>(const Hit&) const = default;
};
using Hits = std::array<Hit, 4>;

struct Row {
  int32_t query, truth, margin, background;
  // From 1, 2, 4, 8 and 16 cells, and from 4 cells of the second word.
  std::array<Hits, 6> hits;
  Code code;
};

void in_parallel(size_t count, auto work) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads;
  for (int i = 0; i < 8; ++i) {
    threads.emplace_back([&] {
      for (size_t job = next++; job < count; job = next++) work(job);
    });
  }
}

void divide(Node& node, size_t parts, size_t sample_size) {
  std::mt19937 random(1);
  std::vector<Code> sample(sample_size);
  for (Code& code : sample) code = *node.postings[random() % node.postings.size()].code;
  node.centres = Centres::train(sample, parts, 1);
  node.children.resize(node.centres.size());
  for (const Posting& posting : std::vector(std::move(node.postings))) {
    node.children[node.centres.nearest(*posting.code).index].postings.push_back(posting);
  }
}

void grow(Node& node, int depth, std::vector<Node*>& words) {
  node.is_word = depth == 0 || node.postings.size() < 600;
  if (node.is_word) return words.push_back(&node);
  divide(node, 8, 4000);
  for (Node& child : node.children) grow(child, depth - 1, words);
}

// Also finds the nearest border on the way, in sixteenths of a step, and the node beyond it.
const Node* descend(const Node* node, const Code& code, int32_t& margin, const Node*& beyond) {
  while (!node->is_word) {
    const NearestTwo two = node->centres.nearest_two(code);
    const double apart = std::sqrt(distance(node->centres[two.first.index], node->centres[two.second.index]) + 1e-3);
    if (const auto gap = static_cast<int32_t>(8 * two.margin() / apart); gap < margin) {
      margin = gap;
      beyond = &node->children[two.second.index];
    }
    node = &node->children[two.first.index];
  }
  return node;
}

Hits look_up(const Node& word, const Code& code, size_t cell_count, int32_t& mean_distance) {
  std::vector<Neighbour> cells;
  for (uint32_t cell = 0; cell < word.centres.size(); ++cell) {
    cells.push_back({cell, distance(code, word.centres[cell])});
  }
  std::ranges::sort(cells, {}, [](Neighbour cell) { return std::pair(cell.distance, cell.index); });
  cells.resize(std::min(cell_count, cells.size()));
  std::vector<Hit> all;
  int64_t sum = 0;
  for (const Neighbour& cell : cells) {
    for (const Posting& posting : word.children[cell.index].postings) {
      all.push_back({static_cast<int32_t>(distance(code, *posting.code)), posting.image});
      sum += all.back().distance;
    }
  }
  mean_distance = static_cast<int32_t>(sum / all.size());
  std::partial_sort(all.begin(), all.begin() + std::min<size_t>(all.size(), 40), all.end());
  Hits hits;
  for (size_t i = 0, found = 0; i < all.size() && found < hits.size(); ++i) {
    if (std::ranges::find(hits, all[i].image, &Hit::image) == hits.end()) hits[found++] = all[i];
  }
  return hits;
}

// As in search/query/pruning.cpp, without the margin.
int promise(const Code& code) {
  int total = 0;
  for (int patch = 0; patch < 16; ++patch) {
    int sum = 0, energy = 0;
    for (int direction = 0; direction < 8; ++direction) {
      const int level = (code[patch % 8 * 8 + direction] >> (patch / 8 * 4)) & 15;
      sum += level;
      energy += level * level;
    }
    total += sum * ((0x660 >> patch) & 1 ? 12 : -4) - (energy < 8 ? 250 : 0);
  }
  return total;
}

int main(int, char** argv) {
  const std::string folder = argv[1];
  Images collection(folder + "/collection");
  const Images queries(folder + "/hard");
  Node root;
  for (int32_t image = 0; std::vector<Code> & codes : collection.codes) {
    if (const size_t kept = std::stoul(argv[3]); kept < codes.size()) {
      std::ranges::nth_element(codes, codes.begin() + kept, std::greater(), promise);
      codes.resize(kept);
    }
    for (const Code& code : codes) root.postings.push_back({&code, image});
    ++image;
  }
  std::vector<Node*> words;
  grow(root, std::stoi(argv[2]), words);
  in_parallel(words.size(), [&](size_t i) {
    const size_t cells = words[i]->postings.size() / 256 + 1;
    divide(*words[i], cells, cells * 24);
  });

  std::vector<std::vector<Row>> rows(queries.codes.size());
  in_parallel(rows.size(), [&](size_t query) {
    for (const Code& code : queries.codes[query]) {
      Row row{static_cast<int32_t>(query), queries.truth[query], INT32_MAX, 0, {}, code};
      const Node* beyond = nullptr;
      const Node* word = descend(&root, code, row.margin, beyond);
      int32_t unused = INT32_MAX;
      const Node* second = descend(beyond, code, unused, beyond);
      row.hits[5] = look_up(*second, code, 4, unused);
      for (int level = 4; level >= 0; --level) row.hits[level] = look_up(*word, code, 1 << level, row.background);
      rows[query].push_back(row);
    }
  });
  std::ofstream out(argv[4]);
  for (const auto& some : rows) out.write(reinterpret_cast<const char*>(some.data()), some.size() * sizeof(Row));
  std::printf("%zu words\n", words.size());
}
