#include "vision/features_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <span>

#include "runtime/bytes.h"

namespace mosaic::vision {
namespace {

constexpr std::string_view kMagic = "MOSF";
constexpr std::string_view kJpegStart = "\xFF\xD8\xFF";
constexpr uint32_t kVersion = 1;
// Holds several in the form of the other versions.
constexpr uint32_t kVersionWithViews = 2;
// The first version, and then insets.
constexpr uint32_t kVersionWithInsets = 3;
constexpr double kAreaUnits = 65535;

struct ViewHeader {
  // Zero for the picture itself, which comes first.
  uint32_t kind;
  std::array<uint16_t, 4> area;
  uint32_t bytes;
};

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
  if (header.version != kVersion && header.version != kVersionWithInsets) {
    return fmt::format("the features have format version {}, and this program reads versions {} to {}", header.version,
                       kVersion, kVersionWithInsets);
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
  if (header.version == kVersion ? announced != body_bytes : announced >= body_bytes) {
    return fmt::format("the features' header announces {} bytes, but {} follow it", announced, body_bytes);
  }
  return {};
}

std::string serialize_plain(const Features& features) {
  std::string out(kMagic);
  append(out, Header{.version = features.insets.empty() ? kVersion : kVersionWithInsets,
                     .width = features.width,
                     .height = features.height,
                     .descriptors = static_cast<uint16_t>(features.descriptors.size()),
                     .keypoints = static_cast<uint16_t>(features.keypoints.size()),
                     .thumbnail_bytes = static_cast<uint32_t>(features.thumbnail.size())});
  out += bytes_of_all(std::span(features.descriptors));
  out += bytes_of_all(std::span(features.keypoints));
  out += features.thumbnail;
  if (!features.insets.empty()) {
    append(out, static_cast<uint8_t>(features.insets.size()));
    out += bytes_of_all(std::span(features.insets));
  }
  return out;
}

std::variant<Features, MalformedFeatures> parse_plain(std::string_view bytes) {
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
  features.thumbnail = reader.take(header.thumbnail_bytes);
  if (!features.thumbnail.empty() && !features.thumbnail.starts_with(kJpegStart)) {
    return MalformedFeatures{"the thumbnail is not a JPEG"};
  }
  if (header.version == kVersionWithInsets) {
    features.insets.resize(reader.read<uint8_t>());
    std::ranges::generate(features.insets, [&] { return reader.read<Inset>(); });
    if (!reader.ok() || !reader.done() || features.insets.size() > kMaxInsets || features.keypoints.empty()) {
      return MalformedFeatures{fmt::format(
          "the features must end with as many insets as they announce, at most {}, and have keypoints", kMaxInsets)};
    }
  }
  return features;
}

void append_view(std::string& out, View::Kind kind, const Features& features) {
  const auto units = [](double part) { return static_cast<uint16_t>(std::lround(std::min(part, 1.0) * kAreaUnits)); };
  Region area = features.area;
  // It may pass the edge by all that is allowed, and rounding must not add to that.
  if (area.lies_within_picture()) {
    area.width = std::clamp(1 - area.x, 0.0, area.width);
    area.height = std::clamp(1 - area.y, 0.0, area.height);
  }
  const std::string plain = serialize_plain(features);
  append(out, ViewHeader{.kind = static_cast<uint32_t>(kind),
                         .area = {units(area.x), units(area.y), std::max<uint16_t>(1, units(area.width)),
                                  std::max<uint16_t>(1, units(area.height))},
                         .bytes = static_cast<uint32_t>(plain.size())});
  out += plain;
}

std::variant<Features, MalformedFeatures> parse_with_views(std::string_view rest) {
  std::vector<View> views;
  do {
    const auto header = ByteReader(rest).read<ViewHeader>();
    const auto [x, y, width, height] = header.area;
    const Region area{x / kAreaUnits, y / kAreaUnits, width / kAreaUnits, height / kAreaUnits};
    if (rest.size() < sizeof header + header.bytes || (header.kind == 0) != views.empty() ||
        header.kind > static_cast<uint32_t>(View::Kind::negative) || !area.lies_within_picture() ||
        views.size() > kMaxViews) {
      return MalformedFeatures{fmt::format("view {} of the features is cut off, or out of range", views.size())};
    }
    auto parsed = parse_plain(rest.substr(sizeof header, header.bytes));
    if (std::holds_alternative<MalformedFeatures>(parsed)) {
      return parsed;
    }
    views.push_back({static_cast<View::Kind>(header.kind), std::get<Features>(std::move(parsed))});
    views.back().features.area = area;
    rest.remove_prefix(sizeof header + header.bytes);
  } while (!rest.empty());
  Features features = std::move(views.front().features);
  views.erase(views.begin());
  features.views = std::move(views);
  return features;
}

}  // namespace

bool looks_like_features(std::string_view bytes) { return bytes.starts_with(kMagic); }

std::string serialize_features(const Features& features) {
  if (features.views.empty() && features.area == Region::whole()) {
    return serialize_plain(features);
  }
  std::string out(kMagic);
  append(out, kVersionWithViews);
  append_view(out, View::Kind{}, features);
  for (const View& view : features.views) {
    append_view(out, view.kind, view.features);
  }
  return out;
}

std::variant<Features, MalformedFeatures> parse_features(std::string_view bytes) {
  ByteReader reader(looks_like_features(bytes) ? bytes.substr(kMagic.size()) : "");
  return reader.read<uint32_t>() == kVersionWithViews ? parse_with_views(reader.rest()) : parse_plain(bytes);
}

}  // namespace mosaic::vision
