#include <gtest/gtest.h>

#include "search/records/layout.h"
#include "vision/synthetic/generator.h"

namespace mosaic::search::layout {
namespace {

Body body_of(size_t descriptors, bool has_keypoints) {
  Body body;
  for (const auto& descriptor :
       vision::synthetic::Generator({.descriptors_per_image = descriptors}).image(1).descriptors) {
    body.codes.push_back(vision::encode(descriptor));
  }
  body.keypoints.resize(has_keypoints ? descriptors : 0, {1, 2, 3, 4});
  body.insets.resize(has_keypoints ? vision::kMaxInsets : 0, {5, 6, 7, 8, 9});
  return body;
}

// As releases up to 0.6.0 wrote it.
std::string in_full(const Body& body) {
  return std::string(bytes_of_all(std::span(body.codes)))
      .append(bytes_of_all(std::span(body.keypoints)))
      .append(bytes_of_all(std::span(body.insets)));
}

Summary summary_of(const Body& body) { return Summary::of({.body = body}); }

TEST(Bodies, ComeBackWhetherTheyArePackedOrInFull) {
  for (const size_t descriptors : {1, 2, 8, 30, 300, 1024}) {
    for (const Body& body : {body_of(descriptors, false), body_of(descriptors, true)}) {
      EXPECT_EQ(in_full(parse_body(encode_body(body), summary_of(body)).value()), in_full(body));
      EXPECT_EQ(in_full(parse_body(in_full(body), summary_of(body)).value()), in_full(body));
      EXPECT_LE(encode_body(body).size(), descriptors < 300 ? in_full(body).size() : in_full(body).size() * 9 / 10);
    }
  }
}

TEST(Bodies, APackedOneServesTheSummaryOfAPublishWithOtherKeypoints) {
  const Body bare = body_of(300, false);
  const Body detailed = body_of(300, true);
  EXPECT_EQ(in_full(parse_body(encode_body(bare), summary_of(detailed)).value()), in_full(bare));
  EXPECT_EQ(in_full(parse_body(encode_body(detailed), summary_of(bare)).value()), in_full(bare));
}

TEST(Bodies, OneThatIsCutShortOrOfAnotherCountIsRefused) {
  const Body body = body_of(30, false);
  const std::string bytes = encode_body(body);
  for (size_t size = 0; size < bytes.size(); ++size) {
    ASSERT_FALSE(parse_body(bytes.substr(0, size), summary_of(body))) << size;
  }
  EXPECT_FALSE(parse_body(bytes, {.descriptor_count = 29}));
  EXPECT_FALSE(parse_body(bytes, {.descriptor_count = 31}));
}

}  // namespace
}  // namespace mosaic::search::layout
