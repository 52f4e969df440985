// Votes kept at equal modelled cost. ROUNDS=12 INNER=128 cell_costs FILE CELL LEVELS SAMPLES WRITE_BEAM ROOT_WIDENING
// COPIES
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
struct Tree {
  std::vector<Code> centres{1};
  std::vector<uint32_t> first;
  uint32_t leaf() const { return first.size() - 1; }
  std::vector<uint64_t> search(const Code& c, size_t beam, size_t cells, double* cost = nullptr) const {
    std::vector<uint64_t> cur{0}, next;
    uint16_t d[16384];
    while (uint32_t(cur[0]) < leaf()) {
      next.clear();
      for (uint32_t p : cur) {
        size_t k = first[p + 1] - first[p];
        distances(c, {&centres[first[p]], k}, d);
        if (cost) *cost += p == 0 ? 4. * k : 55 + 8.6 * k;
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
Tree train(const std::vector<Code>& all, size_t cell, int levels, size_t per, double top) {
  Tree t;
  std::vector<std::vector<Code>> lv(1);
  size_t n = all.size() / cell * per;
  for (size_t i = 0; i < n; i++) lv[0].push_back(all[i * all.size() / n]);
  for (; levels; levels--) {
    std::vector<std::vector<Code>> nx;
    for (auto& p : lv) {
      size_t k = std::max(1., std::round(std::pow(double(p.size()) / per, 1. / levels) * (levels > 1 ? top : 1)));
      std::vector<Code> s;
      size_t m = std::min(p.size(), k * atoi(getenv("INNER")));
      for (size_t i = 0; i < m; i++) s.push_back(p[i * p.size() / m]);
      auto c = Centres::train(s, k, 1, atoi(getenv("ROUNDS")));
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

// Nanoseconds by the model in the journal: 4 a root centre, 55 + 8.6 a centre for other nodes, 165 a cell, 2.2 a
// signature.
int main(int argc, char** argv) {
  std::ifstream in(argv[1]);
  size_t cell = atoi(argv[2]);
  int levels = atoi(argv[3]);
  size_t per = atoi(argv[4]), write_beam = atoi(argv[5]);
  double top = atof(argv[6]);
  int spill = atoi(argv[7]);
  const size_t probes[] = {1, 2, 3, 4, 6, 8, 12, 16, 24, 32}, beams[] = {1, 2, 3, 4, 6, 8, 12};
  double kept[10][7] = {}, cost[10][7] = {}, total = 0, pairs = 0;
  for (size_t w = 0; w < kKept; w++) {
    List L;
    L.codes = rd<Code>(in, rd<uint64_t>(in, 1)[0]);
    L.pairs = rd<Pair>(in, rd<uint64_t>(in, 1)[0]);
    Tree t = train(L.codes, cell, levels, per, top);
    std::vector<uint32_t> size(t.centres.size());
    auto homes = [&](const Code& c) {
      auto h = t.search(c, write_beam, spill);
      return std::vector<uint32_t>(h.begin(), h.end());
    };
    for (size_t r = 1; r < L.codes.size(); r += 5)
      for (auto h : homes(L.codes[r])) size[h] += 5;
    for (auto& p : L.pairs) {
      total += p.vote;
      pairs++;
      auto h = homes(L.codes[p.row]);
      for (int m = 0; m < 7; m++) {
        double tc = 0;
        auto cells = t.search(p.query, beams[m], 32, &tc);
        for (int b = 0; b < 10; b++) {
          bool hit = false;
          cost[b][m] += tc;
          for (size_t i = 0; i < std::min(cells.size(), probes[b]); i++) {
            uint32_t c = cells[i];
            cost[b][m] += 165 + 2.2 * size[c];
            hit |= std::count(h.begin(), h.end(), c);
          }
          kept[b][m] += hit * p.vote;
        }
      }
    }
  }
  char l[200];
  snprintf(l, 200, "cell %3zu levels %d samples %2zu wbeam %zu top %.1f copies %d", cell, levels, per, write_beam, top,
           spill);
  std::string o = l;
  for (double limit : {2000, 3000, 4500, 7000, 10000}) {
    double best = 0;
    int bb = 0, bm = 0;
    for (int m = 0; m < 7; m++)
      for (int b = 0; b < 9; b++) {
        double c0 = cost[b][m] / pairs, c1 = cost[b + 1][m] / pairs;
        if (c0 > limit) continue;
        double k = (kept[b][m] + (kept[b + 1][m] - kept[b][m]) * std::min(1., (limit - c0) / (c1 - c0))) / total;
        if (k > best) best = k, bb = b, bm = m;
      }
    snprintf(l, 200, " | %.3f (%zu,%zu)", best, beams[bm], probes[bb]);
    o += l;
  }
  puts(o.c_str());
}
