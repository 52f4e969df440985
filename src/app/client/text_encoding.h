// From the bytes of a sheet to its text. Both functions throw std::runtime_error, with the line and what to do.
#pragma once

#include <string>

namespace mosaic::app::client {

// `encoding` is a name that iconv knows.
std::string to_utf8(std::string bytes, const std::string& encoding);

// Also refuses what an older encoding may garble. `is_only_encoding` is the user's word that no line is in UTF-8.
std::string decode_sheet(const std::string& bytes, const std::string& encoding, bool is_only_encoding);

}  // namespace mosaic::app::client
