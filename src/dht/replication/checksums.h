// A hub passes on entries of ranges that are not its own, and its memory may be bad. So each travels with a checksum
// from its writer, at the end of its value, which the first holder checks and takes off.
#pragma once

#include "dht/entry.h"

namespace mosaic::dht {

// One for each entry.
std::string checksums_of(const Batch& batch);
// REQUIRES: the values have room for it.
Batch with_checksums(const Batch& batch, std::string_view checksums);
// Nothing if any is wrong.
std::optional<Batch> without_checksums(const Batch& batch);

}  // namespace mosaic::dht
