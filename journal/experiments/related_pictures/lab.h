// Shared by the two programs here. q.txt has a line for each query: its features, task, half, wanted and ignored
// images.
#include <cstdio>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

#include "vision/code.h"
#include "vision/features_format.h"
using namespace mosaic;
struct Im {
  std::vector<vision::Code> c;
  std::vector<vision::Keypoint> k;
  uint32_t w, h;
};
inline Im load(const std::string& p) {
  std::ifstream f(p);
  std::stringstream s;
  s << f.rdbuf();
  auto F = std::get<vision::Features>(vision::parse_features(s.str()));
  Im m{{}, F.keypoints, F.width, F.height};
  m.c.reserve(F.descriptors.size());
  for (auto& d : F.descriptors) m.c.push_back(vision::encode(d));
  return m;
}
struct Q {
  std::string f;
  int task, held;
  std::vector<uint32_t> want, ign;
  Im im;
};
inline std::vector<Q> queries() {
  std::vector<Q> r;
  std::ifstream f("q.txt");
  for (Q q; f >> q.f >> q.task >> q.held;) {
    size_t n;
    f >> n;
    q.want.resize(n);
    for (auto& x : q.want) f >> x;
    f >> n;
    q.ign.resize(n);
    for (auto& x : q.ign) f >> x;
    q.im = load(q.f);
    r.push_back(q);
  }
  return r;
}
inline std::vector<std::string> lines(std::string p) {
  std::vector<std::string> r;
  std::ifstream f(p);
  for (std::string l; getline(f, l);) r.push_back(l);
  return r;
}
struct H {
  uint32_t image;
  uint16_t ord, dist;
  vision::Keypoint k;
  uint16_t pad;
};
struct L {
  uint16_t desc, mask, bg, n;
  H h[24];
};
