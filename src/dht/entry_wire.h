// Entries as they travel between peers: each leaves out what it shares with the one before it.
// docs/formats/replication.md has the format.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "dht/entry.h"

namespace mosaic::dht {

std::string to_wire(const Batch& batch);
// Nothing if `bytes` is not a whole number of entries that fit their limits.
std::optional<Batch> batch_from_wire(std::string_view bytes);

}  // namespace mosaic::dht
