#include "app/peer/steward_key_file.h"

#include "app/peer/secret_files.h"
#include "search/hex.h"

namespace mosaic::app {

std::filesystem::path steward_key_file(const std::filesystem::path& given) {
  return given.empty() ? user_config_folder() / "steward.key" : given;
}

std::optional<members::SigningKey> read_steward_key(const std::filesystem::path& given) {
  const std::filesystem::path file = steward_key_file(given);
  const std::optional<std::string> line = read_secret(file);
  const auto seed = search::from_hex<members::Seed>(line.value_or(""));
  if (line && !seed) {
    throw std::runtime_error(file.string() + " is not a steward's key, which has 64 hexadecimal digits");
  }
  return seed ? std::optional(members::SigningKey(*seed)) : std::nullopt;
}

members::SigningKey read_or_make_steward_key(const std::filesystem::path& given) {
  read_or_make_secret(steward_key_file(given));
  return read_steward_key(given).value();
}

}  // namespace mosaic::app
