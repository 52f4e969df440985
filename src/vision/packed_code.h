// Codes as records and publishes have them: about 42 bytes for a photograph's, and 56 for others. Nothing is lost.
// docs/formats/codes.md has the format.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

#include "runtime/bytes.h"
#include "vision/code.h"

namespace mosaic::vision {

// It may be longer than the code.
struct PackedCode {
  // Leaves the room uninitialized.
  PackedCode() {}
  std::string_view bytes() const { return {room.data(), size}; }

  size_t size = 0;
  union {
    std::array<char, 3 * sizeof(Code)> room;
  };
};

// Half way from a packed code to the code.
struct alignas(64) RankedCode {
  std::array<uint8_t, kDimensions> ranks;
  Code* destination;
  bool is_guessed;
};

// The inner loops, once for each instruction set. All of them give the same results, bit for bit.
struct PackingKernels {
  std::string_view name;
  PackedCode (*pack)(const Code& code);
  void (*read_ranks)(ByteReader& reader, RankedCode& code);
  void (*resolve_ranks)(std::span<RankedCode> codes);
};

// Those that this processor can run, fastest first. The last is portable.
std::vector<PackingKernels> supported_packing_kernels();
const PackingKernels& packing_kernels();

inline PackedCode pack(const Code& code) { return packing_kernels().pack(code); }

// Works on several codes side by side, since each step of one waits for the step before.
class Unpacker {
 public:
  explicit Unpacker(const PackingKernels& kernels = packing_kernels()) : kernels_(kernels) {}

  // Takes one packed code from the reader, which is no longer `ok` if its bytes end too soon. Any bytes give some code.
  // It is written by `finish` at the latest.
  void read(ByteReader& reader, Code& code) {
    waiting_[count_].destination = &code;
    kernels_.read_ranks(reader, waiting_[count_]);
    if (++count_ == waiting_.size()) {
      finish();
    }
  }
  void finish() {
    kernels_.resolve_ranks(std::span(waiting_).first(count_));
    count_ = 0;
  }

 private:
  const PackingKernels& kernels_;
  size_t count_ = 0;
  std::array<RankedCode, 8> waiting_;
};

}  // namespace mosaic::vision
