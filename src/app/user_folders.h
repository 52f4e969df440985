// Mosaic's folders in the user's home, by the XDG rules. Both throw std::runtime_error if the user has no home.
#pragma once

#include <filesystem>

namespace mosaic::app {

// $XDG_CONFIG_HOME/mosaic or ~/.config/mosaic.
std::filesystem::path user_config_folder();
// $XDG_CACHE_HOME/mosaic or ~/.cache/mosaic.
std::filesystem::path user_cache_folder();

}  // namespace mosaic::app
