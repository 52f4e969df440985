// The program's `new` and `delete`. The main thread keeps small freed blocks on a stack for each size. The C library
// keeps only seven, and links them through the blocks themselves, so that with cold caches each allocation waits for
// memory. Only `mosaic` itself links this, and not under a sanitizer.
#include <array>
#include <cstdint>
#include <cstdlib>
#include <new>

namespace {

// The C library's sizes: steps of 16 bytes, less its header.
constexpr size_t kStep = 16;
constexpr size_t kHeaderBytes = 8;
constexpr size_t kSizes = 66;
constexpr size_t kDepth = 32;

constexpr size_t size_index(size_t bytes) { return (bytes + kHeaderBytes + kStep - 1) / kStep; }
constexpr size_t kLargestBytes = ((kSizes - 1) * kStep) - kHeaderBytes;

std::array<uint8_t, kSizes> counts;
// By depth first, so that the bottoms of all the stacks share a few cache lines.
std::array<std::array<void*, kSizes>, kDepth> stacks;
constinit thread_local bool is_main_thread = false;

[[gnu::constructor]] void mark_main_thread() { is_main_thread = true; }

}  // namespace

void* operator new(size_t bytes) {
  if (bytes <= kLargestBytes) {
    const size_t size = size_index(bytes);
    if (is_main_thread && counts[size] > 0) {
      return stacks[--counts[size]][size];
    }
    bytes = (size * kStep) - kHeaderBytes;
  }
  void* block = std::malloc(bytes);
  return block != nullptr ? block : throw std::bad_alloc();
}

void operator delete(void* block) noexcept { std::free(block); }

void operator delete(void* block, size_t bytes) noexcept {
  const size_t size = size_index(bytes);
  if (bytes <= kLargestBytes && is_main_thread && counts[size] < kDepth && block != nullptr) {
    stacks[counts[size]++][size] = block;
  } else {
    std::free(block);
  }
}
