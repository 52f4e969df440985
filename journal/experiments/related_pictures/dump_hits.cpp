// dump IMAGES PEERS OUT TRAINING: the 24 nearest hits of every lookup that any of four budgets would make.
#include <cmath>
#include <map>
#include <set>

#include "bench/vocabulary/whole_index.h"
#include "lab.h"
#include "search/query/pruning.h"
#include "search/records/filing_choice.h"
#include "tools/load/seed_vocabulary.h"
using namespace bench;
int main(int, char** v) {
  auto names = lines(v[1]);
  size_t peers = atoi(v[2]), T = 4;
  std::vector<Im> im(names.size());
  in_parallel(T, im.size(), [&](size_t i) { im[i] = load(names[i]); });
  Codes tr;
  {
    auto t = lines(v[4]);
    for (auto& n : t)
      for (auto& c : load(n).c) tr.push_back(c);
  }
  WholeIndex ix(tools::load::train_seed_vocabulary(std::move(tr), {.peers = peers}), T);
  auto& V = ix.vocabulary();
  printf("%zu words\n", V.word_count());
  fflush(stdout);
  for (size_t f = 0; f < im.size(); f += 2000) {
    std::vector<std::vector<WholeIndex::Posting>> b(std::min<size_t>(2000, im.size() - f));
    in_parallel(T, b.size(), [&](size_t j) {
      auto& c = im[f + j].c;
      auto fl = search::choose_filing(c, V);
      for (size_t i = 0; i < c.size(); i++)
        b[j].push_back({V.word_for(c[i], {}, fl.word_of(i)), uint32_t(f + j), uint16_t(i), c[i]});
    });
    ix.add(b);
  }
  auto qs = queries();
  std::vector<std::vector<L>> out(qs.size());
  std::atomic<size_t> nl[4]{}, nt[4]{};
  auto team = [&](index::Word w) { return uint64_t(std::ldexp((double)w, -64) * peers / 4); };
  in_parallel(T, qs.size(), [&](size_t i) {
    search::Body b{qs[i].im.c, qs[i].im.k};
    std::map<std::pair<int, index::Word>, int> m;
    for (int p = 0; p < 4; p++) {
      auto B = search::budget_for(b, {}, V.rough_word_count());
      double x = p == 0 ? 1 : p == 1 ? 1.42 : p == 2 ? 1.9 : .8;
      double y = p == 1 ? 1.25 : x;
      if (p == 1) x = 1.8;
      B.lookups *= y;
      B.least_descriptors *= y;
      B.spares *= y;
      if (B.datagrams) *B.datagrams *= x;
      auto plan = search::plan_lookups(b.codes, B, V);
      search::pack_by_team(plan, team);
      std::set<uint64_t> ts;
      for (auto& l : plan) m[{l.position, l.word}] |= 1 << p, ts.insert(team(l.word));
      nl[p] += plan.size();
      nt[p] += ts.size();
    }
    for (auto [k, mask] : m) {
      auto n = ix.look_up({k.second, b.codes[k.first], 24});
      L l{uint16_t(k.first), uint16_t(mask), n.background, n.hit_count};
      for (int j = 0; j < l.n; j++) {
        auto& h = n.hits()[j];
        l.h[j] = {(uint32_t)h.image, h.ordinal, h.distance, im[(uint32_t)h.image].k[h.ordinal]};
      }
      out[i].push_back(l);
    }
  });
  for (int p = 0; p < 3; p++) printf("plan %d: %zu lookups %zu teams\n", p, nl[p] / qs.size(), nt[p] / qs.size());
  FILE* f = fopen(v[3], "w");
  for (auto& o : out) {
    uint32_t n = o.size();
    fwrite(&n, 4, 1, f);
    fwrite(o.data(), sizeof(L), n, f);
  }
  fclose(f);
}
