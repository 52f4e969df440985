// Probing by distance against a fixed number of cells. cell_margins FILE CELL ROOT_WIDENING
#include "cell_trees.h"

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
    Tree t = train(L.codes, atoi(argv[2]), 2, 32, atof(argv[3]), 64, 6);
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
