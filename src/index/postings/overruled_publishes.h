// A recovery can overrule holders that still take publishes. The postings of those lose to the tombstones of the
// rebuilt range, and only a hand-in brings them back. So a word must not tell such a publish that they are saved.
#pragma once

#include <string_view>

#include "dht/dht.h"
#include "storage/disk_store.h"

namespace mosaic::index {

// A word's reason for refusing them.
inline constexpr std::string_view kOverruled = "overruled";

// Registers the guard. Handovers, repairs and holders that finish a publish are in the background, and pass it.
void refuse_overruled_publishes(dht::Dht& dht, storage::DiskStore& store);

}  // namespace mosaic::index
