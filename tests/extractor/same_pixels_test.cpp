// Stored image ids were made with libvips' resizing, libjpeg's Huffman decoding and libheif's colours. So ours must
// give the same bytes, with every set of instructions.
#include <opencv2/core.hpp>

#include "extractor/describe.h"
#include "extractor/formats/formats.h"
#include "extractor/formats/libvips.h"
#include "extractor/formats/plain_heic.h"
#include "extractor/insets.h"
#include "extractor/panels.h"
#include "extractor/refused.h"
#include "extractor/thumbnail.h"
#include "tests/extractor/heic_files.h"
#include "tests/extractor/scan_comparison.h"
#include "vision/features_format.h"

// After libvips' own header.
#include <vips/vector.h>

namespace mosaic::extractor {
namespace {

using vips::VImage;

class SamePixels : public testing::Test {
 protected:
  SamePixels() {
    discs(1, 1, 1);
    vips_vector_set_enabled(FALSE);
    vips_concurrency_set(1);
    vips_cache_set_max(0);
  }
};

bool are_equal(const cv::Mat& one, const cv::Mat& other) {
  return one.size() == other.size() && cv::norm(one, other, cv::NORM_INF) == 0;
}

cv::Mat noise(int width, int height, int bands) {
  cv::Mat pixels(height, width, CV_8UC(bands));
  std::generate_n(pixels.data, pixels.total() * bands, std::mt19937(width + height));
  return pixels;
}

cv::Mat by_libvips(const VImage& image, int side) {
  return to_rgba(image.thumbnail_image(side, VImage::option()->set("height", side)));
}

TEST_F(SamePixels, InResizingAnyShape) {
  std::mt19937 draw(1);
  for (int trial = 0; trial < 900; ++trial) {
    // Round numbers put places exactly between two phases.
    const int unit = std::array{1, 1, 8, 10, 32}[trial % 5];
    const auto length = [&](int most) { return unit * (1 + static_cast<int>(draw() % (1 + (most / unit)))); };
    const int bands = std::array{1, 3, 4}[trial % 3];
    const int width = length(draw() % 8 == 0 ? 4 : 700);
    const cv::Mat pixels = noise(width, length(draw() % 8 == 0 ? 4 : 700), bands);
    const int side = trial % 50 == 0 ? std::max(pixels.cols, pixels.rows) : 32 + length(draw() % 2 == 0 ? 100 : 500);
    const cv::Mat expected = by_libvips(view_of(pixels.data, pixels.cols, pixels.rows, bands), side);
    with_every_width([&] {
      EXPECT_TRUE(are_equal(resized(Rows::of(pixels, bands == 4), side), expected))
          << pixels.cols << " x " << pixels.rows << " x " << bands << " to " << side;
    });
  }
}

TEST_F(SamePixels, InFilesThatLibvipsFetchesInStripsOrTiles) {
  std::mt19937 draw(1);
  for (int trial = 0; trial < 240; ++trial) {
    const cv::Mat pixels = noise(8 * static_cast<int>(4 + (draw() % 120)), 40 + (trial * 4), 3 + (trial % 7 / 6));
    VImage image = view_of(pixels.data, pixels.cols, pixels.rows, pixels.channels());
    image.set(VIPS_META_ORIENTATION, 1 + (trial % 8));
    const std::string file = saved_as(image, std::array{".tif", ".tif[tile]", ".png[compression=0]"}[trial % 3]);
    const auto opened = [&] { return VImage::new_from_source(source_of(file), "", strictly()); };
    const double area = 2000 + (draw() % 150'000);
    EXPECT_TRUE(are_equal(to_picture(opened(), shape_of(image), area).rgba,
                          by_libvips(opened(), shape_of(image).working_side(area))))
        << "trial " << trial;
  }
}

TEST_F(SamePixels, InThumbnails) {
  const cv::Mat rgba = noise(462, 346, 4);
  const VImage flat = view_of(rgba.data, rgba.cols, rgba.rows, 4).flatten(VImage::option()->set("background", 255.0));
  const std::string expected = saved_as(flat.thumbnail_image(160), ".jpg[Q=50,strip,optimize_coding]");
  with_every_width([&] { EXPECT_TRUE(make_thumbnail({.rgba = rgba}) == expected); });
}

TEST_F(SamePixels, GiveTheSameInsetsAndPanelsWithEveryWidth) {
  const Picture picture{.rgba = to_rgba(discs(1, 461, 347).linear(0.2, 0).insert(discs(2, 150, 120), 40, 30)),
                        .width = 461,
                        .height = 347};
  const vision::Features features = describe(picture).value();
  const std::vector<vision::Region> panels = find_panels(grey_of(picture));
  ASSERT_GT(features.insets.size(), 1);
  with_every_width([&] {
    EXPECT_TRUE(vision::serialize_features(describe(picture).value()) == vision::serialize_features(features));
    EXPECT_EQ(find_panels(grey_of(picture)), panels);
  });
}

TEST_F(SamePixels, InEveryJpegScanThatIsCalledFlawless) {
  std::mt19937 draw(1);
  const cv::Mat pixels = noise(203, 150, 3);
  for (const VImage& image : {discs(1, 203, 150), discs(1, 64, 9)[0], view_of(pixels.data, 203, 150, 3)}) {
    for (const char* format : {".jpg[strip]", ".jpg[Q=100,strip,optimize_coding]", ".jpg[strip,restart_interval=3]"}) {
      const std::string sound = saved_as(image, format);
      with_every_width([&] { EXPECT_EQ(compare_scan_with_libjpeg(sound), ScanVerdict::same); });
      for (int trial = 0; trial < 300; ++trial) {
        std::string file = sound;
        file[draw() % file.size()] = static_cast<char>(trial % 3 == 0 ? 0xFF : draw());
        EXPECT_NE(compare_scan_with_libjpeg(file), ScanVerdict::different) << format << ", trial " << trial;
      }
    }
  }
}

// On fewer than three cores both are read in the same way.
TEST_F(SamePixels, FromALargeJpegWhetherOrNotItIsUrgent) {
  std::mt19937 draw(1);
  const cv::Mat pixels = noise(1403, 1011, 3);
  const auto read = [](const std::string& file, Wish wish) {
    try {
      return read_jpeg(file, wish).rgba;
    } catch (const Refused&) {
      return cv::Mat(1, 1, CV_8UC4, cv::Scalar());
    }
  };
  for (const char* format : {".jpg[Q=85]", ".jpg[Q=90,optimize_coding]", ".jpg[Q=85,restart_interval=7]"}) {
    const std::string sound = saved_as(view_of(pixels.data, pixels.cols, pixels.rows, 3), format);
    for (const double area : {4e3, 2e4, 8e4, 3e5}) {
      const cv::Mat expected = read_jpeg(sound, {.pixels = area}).rgba;
      EXPECT_TRUE(are_equal(read(sound, {.pixels = area, .is_urgent = true}), expected)) << format << area;
      std::string file = sound;
      std::fill_n(&file[draw() % (file.size() - 200)], draw() % 200, 0);
      EXPECT_TRUE(are_equal(read(file, {.pixels = area, .is_urgent = true}), read(file, {.pixels = area})));
    }
  }
}

// Returns whether it was taken as plain.
bool expect_as_libheif(const std::string& file) {
  const VImage image = VImage::heifload_source(source_of(file));
  const auto rows = decode_plain_heic(file, {image.width(), image.height()}, image.get_int("heif-bitdepth"));
  if (rows) {
    const cv::Mat expected = to_rgba(image);
    with_every_width([&] { EXPECT_TRUE(are_equal(resized(*rows, std::max(rows->width, rows->height)), expected)); });
  }
  return rows.has_value();
}

TEST_F(SamePixels, InAHeicOfOnePiece) {
  for (const char* format : {".heic[bitdepth=8]", ".heic[bitdepth=8,Q=95]", ".heic[bitdepth=10]", ".heic[Q=95]"}) {
    EXPECT_TRUE(expect_as_libheif(saved_as(discs(1, 400, 300), format))) << format;
  }
}

TEST_F(SamePixels, InAHeicOfTilesWithAnyColours) {
  for (const int bits : {8, 10}) {
    const TiledHeic heic(discs(1, 410, 200), bits);
    EXPECT_TRUE(expect_as_libheif(heic.file()));
    for (const int matrix : {0, 1, 2, 5, 6, 8, 9}) {
      for (const bool has_full_range : {false, true}) {
        SCOPED_TRACE(testing::Message() << bits << " bits, matrix " << matrix);
        const std::string colours = colour_box(matrix, has_full_range);
        EXPECT_EQ(expect_as_libheif(heic.file({}, {colours})), matrix != 0 && matrix != 8);
        EXPECT_TRUE(expect_as_libheif(heic.file({colours})));
      }
    }
  }
}

TEST_F(SamePixels, InAHeicThatIsTurnedOrMirrored) {
  const TiledHeic heic(discs(1, 410, 200));
  for (int quarters = 0; quarters < 4; ++quarters) {
    const std::string turn = box("irot", big_endian(quarters, 1));
    EXPECT_TRUE(expect_as_libheif(heic.file({turn})));
    EXPECT_EQ(expect_as_libheif(heic.file({}, {turn})), quarters == 0);
    for (const int axis : {0, 1}) {
      EXPECT_TRUE(expect_as_libheif(heic.file({turn, box("imir", big_endian(axis, 1))})));
      EXPECT_TRUE(expect_as_libheif(heic.file({box("imir", big_endian(axis, 1)), turn})));
    }
  }
  EXPECT_FALSE(expect_as_libheif(TiledHeic(discs(1, 201, 100)).file()));
}

TEST_F(SamePixels, InATurnedHeicWhoseColourIsHalvedOnlyAcross) {
  const TiledHeic heic(discs(1, 410, 200), heic_in_422);
  for (int quarters = 0; quarters < 4; ++quarters) {
    EXPECT_TRUE(expect_as_libheif(heic.file({box("irot", big_endian(quarters, 1))})));
  }
}

TEST_F(SamePixels, AreNotClaimedForADamagedTile) {
  TiledHeic heic(discs(1, 410, 200));
  heic.tiles[1].replace(heic.tiles[1].size() / 4, 16, "not a coded tile");
  EXPECT_FALSE(expect_as_libheif(heic.file()));
  expect_refusal(app::Extractor().extract(heic.file()), vision::Refusal::Kind::unreadable, "damaged");
}

TEST_F(SamePixels, InStretchingAnyRangeOfGreys) {
#ifndef __x86_64__
  GTEST_SKIP() << "OpenCV rounds otherwise here";
#endif
  start_sift();
  for (int darkest = 0; darkest < 255; ++darkest) {
    for (int lightest = darkest + 1; lightest < 256; ++lightest) {
      cv::Mat_<uint8_t> grey(1, 300);
      for (int i = 0; i < grey.cols; ++i) {
        grey(i) = std::min(darkest + i, lightest);
      }
      cv::Mat expected;
      cv::normalize(grey, expected, 0, 255, cv::NORM_MINMAX);
      stretch(grey, darkest, lightest);
      ASSERT_EQ(cv::norm(grey, expected), 0) << darkest << " to " << lightest;
    }
  }
}

}  // namespace
}  // namespace mosaic::extractor
