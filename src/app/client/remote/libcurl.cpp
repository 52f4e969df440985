#include "app/client/remote/libcurl.h"

#include "app/shared_library.h"

namespace mosaic::app::client {

void* libcurl_function(const char* name) {
  // Never unloaded, since its threads may outlive `main`.
  static const auto* const kLibrary = new SharedLibrary("libcurl.so.4", "fetching a URL needs the package libcurl4");
  return kLibrary->function(name);
}

}  // namespace mosaic::app::client
