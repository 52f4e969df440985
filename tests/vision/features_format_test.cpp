#include "vision/features_format.h"

#include <gtest/gtest.h>

#include "vision/extraction.h"

namespace mosaic::vision {
namespace {

Features two_features() {
  return {.descriptors = {Descriptor{1, 2, 3}, Descriptor{255}},
          .keypoints = {{1, 2, 3, 4}, {65535, 6, 7, 8}},
          .width = 20000,
          .height = 18000,
          .thumbnail = "\xFF\xD8\xFF rest"};
}

std::string fault_in(std::string_view bytes) {
  const auto parsed = parse_features(bytes);
  const auto* malformed = std::get_if<MalformedFeatures>(&parsed);
  return malformed != nullptr ? malformed->reason : "";
}

TEST(FeaturesFormat, KeepsEverything) {
  const Features sent = two_features();
  const auto got = std::get<Features>(parse_features(serialize_features(sent)));
  EXPECT_EQ(got.descriptors, sent.descriptors);
  EXPECT_EQ(got.keypoints, sent.keypoints);
  EXPECT_EQ(got.width, sent.width);
  EXPECT_EQ(got.height, sent.height);
  EXPECT_EQ(got.thumbnail, sent.thumbnail);
}

TEST(FeaturesFormat, KeepsViewsAndRefusesThoseThatAreCutOffOrOutOfRange) {
  Features sent = two_features();
  sent.views.push_back({View::Kind::negative, two_features()});
  sent.views.back().features.area = {.x = 0.2, .y = 0.4, .width = 0.8, .height = 0.6};
  const std::string bytes = serialize_features(sent);
  const auto got = std::get<Features>(parse_features(bytes));
  EXPECT_EQ(got.area, Region::whole());
  ASSERT_EQ(got.views.size(), 1);
  EXPECT_EQ(got.views[0].kind, View::Kind::negative);
  EXPECT_EQ(got.views[0].features.area, sent.views[0].features.area);
  EXPECT_EQ(got.views[0].features.keypoints, sent.keypoints);

  // Both are equally long, and follow eight bytes.
  const size_t end_of_first = (bytes.size() + 8) / 2;
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(fault_in(bytes.substr(0, size)).empty(), size == end_of_first) << size;
  }
  Features crowded = sent;
  crowded.views.resize(kMaxViews + 1, sent.views[0]);
  EXPECT_NE(fault_in(serialize_features(crowded)), "");
  sent.views.back().features.area.x = 0.3;
  EXPECT_NE(fault_in(serialize_features(sent)), "");
}

TEST(FeaturesFormat, KeepsAnAreaThatOnlyJustLiesWithinThePicture) {
  Features sent = two_features();
  sent.area = {.x = 0.5, .y = 0.5, .width = 0.501, .height = 0.501};
  ASSERT_TRUE(sent.area.lies_within_picture());
  EXPECT_EQ(fault_in(serialize_features(sent)), "");
}

TEST(FeaturesFormat, HeaderIsAsDocumented) {
  using namespace std::string_view_literals;
  EXPECT_EQ(serialize_features(two_features()).substr(0, kFeaturesHeaderBytes),
            "MOSF\1\0\0\0\x20\x4E\0\0\x50\x46\0\0\2\0\2\0\x08\0\0\0"sv);
}

TEST(FeaturesFormat, KeypointsAndThumbnailAreOptional) {
  EXPECT_EQ(fault_in(serialize_features({.descriptors = {Descriptor{}}})), "");
}

TEST(FeaturesFormat, RefusesEveryOtherLength) {
  const std::string whole = serialize_features(two_features());
  for (size_t length = 0; length < whole.size(); ++length) {
    EXPECT_NE(fault_in(whole.substr(0, length)), "") << length;
  }
  EXPECT_NE(fault_in(whole + "x"), "");
}

TEST(FeaturesFormat, InsetsFollowTheRestInVersion3) {
  Features sent = two_features();
  std::string expected = serialize_features(sent) + "\2\1\2\3\4\5\6\7\x08\x09\xFF";
  expected[4] = 3;
  sent.insets = {{1, 2, 3, 4, 5}, {6, 7, 8, 9, 255}};
  ASSERT_EQ(serialize_features(sent), expected);
  const auto got = std::get<Features>(parse_features(expected));
  EXPECT_EQ(got.insets, sent.insets);
  EXPECT_EQ(got.thumbnail, sent.thumbnail);

  for (size_t length = 0; length < expected.size(); ++length) {
    EXPECT_NE(fault_in(expected.substr(0, length)), "") << length;
  }
  EXPECT_NE(fault_in(expected + "x"), "");
  EXPECT_NE(fault_in(serialize_features({.descriptors = sent.descriptors, .insets = sent.insets})), "");
  sent.insets.resize(kMaxInsets + 1);
  EXPECT_NE(fault_in(serialize_features(sent)), "");
}

TEST(FeaturesFormat, NamesTheFault) {
  const auto fault_after = [](auto change) {
    Features features = two_features();
    change(features);
    return fault_in(serialize_features(features));
  };
  EXPECT_EQ(fault_after([](Features& f) { f = {}; }), "the features hold 0 descriptors; send from 1 to 1024");
  EXPECT_EQ(fault_after([](Features& f) { f.descriptors.resize(1025); }),
            "the features hold 1025 descriptors; send from 1 to 1024");
  EXPECT_TRUE(fault_after([](Features& f) { f.keypoints.pop_back(); }).starts_with("the features hold 1 keypoints"));
  EXPECT_TRUE(fault_after([](Features& f) { f.thumbnail.resize(16385); }).ends_with("the limit is 16384"));
  EXPECT_EQ(fault_after([](Features& f) { f.thumbnail = "<svg/>"; }), "the thumbnail is not a JPEG");

  std::string newer = serialize_features(two_features());
  newer[4] = 4;
  EXPECT_EQ(fault_in(newer), "the features have format version 4, and this program reads versions 1 to 3");
}

TEST(ExtractorAnswer, NonsenseIsARefusal) {
  for (const std::string& nonsense : {std::string(), std::string("\x7F"), std::string("\0MOSF", 5)}) {
    EXPECT_EQ(std::get<Refusal>(parse_extraction(nonsense)).kind, Refusal::Kind::unreadable);
  }
}

}  // namespace
}  // namespace mosaic::vision
