// JPEG XL with libjxl, since libvips cannot choose a frame.
#include <hwy/targets.h>
#include <jxl/decode_cxx.h>

#include "extractor/formats/formats.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;

void require(JxlDecoderStatus status) {
  if (status != JXL_DEC_SUCCESS) {
    throw status == JXL_DEC_NEED_MORE_INPUT ? Refused::cut_off() : Refused::damaged();
  }
}

// libjxl computes in floats, and each set of vector instructions rounds in its own way, which also depends on the
// processor's maker. Only its plain code gives the same pixels everywhere.
void choose_instructions(Wish wish) {
  constexpr int64_t kPlain = HWY_SCALAR | HWY_EMU128;
  // Debian's libjxl has no code for that one. A better set has a lower bit.
  static const int64_t kOfProcessor = hwy::SupportedTargets() & ~kPlain & ~HWY_AVX3_DL;
  int64_t sets = wish.version > 4 ? 0 : kOfProcessor;
  for (uint32_t left_out = 0; left_out < wish.instruction_sets_left_out; ++left_out) {
    sets &= sets - 1;
    if (sets == 0) {
      throw Refused::no_other_processor();
    }
  }
  hwy::DisableTargets(~(sets | kPlain));
}

JxlDecoderPtr open(std::string_view file, int events) {
  JxlDecoderPtr decoder = JxlDecoderMake(nullptr);
  require(JxlDecoderSubscribeEvents(decoder.get(), events));
  require(JxlDecoderSetUnpremultiplyAlpha(decoder.get(), JXL_TRUE));
  require(JxlDecoderSetInput(decoder.get(), reinterpret_cast<const uint8_t*>(file.data()), file.size()));
  return decoder;
}

void advance_to(JxlDecoderStatus wanted, JxlDecoder* decoder) {
  if (const JxlDecoderStatus status = JxlDecoderProcessInput(decoder); status != wanted) {
    require(status == JXL_DEC_SUCCESS ? JXL_DEC_ERROR : status);
  }
}

uint32_t count_frames(std::string_view file) {
  const JxlDecoderPtr decoder = open(file, JXL_DEC_FRAME);
  uint32_t frames = 0;
  JxlDecoderStatus status = JxlDecoderProcessInput(decoder.get());
  for (; status == JXL_DEC_FRAME; status = JxlDecoderProcessInput(decoder.get())) {
    ++frames;
  }
  require(status);
  return std::max(frames, 1U);
}

}  // namespace

Picture read_jpeg_xl(std::string_view file, Wish wish) {
  choose_instructions(wish);
  const JxlDecoderPtr owner = open(file, JXL_DEC_BASIC_INFO | JXL_DEC_COLOR_ENCODING | JXL_DEC_FULL_IMAGE);
  JxlDecoder* decoder = owner.get();
  advance_to(JXL_DEC_BASIC_INFO, decoder);
  JxlBasicInfo info{};
  require(JxlDecoderGetBasicInfo(decoder, &info));
  const Shape shape{.width = info.xsize, .height = info.ysize};
  shape.require_within_limits();
  const uint32_t frames = info.have_animation != 0 ? count_frames(file) : 1;
  require_page(wish.page, frames);
  for (uint32_t channel = 0; channel < info.num_extra_channels; ++channel) {
    JxlExtraChannelInfo extra{};
    require(JxlDecoderGetExtraChannelInfo(decoder, channel, &extra));
    if (extra.type == JXL_CHANNEL_BLACK) {
      throw Refused::rare("a JPEG XL in CMYK");
    }
  }

  advance_to(JXL_DEC_COLOR_ENCODING, decoder);
  const bool is_grey = info.num_color_channels == 1;
  if (info.uses_original_profile == 0) {
    JxlColorEncoding srgb{.color_space = is_grey ? JXL_COLOR_SPACE_GRAY : JXL_COLOR_SPACE_RGB,
                          .white_point = JXL_WHITE_POINT_D65,
                          .primaries = JXL_PRIMARIES_SRGB,
                          .transfer_function = JXL_TRANSFER_FUNCTION_SRGB};
    require(JxlDecoderSetPreferredColorProfile(decoder, &srgb));
  }
  const JxlPixelFormat format{.num_channels = info.num_color_channels + (info.alpha_bits > 0 ? 1 : 0),
                              .data_type = JXL_TYPE_UINT8};
  // That profile has its white at 10,000 nits, and would make any picture nearly black.
  JxlColorEncoding colours{};
  const bool is_hdr = wish.version > 4 &&
                      JxlDecoderGetColorAsEncodedProfile(decoder, &format, JXL_COLOR_PROFILE_TARGET_DATA, &colours) ==
                          JXL_DEC_SUCCESS &&
                      colours.transfer_function == JXL_TRANSFER_FUNCTION_PQ;
  std::vector<uint8_t> icc;
  if (size_t size = 0; !is_hdr && JxlDecoderGetICCProfileSize(decoder, &format, JXL_COLOR_PROFILE_TARGET_DATA, &size) ==
                                      JXL_DEC_SUCCESS) {
    icc.resize(size);
    require(JxlDecoderGetColorAsICCProfile(decoder, &format, JXL_COLOR_PROFILE_TARGET_DATA, icc.data(), size));
  }

  JxlDecoderSkipFrames(decoder, wish.page);
  advance_to(JXL_DEC_NEED_IMAGE_OUT_BUFFER, decoder);
  std::vector<uint8_t> pixels(size_t{info.xsize} * info.ysize * format.num_channels);
  require(JxlDecoderSetImageOutBuffer(decoder, &format, pixels.data(), pixels.size()));
  advance_to(JXL_DEC_FULL_IMAGE, decoder);

  Picture picture =
      to_picture(view_of(pixels.data(), shape.width, shape.height, format.num_channels), shape, wish.pixels);
  picture.profile.assign(icc.begin(), icc.end());
  picture.pages = frames;
  picture.animated = frames > 1;
  picture.is_revised = wish.version > 4;
  return picture;
}

}  // namespace mosaic::extractor
