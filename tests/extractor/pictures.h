// Pictures that the tests draw for themselves.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <random>
#include <string>
#include <vector>
#include <vips/vips8>

#include "app/extraction/extractor.h"
#include "extractor/vectors.h"
#include "vision/geometry.h"

namespace mosaic::extractor {

// Once for each set of vector instructions that this processor has, down to the portable one.
void with_every_width(const auto& test) {
  for (lanes_in_use = most_lanes(); lanes_in_use >= 4; lanes_in_use /= 2) {
    SCOPED_TRACE(testing::Message() << lanes_in_use << " lanes");
    test();
  }
  lanes_in_use = most_lanes();
}

// Overlapping discs of many sizes and colours, drawn in integers.
inline vips::VImage discs(uint32_t seed, int width = 600, int height = 450) {
  static const int kStarted = VIPS_INIT("extractor_tests");
  EXPECT_EQ(kStarted, 0);
  std::mt19937 draw(seed);
  std::vector<uint8_t> pixels(size_t{3} * width * height, 128);
  for (int disc = 0; disc < 700; ++disc) {
    const int centre_x = draw() % width;
    const int centre_y = draw() % height;
    const int radius = 4 + (draw() % (6 + ((700 - disc) / 14)));
    const uint32_t colour = draw();
    for (int y = std::max(0, centre_y - radius); y < std::min(height, centre_y + radius); ++y) {
      for (int x = std::max(0, centre_x - radius); x < std::min(width, centre_x + radius); ++x) {
        if (((x - centre_x) * (x - centre_x)) + ((y - centre_y) * (y - centre_y)) < radius * radius) {
          std::memcpy(&pixels[3 * ((y * width) + x)], &colour, 3);
        }
      }
    }
  }
  return vips::VImage::new_from_memory(pixels.data(), pixels.size(), width, height, 3, VIPS_FORMAT_UCHAR)
      .copy(vips::VImage::option()->set("interpretation", VIPS_INTERPRETATION_sRGB))
      .linear(1, 0, vips::VImage::option()->set("uchar", true))
      .copy_memory();
}

// `format` is a file suffix with libvips' options, such as ".jpg[Q=30]".
inline std::string saved_as(const vips::VImage& picture, const std::string& format) {
  void* bytes = nullptr;
  size_t size = 0;
  picture.write_to_buffer(format.c_str(), &bytes, &size);
  std::string file(static_cast<const char*>(bytes), size);
  g_free(bytes);
  return file;
}

inline vision::Features features_in(const vision::Extraction& extraction) {
  if (const auto* refusal = std::get_if<vision::Refusal>(&extraction)) {
    ADD_FAILURE() << refusal->message;
    return {};
  }
  return std::get<vision::Features>(extraction);
}

inline void expect_refusal(const vision::Extraction& extraction, vision::Refusal::Kind kind, std::string_view words) {
  const auto* refusal = std::get_if<vision::Refusal>(&extraction);
  ASSERT_NE(refusal, nullptr) << "expected a refusal that says: " << words;
  EXPECT_EQ(refusal->kind, kind) << refusal->message;
  EXPECT_NE(refusal->message.find(words), std::string::npos) << refusal->message;
}

inline vision::Evidence compare_features(const vision::Features& query, const vision::Features& stored) {
  const auto codes_of = [](const vision::Features& features) {
    std::vector<vision::Code> codes(features.descriptors.size());
    std::ranges::transform(features.descriptors, codes.begin(), vision::encode);
    return codes;
  };
  return vision::compare({codes_of(query), query.keypoints, query.width, query.height, query.insets},
                         {codes_of(stored), stored.keypoints, stored.width, stored.height, stored.insets});
}

}  // namespace mosaic::extractor
