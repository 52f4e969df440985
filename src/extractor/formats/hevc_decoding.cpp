#include "extractor/formats/hevc_decoding.h"

#include "extractor/refused.h"
#include "extractor/refused_threads.h"

namespace mosaic::extractor {

HevcDecoding::HevcDecoding(const CodedItem& item, Options options) : decoder_(de265_new_decoder(), de265_free_decoder) {
  void* decoder = decoder_.get();
  if (decoder == nullptr) {
    throw Refused::out_of_memory();
  }
  const size_t refused_before = refused_threads();
  if (options.threads > 0 &&
      (de265_start_worker_threads(decoder, options.threads) != DE265_OK || refused_threads() > refused_before)) {
    throw Refused::out_of_threads();
  }
  for (const de265_param filter : {DE265_DECODER_PARAM_DISABLE_DEBLOCKING, DE265_DECODER_PARAM_DISABLE_SAO}) {
    de265_set_parameter_bool(decoder, filter, options.filters ? 0 : 1);
  }
  for (const std::string& unit : hevc_units_of(item)) {
    de265_push_NAL(decoder, unit.data(), static_cast<int>(unit.size()), 0, nullptr);
  }
  de265_flush_data(decoder);
  int pictures = 0;
  de265_error error = DE265_OK;
  for (int more = 1; more != 0 && (error = de265_decode(decoder, &more)) == DE265_OK;) {
    if (const de265_image* picture = de265_get_next_picture(decoder)) {
      picture_ = picture;
      ++pictures;
    }
  }
  picture_ = pictures == 1 && error == DE265_OK ? picture_ : nullptr;
  for (de265_error warning{}; (warning = de265_get_warning(decoder)) != DE265_OK;) {
    warnings_.push_back(warning);
  }
}

}  // namespace mosaic::extractor
