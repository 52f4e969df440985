// JPEG 2000 with OpenJPEG, since libvips knows neither palettes, nor offsets, nor components that differ.
#include <openjpeg.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "extractor/formats/formats.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;
using Component = opj_image_comp_t;

constexpr std::string_view kCodestreamStart = "\xFF\x4F\xFF\x51";

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

struct Cursor {
  std::string_view file;
  size_t position = 0;
};

Owned<opj_stream_t> stream_of(Cursor& cursor) {
  Owned<opj_stream_t> stream(opj_stream_default_create(OPJ_TRUE), opj_stream_destroy);
  opj_stream_set_user_data(stream.get(), &cursor, nullptr);
  opj_stream_set_user_data_length(stream.get(), cursor.file.size());
  opj_stream_set_read_function(stream.get(), [](void* buffer, size_t wanted, void* data) {
    Cursor& from = *static_cast<Cursor*>(data);
    if (from.position >= from.file.size()) {
      return static_cast<size_t>(-1);
    }
    const size_t count = from.file.copy(static_cast<char*>(buffer), wanted, from.position);
    from.position += count;
    return count;
  });
  opj_stream_set_skip_function(stream.get(), [](OPJ_OFF_T count, void* data) {
    static_cast<Cursor*>(data)->position += count;
    return count;
  });
  opj_stream_set_seek_function(stream.get(), [](OPJ_OFF_T position, void* data) {
    static_cast<Cursor*>(data)->position = position;
    return OPJ_TRUE;
  });
  return stream;
}

class Decoder {
 public:
  // Leaves out that many of the finest resolutions.
  Decoder(std::string_view file, uint32_t halvings)
      : cursor_{file},
        codec_(opj_create_decompress(file.starts_with(kCodestreamStart) ? OPJ_CODEC_J2K : OPJ_CODEC_JP2),
               opj_destroy_codec) {
    opj_set_error_handler(
        codec_.get(), [](const char* words, void* errors) { static_cast<std::string*>(errors)->append(words); },
        &errors_);
    opj_dparameters_t parameters{};
    opj_set_default_decoder_parameters(&parameters);
    parameters.cp_reduce = halvings;
    opj_image_t* image = nullptr;
    const bool has_header =
        opj_setup_decoder(codec_.get(), &parameters) != 0 && opj_read_header(stream_.get(), codec_.get(), &image) != 0;
    image_.reset(image);
    require(has_header);
  }

  Shape shape() const { return {.width = image_->x1 - image_->x0, .height = image_->y1 - image_->y0}; }

  uint32_t most_halvings() const {
    opj_codestream_info_v2_t* info = opj_get_cstr_info(codec_.get());
    const uint32_t resolutions = std::ranges::min(std::span(info->m_default_tile_info.tccp_info, info->nbcomps), {},
                                                  &opj_tccp_info_t::numresolutions)
                                     .numresolutions;
    opj_destroy_cstr_info(&info);
    return std::max(resolutions, 1U) - 1;
  }

  // A lower resolution has the same depth, so its means of many pixels would be rounded to these few tones.
  bool has_few_tones() const { return image_->comps[0].prec < 8; }

  bool can_be_cut_anywhere() const {
    return std::ranges::all_of(std::span(image_->comps, image_->numcomps),
                               [](const Component& one) { return one.dy == 1; });
  }

  // Call it before `decode`. REQUIRES: `top` lies within the picture.
  void keep_to_rows(int64_t top, int64_t count) {
    const int64_t first = image_->y0 + top;
    require(opj_set_decode_area(codec_.get(), image_.get(), static_cast<int>(image_->x0), static_cast<int>(first),
                                static_cast<int>(image_->x1),
                                static_cast<int>(std::min<int64_t>(first + count, image_->y1))) != 0);
  }

  const opj_image_t& decode() {
    require(opj_decode(codec_.get(), stream_.get(), image_.get()) != 0);
    require(std::ranges::all_of(std::span(image_->comps, image_->numcomps),
                                [](const Component& one) { return one.data != nullptr && one.w > 0 && one.h > 0; }));
    return *image_;
  }

