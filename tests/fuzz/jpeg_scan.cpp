// Fuzzes our Huffman decoder: it must stay within its memory, and agree with libjpeg on every scan that it calls
// flawless. Give it a folder of small JPEGs to start from.
#include "runtime/check.h"
#include "tests/extractor/scan_comparison.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {  // NOLINT(readability-identifier-naming)
  using namespace mosaic::extractor;
  mosaic::check(compare_scan_with_libjpeg({reinterpret_cast<const char*>(data), size}) != ScanVerdict::different,
                "a flawless scan is decoded as libjpeg does it");
  return 0;
}
