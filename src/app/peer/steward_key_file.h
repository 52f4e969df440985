// A steward's key. No peer reads it. An empty path stands for the default, and failures throw std::runtime_error.
#pragma once

#include <filesystem>

#include "members/card.h"

namespace mosaic::app {

std::filesystem::path steward_key_file(const std::filesystem::path& given);
std::optional<members::SigningKey> read_steward_key(const std::filesystem::path& given);
members::SigningKey read_or_make_steward_key(const std::filesystem::path& given);

}  // namespace mosaic::app
