// Kinds of entries that travel with a record's item, and tell of other listings. A merge ignores them.
#pragma once

#include <cstddef>

namespace mosaic::search {

// Empty, under the `slot_name` and the version of a live listing. The item's ended one may have been renamed to it.
inline constexpr char kLeadKind = 'L';
// Empty. The rest of its name is the id of a blocked image, or the key of a blocked publisher.
inline constexpr char kBlockKind = 'B';

}  // namespace mosaic::search
