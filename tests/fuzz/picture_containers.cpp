// Fuzzes our own parsers of PSD, raw and HEIF files. Give it a folder of small ones to start from.
#include "extractor/formats/formats.h"
#include "extractor/formats/heif_items.h"
#include "extractor/formats/heif_mending.h"
#include "extractor/formats/libvips.h"
#include "runtime/check.h"

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {  // NOLINT(readability-identifier-naming)
  mosaic::extractor::start_libvips();
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {  // NOLINT(readability-identifier-naming)
  using namespace mosaic::extractor;
  const std::string_view file(reinterpret_cast<const char*>(data), size);
  const std::string heif = mended_heif(file).value_or(std::string(file));
  mosaic::check(heif.size() == size, "mending moves no item");
  plain_layout_of(heif);
  try {
    (file.starts_with("8BPS") ? read_psd : read_camera_raw)(file, {.pixels = 400});
  } catch (const std::exception&) {
    return 0;
  }
  return 0;
}
