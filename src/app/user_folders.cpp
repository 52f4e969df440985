#include "app/user_folders.h"

#include <pwd.h>
#include <unistd.h>

#include <cstdlib>
#include <stdexcept>

namespace mosaic::app {
namespace {

namespace fs = std::filesystem;

// An empty variable counts as unset.
fs::path user_folder(const char* variable, const char* within_home) {
  if (const char* chosen = std::getenv(variable); chosen != nullptr && *chosen != '\0') {
    return fs::path(chosen) / "mosaic";
  }
  if (const char* home = std::getenv("HOME"); home != nullptr && *home != '\0') {
    return fs::path(home) / within_home / "mosaic";
  }
  if (const passwd* user = getpwuid(getuid())) {
    return fs::path(user->pw_dir) / within_home / "mosaic";
  }
  throw std::runtime_error(std::string("this user has no home folder; set HOME or ") + variable);
}

}  // namespace

fs::path user_config_folder() { return user_folder("XDG_CONFIG_HOME", ".config"); }

fs::path user_cache_folder() { return user_folder("XDG_CACHE_HOME", ".cache"); }

}  // namespace mosaic::app
