#include "extractor/formats/plain_heic.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <mutex>

#include "extractor/formats/hevc_decoding.h"
#include "extractor/parallel.h"
#include "extractor/vectors.h"

namespace mosaic::extractor {
namespace {

// More gain little, since the rest of a reading has one core.
constexpr int kMostThreads = 8;

// What the two differences of colour add to the luma.
struct Matrix {
  // By its number in H.273.
  static std::optional<Matrix> numbered(int number) {
    constexpr int kUnspecified = 2;
    static const std::map<int, std::pair<float, float>> kSharesOfRedAndBlue{
        {1, {0.2126F, 0.0722F}}, {5, {0.299F, 0.114F}}, {6, {0.299F, 0.114F}}, {9, {0.2627F, 0.0593F}}};
    if (const auto shares = kSharesOfRedAndBlue.find(number); shares != kSharesOfRedAndBlue.end()) {
      const auto [red, blue] = shares->second;
      return Matrix{2 * (1 - red), 2 * blue * (1 - blue) / (blue + red - 1), 2 * red * (1 - red) / (blue + red - 1),
                    2 * (1 - blue)};
    }
    return number == kUnspecified ? std::optional(Matrix{1.402F, -0.344136F, -0.714136F, 1.772F}) : std::nullopt;
  }

  float red_of_cr;
  float green_of_cb;
  float green_of_cr;
  float blue_of_cb;
};

// What all tiles must have in common.
struct Coding {
  static Coding of(const CodedItem& item, const de265_image* picture) {
    const de265_chroma chroma = de265_get_chroma_format(picture);
    return {item.colours.value_or(
                Colours{de265_get_image_matrix_coefficients(picture), de265_get_image_full_range_flag(picture) != 0}),
            {chroma == de265_chroma_444 ? 1 : 2, chroma == de265_chroma_420 ? 2 : 1}};
  }

  bool operator==(const Coding&) const = default;

  Colours colours;
  // The pixels that share their colour.
  cv::Size shared;
};

// Luma and the two differences of colour, into which any thread may paste a tile.
class Canvas {
 public:
  Canvas(const HeicLayout& layout, int bits) : size_(layout.size), turn_(layout.turn), bits_(bits) {}

  // Returns false if it is not of a kind with the header and the others.
  bool paste(const CodedItem& item, const de265_image* picture, cv::Point corner) {
    const Coding coding = Coding::of(item, picture);
    std::call_once(has_planes_, [&] {
      coding_ = coding;
      for (int channel = 0; channel < 3; ++channel) {
        planes_[channel].create(turned(within({{}, size_}, channel), channel).size(), bits_ > 8 ? CV_16U : CV_8U);
      }
    });
    if (coding != coding_ || !Matrix::numbered(coding.colours.matrix) ||
        de265_get_chroma_format(picture) == de265_chroma_mono) {
      return false;
    }
    for (int channel = 0; channel < 3; ++channel) {
      const cv::Size decoded(de265_get_image_width(picture, channel), de265_get_image_height(picture, channel));
      if (decoded != within({{}, item.size}, channel).size() || de265_get_bits_per_pixel(picture, channel) != bits_) {
        return false;
      }
      const cv::Rect place = within(cv::Rect(corner, item.size) & cv::Rect({}, size_), channel);
      int stride = 0;
      auto* values = const_cast<uint8_t*>(de265_get_image_plane(picture, channel, &stride));
      turn_.apply_to(cv::Mat(place.size(), planes_[channel].type(), values, stride))
          .copyTo(planes_[channel](turned(place, channel)));
    }
    return true;
  }

  // RGB, and an unused byte. The result is valid until the next call.
  const uint8_t* row(int y) {
    row_.resize(planes_[0].cols);
    with_vectors([&]<int>() MOSAIC_KERNEL {
      if (upright_shared().width == 2) {
        bits_ > 8 ? convert<uint16_t, 2>(y) : convert<uint8_t, 2>(y);
      } else {
        bits_ > 8 ? convert<uint16_t, 1>(y) : convert<uint8_t, 1>(y);
      }
    });
    return reinterpret_cast<const uint8_t*>(row_.data());
  }

