// The user's environment, and Mosaic's folders by the XDG rules. Those throw std::runtime_error if there is no home.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace mosaic::app {

// An empty variable counts as unset.
std::optional<std::string> environment_value(const char* variable);

// $XDG_CONFIG_HOME/mosaic or ~/.config/mosaic.
std::filesystem::path user_config_folder();
// $XDG_CACHE_HOME/mosaic or ~/.cache/mosaic.
std::filesystem::path user_cache_folder();
// $XDG_DATA_HOME/mosaic or ~/.local/share/mosaic.
std::filesystem::path user_data_folder();
// $XDG_STATE_HOME/mosaic or ~/.local/state/mosaic.
std::filesystem::path user_state_folder();

}  // namespace mosaic::app
