// Votes kept at equal modelled cost. ROUNDS=12 INNER=128 cell_costs FILE CELL LEVELS SAMPLES WRITE_BEAM ROOT_WIDENING
// COPIES
#include "cell_trees.h"

// Nanoseconds by the model in the journal: 4 a root centre, 55 + 8.6 a centre for other nodes, 165 a cell, 2.2 a
// signature.
double nanoseconds(bool is_root, size_t centres) { return is_root ? 4. * centres : 55 + 8.6 * centres; }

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
    Tree t = train(L.codes, cell, levels, per, top, atoi(getenv("INNER")), atoi(getenv("ROUNDS")));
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
        auto cells = t.search(p.query, beams[m], 32, &tc, nanoseconds);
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
