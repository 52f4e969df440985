#include "extractor/formats/jpeg_blocks.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <vector>

namespace mosaic::extractor {
namespace {

constexpr int kLongestCode = 16;

struct Symbol {
  // The bits of its code.
  uint8_t length = kLongestCode;
  // The zeros before a coefficient times 16, plus the bits of that coefficient.
  uint8_t value = 0;
};

// For each value of the next 16 bits, the symbol that they start with.
using Symbols = std::vector<Symbol>;

// REQUIRES: libjpeg has accepted the table.
Symbols symbols_of(const JHUFF_TBL& table) {
  Symbols symbols;
  const uint8_t* value = table.huffval;
  for (uint8_t length = 1; length <= kLongestCode; ++length) {
    for (int code = 0; code < table.bits[length]; ++code) {
      symbols.insert(symbols.end(), size_t{1} << (kLongestCode - length), {length, *value++});
    }
  }
  symbols.resize(size_t{1} << kLongestCode);
  return symbols;
}

// Gives zeros once it has come to a marker.
class Bits {
 public:
  explicit Bits(std::string_view data) : rest_(data) {}

  // Passes over the coefficient's bits too.
  uint8_t take(const Symbols& symbols) {
    for (; count_ <= 56; count_ += 8) {
      bits_ |= next_byte() << (56 - count_);
    }
    const Symbol symbol = symbols[bits_ >> (64 - kLongestCode)];
    const int used = symbol.length + (symbol.value & 15);
    bits_ <<= used;
    count_ -= used;
    return symbol.value;
  }

  // Goes on after the next marker.
  void restart() {
    while (!is_at_marker()) {
      next_byte();
    }
    rest_.remove_prefix(std::min(rest_.find_first_not_of('\xFF'), rest_.size()));
    rest_.remove_prefix(rest_.empty() ? 0 : 1);
    bits_ = 0;
    count_ = 0;
  }

 private:
  // In the data, a zero follows each byte of 0xFF, perhaps after more of them.
  bool is_at_marker() const {
    if (!rest_.empty() && rest_.front() != '\xFF') {
      return false;
    }
    const size_t after = rest_.find_first_not_of('\xFF');
    return after == std::string_view::npos || rest_[after] != '\0';
  }

  uint64_t next_byte() {
    if (!rest_.empty() && rest_.front() != '\xFF') {
      const auto byte = static_cast<uint8_t>(rest_.front());
      rest_.remove_prefix(1);
      return byte;
    }
    if (is_at_marker()) {
      return 0;
    }
    rest_.remove_prefix(rest_.find('\0') + 1);
    return 0xFF;
  }

  std::string_view rest_;
  uint64_t bits_ = 0;
  int count_ = 0;
};

bool is_overlong(Bits& bits, const Symbols& dc, const Symbols& ac) {
  constexpr uint8_t kSixteenZeros = 0xF0;
  bits.take(dc);
  for (int index = 1; index < DCTSIZE2; ++index) {
    const uint8_t symbol = bits.take(ac);
    const bool is_coefficient = (symbol & 15) != 0;
    if (!is_coefficient && symbol != kSixteenZeros) {
      break;
    }
    index += symbol >> 4;
    if (is_coefficient && index >= DCTSIZE2) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool has_overlong_block(const jpeg_decompress_struct& jpeg, std::string_view data) {
  std::map<const JHUFF_TBL*, Symbols> tables;
  const auto symbols_for = [&](const JHUFF_TBL* table) {
    return &(tables.contains(table) ? tables[table] : tables[table] = symbols_of(*table));
  };
  std::vector<std::array<const Symbols*, 2>> blocks;
  for (int block = 0; block < jpeg.blocks_in_MCU; ++block) {
    const jpeg_component_info& component = *jpeg.cur_comp_info[jpeg.MCU_membership[block]];
    blocks.push_back({symbols_for(jpeg.dc_huff_tbl_ptrs[component.dc_tbl_no]),
                      symbols_for(jpeg.ac_huff_tbl_ptrs[component.ac_tbl_no])});
  }
  Bits bits(data);
  for (uint64_t unit = 0; unit < uint64_t{jpeg.MCUs_per_row} * jpeg.MCU_rows_in_scan; ++unit) {
    if (unit > 0 && jpeg.restart_interval > 0 && unit % jpeg.restart_interval == 0) {
      bits.restart();
    }
    if (std::ranges::any_of(blocks, [&](const auto& block) { return is_overlong(bits, *block[0], *block[1]); })) {
      return true;
    }
  }
  return false;
}

}  // namespace mosaic::extractor
