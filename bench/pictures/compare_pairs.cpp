// Compares pairs of picture files without a network, to tune extraction and geometry. check_pairs.py drives it.
//
// Reads lines "QUERY STORED" and prints "COPY SCORE INLIERS SPREAD CLOSE MICROSECONDS SIGNS..." for each. CLOSE
// counts the query's codes that have a partner near enough for a large index to return it.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <iterator>
#include <map>
#include <thread>
#include <vector>

#include "app/extraction/extractor.h"
#include "runtime/hash.h"
#include "vision/geometry.h"

namespace mosaic {
namespace {

using Compare = decltype(&vision::compare);

constexpr uint16_t kCloseDistance = 150;
constexpr int kThreads = 8;

struct Coded {
  std::vector<vision::Code> codes;
  std::vector<vision::Keypoint> keypoints;
  uint32_t width = 0;
  uint32_t height = 0;
  std::vector<vision::Inset> insets;

  vision::CodedPicture view() const { return {codes, keypoints, width, height, insets}; }
};

// Empty for a picture that is refused.
Coded load(app::Extractor& extractor, const std::string& picture, const std::filesystem::path& cache) {
  const std::filesystem::path cached = cache / fmt::format("{:016x}", hash64(picture));
  if (!std::filesystem::exists(cached)) {
    std::ofstream(cached) << vision::serialize_extraction(extractor.extract_file(picture));
  }
  std::ifstream file(cached);
  const vision::Extraction extraction = vision::parse_extraction(std::string(std::istreambuf_iterator(file), {}));
  Coded coded;
  if (const auto* features = std::get_if<vision::Features>(&extraction)) {
    std::ranges::transform(features->descriptors, std::back_inserter(coded.codes), vision::encode);
    coded.keypoints = features->keypoints;
    coded.width = features->width;
    coded.height = features->height;
    coded.insets = features->insets;
  }
  return coded;
}

// Calls `job(i)` for each number below `count`.
template <typename Job>
void in_parallel(size_t count, Job job) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t i = next++; i < count; i = next++) {
        job(i);
      }
    });
  }
}

void load_all(std::map<std::string, Coded>& pictures, const std::filesystem::path& cache) {
  std::vector<std::pair<const std::string, Coded>*> work;
  work.reserve(pictures.size());
  for (auto& picture : pictures) {
    work.push_back(&picture);
  }
  in_parallel(work.size(), [&](size_t i) {
    thread_local app::Extractor extractor;
    work[i]->second = load(extractor, work[i]->first, cache);
  });
}

std::string report(Compare compare, const Coded& query, const Coded& stored) {
  const auto start = std::chrono::steady_clock::now();
  const vision::Evidence evidence = compare(query.view(), stored.view());
  const std::chrono::duration<double, std::micro> took = std::chrono::steady_clock::now() - start;
  std::vector<uint16_t> distances(stored.codes.size());
  const auto close = std::ranges::count_if(query.codes, [&](const vision::Code& code) {
    vision::distances(code, stored.codes, distances);
    return std::ranges::any_of(distances, [](uint16_t distance) { return distance <= kCloseDistance; });
  });
  return fmt::format("{:d} {:.4f} {} {:.3f} {} {:.0f} {:.5g}\n", evidence.is_copy(), evidence.score(), evidence.inliers,
                     evidence.spread, close, took.count(), fmt::join(evidence.signs, " "));
}

void run(Compare compare, const std::filesystem::path& cache) {
  std::filesystem::create_directories(cache);
  std::map<std::string, Coded> pictures;
  std::vector<std::pair<const Coded*, const Coded*>> pairs;
  for (std::string query, stored; std::cin >> query >> stored;) {
    pairs.emplace_back(&pictures[query], &pictures[stored]);
  }
  load_all(pictures, cache);
  std::vector<std::string> lines(pairs.size());
  in_parallel(pairs.size(), [&](size_t i) { lines[i] = report(compare, *pairs[i].first, *pairs[i].second); });
  fmt::print("{}", fmt::join(lines, ""));
}

}  // namespace
}  // namespace mosaic

int main(int argc, char** argv) {
  const bool as_photograph = argc == 3 && std::string_view(argv[2]) == "--as-photograph";
  if (argc != 2 && !as_photograph) {
    std::cerr << "Usage: compare_pairs FEATURE_CACHE_FOLDER [--as-photograph] < PAIRS\n";
    return 2;
  }
  try {
    mosaic::run(as_photograph ? mosaic::vision::compare_as_photograph : mosaic::vision::compare, argv[1]);
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