 private:
  void require(bool succeeded) const {
    if (!succeeded) {
      throw Refused::from_library(errors_);
    }
  }

  Cursor cursor_;
  std::string errors_;
  Owned<opj_stream_t> stream_ = stream_of(cursor_);
  Owned<opj_codec_t> codec_;
  Owned<opj_image_t> image_{nullptr, opj_image_destroy};
};

// The component's value at a pixel of `grid`, in `depth` bits.
uint16_t value_at(const Component& component, const Component& grid, uint64_t x, uint64_t y, uint32_t depth) {
  x = std::min<uint64_t>(x * grid.dx / component.dx, component.w - 1);
  y = std::min<uint64_t>(y * grid.dy / component.dy, component.h - 1);
  const uint32_t bits = std::clamp(component.prec, 1U, 32U);
  const int64_t most = (int64_t{1} << bits) - 1;
  const int64_t value =
      std::clamp<int64_t>(component.data[(y * component.w) + x] + (component.sgnd != 0 ? (most + 1) / 2 : 0), 0, most);
  return bits < 8 ? value * ((1 << depth) - 1) / most : value << depth >> bits;
}

void ycc_to_rgb(uint16_t* pixel, uint32_t depth) {
  const int most = (1 << depth) - 1;
  const int luma = pixel[0];
  const int blue = pixel[1] - ((most + 1) / 2);
  const int red = pixel[2] - ((most + 1) / 2);
  pixel[0] = std::clamp(luma + static_cast<int>(1.402 * red), 0, most);
  pixel[1] = std::clamp(luma - static_cast<int>((0.344 * blue) + (0.714 * red)), 0, most);
  pixel[2] = std::clamp(luma + static_cast<int>(1.772 * blue), 0, most);
}

// A lower resolution would average the indexes of a palette.
bool has_palette(std::string_view file) {
  return file.substr(0, file.find(kCodestreamStart)).find("pclr") != std::string_view::npos;
}

// The colours, and then alpha if there is any.
std::vector<Component> shown_components(const opj_image_t& image) {
  const std::span all(image.comps, image.numcomps);
  const bool is_grey = all.size() < 3 || image.color_space == OPJ_CLRSPC_GRAY;
  const size_t colours = is_grey ? 1 : (image.color_space == OPJ_CLRSPC_CMYK && all.size() > 3 ? 4 : 3);
  std::vector<Component> shown(all.begin(), all.begin() + colours);
  const std::span extras = all.subspan(colours);
  // Viewers take a single extra component for alpha, unless the file gives it no meaning in so many words.
  constexpr uint16_t kUnspecified = 65535;
  const auto is_alpha = [&](const Component& extra) {
    return extra.alpha != kUnspecified && (extra.alpha != 0 || extras.size() == 1);
  };
  if (const auto alpha = std::ranges::find_if(extras, is_alpha); alpha != extras.end()) {
    shown.push_back(*alpha);
  }
  return shown;
}

VipsInterpretation interpretation_of(const opj_image_t& image, size_t bands, uint32_t depth) {
  if (image.color_space == OPJ_CLRSPC_CMYK && bands > 3) {
    return VIPS_INTERPRETATION_CMYK;
  }
  if (bands < 3) {
    return depth == 8 ? VIPS_INTERPRETATION_B_W : VIPS_INTERPRETATION_GREY16;
  }
  return depth == 8 ? VIPS_INTERPRETATION_sRGB : VIPS_INTERPRETATION_RGB16;
}

// OpenJPEG takes the zeros of a broken-off copy for data, and does not miss the end marker after the last tile.
bool has_zeros_for_its_end(std::string_view file) {
  constexpr std::string_view kTileStart("\xFF\x90\x00\x0A", 4);
  constexpr std::string_view kZeros("\0\0\0\0\0\0\0\0", 8);
  return file.ends_with(kZeros) && file.find("\xFF\xD9", file.rfind(kTileStart)) == std::string_view::npos;
}

