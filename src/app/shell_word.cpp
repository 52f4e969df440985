#include "app/shell_word.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>

namespace mosaic::app {
namespace {

bool is_plain(unsigned char byte) {
  return (byte < 0x80 && std::isalnum(byte) != 0) ||
         std::string_view("%+,-./:@_").find(static_cast<char>(byte)) != std::string_view::npos;
}

bool has_controls(std::string_view text) {
  const auto is_upper_control = [](unsigned char first, unsigned char second) {
    return first == 0xc2 && second < 0xa0;
  };
  return std::ranges::any_of(text, [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; }) ||
         std::ranges::adjacent_find(text, is_upper_control) != text.end();
}

}  // namespace

std::string shell_word(std::string_view text) {
  if (!text.empty() && std::ranges::all_of(text, is_plain)) {
    return std::string(text);
  }
  const bool needs_escapes = has_controls(text);
  std::string word = needs_escapes ? "$'" : "'";
  for (const char byte : text) {
    if (needs_escapes && !is_plain(byte)) {
      word += fmt::format("\\{:03o}", static_cast<unsigned char>(byte));
    } else {
      word += byte == '\'' ? std::string("'\\''") : std::string(1, byte);
    }
  }
  return word + "'";
}

}  // namespace mosaic::app
