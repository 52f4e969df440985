// `application/x-mosaic-features`, described in docs/formats/features.md.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <variant>

#include "vision/features.h"

namespace mosaic::vision {

inline constexpr std::string_view kFeaturesMediaType = "application/x-mosaic-features";
inline constexpr size_t kFeaturesHeaderBytes = 24;
// Enough for kMaxViews as the extractor makes them.
inline constexpr size_t kMaxFeaturesBytes = size_t{3} << 20;

struct MalformedFeatures {
  std::string reason;
};

// Whether the bytes begin as this format does, in any version.
bool looks_like_features(std::string_view bytes);
std::string serialize_features(const Features& features);
// Accepts any bytes. Parsed features have between 1 and kMaxDescriptors descriptors.
std::variant<Features, MalformedFeatures> parse_features(std::string_view bytes);

}  // namespace mosaic::vision
