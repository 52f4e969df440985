#include "app/client/remote/libcurl.h"

#include <dlfcn.h>
#include <fmt/core.h>

#include <stdexcept>

namespace mosaic::app::client {
namespace {

void* loaded(void* result) {
  if (result == nullptr) {
    throw std::runtime_error(fmt::format("fetching a URL needs the package libcurl4: {}", dlerror()));
  }
  return result;
}

}  // namespace

void* libcurl_function(const char* name) {
  static void* const kLibrary = loaded(dlopen("libcurl.so.4", RTLD_NOW));
  return loaded(dlsym(kLibrary, name));
}

}  // namespace mosaic::app::client
