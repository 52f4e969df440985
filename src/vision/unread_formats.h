// Files that hold a picture which the extractor cannot read. A command must not pass over them in silence.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace mosaic::vision {

// No signature lies further in.
inline constexpr size_t kSignatureBytes = 32;

struct FileSignature {
  size_t offset = 0;
  std::string_view bytes;

  bool is_in(std::string_view file) const { return file.size() >= offset && file.substr(offset).starts_with(bytes); }
};

// What a file that starts so is, as in "a PDF document".
std::optional<std::string_view> unread_format_of(std::string_view start);

// For the formats without a signature. `ending` is in lower case, with its dot.
bool is_ending_of_unread_format(std::string_view ending);

}  // namespace mosaic::vision
