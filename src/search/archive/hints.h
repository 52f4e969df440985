// Kinds of entries that travel with a record's item, and tell of other listings. A merge ignores them.
#pragma once

#include <cstddef>

namespace mosaic::search {

// Empty, under the `slot_name` and the version of a live listing. The item's ended one may have been renamed to it.
inline constexpr char kLeadKind = 'L';

// Under the `part_name`. It has the ascending keys of the images that a backup has beside the item's listing, with the
// same name. A full one also stands for all higher keys.
inline constexpr char kNamesakesKind = 'N';
inline constexpr size_t kFullNamesakes = 8192;

}  // namespace mosaic::search
