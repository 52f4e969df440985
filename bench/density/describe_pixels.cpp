// The extractor's features of many pictures, without a process for each. make_features.py runs it.
// In: a width (4), a height (4) and RGBA pixels. Out: a size (4) and the features, of no size if there are none.
#include <iostream>

#include "extractor/describe.h"
#include "runtime/bytes.h"
#include "vision/features_format.h"

int main() try {
  using namespace mosaic;
  extractor::start_sift();
  for (std::array<uint32_t, 2> sides{}; std::cin.read(reinterpret_cast<char*>(sides.data()), sizeof sides);) {
    const auto [width, height] = sides;
    cv::Mat rgba(static_cast<int>(height), static_cast<int>(width), CV_8UC4);
    std::cin.read(rgba.ptr<char>(), static_cast<std::streamsize>(rgba.total() * rgba.elemSize()));
    const auto features = extractor::describe({.rgba = rgba, .width = width, .height = height});
    const std::string bytes = features ? vision::serialize_features(*features) : "";
    std::cout << bytes_of(static_cast<uint32_t>(bytes.size())) << bytes << std::flush;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
