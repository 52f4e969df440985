#pragma once

#include <filesystem>
#include <stdexcept>

#include "app/peer/secret_files.h"
#include "search/hex.h"
#include "search/publisher_key.h"

namespace mosaic::app {

inline search::PublisherSeed parse_publisher_key(const std::filesystem::path& file, std::string_view line) {
  const std::optional<search::PublisherSeed> seed = search::from_hex<search::PublisherSeed>(line);
  if (!seed) {
    throw std::runtime_error(file.string() + " is not a publisher key, which is 64 hexadecimal digits");
  }
  return *seed;
}

inline std::filesystem::path or_default_key_file(const std::filesystem::path& file) {
  return file.empty() ? default_publisher_key_file() : file;
}

// An empty path means the default file.
inline search::PublisherSeed read_or_make_publisher_key(const std::filesystem::path& file) {
  return parse_publisher_key(or_default_key_file(file), read_or_make_secret(or_default_key_file(file)));
}

}  // namespace mosaic::app
