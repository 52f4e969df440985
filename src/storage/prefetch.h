#pragma once

#include <cstddef>
#include <span>

namespace mosaic::storage {

// Asks for all of it at once, and only as far as the second cache, which can wait for more lines than the first. The
// processor's own prefetcher takes longer to catch on than a cell lasts.
template <typename T>
void prefetch_all(std::span<const T> items) {
  constexpr size_t kCacheLineBytes = 64;
  constexpr int kSecondCache = 2;
  const std::span<const std::byte> bytes = std::as_bytes(items);
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes[offset], 0, kSecondCache);
  }
  // What starts late in a line reaches into one more.
  if (!bytes.empty()) {
    __builtin_prefetch(&bytes.back(), 0, kSecondCache);
  }
}

}  // namespace mosaic::storage
