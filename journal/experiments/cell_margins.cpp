// Probing by distance against a fixed number of cells. cell_margins FILE CELL ROOT_WIDENING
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
      size_t m = std::min(p.size(), k * 64);
      for (size_t i = 0; i < m; i++) s.push_back(p[i * p.size() / m]);
      auto c = Centres::train(s, k, 1, 6);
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

int main(int argc, char** argv) {
  std::ifstream in(argv[1]);
  struct P {
    int twigs, tm, leaves, lm;
    double kept = 0, cost = 0;
  };
  std::vector<P> ps;
  double total = 0, pairs = 0;
  for (int tw : {1, 2, 3, 4, 6, 8})
    for (int tm : {20, 35, 50, 70, 100, 140, 9999})
      for (int lv : {2, 3, 4, 6, 8, 12, 16, 24})
        for (int lm : {20, 35, 50, 70, 100, 140, 9999}) ps.push_back({tw, tm, lv, lm});
  for (size_t w = 0; w < kKept; w++) {
    List L;
    L.codes = rd<Code>(in, rd<uint64_t>(in, 1)[0]);
    L.pairs = rd<Pair>(in, rd<uint64_t>(in, 1)[0]);
    Tree t = train(L.codes, atoi(argv[2]), 2, 32, atof(argv[3]));
    std::vector<uint32_t> size(t.centres.size());
    for (size_t r = 1; r < L.codes.size(); r += 3) size[uint32_t(t.search(L.codes[r], 1, 1)[0])] += 3;
    for (auto& p : L.pairs) {
      total += p.vote;
      pairs++;
      uint32_t h = t.search(L.codes[p.row], 1, 1)[0];
      Code other = L.codes[(p.row * 7919ull) % L.codes.size()];
      for (int which = 0; which < 2; which++) {
        const Code& q =
            which ? other : p.query;  // The cost is that of an ordinary code, since most lookups match nothing.
        auto near = [&](uint32_t n) {
          std::vector<std::pair<int, uint32_t>> v;
          for (uint32_t c = t.first[n]; c < t.first[n + 1]; c++) v.push_back({distance(q, t.centres[c]), c});
          return v;
        };
        auto tw = near(0);
        std::sort(tw.begin(), tw.end());
        std::vector<std::pair<int, uint32_t>> lv[9];
        for (int k = 1; k <= 8; k++) {
          lv[k] = lv[k - 1];
          auto v = near(tw[k - 1].second);
          lv[k].insert(lv[k].end(), v.begin(), v.end());
          std::sort(lv[k].begin(), lv[k].end());
        }
        for (auto& s : ps) {
          int k = 1;
          while (k < s.twigs && tw[k].first <= tw[0].first + s.tm) k++;
          double c = 6. * tw.size() + 55 * k + 8.6 * lv[k].size();
          bool hit = false;
          for (int i = 0; i < s.leaves && i < lv[k].size() && lv[k][i].first <= lv[k][0].first + s.lm; i++) {
            c += 250 + 2.2 * size[lv[k][i].second];
            hit |= lv[k][i].second == h;
          }
          if (which)
            s.cost += c;
          else
            s.kept += hit * p.vote;
        }
      }
    }
  }
  for (double limit : {2500, 3500, 4600, 6000, 8000, 11000}) {
    printf("%s/%s %5.0f", argv[2], argv[3], limit);
    for (int adaptive = 0; adaptive < 2; adaptive++) {
      P* b = nullptr;
      for (auto& s : ps)
        if (s.cost / pairs <= limit && (adaptive || (s.tm == 9999 && s.lm == 9999)) && (!b || s.kept > b->kept)) b = &s;
      if (b)
        printf(" | %.3f at %5.0f twigs %d+%d leaves %d+%d", b->kept / total, b->cost / pairs, b->twigs, b->tm,
               b->leaves, b->lm);
    }
    puts("");
  }
}
