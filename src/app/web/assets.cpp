#include "app/web/assets.h"

#include <array>

namespace mosaic::app {
namespace {

struct File {
  std::string_view path;
  Asset asset;
};

constexpr std::array kFiles = std::to_array<File>({
// Written by cmake/targets/web_page.cmake.
#include "web_files.inc"
});

}  // namespace

std::optional<Asset> find_asset(std::string_view path) {
  for (const File& file : kFiles) {
    if (file.path == (path == "/" ? "/web/index.html" : path)) {
      return file.asset;
    }
  }
  return std::nullopt;
}

}  // namespace mosaic::app
