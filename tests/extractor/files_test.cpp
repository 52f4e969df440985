// Files as people have them, through the real extractor process.
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <set>

#include "runtime/bytes.h"
#include "runtime/hash.h"
#include "tests/extractor/pictures.h"

namespace mosaic::extractor {
namespace {

using Kind = vision::Refusal::Kind;
using vips::VImage;

class Files : public testing::Test {
 protected:
  vision::Features features(const VImage& picture, const std::string& format = ".png") {
    return features_in(extractor_.extract(saved_as(picture, format)));
  }

  // The same picture, the same way up and the same way round.
  void expect_painting(const vision::Features& found) {
    const vision::Evidence evidence = compare_features(found, original_);
    EXPECT_TRUE(evidence.is_copy());
    EXPECT_GT(evidence.inliers, 100);
    EXPECT_FALSE(evidence.mirrored);
    const auto in_place = std::ranges::count_if(found.keypoints, [&](const vision::Keypoint& keypoint) {
      return std::ranges::any_of(original_.keypoints, [&](const vision::Keypoint& other) {
        return std::abs(keypoint.x - other.x) + std::abs(keypoint.y - other.y) < 300;
      });
    });
    EXPECT_GT(in_place, 100);
  }

  app::Extractor extractor_;
  const VImage painting_ = discs(1);
  const vision::Features original_ = features(painting_);
};

// If this fails, image ids have changed: find out why, and if they must, raise kFeaturesVersion.
TEST_F(Files, DescriptorsArePinned) {
  const auto digest = [](const vision::Features& found) { return hash64(bytes_of_all(std::span(found.descriptors))); };
  EXPECT_EQ(original_.descriptors.size(), 300);
  EXPECT_EQ(digest(original_), 12786194101050466892U);
  EXPECT_EQ(digest(features(discs(2, 1500, 2000), ".jpg")), 13582324734186327238U);
  EXPECT_EQ(digest(features(discs(3, 200, 120), ".jpg")), 11849981748092552960U);
}

TEST_F(Files, ALossyJpegXlHasTheFeaturesOfAProcessorWithoutVectors) {
  const std::string file = saved_as(painting_, ".jxl[effort=4,distance=3]");
  // This process plays the other processor.
  const auto decoded_with = [&](int64_t instruction_sets) {
    hwy::DisableTargets(~(instruction_sets | HWY_SCALAR | HWY_EMU128));
    const VImage decoded = VImage::new_from_buffer(file, "").copy_memory();
    hwy::DisableTargets(0);
    return features(decoded, ".jxl[lossless,effort=3]").descriptors;
  };
  EXPECT_TRUE(features_in(extractor_.extract(file)).descriptors == decoded_with(0));

  std::set<std::vector<vision::Descriptor>> former;
  for (vision::Reading reading{.version = 4};
       reading.instruction_sets_left_out < 8 &&
       std::holds_alternative<vision::Features>(extractor_.extract(file, reading));
       ++reading.instruction_sets_left_out) {
    former.insert(features_in(extractor_.extract(file, reading)).descriptors);
  }
  for (int64_t sets = hwy::SupportedTargets() & ~(HWY_SCALAR | HWY_EMU128); sets != 0; sets &= sets - 1) {
    EXPECT_TRUE(former.contains(decoded_with(sets))) << hwy::TargetName(sets & -sets);
  }
}

TEST_F(Files, EveryFormatIsRead) {
  for (const char* format :
       {".jpg", ".jpg[interlace]", ".png[interlace]", ".png[palette]", ".tif[compression=lzw]",
        ".tif[tile,pyramid,compression=jpeg]", ".webp", ".gif[effort=1]", ".jp2", ".heic", ".avif[effort=0]"}) {
    SCOPED_TRACE(format);
    const vision::Features found = features(painting_, format);
    expect_painting(found);
    EXPECT_EQ(found.width, 600);
    EXPECT_EQ(found.height, 450);
  }
}

TEST_F(Files, EveryColourModeIsRead) {
  expect_painting(features(painting_.colourspace(VIPS_INTERPRETATION_CMYK), ".jpg"));
  expect_painting(features(painting_.colourspace(VIPS_INTERPRETATION_CMYK), ".tif[strip]"));
  expect_painting(features(painting_.colourspace(VIPS_INTERPRETATION_LAB), ".tif"));
  expect_painting(features(painting_.colourspace(VIPS_INTERPRETATION_B_W), ".jpg"));
  expect_painting(features(painting_.colourspace(VIPS_INTERPRETATION_B_W).bandjoin(255)));
  for (const double white : {1, 255}) {
    expect_painting(features(painting_.colourspace(VIPS_INTERPRETATION_B_W) * (white / 255), ".tif"));
  }
  expect_painting(features(painting_.colourspace(VIPS_INTERPRETATION_GREY16), ".png[bitdepth=16]"));
  expect_painting(features(painting_.bandjoin(255).colourspace(VIPS_INTERPRETATION_RGB16), ".png[bitdepth=16]"));
}

TEST_F(Files, EveryOrientationIsTurnedUpright) {
  const VImage mirrored = painting_.fliphor();
  const std::array stored = {painting_,         mirrored,           painting_.rot180(), mirrored.rot180(),
                             mirrored.rot270(), painting_.rot270(), mirrored.rot90(),   painting_.rot90()};
  for (int tag = 1; tag <= 8; ++tag) {
    SCOPED_TRACE(tag);
    VImage tagged = stored[tag - 1].copy();
    tagged.set(VIPS_META_ORIENTATION, tag);
    const vision::Features found = features(tagged, ".jpg");
    expect_painting(found);
    EXPECT_EQ(found.width, 600);
  }
}

TEST_F(Files, ColoursUnderTransparentPixelsDoNotCount) {
  for (const int width : {300, 600, 1500}) {
    const VImage visible = VImage::xyz(width, 450)[0] < width / 2;
    const VImage shown = discs(1, width, 450);
    const auto hiding = [&](uint32_t seed) {
      return features(visible.ifthenelse(shown, discs(seed, width, 450)).bandjoin(visible));
    };
    const vision::Features one = hiding(2);
    const vision::Features other = hiding(3);
    EXPECT_EQ(one.descriptors, other.descriptors) << width;
    EXPECT_EQ(one.thumbnail, other.thumbnail) << width;
  }
}

TEST_F(Files, AWhiteDrawingOnATransparentGroundIsSeen) {
  const VImage white = painting_.new_from_image({255, 255, 255});
  expect_painting(features(white.bandjoin(painting_.colourspace(VIPS_INTERPRETATION_B_W))));
}

TEST_F(Files, AFaintPictureGetsASecondTry) {
  expect_painting(features((painting_ / 20 + 200).cast(VIPS_FORMAT_UCHAR)));
}

TEST_F(Files, BlankPicturesHaveNoFeatures) {
  const VImage ramp = (VImage::xyz(600, 450)[0] / 3).cast(VIPS_FORMAT_UCHAR);
  for (const VImage& blank :
       {painting_.new_from_image({90, 120, 200}), painting_.bandjoin(0), painting_.crop(0, 0, 1, 1), ramp}) {
    expect_refusal(extractor_.extract(saved_as(blank, ".png")), Kind::no_features, "blank");
  }
}

TEST_F(Files, OddShapesGetAnAnswer) {
  EXPECT_FALSE(features(discs(1, 6000, 200)).descriptors.empty());
  expect_refusal(extractor_.extract(saved_as(discs(1, 9000, 1), ".png")), Kind::no_features, "detail");
}

TEST_F(Files, OtherFormatsAreRefusedThoughLibvipsKnowsThem) {
  const std::string svg = R"(<svg xmlns="http://www.w3.org/2000/svg" width="90" height="90"><circle r="40"/></svg>)";
  for (const std::string& file : {std::string(), std::string("plain words"), svg, std::string("%PDF-1.4\n%%EOF\n"),
                                  std::string("P5 2 2 255 abcd")}) {
    expect_refusal(extractor_.extract(file), Kind::unsupported, "not a JPEG, PNG");
  }
}

TEST_F(Files, CutOffFilesAreRefused) {
  for (const char* format : {".jpg", ".jpg[interlace]", ".png", ".tif", ".webp", ".gif[effort=1]", ".jp2", ".heic"}) {
    SCOPED_TRACE(format);
    const std::string whole = saved_as(painting_, format);
    expect_refusal(extractor_.extract(whole.substr(0, whole.size() / 2)), Kind::unreadable, "damaged");
  }
  EXPECT_EQ(features(painting_).descriptors, original_.descriptors);
}

TEST_F(Files, TooManyPixelsAreRefusedFromTheHeader) {
  std::string jpeg = saved_as(painting_, ".jpg[strip]");
  jpeg.replace(jpeg.find("\xFF\xC0") + 5, 4, "\xEA\x60\xEA\x60");
  expect_refusal(extractor_.extract(jpeg), Kind::too_large, "60000 x 60000 pixels; the limit is 500 megapixels");
}

TEST_F(Files, AHugeScanIsReadWithinTheMemoryLimit) {
  const vision::Features found = features(discs(1, 500, 450).zoom(40, 40), ".jpg[Q=30]");
  EXPECT_EQ(found.width, 20000);
  EXPECT_EQ(found.height, 18000);
  EXPECT_TRUE(compare_features(found, features(discs(1, 500, 450))).is_copy());
}

TEST_F(Files, TheThumbnailIsSmallAndCarriesNoMetadata) {
  VImage signed_work = painting_.copy();
  signed_work.set("exif-ifd0-Artist", "Ada Private");
  const std::string file = saved_as(signed_work, ".jpg");
  ASSERT_NE(file.find("Ada Private"), std::string::npos);

  const std::string thumbnail = features_in(extractor_.extract(file)).thumbnail;
  EXPECT_EQ(thumbnail.find("Ada Private"), std::string::npos);
  EXPECT_EQ(thumbnail.find("Exif"), std::string::npos);
  EXPECT_LT(thumbnail.size(), 8000);
  EXPECT_EQ(VImage::new_from_buffer(thumbnail, "").width(), 160);
}

TEST_F(Files, AMirroredCropIsACopyAndAnotherPictureIsNot) {
  const vision::Evidence crop =
      compare_features(features(painting_.crop(300, 0, 300, 225).fliphor(), ".jpg"), original_);
  EXPECT_TRUE(crop.is_copy());
  EXPECT_TRUE(crop.mirrored);
  EXPECT_NEAR(crop.stored_area.x, 32768, 3000);
  EXPECT_FALSE(compare_features(features(discs(2)), original_).is_copy());
}

TEST_F(Files, ASharedFrameOrStripIsNoCopyAndHidesNone) {
  const VImage ornament = discs(9, 1520, 1140).shrink(2, 2);
  const auto framed = [&](uint32_t seed) { return features(ornament.insert(discs(seed), 80, 60)); };
  const auto captioned = [&](uint32_t seed) { return features(discs(seed).insert(ornament, 0, 360)); };
  for (const auto& [overlaid, stranger] : {std::pair(framed(1), framed(2)), std::pair(captioned(1), captioned(2))}) {
    const vision::Evidence shared = compare_features(overlaid, stranger);
    EXPECT_GT(shared.inliers, 20);
    EXPECT_FALSE(shared.is_copy());
    EXPECT_TRUE(compare_features(overlaid, original_).is_copy());
  }
}

}  // namespace
}  // namespace mosaic::extractor
