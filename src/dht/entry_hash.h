#pragma once

#include "dht/entry.h"
#include "runtime/hash.h"

namespace mosaic::dht {

// Stands for the entry where copies are compared. The value follows from the rest.
inline uint64_t hash_of(const Entry& entry) {
  return hash64(entry.name, hash64(bytes_of(entry.version), static_cast<uint64_t>(entry.key)));
}

}  // namespace mosaic::dht
