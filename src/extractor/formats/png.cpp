// PNG with libvips, which knows neither the chunks for gamma nor those for animation.
#include <zlib.h>

#include <vector>

#include "extractor/colour_profile.h"
#include "extractor/formats/formats.h"
#include "extractor/formats/libvips.h"
#include "runtime/bytes.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;

constexpr size_t kSignatureBytes = 8;

uint32_t read_number(ByteReader& reader) { return __builtin_bswap32(reader.read<uint32_t>()); }

struct Frame {
  // The body of its fcTL chunk.
  std::string_view control;
  std::vector<std::string_view> data;
};

struct Chunks {
  std::string_view header;
  std::string_view palette;
  std::string_view transparency;
  std::string_view gamma;
  std::string_view chromaticities;
  bool is_srgb = false;
  bool is_animated = false;
  uint32_t announced_frames = 0;
  // An animation without its closing chunk.
  bool is_unclosed = false;
  // Whether the picture for viewers without animation is the first frame too.
  bool begins_with_still = false;
  std::vector<Frame> frames;
};

Chunks find_chunks(std::string_view file) {
  Chunks chunks;
  ByteReader reader(file.substr(kSignatureBytes));
  while (reader.ok()) {
    const uint32_t size = read_number(reader);
    const std::string_view type = reader.take(4);
    const std::string_view body = reader.take(size);
    reader.take(4);
    for (auto [name, kept] : {std::pair{"IHDR", &chunks.header},
                              {"PLTE", &chunks.palette},
                              {"tRNS", &chunks.transparency},
                              {"gAMA", &chunks.gamma},
                              {"cHRM", &chunks.chromaticities}}) {
      *kept = type == name ? body : *kept;
    }
    chunks.is_srgb |= type == "sRGB";
    if (type == "acTL") {
      ByteReader control(body);
      chunks.is_animated = true;
      chunks.announced_frames = read_number(control);
    }
    if (type == "IEND" || (type == "IDAT" && !chunks.is_animated)) {
      break;
    }
    if (!reader.ok() && chunks.is_animated) {
      chunks.is_unclosed = true;
      break;
    }
    if (type == "fcTL") {
      chunks.frames.push_back({.control = body});
    } else if (type == "IDAT" && !chunks.frames.empty()) {
      chunks.begins_with_still = true;
      chunks.frames.back().data.push_back(body);
    } else if (type == "fdAT" && !chunks.frames.empty() && body.size() >= 4) {
      chunks.frames.back().data.push_back(body.substr(4));
    }
  }
  return chunks;
}

std::string profile_from_gamma(const Chunks& chunks) {
  constexpr double kUnit = 100'000;
  ByteReader gamma_reader(chunks.gamma);
  const double gamma = read_number(gamma_reader) / kUnit;
  // Programs write 1 / 2.2 when they mean sRGB.
  if (chunks.is_srgb || gamma == 0 || std::abs((gamma * 2.2) - 1) < 0.05) {
    return {};
  }
  Chromaticities chromaticities = kSrgbChromaticities;
  for (ByteReader reader(chunks.chromaticities); double& coordinate : chromaticities) {
    coordinate = reader.done() ? coordinate : read_number(reader) / kUnit;
  }
  return make_profile(1 / gamma, chromaticities);
}

void append_chunk(std::string& file, std::string_view type, std::string_view body) {
  append(file, __builtin_bswap32(body.size()));
  const size_t start = file.size();
  file.append(type).append(body);
  append(file, __builtin_bswap32(crc32_z(0, reinterpret_cast<const Bytef*>(&file[start]), file.size() - start)));
}

// The frame's own rectangle, read as a file of its own. `size` is its width and height as the file has them.
cv::Mat read_frame(std::string_view file, const Chunks& chunks, const Frame& frame, std::string_view size) {
  std::string still(file.substr(0, kSignatureBytes));
  append_chunk(still, "IHDR", std::string(size).append(chunks.header.substr(size.size())));
  for (const auto& [type, body] : {std::pair{"PLTE", chunks.palette}, {"tRNS", chunks.transparency}}) {
    if (!body.empty()) {
      append_chunk(still, type, body);
    }
  }
  for (const std::string_view data : frame.data) {
    append_chunk(still, "IDAT", data);
  }
  append_chunk(still, "IEND", "");
  const VImage stored = VImage::pngload_source(source_of(still), strictly());
  shape_of(stored).require_within_limits();
  return to_rgba(stored);
}

// Some programs leave out the closing chunk. Nothing is lost if the last frame that was announced is whole.
void require_last_frame(std::string_view file, const Chunks& chunks) {
  if (chunks.frames.empty() || chunks.frames.size() != chunks.announced_frames || chunks.frames.back().data.empty()) {
    throw Refused::cut_off();
  }
  ByteReader control(chunks.frames.back().control);
  control.take(4);
  read_frame(file, chunks, chunks.frames.back(), control.take(8));
}

// What the screen shows after that frame.
cv::Mat play(std::string_view file, const Chunks& chunks, cv::Size size, uint32_t last) {
  enum class Disposal : uint8_t { keep, clear, restore };
  cv::Mat screen(size, CV_8UC4, cv::Scalar());
  for (uint32_t number = 0;; ++number) {
    ByteReader control(chunks.frames[number].control);
    control.take(4);
    cv::Mat patch = read_frame(file, chunks, chunks.frames[number], control.take(8));
    const int64_t left = read_number(control);
    const int64_t top = read_number(control);
    control.take(4);
    const auto disposal = control.read<Disposal>();
    const bool blends = control.read<uint8_t>() != 0;
    if (!control.ok() || left + patch.cols > size.width || top + patch.rows > size.height) {
      throw Refused::damaged();
    }
    cv::Mat area = screen(cv::Rect(static_cast<int>(left), static_cast<int>(top), patch.cols, patch.rows));
    if (blends) {
      const cv::Mat below = area.clone();
      patch = to_rgba(view_of(below.data, below.cols, below.rows, 4)
                          .composite2(view_of(patch.data, patch.cols, patch.rows, 4), VIPS_BLEND_MODE_OVER));
    }
    if (number == last || disposal == Disposal::keep) {
      patch.copyTo(area);
    } else if (disposal == Disposal::clear) {
      area.setTo(0);
    }
    if (number == last) {
      return screen;
    }
  }
}

}  // namespace

Picture read_png(std::string_view file, Wish wish) {
  const VImage still = VImage::pngload_source(source_of(file), strictly());
  const Shape shape = shape_of(still);
  shape.require_within_limits();
  const Chunks chunks = find_chunks(file);
  if (chunks.is_unclosed) {
    require_last_frame(file, chunks);
  }
  const auto pages = static_cast<uint32_t>(chunks.is_animated ? std::max<size_t>(chunks.frames.size(), 1) : 1);
  require_page(wish.page, pages);
  Picture picture;
  if (!chunks.is_animated || chunks.frames.empty() || (wish.page == 0 && chunks.begins_with_still)) {
    picture = to_picture(still, shape, wish.pixels);
  } else {
    const cv::Mat screen = play(file, chunks, {still.width(), still.height()}, wish.page);
    picture = to_picture(view_of(screen.data, screen.cols, screen.rows, 4), shape, wish.pixels);
  }
  picture.profile = profile_of(still);
  if (picture.profile.empty()) {
    picture.profile = profile_from_gamma(chunks);
  }
  picture.pages = pages;
  picture.animated = pages > 1;
  return picture;
}

}  // namespace mosaic::extractor
