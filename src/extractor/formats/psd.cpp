// Photoshop's PSD and PSB, by the merged picture that follows the layers.
#include <algorithm>
#include <array>
#include <opencv2/core.hpp>
#include <optional>
#include <span>

#include "extractor/formats/big_endian.h"
#include "extractor/formats/formats.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;

enum class Mode : uint16_t { bitmap = 0, grey = 1, indexed = 2, rgb = 3, cmyk = 4, duotone = 8, lab = 9 };

constexpr size_t kPaletteColours = 256;
// In a PSB the lengths of these have 8 bytes.
constexpr auto kLongBlocks = std::to_array<std::string_view>(
    {"LMsk", "Lr16", "Lr32", "Layr", "Mt16", "Mt32", "Mtrn", "Alph", "FMsk", "lnk2", "FEid", "FXid", "PxSD"});

struct Document {
  explicit Document(std::string_view file) {
    ByteReader reader(file);
    reader.take(4);
    is_large = read_number(reader, 2) == 2;
    reader.take(6);
    channels = read_number(reader, 2);
    shape.height = static_cast<int64_t>(read_number(reader, 4));
    shape.width = static_cast<int64_t>(read_number(reader, 4));
    bits = read_number(reader, 2);
    mode = static_cast<Mode>(read_number(reader, 2));
    palette = reader.take(read_number(reader, 4));
    read_resources(ByteReader(reader.take(read_number(reader, 4))));
    read_layers(ByteReader(reader.take(read_number(reader, section_length_bytes()))));
    compression = read_number(reader, 2);
    planes = reader.rest();
    if (!reader.ok()) {
      throw Refused::cut_off();
    }
  }

  size_t section_length_bytes() const { return is_large ? 8 : 4; }

  void read_layers(ByteReader section) {
    const auto has_negative_count = [](ByteReader layers) { return read_number(layers, 2) >= 0x8000; };
    has_alpha = has_negative_count(ByteReader(section.take(read_number(section, section_length_bytes()))));
    // The global mask. Tagged blocks follow, and one of them may hold the layers instead.
    section.take(read_number(section, 4));
    while (!section.done()) {
      section.take(4);
      const std::string_view key = section.take(4);
      const bool is_long = std::ranges::find(kLongBlocks, key) != kLongBlocks.end();
      const std::string_view body = section.take(read_number(section, is_long ? section_length_bytes() : 4));
      // Programs pad a block to two bytes, or to four.
      section.take(section.rest().find_first_not_of('\0'));
      has_alpha |=
          key == "Mtrn" || key == "Mt16" || ((key == "Layr" || key == "Lr16") && has_negative_count(ByteReader(body)));
    }
    has_alpha &= std::cmp_greater(channels, colours());
  }

  void read_resources(ByteReader resources) {
    constexpr uint64_t kProfile = 1039;
    constexpr uint64_t kClearIndex = 1047;
    constexpr uint64_t kVersions = 1057;
    while (!resources.done()) {
      resources.take(4);
      const uint64_t kind = read_number(resources, 2);
      // The name and the body are each padded to an even length.
      resources.take(read_number(resources, 1) | 1);
      const std::string_view body = resources.take(read_number(resources, 4));
      resources.take(body.size() % 2);
      profile = kind == kProfile ? body : profile;
      if (ByteReader index(body); kind == kClearIndex && mode == Mode::indexed) {
        clear_index = static_cast<int>(read_number(index, 2));
      }
      is_merged &= kind != kVersions || body.size() <= 4 || body[4] != 0;
    }
  }

  // Zero for a kind that is not read. Further channels are transparency, selections or spot inks.
  int colours() const {
    const bool has_usual_depth = bits == 8 || bits == 16;
    switch (mode) {
      case Mode::bitmap:
        return bits == 1 ? 1 : 0;
      case Mode::indexed:
        return bits == 8 && palette.size() == 3 * kPaletteColours ? 1 : 0;
      case Mode::grey:
      case Mode::duotone:
        return has_usual_depth ? 1 : 0;
      case Mode::rgb:
      case Mode::lab:
        return has_usual_depth ? 3 : 0;
      case Mode::cmyk:
        return has_usual_depth ? 4 : 0;
    }
    return 0;
  }

  bool is_large = false;
  bool is_merged = true;
  // The channel after the colours is the merged picture's transparency.
  bool has_alpha = false;
  std::optional<int> clear_index;
  uint64_t channels = 0;
  Shape shape;
  uint64_t bits = 0;
  Mode mode{};
  uint64_t compression = 0;
  std::string_view palette;
  std::string_view profile;
  std::string_view planes;
};

// By PackBits.
void unpack(ByteReader packed, size_t length, std::string& row) {
  row.clear();
  while (row.size() < length && !packed.done()) {
    if (const int head = packed.read<uint8_t>(); head < 128) {
      row += packed.take(head + 1);
    } else if (head > 128) {
      row.append(257 - head, packed.read<char>());
    }
  }
  if (row.size() != length || !packed.ok()) {
    throw Refused::damaged();
  }
}