// With its own copy of the pixels.
VImage stored_picture_of(const opj_image_t& image) {
  const std::vector<Component> components = shown_components(image);
  const Component& grid = components.front();
  const bool is_ycc =
      components.size() >= 3 && (image.color_space == OPJ_CLRSPC_SYCC || image.color_space == OPJ_CLRSPC_EYCC ||
                                 (image.color_space != OPJ_CLRSPC_SRGB && components[1].dx > grid.dx));
  const uint32_t depth = grid.prec > 8 ? 16 : 8;
  VImage stored = VImage::new_memory();
  vips_image_init_fields(stored.get_image(), static_cast<int>(grid.w), static_cast<int>(grid.h),
                         static_cast<int>(components.size()), depth == 8 ? VIPS_FORMAT_UCHAR : VIPS_FORMAT_USHORT,
                         VIPS_CODING_NONE, interpretation_of(image, components.size(), depth), 1, 1);
  if (vips_image_write_prepare(stored.get_image()) != 0) {
    throw Refused::out_of_memory();
  }
  std::vector<uint16_t> row(size_t{grid.w} * components.size());
  for (uint32_t y = 0; y < grid.h; ++y) {
    uint16_t* pixel = row.data();
    for (uint32_t x = 0; x < grid.w; ++x, pixel += components.size()) {
      std::ranges::transform(components, pixel, [&](const Component& one) { return value_at(one, grid, x, y, depth); });
      if (is_ycc) {
        ycc_to_rgb(pixel, depth);
      }
    }
    if (uint8_t* out = VIPS_IMAGE_ADDR(stored.get_image(), 0, y); depth == 8) {
      std::ranges::copy(row, out);
    } else {
      std::memcpy(out, row.data(), 2 * row.size());
    }
  }
  stored = stored.copy();
  set_profile(stored, {reinterpret_cast<const char*>(image.icc_profile_buf), image.icc_profile_len});
  return stored;
}

// In the pixels of its first component.
Shape sampled_shape(const Shape& shape, const Component& grid) {
  return {.width = (shape.width + grid.dx - 1) / grid.dx,
          .height = (shape.height + grid.dy - 1) / grid.dy,
          .pixel_aspect = static_cast<double>(grid.dy) / grid.dx};
}

// A band at a time, since OpenJPEG takes four bytes for each value.
Picture read_at_full_size(std::string_view file, const Decoder& header, double pixels) {
  constexpr int64_t kPixelsInBand = 16'000'000;
  const Shape shape = header.shape();
  const int64_t rows = header.can_be_cut_anywhere() ? kPixelsInBand / shape.width : shape.height;
  VImage stored;
  Shape sampled;
  for (int64_t top = 0; top < shape.height; top += rows) {
    Decoder decoder(file, 0);
    decoder.keep_to_rows(top, rows);
    const opj_image_t& image = decoder.decode();
    const VImage band = stored_picture_of(image);
    stored = top == 0 ? band : stored.join(band, VIPS_DIRECTION_VERTICAL);
    sampled = sampled_shape(shape, image.comps[0]);
  }
  return to_picture(stored, sampled, pixels);
}

}  // namespace

Picture read_jpeg_2000(std::string_view file, Wish wish) {
  if (wish.version > 2 && has_zeros_for_its_end(file)) {
    throw Refused::damaged();
  }
  require_page(wish.page, 1);
  const Decoder header(file, 0);
  const Shape shape = header.shape();
  shape.require_within_limits();
  uint32_t halvings = 0;
  for (const uint32_t most = has_palette(file) ? 0 : header.most_halvings(); halvings < most; ++halvings) {
    const auto halved = [&](int64_t length) { return (length + (2 << halvings) - 1) >> (halvings + 1); };
    if (halved(std::max(shape.width, shape.height)) < shape.working_side(wish.pixels)) {
      break;
    }
  }
  if (wish.version > 4 && halvings > 0 && header.has_few_tones()) {
    Picture picture = read_at_full_size(file, header, wish.pixels);
    picture.is_revised = true;
    return picture;
  }
  Decoder decoder(file, halvings);
  const opj_image_t& image = decoder.decode();
  return to_picture(stored_picture_of(image), sampled_shape(shape, image.comps[0]), wish.pixels);
}

}  // namespace mosaic::extractor
