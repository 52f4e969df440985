// Stored image ids were made with OpenCV's SIFT, so ours must give the same bits, with every set of instructions.
#include <opencv2/features2d.hpp>

#include "extractor/describe.h"
#include "extractor/sift/descriptors.h"
#include "runtime/bytes.h"
#include "tests/extractor/pictures.h"

namespace mosaic::extractor::sift {
namespace {

constexpr Selection kSelection{.least_contrast = 0.01F, .most_points = 400};

cv::Mat grey_discs(uint32_t seed, int width, int height) {
  cv::Mat grey(height, width, CV_8U);
  discs(seed, width, height)[1].write(
      vips::VImage::new_from_memory(grey.data, grey.total(), width, height, 1, VIPS_FORMAT_UCHAR));
  return grey;
}

cv::Mat drawn(int width, int height, const std::function<int(int x, int y)>& shade) {
  cv::Mat grey(height, width, CV_8U);
  for (int i = 0; i < width * height; ++i) {
    grey.data[i] = static_cast<uint8_t>(shade(i % width, i / width));
  }
  return grey;
}

// Returns how many points were compared.
size_t expect_as_opencv(const cv::Mat& grey, int finest_octave = -1) {
  start_sift();
  const auto reference = cv::SIFT::create(kSelection.most_points, kSteps, 0.01, 10, kFirstBlur, CV_8U);
  std::vector<cv::KeyPoint> all;
  reference->detect(grey, all);
  std::ranges::sort(all, {}, [](const cv::KeyPoint& p) { return std::tie(p.pt.y, p.pt.x, p.size, p.angle); });
  std::vector<cv::KeyPoint> expected = all;
  std::erase_if(expected, [&](const cv::KeyPoint& point) { return static_cast<int8_t>(point.octave) < finest_octave; });
  cv::Mat descriptors;
  if (!expected.empty()) {
    reference->compute(grey, expected, descriptors);
  }

  with_every_width([&] {
    const ScaleSpace space(grey, -1);
    std::vector<Point> points = find_points(space, kSelection);
    EXPECT_EQ(points.size(), all.size());
    std::erase_if(points, [&](const Point& point) { return point.octave < finest_octave; });
    EXPECT_TRUE(std::ranges::equal(points, expected, [](const Point& ours, const cv::KeyPoint& theirs) {
      return std::tie(ours.x, ours.y, ours.diameter, ours.degrees, ours.contrast) ==
             std::tie(theirs.pt.x, theirs.pt.y, theirs.size, theirs.angle, theirs.response);
    }));
    const std::vector<vision::Descriptor> found = describe_points(grey, space, points);
    EXPECT_TRUE(bytes_of_all(std::span(found)) ==
                bytes_of_all(std::span<const uint8_t>(descriptors.data, descriptors.total())));
  });
  return expected.size();
}

TEST(Sift, MatchesOpenCvAtAnySize) {
  for (const auto& [width, height] : {std::pair{231, 173}, {128, 64}, {97, 255}, {400, 17}, {13, 300}}) {
    SCOPED_TRACE(width);
    EXPECT_GT(expect_as_opencv(grey_discs(width, width, height)), 0);
  }
  for (const int height : {1, 2, 5, 6, 7}) {
    expect_as_opencv(grey_discs(1, 300, height));
  }
}

TEST(Sift, MatchesOpenCvWithoutTheDoubledPicture) { EXPECT_GT(expect_as_opencv(grey_discs(1, 231, 173), 0), 50); }

TEST(Sift, MatchesOpenCvOnNoiseTiesAndFlatGround) {
  std::mt19937 draw(1);
  EXPECT_GE(expect_as_opencv(drawn(450, 350, [&](int, int) { return draw(); })), kSelection.most_points);
  EXPECT_GT(expect_as_opencv(drawn(200, 150, [](int x, int y) { return ((x / 9) + (y / 9)) % 2 * 255; })), 0);
  for (const int ground : {0, 77, 255}) {
    EXPECT_GT(
        expect_as_opencv(drawn(200, 150, [&](int x, int y) { return x / 11 == 5 && y / 13 == 4 ? 160 : ground; })), 0);
  }
}

}  // namespace
}  // namespace mosaic::extractor::sift
