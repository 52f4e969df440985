// The lists and the cell tree that cells_and_signatures.cpp, cell_costs.cpp and cell_margins.cpp experiment on.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <numeric>
#include <random>
#include <string>

#include "index/store/signature.h"
#include "vision/centres.h"
using namespace mosaic;
using namespace vision;
using index::Signature;
struct Pair {
  Code query;
  uint32_t row;
  float vote;
};
struct List {
  std::vector<Code> codes;
  std::vector<Pair> pairs;
};
template <class T>
std::vector<T> rd(std::istream& in, size_t n) {
  std::vector<T> v(n);
  in.read((char*)v.data(), n * sizeof(T));
  return v;
}
template <class T>
void wr(std::ostream& o, const std::vector<T>& v) {
  uint64_t n = v.size();
  o.write((char*)&n, 8);
  o.write((char*)v.data(), n * sizeof(T));
}
constexpr size_t kWords = 64, kKept = 8;
using NodeCost = double (*)(bool is_root, size_t centres);
inline double centres_compared(bool, size_t centres) { return centres; }
struct Tree {
  std::vector<Code> centres{1};
  std::vector<uint32_t> first;
  uint32_t leaf() const { return first.size() - 1; }
  std::vector<uint64_t> search(const Code& c, size_t beam, size_t cells, double* cost = nullptr,
                               NodeCost node_cost = centres_compared) const {
    std::vector<uint64_t> cur{0}, next;
    uint16_t d[16384];
    while (uint32_t(cur[0]) < leaf()) {
      next.clear();
      for (uint32_t p : cur) {
        size_t k = first[p + 1] - first[p];
        distances(c, {&centres[first[p]], k}, d);
        if (cost) *cost += node_cost(p == 0, k);
        for (size_t i = 0; i < k; i++) next.push_back(uint64_t(d[i]) << 32 | (first[p] + i));
      }
      size_t keep = std::min(next.size(), uint32_t(next[0]) < leaf() ? beam : cells);
      std::partial_sort(next.begin(), next.begin() + keep, next.end());
      next.resize(keep);
      cur.swap(next);
    }
    return cur;
  }
};
inline Tree train(const std::vector<Code>& all, size_t cell, int levels, size_t per, double top, size_t inner,
                  int rounds) {
  Tree t;
  std::vector<std::vector<Code>> lv(1);
  size_t n = all.size() / cell * per;
  for (size_t i = 0; i < n; i++) lv[0].push_back(all[i * all.size() / n]);
  for (; levels; levels--) {
    std::vector<std::vector<Code>> nx;
    for (auto& p : lv) {
      size_t k = std::max(1., std::round(std::pow(double(p.size()) / per, 1. / levels) * (levels > 1 ? top : 1)));
      std::vector<Code> s;
      size_t m = std::min(p.size(), k * inner);
      for (size_t i = 0; i < m; i++) s.push_back(p[i * p.size() / m]);
      auto c = Centres::train(s, k, 1, rounds);
      t.first.push_back(t.centres.size());
      t.centres.insert(t.centres.end(), c.codes().begin(), c.codes().end());
      if (levels > 1) {
        size_t b = nx.size();
        nx.resize(b + c.size());
        for (auto& x : p) nx[b + c.nearest(x).index].push_back(x);
      }
    }
    lv = nx;
  }
  t.first.push_back(t.centres.size());
  return t;
}
