#include "extractor/decoders.h"
#include "extractor/formats/jpeg.h"
#include "extractor/refused.h"

namespace mosaic::extractor {
namespace {

[[noreturn]] void pass() { throw Refused(Refused::Kind::unsupported, "this picture needs mosaic-extract"); }

Picture decode(std::string_view file, Wish wish) {
  if (!file.starts_with(vision::kJpegSignature) || wish.version == 1) {
    pass();
  }
  if (wish.instruction_sets_left_out > 0) {
    throw Refused::no_other_processor();
  }
  return read_jpeg_with([](const cv::Mat&, const JpegHeader&, Wish) -> Picture { pass(); }, file, wish);
}

}  // namespace

Decoders jpeg_decoder() {
  return {.load_for = [](std::string_view) {}, .decode = decode};
}

}  // namespace mosaic::extractor
