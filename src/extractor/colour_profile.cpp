#include "extractor/colour_profile.h"

#include <lcms2.h>

#include <cmath>
#include <opencv2/core.hpp>

namespace mosaic::extractor {
namespace {

using Profile = std::unique_ptr<void, int (*)(void*)>;

constexpr int kSampleSide = 16;

cv::Mat convert(cmsHPROFILE profile, const cv::Mat& rgba, cmsUInt32Number flags) {
  // A grey picture's value is in the first of the four bytes.
  const cmsUInt32Number format = cmsGetColorSpace(profile) == cmsSigGrayData ? TYPE_GRAY_8 | EXTRA_SH(3) : TYPE_RGBA_8;
  const Profile srgb(cmsCreate_sRGBProfile(), cmsCloseProfile);
  const std::unique_ptr<void, void (*)(void*)> transform(
      cmsCreateTransform(profile, format, srgb.get(), TYPE_RGBA_8, INTENT_PERCEPTUAL, flags), cmsDeleteTransform);
  cv::Mat converted = rgba.clone();
  if (transform) {
    cmsDoTransform(transform.get(), rgba.data, converted.data, rgba.total());
  }
  return converted;
}

}  // namespace

ColourProfile::ColourProfile(std::string_view icc)
    : profile_(icc.empty() ? nullptr : cmsOpenProfileFromMem(icc.data(), icc.size()), cmsCloseProfile) {}

ColourChange ColourProfile::change_of(const cv::Mat& rgba) const {
  if (!profile_) {
    return {};
  }
  cv::Mat_<cv::Vec4b> sample(kSampleSide, kSampleSide);
  bool is_grey = true;
  for (int row = 0; row < kSampleSide; ++row) {
    for (int column = 0; column < kSampleSide; ++column) {
      const auto& pixel = rgba.at<cv::Vec4b>(((2 * row) + 1) * rgba.rows / (2 * kSampleSide),
                                             ((2 * column) + 1) * rgba.cols / (2 * kSampleSide));
      is_grey = is_grey && pixel[0] == pixel[1] && pixel[1] == pixel[2];
      sample(row, column) = pixel;
    }
  }
  if (cmsGetColorSpace(profile_.get()) == cmsSigGrayData && !is_grey) {
    return {};
  }
  const cv::Mat_<cv::Vec4b> shown = convert(profile_.get(), sample, cmsFLAGS_NOOPTIMIZE);
  double squares = 0;
  for (int i = 0; i < kSampleSide * kSampleSide; ++i) {
    const int change = brightness_of(shown(i)) - brightness_of(sample(i));
    squares += change * change;
  }
  return {.colour = cv::norm(shown, sample) / kSampleSide / std::sqrt(3.0),
          .brightness = std::sqrt(squares) / kSampleSide};
}

cv::Mat ColourProfile::to_srgb(const cv::Mat& rgba) const { return profile_ ? convert(profile_.get(), rgba, 0) : rgba; }

std::string make_profile(double exponent, const Chromaticities& chromaticities) {
  const auto point = [&](size_t i) { return cmsCIExyY{chromaticities[2 * i], chromaticities[(2 * i) + 1], 1}; };
  const cmsCIExyY white = point(0);
  const cmsCIExyYTRIPLE primaries{point(1), point(2), point(3)};
  const std::unique_ptr<cmsToneCurve, decltype(&cmsFreeToneCurve)> curve(cmsBuildGamma(nullptr, exponent),
                                                                         cmsFreeToneCurve);
  const std::array curves = {curve.get(), curve.get(), curve.get()};
  const Profile profile(cmsCreateRGBProfile(&white, &primaries, curves.data()), cmsCloseProfile);
  cmsUInt32Number size = 0;
  if (!profile || cmsSaveProfileToMem(profile.get(), nullptr, &size) == 0) {
    return {};
  }
  std::string icc(size, '\0');
  cmsSaveProfileToMem(profile.get(), icc.data(), &size);
  return icc;
}

}  // namespace mosaic::extractor
