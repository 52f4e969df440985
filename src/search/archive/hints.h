// Kinds of entries that travel with a record's item, and tell of other listings. A merge ignores them.
#pragma once

#include <cstddef>

namespace mosaic::search {

// Empty, under the `slot_name` and the version of a live listing. The item's ended one may have been renamed to it.
inline constexpr char kLeadKind = 'L';

}  // namespace mosaic::search
