// Ranks dumped hits in every way that was tried. `R` reads so many bodies, and `qe` searches again by the best result.
// Arguments: DUMP.bin, NAME=VALUE, +NAME=VALUE to try one alone, tune:NAME,NAME and . to print.
#include <algorithm>
#include <cmath>
#include <complex>
#include <map>
#include <mutex>

#include "bench/vocabulary/whole_index.h"
#include "lab.h"
#include "vision/near_pairs.h"
#include "vision/placement.h"
using vision::Point;
using vision::Spot;
#define PARAMS                                                                                                    \
  X(hits, 12)                                                                                                     \
  X(plan, 1) X(R, 0) X(ref, 1.15) X(pw, 1) X(base, 0.3) X(far, 700) X(cosm, 0.9) X(size, 1.5) X(slack, 0.3)       \
      X(dslack, 0.3) X(up, 2) X(upcos, 0.9) X(mir, 0.5) X(g, 0.5) X(gp, 1) X(loc, 0.5) X(wmin, 0.05) X(bref, 1.3) \
          X(bw, 1) X(sz, 0) X(minsep, 0.5) X(two, 1) X(abs, 0) X(qe, 0) X(qt, 0.6) X(floor, 0)
struct P {
#define X(n, v) float n = v;
  PARAMS
#undef X
};
std::map<std::string, float P::*> names{
#define X(n, v) {#n, &P::n},
    PARAMS
#undef X
};
struct M {
  uint32_t image;
  uint16_t q, s;
  float w;
  vision::Keypoint k;
};
using C = std::complex<float>;
inline C mul(C a, C b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}
inline float nm(C a) { return a.real() * a.real() + a.imag() * a.imag(); }
float score(const P& p, std::vector<M>& m, const std::vector<Spot>& qs) {
  std::sort(m.begin(), m.end(), [](auto& a, auto& b) { return a.w > b.w; });
  {
    uint8_t us[1024]{}, uq[1024]{};
    size_t n = 0;
    for (auto& x : m)
      if (us[x.s] < p.two && uq[x.q] < p.two && n < 96) us[x.s]++, uq[x.q]++, m[n++] = x;
    m.resize(n);
  }
  size_t n = m.size();
  float best = 0;
  C qc[96], sc[96], t[96];
  float d2[96], w[96], tn[96];
  Spot ss[96];
  for (size_t i = 0; i < n; i++) ss[i] = Spot::of(m[i].k);
  for (int mir = 0; mir < 2; mir++) {
    float f = mir ? -1 : 1;
    float sup[96]{};
    for (size_t i = 0; i < n; i++) {
      auto& a = qs[m[i].q];
      auto& b = ss[i];
      qc[i] = {f * a.centre.x, a.centre.y};
      sc[i] = {b.centre.x, b.centre.y};
      C qa{f * a.arrow.x, a.arrow.y};
      t[i] = mul(C{b.arrow.x, b.arrow.y}, conj(qa)) / nm(qa);
      tn[i] = nm(t[i]);
      d2[i] = b.arrow.squared_length();
      w[i] = m[i].w * (t[i].real() > p.upcos * std::sqrt(tn[i]) ? p.up : 1) / p.up;
      if (p.sz) w[i] *= std::pow(std::min(d2[i], nm(qa)) / .0004f, p.sz / 2);
    }
    for (size_t i = 0; i < n; i++)
      for (size_t j = 0; j < i; j++) {
        float dot = t[i].real() * t[j].real() + t[i].imag() * t[j].imag();
        if (dot <= 0 || dot * dot < p.cosm * p.cosm * tn[i] * tn[j] ||
            std::max(tn[i], tn[j]) > p.size * p.size * std::min(tn[i], tn[j]))
          continue;
        if (m[i].q == m[j].q || m[i].s == m[j].s) continue;
        C ds = sc[i] - sc[j];
        float D = nm(ds), dd = std::min(d2[i], d2[j]);
        if (D <= p.minsep * p.minsep * dd) continue;
        float miss = nm(mul((t[i] + t[j]) * .5f, qc[i] - qc[j]) - ds),
              lim = p.slack * p.slack * D + p.dslack * p.dslack * dd;
        if (miss < lim) {
          float a = (1 - miss / lim) / (1 + D / (p.loc * p.loc));
          sup[i] += a * w[j];
          sup[j] += a * w[i];
        }
      }
    float s = 0;
    for (size_t i = 0; i < n; i++)
      s += w[i] * (p.base * std::pow(m[i].w, p.gp) + (sup[i] > 0 ? std::pow(sup[i], p.g) : 0));
    best = std::max(best, s * (mir ? p.mir : 1));
  }
  return best;
}
struct Set {
  std::string name;
  std::vector<std::vector<L>> l;
};
std::vector<std::string> files;
std::vector<std::unique_ptr<Im>> ims;
std::mutex mu;
const Im& image(uint32_t i) {
  std::lock_guard g(mu);
  if (!ims[i]) ims[i] = std::make_unique<Im>(load(files[i]));
  return *ims[i];
}
std::vector<std::pair<float, uint32_t>> rank(const P& p, const Q& q, const std::vector<L>& ls) {
  std::vector<Spot> qs;
  for (auto& k : q.im.k) qs.push_back(Spot::of(k));
  std::vector<M> ms;
  std::vector<float> ref(qs.size());
  std::vector<H> h;
  size_t K = p.hits;
  auto weigh = [&](float d, float r) {
    float w = 1 - d / r;
    return w <= 0 ? 0.f : std::pow(w, p.pw) * (p.abs ? std::max(0.f, 1 - d / 1000 * p.abs) : 1);
  };
  for (size_t i = 0; i < ls.size();) {
    h.clear();
    int d = ls[i].desc;
    for (; i < ls.size() && ls[i].desc == d; i++)
      if (ls[i].mask >> int(p.plan) & 1) h.insert(h.end(), ls[i].h, ls[i].h + std::min<size_t>(K, ls[i].n));
    if (h.empty()) continue;
    std::sort(h.begin(), h.end(), [](auto& a, auto& b) { return a.dist < b.dist; });
    ref[d] = h.size() >= K ? std::max<float>(h[K - 1].dist, 1) : p.far;
    for (auto& x : h)
      if (float w = weigh(x.dist, std::min(p.far, ref[d] * p.ref)); w > 0)
        ms.push_back({x.image, (uint16_t)d, x.ord, w, x.k});
  }
  std::sort(ms.begin(), ms.end(), [](auto& a, auto& b) { return a.image < b.image; });
  std::vector<std::pair<float, uint32_t>> r;
  std::vector<M> m;
  for (size_t i = 0; i < ms.size();) {
    m.clear();
    auto im = ms[i].image;
    for (; i < ms.size() && ms[i].image == im; i++) m.push_back(ms[i]);
    if (m.size() > 1) r.push_back({score(p, m, qs), im});
  }
  std::sort(r.rbegin(), r.rend());
  size_t R = std::min<size_t>(p.R, r.size());
  if (R) {
    float mean = 0, n = 0;
    for (float x : ref)
      if (x) mean += x, n++;
    for (float& x : ref)
      if (!x) x = mean / n * .8;
    for (size_t i = 0; i < R; i++) {
      auto& s = image(r[i].second);
      m.clear();
      vision::for_each_near_pair(q.im.c, s.c, p.far, [&](size_t a, size_t b, uint16_t d) {
        if (float w = weigh(d, std::min(p.far, ref[a] * p.bref)); w > 0)
          m.push_back({0, (uint16_t)a, (uint16_t)b, w, s.k[b]});
      });
      r[i].first = score(p, m, qs);
    }
    std::sort(r.rbegin() + (r.size() - R), r.rend());
  }
  return r;
}
std::vector<Q> qs;
std::vector<Set> sets;
float eval(const P& p, bool all) {
  float obj = 0;
  for (auto& S : sets) {
    std::vector<float> v(qs.size()), soft(qs.size());
    bench::in_parallel(3, qs.size(), [&](size_t i) {
      auto& q = qs[i];
      if (q.task == 9 || (!all && (q.held || q.task == 7))) return;
      auto r = rank(p, q, S.l[i]);
      if (p.qe) {
        for (auto [s, im] : r) {
          if (files[im].substr(files[im].rfind('/')) == q.f.substr(q.f.rfind('/')) && q.task < 2) continue;
          if (s > p.qt && im < 1172) {
            P t = p;
            t.plan = 3;
            size_t j = qs.size() - 1172 + im;
            auto r2 = rank(t, qs[j], S.l[j]);
            std::map<uint32_t, float> a;
            for (auto [s, i] : r) a[i] = s;
            for (auto [s2, i] : r2) a[i] += p.qe * std::min(s, s2);
            r.clear();
            for (auto [i, s] : a) r.push_back({s, i});
            std::sort(r.rbegin(), r.rend());
          }
          break;
        }
      }
      std::erase_if(r, [&](auto x) { return x.first < p.floor; });
      if (q.task == 7 && p.floor) {
        v[i] = r.size();
        return;
      }
      if (q.task == 7) {
        v[i] = r.empty() ? 0 : r[0].first;
        return;
      }
      r.resize(std::min<size_t>(r.size(), 100));
      int place = 0, found = 0;
      float ap = 0, top = 0;
      for (auto [s, im] : r) {
        if (std::ranges::count(q.ign, im)) continue;
        place++;
        if (std::ranges::count(q.want, im)) {
          ap += float(++found) / place;
          top += place <= (q.task == 0 ? 3 : 1);
        }
      }
      soft[i] = ap / q.want.size();
      v[i] = q.task == 0 ? 1 + top : q.task == 1 ? soft[i] : top;
    });
    const char* T[] = {"obj", "bld", "cov", "scn", "d16", "d36", "mot", "str"};
    float W[] = {.3, 1, 0, 0, 0, .3, .1, 0};
    for (int h = 0; h < 1 + all; h++) {
      if (all) printf("%s %s:", S.name.c_str(), h ? "held" : "tune");
      for (int t = 0; t < 8; t++) {
        float a = 0, b = 0, n = 0;
        for (size_t i = 0; i < qs.size(); i++)
          if (qs[i].task == t && qs[i].held == h) a += v[i], b += soft[i], n++;
        if (!n) continue;
        if (all) printf(" %s %.3f", T[t], a / n);
        if (!h) obj += W[t] * b / n;
      }
      if (all) printf(h ? "\n" : " | ");
    }
  }
  return obj;
}
int main(int c, char** v) {
  qs = queries();
  files = lines(std::ifstream("all.txt") ? "all.txt" : "coll.txt");
  ims.resize(files.size());
  P p;
  for (int i = 1; i < c; i++) {
    std::string a = v[i];
    if (a.ends_with(".bin")) {
      Set s{a};
      FILE* f = fopen(v[i], "r");
      for (auto& q : qs) {
        uint32_t n;
        fread(&n, 4, 1, f);
        s.l.emplace_back(n);
        fread(s.l.back().data(), sizeof(L), n, f);
      }
      sets.push_back(std::move(s));
    } else if (a == ".")
      eval(p, true);
    else if (a.starts_with("tune:")) {
      std::vector<std::string> ks;
      std::stringstream s(a.substr(5));
      for (std::string k; getline(s, k, ',');) ks.push_back(k);
      float best = eval(p, false);
      for (float step : {1.5f, 1.25f})
        for (auto& k : ks)
          for (float d : {step, 1 / step}) {
            bool ok = false;
            for (;;) {
              P t = p;
              float& x = t.*names.at(k);
              if (k.find("cos") != k.npos)
                x = 1 - (1 - x) * d;
              else if (k == "ref" || k == "bref" || k == "size" || k == "far")
                x *= std::pow(d, .3);
              else
                x *= d;
              float e = eval(t, false);
              if (e <= best + .001 * sets.size()) break;
              best = e, p = t, ok = true;
            }
            if (ok) break;
          }
      for (auto& k : ks) printf("%s=%.3g ", k.c_str(), p.*names[k]);
      printf("-> %.3f\n", best);
      eval(p, true);
    } else {
      auto e = a.find('=');
      bool tmp = a[0] == '+';
      P t = p;
      t.*names.at(a.substr(tmp, e - tmp)) = atof(a.c_str() + e + 1);
      if (tmp) {
        printf("%s\n", v[i]);
        eval(t, true);
      } else
        p = t;
    }
    fflush(stdout);
  }
}
