#pragma once

#include <cstdint>

namespace mosaic::search {

// What a search knows of an image that it has met.
enum class Standing : uint8_t {
  unread,
  reading,
  unreadable,
  removed,
  // It may be a copy, but all its listings are blocked or fail the query's filter. A stranger of that sort is `unlike`.
  excluded,
  unlike,
  // It shares a caption, a frame or a backdrop with the query, and is another picture.
  overlay,
  convincing,
};

inline bool is_withheld(Standing standing) { return standing == Standing::removed || standing == Standing::excluded; }
inline bool may_be_copy(Standing standing) { return standing == Standing::convincing || is_withheld(standing); }

}  // namespace mosaic::search
