// Free lists by size for one thread, in huge pages. With the C library's allocator, a fifth of a seed's time goes
// there. Memory never returns to the system, which suits a process that runs one seed.
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <new>
#include <tuple>

namespace {

constexpr size_t kArenaBytes = size_t{16} << 30;
// A slab holds blocks of one size. A larger block takes whole slabs.
constexpr size_t kSlabBytes = size_t{32} << 10;
constexpr size_t kHugePageBytes = size_t{2} << 20;
// Sizes go up in steps, and from kLargestStep on by doubling.
constexpr size_t kStep = 16;
constexpr size_t kLargestStep = 1024;
constexpr size_t kSteps = kLargestStep / kStep;

struct Block {
  Block* next;
};

char* arena = nullptr;
size_t slabs_used = 0;
std::array<Block*, 2 * kSteps + 1> free_blocks{};
std::array<uint8_t, kArenaBytes / kSlabBytes> class_of_slab{};

constexpr size_t class_of(size_t bytes) {
  return bytes <= kLargestStep ? (bytes + kStep - 1) / kStep : kSteps + std::bit_width((bytes - 1) / kLargestStep);
}

constexpr size_t bytes_of(size_t size_class) {
  return size_class <= kSteps ? std::max<size_t>(size_class, 1) * kStep : kLargestStep << (size_class - kSteps);
}

void release(void* memory, size_t size_class) { free_blocks[size_class] = new (memory) Block{free_blocks[size_class]}; }

void map_arena() {
  void* mapped = mmap(nullptr, kArenaBytes + kHugePageBytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) {
    std::abort();
  }
  arena = __builtin_align_up(static_cast<char*>(mapped), kHugePageBytes);
  madvise(arena, kArenaBytes, MADV_HUGEPAGE);
}

[[gnu::noinline]] void refill(size_t size_class) {
  if (arena == nullptr) {
    map_arena();
  }
  const size_t bytes = bytes_of(size_class);
  const size_t slabs = (bytes + kSlabBytes - 1) / kSlabBytes;
  if (slabs > class_of_slab.size() - slabs_used) {
    std::ignore = std::fputs("this seed needs more than the 16 GiB of mosaic-campaign\n", stderr);
    std::abort();
  }
  char* start = arena + (slabs_used * kSlabBytes);
  class_of_slab[slabs_used] = size_class;
  slabs_used += slabs;
  for (size_t block = slabs * kSlabBytes / bytes; block-- > 0;) {
    release(start + (block * bytes), size_class);
  }
}

}  // namespace

void* operator new(size_t bytes) {
  const size_t size_class = class_of(bytes);
  if (free_blocks[size_class] == nullptr) [[unlikely]] {
    refill(size_class);
  }
  Block* block = free_blocks[size_class];
  free_blocks[size_class] = block->next;
  return block;
}

void operator delete(void* memory) noexcept {
  if (memory != nullptr) {
    release(memory, class_of_slab[(static_cast<char*>(memory) - arena) / kSlabBytes]);
  }
}

void operator delete(void* memory, size_t /*bytes*/) noexcept { operator delete(memory); }
