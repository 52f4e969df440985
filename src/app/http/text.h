// Small helpers for the text of HTTP headers.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace mosaic::app {

inline std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

inline std::string lower_case(std::string_view text) {
  std::string lower(text);
  for (char& c : lower) {
    c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  }
  return lower;
}

// Returns what comes before the first `separator`, or everything, and leaves what comes after it in `text`.
inline std::string_view take_until(std::string_view& text, std::string_view separator) {
  const std::string_view before = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(before.size() + separator.size(), text.size()));
  return before;
}

// "Image/JPEG; q=1" gives "image/jpeg".
inline std::string media_type_of(std::string_view content_type) {
  return lower_case(trimmed(take_until(content_type, ";")));
}

}  // namespace mosaic::app