// Of `count` channels from the `first` on, with the high byte of each value.
cv::Mat pixels_of(const Document& document, int first, int count) {
  const bool is_packed = document.compression == 1;
  const size_t length_bytes = document.is_large ? 4 : 2;
  const uint64_t rows = document.channels * document.shape.height;
  const size_t row_bytes = ((document.shape.width * document.bits) + 7) / 8;
  ByteReader planes(document.planes);
  ByteReader lengths(planes.take(is_packed ? rows * length_bytes : 0));
  uint64_t all_bytes = is_packed ? 0 : rows * row_bytes;
  for (ByteReader rest = lengths; !rest.done();) {
    all_bytes += read_number(rest, length_bytes);
  }
  if (!planes.ok() || all_bytes > planes.rest().size()) {
    throw Refused::cut_off();
  }
  cv::Mat pixels(static_cast<int>(document.shape.height), static_cast<int>(document.shape.width), CV_8UC(count));
  const auto next_row = [&] { return planes.take(is_packed ? read_number(lengths, length_bytes) : row_bytes); };
  for (int number = 0; number < first * pixels.rows; ++number) {
    next_row();
  }
  std::string unpacked;
  for (int number = 0; number < count * pixels.rows; ++number) {
    if (is_packed) {
      unpack(ByteReader(next_row()), row_bytes, unpacked);
    }
    const std::string_view row = is_packed ? unpacked : next_row();
    uint8_t* out = pixels.ptr(number % pixels.rows) + (number / pixels.rows);
    for (size_t x = 0, width = pixels.cols, step = document.bits / 8; x < width; ++x) {
      // A set bit is black.
      out[x * count] = step > 0 ? row[x * step] : ((row[x / 8] & (0x80 >> (x % 8))) != 0 ? 0 : 255);
    }
  }
  return pixels;
}

VImage in_its_colours(const VImage& values, const Document& document) {
  const auto as = [](const VImage& image, VipsInterpretation space) {
    return image.copy(VImage::option()->set("interpretation", space));
  };
  switch (document.mode) {
    case Mode::indexed: {
      const auto band = [&](size_t number) {
        auto* table = const_cast<char*>(&document.palette[number * kPaletteColours]);
        return values.maplut(view_of(table, kPaletteColours, 1, 1));
      };
      return as(VImage::bandjoin({band(0), band(1), band(2)}), VIPS_INTERPRETATION_sRGB);
    }
    case Mode::cmyk:
      return as(values.invert(), VIPS_INTERPRETATION_CMYK);
    case Mode::lab:
      return as(values.linear({100.0 / 255, 1, 1}, {0, -128, -128}), VIPS_INTERPRETATION_LAB);
    default:
      return values;
  }
}

// Empty if `rgba` lies on white already, as Photoshop writes it. Other programs leave what was erased in the colours.
cv::Mat unapplied_alpha(const Document& document, const cv::Mat& values, const cv::Mat& rgba, double pixels) {
  cv::Mat stored;
  if (document.has_alpha) {
    stored = pixels_of(document, document.colours(), 1);
  } else if (document.clear_index) {
    cv::compare(values, *document.clear_index, stored, cv::CMP_NE);
  } else {
    return {};
  }
  cv::Mat alpha;
  cv::extractChannel(to_picture(view_of(stored.data, stored.cols, stored.rows, 1), document.shape, pixels).rgba, alpha,
                     0);
  // For what resizing and profiles do to the values.
  constexpr int kTolerance = 32;
  const auto lies_on_white = [](const cv::Vec4b& colour, uint8_t opacity) {
    return std::min({colour[0], colour[1], colour[2]}) + opacity + kTolerance >= 255;
  };
  return std::equal(rgba.begin<cv::Vec4b>(), rgba.end<cv::Vec4b>(), alpha.begin<uint8_t>(), lies_on_white) ? cv::Mat()
                                                                                                           : alpha;
}

}  // namespace

Picture read_psd(std::string_view file, Wish wish) {
  require_page(wish.page, 1);
  const Document document(file);
  if (!document.is_merged) {
    throw Refused::rare("a Photoshop document that was saved without \"Maximize Compatibility\"");
  }
  if (document.shape.width == 0 || document.shape.height == 0 || std::cmp_less(document.channels, document.colours())) {
    throw Refused::damaged();
  }
  if (document.colours() == 0 || document.compression > 1) {
    throw Refused::rare("a Photoshop document of 32 bits, or of another rare kind");
  }
  document.shape.require_within_limits();
  const cv::Mat pixels = pixels_of(document, 0, document.colours());
  VImage stored = in_its_colours(view_of(pixels.data, pixels.cols, pixels.rows, pixels.channels()), document);
  set_profile(stored, document.mode == Mode::lab ? "" : document.profile);
  Picture picture = to_picture(stored, document.shape, wish.pixels);
  if (const cv::Mat alpha = wish.version > 4 ? unapplied_alpha(document, pixels, picture.rgba, wish.pixels) : cv::Mat();
      !alpha.empty()) {
    cv::insertChannel(alpha, picture.rgba, 3);
    picture.is_revised = true;
  }
  return picture;
}

}  // namespace mosaic::extractor
