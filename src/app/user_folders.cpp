#include "app/user_folders.h"

#include <pwd.h>
#include <unistd.h>

#include <cstdlib>
#include <stdexcept>

namespace mosaic::app {
namespace {

namespace fs = std::filesystem;

fs::path user_folder(const char* variable, const char* within_home) {
  if (const auto chosen = environment_value(variable)) {
    return fs::path(*chosen) / "mosaic";
  }
  if (const auto home = environment_value("HOME")) {
    return fs::path(*home) / within_home / "mosaic";
  }
  if (const passwd* user = getpwuid(getuid())) {
    return fs::path(user->pw_dir) / within_home / "mosaic";
  }
  throw std::runtime_error(std::string("this user has no home folder; set HOME or ") + variable);
}

}  // namespace

std::optional<std::string> environment_value(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr && *value != '\0' ? std::optional<std::string>(value) : std::nullopt;
}

fs::path user_config_folder() { return user_folder("XDG_CONFIG_HOME", ".config"); }

fs::path user_cache_folder() { return user_folder("XDG_CACHE_HOME", ".cache"); }

fs::path user_data_folder() { return user_folder("XDG_DATA_HOME", ".local/share"); }

fs::path user_state_folder() { return user_folder("XDG_STATE_HOME", ".local/state"); }

}  // namespace mosaic::app
