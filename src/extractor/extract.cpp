#include "extractor/extract.h"

#include <future>
#include <opencv2/core.hpp>
#include <span>

#include "extractor/decode.h"
#include "extractor/describe.h"

namespace mosaic::extractor {
namespace {

constexpr size_t kMinFeatures = 8;
constexpr int kWhite = 255;
constexpr int kBlack = 0;
// A picture whose greys lie closer together than this is blank, with rounding noise.
constexpr double kMinGreyRange = 4;

cv::Mat grey_on(int background, const cv::Mat& rgba) {
  cv::Mat grey(rgba.size(), CV_8U);
  std::ranges::transform(std::span(rgba.ptr<cv::Vec4b>(), rgba.total()), grey.data, [&](const cv::Vec4b& pixel) {
    const int luma = ((77 * pixel[0]) + (150 * pixel[1]) + (29 * pixel[2]) + 128) >> 8;
    return static_cast<uint8_t>(((luma * pixel[3]) + (background * (255 - pixel[3])) + 127) / 255);
  });
  return grey;
}

// Stretched to full contrast if that is needed to get enough features.
vision::Features describe_even_if_faint(cv::Mat grey) {
  double darkest = 0;
  double lightest = 0;
  cv::minMaxLoc(grey, &darkest, &lightest);
  if (lightest - darkest < kMinGreyRange) {
    return {};
  }
  vision::Features features = describe(grey);
  if (features.descriptors.size() < kWantedFeatures && lightest - darkest < kWhite / 2.0) {
    cv::normalize(grey, grey, kBlack, kWhite, cv::NORM_MINMAX);
    return describe(grey);
  }
  return features;
}

}  // namespace

void start() {
  start_decoders();
  start_sift();
}

vision::Extraction extract(int file) {
  auto decoded = decode(file);
  if (auto* refusal = std::get_if<vision::Refusal>(&decoded)) {
    return std::move(*refusal);
  }
  const Picture& picture = std::get<Picture>(decoded);
  std::future<std::string> thumbnail = std::async(std::launch::async, make_thumbnail, std::cref(picture));

  vision::Features features = describe_even_if_faint(grey_on(kWhite, picture.rgba));
  if (features.descriptors.size() < kMinFeatures) {
    // A white drawing on a transparent ground.
    features = describe_even_if_faint(grey_on(kBlack, picture.rgba));
  }
  if (features.descriptors.size() < kMinFeatures) {
    return vision::Refusal{vision::Refusal::Kind::no_features,
                           "the picture is blank, or has too little detail to be recognised"};
  }
  features.width = picture.width;
  features.height = picture.height;
  features.thumbnail = thumbnail.get();
  return features;
}

}  // namespace mosaic::extractor
