// Tokens, keys and invites, each one line in a file that only its owner can read. Failures throw std::runtime_error.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "app/user_folders.h"

namespace mosaic::app {

inline std::filesystem::path default_data_folder() { return user_data_folder() / "data"; }
// Outside the data folder, so that commands find the token, and the key outlives a lost data folder.
inline std::filesystem::path default_token_file() { return user_config_folder() / "token"; }
inline std::filesystem::path default_publisher_key_file() { return user_config_folder() / "publisher.key"; }

// The whole file, less the white space at its ends. Nothing if there is no such file.
std::optional<std::string> read_trimmed(const std::filesystem::path& file);
// The same, but it refuses white space within. Versions up to 0.3.0 took the first word, so taking all of them would
// quietly give such a file another meaning.
std::optional<std::string> read_secret(const std::filesystem::path& file);
// Durable on return, and atomic. Makes missing folders.
void write_secret(const std::filesystem::path& file, std::string_view line);
// If there is no such file, first makes it from 32 random bytes in hexadecimal. Racing processes get the same line.
std::string read_or_make_secret(const std::filesystem::path& file);

}  // namespace mosaic::app