 private:
  // From the picture's pixels to those of a plane.
  cv::Rect within(cv::Rect area, int channel) const {
    const auto [across, down] = channel == 0 ? cv::Size(1, 1) : coding_.shared;
    return {area.x / across, area.y / down, area.width / across, area.height / down};
  }

  cv::Rect turned(cv::Rect area, int channel) const {
    return turn_.apply_to(area, within({{}, size_}, channel).size());
  }

  cv::Size upright_shared() const { return turn_.apply_to({{}, coding_.shared}, coding_.shared).size(); }

  template <typename Value, int kShared>
  MOSAIC_KERNEL void convert(int y) {
    const auto* __restrict lumas = planes_[0].ptr<Value>(y);
    const auto* __restrict blues = planes_[1].ptr<Value>(y / upright_shared().height);
    const auto* __restrict reds = planes_[2].ptr<Value>(y / upright_shared().height);
    uint32_t* __restrict out = row_.data();
    const Matrix matrix = *Matrix::numbered(coding_.colours.matrix);
    const int surplus = bits_ - 8;
    const bool is_full = coding_.colours.has_full_range;
    const int black = is_full ? 0 : 16 << surplus;
    const float luma_gain = is_full ? 1 : 1.1689F;
    const float chroma_gain = is_full ? 1 : 1.1429F;
    const auto byte_of = [surplus](float value) {
      const float raised = value + 0.5F;
      return std::min(std::max(static_cast<int>(raised), 0) >> surplus, 255);
    };
    for (int group = 0, groups = planes_[1].cols; group < groups; ++group) {
      const float cb = static_cast<float>(blues[group] - (128 << surplus)) * chroma_gain;
      const float cr = static_cast<float>(reds[group] - (128 << surplus)) * chroma_gain;
#pragma unroll
      for (int i = 0; i < kShared; ++i) {
        const float luma = static_cast<float>(lumas[(kShared * group) + i] - black) * luma_gain;
        out[(kShared * group) + i] = byte_of(luma + (matrix.red_of_cr * cr)) |
                                     (byte_of(luma + (matrix.green_of_cb * cb) + (matrix.green_of_cr * cr)) << 8) |
                                     (byte_of(luma + (matrix.blue_of_cb * cb)) << 16);
      }
    }
  }

  // Before it is turned.
  cv::Size size_;
  Turn turn_;
  int bits_;
  std::once_flag has_planes_;
  Coding coding_;
  std::array<cv::Mat, 3> planes_;
  std::vector<uint32_t> row_;
};

// Each thread takes whole tiles. libde265 shares out a lone one, which it checks alike with any number of threads.
bool paste_tiles(const HeicLayout& layout, Canvas& canvas) {
  const HevcDecoding::Options options{.threads = layout.tiles.size() == 1 ? usable_cores(kMostThreads) : 0};
  std::atomic<bool> is_plain = true;
  share_out(layout.tiles.size(), kMostThreads, [&](int number) {
    if (!is_plain) {
      return;
    }
    const CodedItem& tile = layout.tiles[number];
    const HevcDecoding decoding(tile, options);
    const cv::Point corner(number % layout.columns * tile.size.width, number / layout.columns * tile.size.height);
    if (decoding.picture() == nullptr || !decoding.warnings().empty() ||
        !canvas.paste(tile, decoding.picture(), corner)) {
      is_plain = false;
    }
  });
  return is_plain;
}

}  // namespace

std::optional<Rows> decode_plain_heic(std::string_view file, cv::Size size, int bits) {
  const std::optional<HeicLayout> layout = plain_layout_of(file);
  // libheif converts the colours before it cuts and turns. With even sizes, the order does not matter.
  const auto is_even = [](cv::Size any) { return any.width % 2 == 0 && any.height % 2 == 0; };
  if (!layout || !is_even(size) || !is_even(layout->tiles.front().size) ||
      layout->turn.apply_to({{}, layout->size}, layout->size).size() != size) {
    return std::nullopt;
  }
  const auto canvas = std::make_shared<Canvas>(*layout, bits);
  if (!paste_tiles(*layout, *canvas)) {
    return std::nullopt;
  }
  return Rows{.width = size.width, .height = size.height, .bands = 4, .at = std::bind_front(&Canvas::row, canvas)};
}

}  // namespace mosaic::extractor
