#include "extractor/views.h"

#include <algorithm>
#include <cmath>

#include "extractor/describe.h"
#include "extractor/panels.h"
#include "extractor/parallel.h"
#include "extractor/polarity.h"
#include "extractor/refused.h"
#include "extractor/resize.h"
#include "vision/mirror.h"
#include "vision/missing_views.h"

namespace mosaic::extractor {
namespace {

using vision::Features;
using vision::Region;
using Kind = vision::View::Kind;

// journal/closer-look.md has the measurements behind these.
constexpr double kMostDetailPixels = 16'000'000;
// A part is compared with whole pictures, whose best features are coarse enough for this.
constexpr double kPartPixels = 60'000;
// A panel with more of the picture's own features is found by those.
constexpr ptrdiff_t kAmpleFeatures = 50;
constexpr double kMostPanelArea = 0.2;
constexpr size_t kMostPanels = 36;
// Across the picture. Each is a third of it wide, and overlaps the next by half.
constexpr int kWindows = 5;
// A picture with fewer pixels may have been cut from another.
constexpr double kSmallPixels = 50'000;
constexpr int kDistance = 4;
static_assert(kMostPanels + (kWindows * kWindows) + 2 <= vision::kMaxViews);

// Hands out parts of a page in more detail than its working picture has.
class Magnifier {
 public:
  Magnifier(const PictureFile& file, const Picture& picture, uint32_t page)
      : file_(file), page_(page), best_(picture) {}

  // Brought to that many pixels, as if it had been cut out and saved.
  Picture part(const Region& region, double pixels) {
    const double wanted =
        std::min({pixels / region.area(), static_cast<double>(best_.width) * best_.height, kMostDetailPixels});
    if (wanted > pixels_) {
      // With a margin, so that parts of about one size need one reading.
      pixels_ = std::min({2 * wanted, static_cast<double>(best_.width) * best_.height, kMostDetailPixels});
      try {
        best_ = file_.read({.page = page_, .pixels = pixels_, .is_urgent = true});
      } catch (const Refused&) {
        // The file could be read for publishing, so it can be searched for, with the detail that there is.
        pixels_ = kMostDetailPixels;
        lacks_detail_ = true;
      }
    }
    const auto range = [](double start, double length, int size) {
      const int first = std::min(static_cast<int>(std::lround(start * size)), size - 1);
      return cv::Range(first, std::clamp(static_cast<int>(std::lround((start + length) * size)), first + 1, size));
    };
    const cv::Mat cut =
        best_.rgba(range(region.y, region.height, best_.rgba.rows), range(region.x, region.width, best_.rgba.cols));
    const int side = Shape{.width = cut.cols, .height = cut.rows}.working_side(pixels);
    Picture part{.rgba = resized(Rows::of(cut, /*has_alpha=*/true), side)};
    part.width = std::max<uint32_t>(1, std::lround(region.width * best_.width));
    part.height = std::max<uint32_t>(1, std::lround(region.height * best_.height));
    return part;
  }

  bool lacks_detail() const { return lacks_detail_; }

 private:
  const PictureFile& file_;
  uint32_t page_;
  Picture best_;
  double pixels_ = kWorkingPixels;
  bool lacks_detail_ = false;
};

ptrdiff_t features_within(const Region& region, const Features& features) {
  const double unit = std::max(features.width, features.height) / 65536.0;
  return std::ranges::count_if(features.keypoints, [&](const vision::Keypoint& keypoint) {
    const double x = (keypoint.x * unit / features.width) - region.x;
    const double y = (keypoint.y * unit / features.height) - region.y;
    return x >= 0 && x <= region.width && y >= 0 && y <= region.height;
  });
}

// The smallest come first, since they need the most detail.
std::vector<Region> parts_of(const Picture& picture, const Features& features, bool exhaustive) {
  std::vector<Region> parts = find_panels(grey_of(picture));
  std::erase_if(parts, [&](const Region& panel) {
    return panel.area() > kMostPanelArea || features_within(panel, features) >= kAmpleFeatures;
  });
  std::ranges::sort(parts, std::greater(), &Region::area);
  parts.resize(std::min(parts.size(), kMostPanels));
  std::ranges::reverse(parts);
  constexpr double kStep = 1.0 / (kWindows + 1);
  for (int row = 0; exhaustive && row < kWindows; ++row) {
    for (int column = 0; column < kWindows; ++column) {
      parts.push_back({column * kStep, row * kStep, 2 * kStep, 2 * kStep});
    }
  }
  return parts;
}

// Each pixel is the mean of a square. libvips would take longer over this than the features do.
Picture from_afar(const Picture& picture) {
  const cv::Mat& near = picture.rgba;
  cv::Mat_<cv::Vec4b> far((near.rows + kDistance - 1) / kDistance, (near.cols + kDistance - 1) / kDistance);
  for (int row = 0; row < far.rows; ++row) {
    for (int column = 0; column < far.cols; ++column) {
      cv::Vec4i sum;
      for (int i = 0; i < kDistance * kDistance; ++i) {
        sum += near.at<cv::Vec4b>(std::min((row * kDistance) + (i / kDistance), near.rows - 1),
                                  std::min((column * kDistance) + (i % kDistance), near.cols - 1));
      }
      far(row, column) = sum / (kDistance * kDistance);
    }
  }
  return {.rgba = far, .width = picture.width, .height = picture.height};
}

Features negative_of(const Features& features) {
  Features negative{
      .keypoints = features.keypoints, .insets = features.insets, .width = features.width, .height = features.height};
  for (const vision::Descriptor& descriptor : features.descriptors) {
    negative.descriptors.push_back(vision::mirror_canonical(vision::negative(descriptor)));
  }
  for (vision::Keypoint& keypoint : negative.keypoints) {
    keypoint.angle += 128;
  }
  return negative;
}

}  // namespace

std::optional<Features> as_query(const PictureFile& file, const Picture& picture, Features features,
                                 const vision::Reading& reading) {
  Magnifier magnifier(file, picture, features.paging.page - 1);
  const bool is_whole = reading.region == Region::whole();
  const Picture subject = is_whole ? picture : magnifier.part(reading.region, kWorkingPixels);
  if (!is_whole) {
    std::optional<Features> within = describe(subject);
    if (!within) {
      return std::nullopt;
    }
    within->paging = features.paging;
    within->area = reading.region;
    features = *std::move(within);
  }
  const auto add = [&](Kind kind, std::optional<Features> view, const Region& area) {
    if (view) {
      view->area = area;
      features.views.push_back({kind, *std::move(view)});
    }
  };
  const bool exhaustive = reading.purpose == vision::Reading::Purpose::exhaustive_search;
  std::vector<Region> parts;
  bool wants_negative = false;
  side_by_side([&] { wants_negative = exhaustive || may_be_negative(subject.rgba); },
               [&] { parts = parts_of(subject, features, exhaustive); });
  for (const Region& part : parts) {
    const Region area = reading.region.part(part);
    add(Kind::part, describe(magnifier.part(area, kPartPixels)), area);
  }
  if (exhaustive || static_cast<double>(subject.width) * subject.height < kSmallPixels) {
    add(Kind::from_afar, describe(from_afar(subject)), reading.region);
  }
  if (wants_negative) {
    add(Kind::negative, negative_of(features), reading.region);
  }
  if (magnifier.lacks_detail()) {
    vision::mark_missing_views(features);
  }
  return features;
}

}  // namespace mosaic::extractor
