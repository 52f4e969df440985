#include "vision/features_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <span>

#include "runtime/bytes.h"

namespace mosaic::vision {
namespace {

constexpr std::string_view kMagic = "MOSF";
constexpr std::string_view kJpegStart = "\xFF\xD8\xFF";
constexpr uint32_t kVersion = 1;

struct Header {
  uint32_t version;
  uint32_t width;
  uint32_t height;
  uint16_t descriptors;
  uint16_t keypoints;
  uint32_t thumbnail_bytes;
};
static_assert(kMagic.size() + sizeof(Header) == kFeaturesHeaderBytes);

// Empty if the header can be believed.
std::string fault_in(const Header& header, size_t body_bytes) {
  if (header.version != kVersion) {
    return fmt::format("the features have format version {}, and this program reads version {}", header.version,
                       kVersion);
  }
  if (header.descriptors == 0 || header.descriptors > kMaxDescriptors) {
    return fmt::format("the features hold {} descriptors; send from 1 to {}", header.descriptors, kMaxDescriptors);
  }
  if (header.keypoints != 0 && header.keypoints != header.descriptors) {
    return fmt::format("the features hold {} keypoints for {} descriptors; send one for each, or none",
                       header.keypoints, header.descriptors);
  }
  if (header.thumbnail_bytes > kMaxThumbnailBytes) {
    return fmt::format("the thumbnail has {} bytes; the limit is {}", header.thumbnail_bytes, kMaxThumbnailBytes);
  }
  const size_t announced =
      (header.descriptors * sizeof(Descriptor)) + (header.keypoints * sizeof(Keypoint)) + header.thumbnail_bytes;
  if (announced != body_bytes) {
    return fmt::format("the features' header announces {} bytes, but {} follow it", announced, body_bytes);
  }
  return {};
}

}  // namespace

bool looks_like_features(std::string_view bytes) { return bytes.starts_with(kMagic); }

std::string serialize_features(const Features& features) {
  std::string out(kMagic);
  append(out, Header{.version = kVersion,
                     .width = features.width,
                     .height = features.height,
                     .descriptors = static_cast<uint16_t>(features.descriptors.size()),
                     .keypoints = static_cast<uint16_t>(features.keypoints.size()),
                     .thumbnail_bytes = static_cast<uint32_t>(features.thumbnail.size())});
  out += bytes_of_all(std::span(features.descriptors));
  out += bytes_of_all(std::span(features.keypoints));
  out += features.thumbnail;
  return out;
}

std::variant<Features, MalformedFeatures> parse_features(std::string_view bytes) {
  if (!looks_like_features(bytes) || bytes.size() < kFeaturesHeaderBytes) {
    return MalformedFeatures{"the body does not begin with a features header; make it with mosaic-extract"};
  }
  ByteReader reader(bytes.substr(kMagic.size()));
  const auto header = reader.read<Header>();
  if (std::string fault = fault_in(header, reader.rest().size()); !fault.empty()) {
    return MalformedFeatures{std::move(fault)};
  }

  Features features{.width = header.width, .height = header.height};
  features.descriptors.resize(header.descriptors);
  std::ranges::generate(features.descriptors, [&] { return reader.read<Descriptor>(); });
  features.keypoints.resize(header.keypoints);
  std::ranges::generate(features.keypoints, [&] { return reader.read<Keypoint>(); });
  features.thumbnail = reader.rest();
  if (!features.thumbnail.empty() && !features.thumbnail.starts_with(kJpegStart)) {
    return MalformedFeatures{"the thumbnail is not a JPEG"};
  }
  return features;
}

}  // namespace mosaic::vision
