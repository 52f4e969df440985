// HEVC and AV1 have no checksum. But their arithmetic decoders never fall back into step after damage, and so the
// picture's last block and the end of its data do not meet.
#include "extractor/formats/heif_damage.h"

#include <aom/aom_decoder.h>
#include <aom/aomdx.h>
#include <libde265/de265.h>

#include <algorithm>
#include <array>
#include <memory>

#include "extractor/refused.h"

namespace mosaic::extractor {
namespace {

// A broken-off copy into a file of the full size leaves zeros, which the decoders take for a picture. HEVC and AV1 end
// their data with a set bit, and some encoders pad it a little. AV1 has runs of zeros elsewhere.
bool ends_in_zeros(std::string_view coded) {
  constexpr std::array<char, 64> kZeros{};
  return coded.ends_with(std::string_view(kZeros.data(), kZeros.size()));
}

// libde265 only warns of it, and libheif does not ask.
bool hevc_falls_out_of_step(const CodedItem& item) {
  const std::unique_ptr<void, decltype(&de265_free_decoder)> decoder(de265_new_decoder(), de265_free_decoder);
  if (!decoder) {
    throw Refused::out_of_memory();
  }
  de265_set_parameter_bool(decoder.get(), DE265_DECODER_PARAM_DISABLE_DEBLOCKING, 1);
  de265_set_parameter_bool(decoder.get(), DE265_DECODER_PARAM_DISABLE_SAO, 1);
  for (const std::string& unit : hevc_units_of(item)) {
    de265_push_NAL(decoder.get(), unit.data(), static_cast<int>(unit.size()), 0, nullptr);
  }
  de265_flush_data(decoder.get());
  for (int more = 1; more != 0 && de265_decode(decoder.get(), &more) == DE265_OK;) {
    de265_release_next_picture(decoder.get());
  }
  for (de265_error warning{}; (warning = de265_get_warning(decoder.get())) != DE265_OK;) {
    if (warning == DE265_WARNING_CTB_OUTSIDE_IMAGE_AREA || warning == DE265_WARNING_EOSS_BIT_NOT_SET) {
      return true;
    }
  }
  return false;
}

// libheif prefers dav1d, which does not look at the bits that end each tile. libaom does.
bool av1_falls_out_of_step(const CodedItem& item) {
  aom_codec_ctx_t decoder{};
  const aom_codec_dec_cfg_t options{.threads = 1, .w = 0, .h = 0, .allow_lowbitdepth = 1};
  if (aom_codec_dec_init(&decoder, aom_codec_av1_dx(), &options, 0) != AOM_CODEC_OK) {
    throw Refused::out_of_memory();
  }
  const std::unique_ptr<aom_codec_ctx_t, decltype(&aom_codec_destroy)> destroyed(&decoder, aom_codec_destroy);
  const std::string data = data_of(item);
  return aom_codec_decode(&decoder, reinterpret_cast<const uint8_t*>(data.data()), data.size(), nullptr) ==
         AOM_CODEC_CORRUPT_FRAME;
}

}  // namespace

bool is_damaged(const CodedItem& item) {
  if (std::ranges::any_of(item.pieces, ends_in_zeros)) {
    return true;
  }
  return item.is_shown && !item.pieces.empty() &&
         (item.codec == CodedItem::Codec::hevc ? hevc_falls_out_of_step(item) : av1_falls_out_of_step(item));
}

}  // namespace mosaic::extractor
