// Cell trees and signatures in memory: how much of the votes of exact search does each design keep, and at what cost?
// With COPY_SET FILE it prepares FILE, which cell_costs.cpp and cell_margins.cpp read too. Then: FILE CELL LEVELS
// SAMPLES WRITE_BEAM ROOT_WIDENING [signatures].
#include "cell_trees.h"

void prepare(std::string set, const char* out) {
  std::ifstream in(set + "/collection");
  int n = rd<int>(in, 1)[0];
  auto counts = rd<int>(in, n);
  rd<int>(in, n);
  auto at = in.tellg();
  std::vector<Code> s;
  auto d = rd<Descriptor>(in, 1500000);
  for (size_t i = 0; i < d.size(); i += 30) s.push_back(encode(d[i]));
  auto words = Centres::train(s, kWords, 1);
  in.seekg(at);
  std::vector<List> lists(kKept);
  std::vector<std::vector<int>> owner(kKept);
  for (int i = 0; i < n; i++)
    for (auto& x : rd<Descriptor>(in, counts[i])) {
      Code c = encode(x);
      auto w = words.nearest(c).index;
      if (w < kKept) {
        lists[w].codes.push_back(c);
        owner[w].push_back(i);
      }
    }
  std::ifstream q(set + "/hard");
  n = rd<int>(q, 1)[0];
  counts = rd<int>(q, n);
  auto truth = rd<int>(q, n);
  for (int i = 0; i < n; i++)
    for (auto& x : rd<Descriptor>(q, counts[i])) {
      Code c = encode(x);
      auto w = words.nearest(c).index;
      if (w >= kKept) continue;
      auto& L = lists[w];
      auto [a, b] = std::equal_range(owner[w].begin(), owner[w].end(), truth[i]);
      uint32_t best = 1e9, row = 0;
      for (size_t r = a - owner[w].begin(); r < size_t(b - owner[w].begin()); r++)
        if (auto e = distance(c, L.codes[r]); e < best) best = e, row = r;
      if (best > 500) continue;
      std::vector<uint16_t> all(L.codes.size());
      distances(c, L.codes, all);
      std::partial_sort(all.begin(), all.begin() + 4, all.end());
      if (all[0] == best && all[3] > best) L.pairs.push_back({c, row, 1 - float(best) / all[3]});
    }
  std::ofstream o(out);
  for (auto& L : lists) {
    wr(o, L.codes);
    wr(o, L.pairs);
    printf("%zu %zu\n", L.codes.size(), L.pairs.size());
  }
}
Signature plain(const Code& x, const Code& c) {
  Signature s{};
  for (int i = 0; i < 64; i++) {
    s[i / 8] |= ((x[i] & 15) > (c[i] & 15)) << (i % 8);
    s[8 + i / 8] |= ((x[i] >> 4) > (c[i] >> 4)) << (i % 8);
  }
  return s;
}
// Signs of a Hadamard transform of the residual, after a fixed flip of some dimensions, modulo 256.
Signature hadamard(const Code& x, const Code& c) {
  int8_t v[128];
  const uint64_t flips[] = {0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f};
  for (int i = 0; i < 128; i++) {
    int shift = i / 64 * 4, d = ((x[i % 64] >> shift) & 15) - ((c[i % 64] >> shift) & 15);
    v[i] = (flips[i / 64] >> (i % 64)) & 1 ? -d : d;
  }
  for (int h = 1; h < 128; h *= 2)
    for (int i = 0; i < 128; i++)
      if (!(i & h)) {
        int8_t p = v[i], q = v[i + h];
        v[i] = p + q;
        v[i + h] = p - q;
      }
  Signature s{};
  for (int i = 0; i < 128; i++) s[i / 8] |= (v[i] < 0) << (i % 8);
  return s;
}
int bits(const Signature& a, const Signature& b, int words) {
  uint64_t x[2], y[2];
  memcpy(x, &a, 16);
  memcpy(y, &b, 16);
  return __builtin_popcountll(x[0] ^ y[0]) + (words > 1 ? __builtin_popcountll(x[1] ^ y[1]) : 0);
}
int main(int argc, char** argv) {
  if (argc == 3) return prepare(argv[1], argv[2]), 0;
  std::ifstream in(argv[1]);
  size_t cell = atoi(argv[2]);
  int levels = atoi(argv[3]);
  size_t per = atoi(argv[4]), write_beam = atoi(argv[5]);
  double top = atof(argv[6]);
  bool sigs = argc > 7;
  const size_t budgets[] = {256, 512, 1024, 2048}, beams[] = {1, 2, 3, 5, 8};
  double kept[4][5] = {}, scanned[4][5] = {}, cost[4][5] = {}, total = 0, pairs = 0, sig[4][4] = {}, in_reach = 0;
  auto sign = hadamard;
  for (size_t w = 0; w < kKept; w++) {
    List L;
    L.codes = rd<Code>(in, rd<uint64_t>(in, 1)[0]);
    L.pairs = rd<Pair>(in, rd<uint64_t>(in, 1)[0]);
    Tree t = train(L.codes, cell, levels, per, top, 128, 12);
    std::vector<std::vector<uint32_t>> rows(t.centres.size());
    std::vector<uint32_t> home(L.codes.size());
    for (size_t r = 0; r < home.size(); r++) rows[home[r] = t.search(L.codes[r], write_beam, 1)[0]].push_back(r);
    for (auto& p : L.pairs) {
      total += p.vote;
      pairs++;
      for (int b = 0; b < 4; b++)
        for (int m = 0; m < 5; m++) {
          auto cells = t.search(p.query, beams[m], std::max<size_t>(1, budgets[b] / cell), &cost[b][m]);
          bool hit = false;
          for (uint32_t c : cells) {
            scanned[b][m] += rows[c].size();
            hit |= c == home[p.row];
          }
          kept[b][m] += hit * p.vote;
          if (sigs && hit && b == 2 && m == 3) {
            in_reach += p.vote;
            for (int v = 0; v < 4; v++) {
              auto f = v == 1 ? plain : sign;
              auto diff = [&](uint32_t r) {
                const Code& c = t.centres[v == 3 ? t.first[0] : home[r]];
                return bits(f(p.query, c), f(L.codes[r], c), v == 2 ? 1 : 2);
              };
              int own = diff(p.row);
              double rank = 0;
              for (uint32_t c : cells)
                for (auto r : rows[c])
                  if (r != p.row) {
                    int e = diff(r);
                    rank += e < own ? 1 : e == own ? .5 : 0;
                  }
              for (int k = 0; k < 4; k++) sig[v][k] += (rank < (4 << k)) * p.vote;
            }
          }
        }
    }
  }
  std::string o;
  char l[200];
  snprintf(l, 200, "cell %zu levels %d samples %zu write beam %zu top %.1f\n", cell, levels, per, write_beam, top);
  o += l;
  for (int b = 0; b < 4; b++) {
    for (int m = 0; m < 5; m++) {
      snprintf(l, 200, " | %.3f s%4.0f c%3.0f", kept[b][m] / total, scanned[b][m] / pairs, cost[b][m] / pairs);
      o += l;
    }
    o += "\n";
  }
  if (sigs)
    for (int v = 0; v < 4; v++) {
      const char* n[] = {"hadamard128", "plain128", "hadamard64", "one centre"};
      o += n[v];
      for (int k = 0; k < 4; k++) {
        snprintf(l, 200, " top%d %.3f", 4 << k, sig[v][k] / in_reach);
        o += l;
      }
      o += "\n";
    }
  fputs(o.c_str(), stdout);
}
