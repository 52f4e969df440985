// Runs our Huffman decoder beside libjpeg's, for the tests and the fuzzer.
#pragma once

#include <cstring>
#include <optional>
#include <utility>

#include "extractor/formats/jpeg_scan.h"
// This needs the one above.
#include <jpegint.h>

namespace mosaic::extractor {

enum class ScanVerdict : uint8_t { not_ours, flawed, same, different };

class ScanComparison : public jpeg_decompress_struct {
 public:
  struct Failed {};

  ScanComparison() : jpeg_decompress_struct{} {
    err = jpeg_std_error(&errors_);
    errors_.error_exit = [](j_common_ptr) { throw Failed(); };
    errors_.output_message = [](j_common_ptr) {};
    jpeg_create_decompress(this);
  }
  ~ScanComparison() { jpeg_destroy_decompress(this); }
  ScanComparison(const ScanComparison&) = delete;
  ScanComparison& operator=(const ScanComparison&) = delete;

  ScanVerdict run(std::string_view file) {
    constexpr uint64_t kMostPixels = 100'000;
    jpeg_mem_src(this, reinterpret_cast<const unsigned char*>(file.data()), file.size());
    jpeg_read_header(this, TRUE);
    if (errors_.num_warnings > 0 || arith_code != FALSE || jpeg_has_multiple_scans(this) != FALSE ||
        uint64_t{image_width} * image_height > kMostPixels) {
      return ScanVerdict::not_ours;
    }
    jpeg_start_decompress(this);
    ours_.emplace(*this, file.substr(file.size() - src->bytes_in_buffer));
    theirs_ = std::exchange(entropy->decode_mcu, [](j_decompress_ptr self, JBLOCKROW* blocks) {
      return static_cast<ScanComparison*>(self)->compare_unit(blocks);
    });
    errors_.num_warnings = 0;
    std::vector<JSAMPLE> pixels(size_t{output_width} * output_components);
    for (JSAMPROW row = pixels.data(); output_scanline < output_height;) {
      jpeg_read_scanlines(this, &row, 1);
    }
    if (!ours_->is_flawless()) {
      return ScanVerdict::flawed;
    }
    return are_same_ && errors_.num_warnings == 0 ? ScanVerdict::same : ScanVerdict::different;
  }

 private:
  boolean compare_unit(JBLOCKROW* blocks) {
    JBLOCK own[D_MAX_BLOCKS_IN_MCU] = {};
    JBLOCKROW rows[D_MAX_BLOCKS_IN_MCU];
    for (int i = 0; i < blocks_in_MCU; ++i) {
      rows[i] = &own[i];
    }
    ours_->decode_unit(rows);
    const boolean result = theirs_(this, blocks);
    for (int i = 0; i < blocks_in_MCU; ++i) {
      are_same_ &= std::memcmp(own[i], blocks[i], sizeof(JBLOCK)) == 0;
    }
    return result;
  }

  jpeg_error_mgr errors_{};
  std::optional<ScanDecoder> ours_;
  boolean (*theirs_)(j_decompress_ptr, JBLOCKROW*) = nullptr;
  bool are_same_ = true;
};

inline ScanVerdict compare_scan_with_libjpeg(std::string_view file) {
  try {
    return ScanComparison().run(file);
  } catch (const ScanComparison::Failed&) {
    return ScanVerdict::not_ours;
  }
}

}  // namespace mosaic::extractor
