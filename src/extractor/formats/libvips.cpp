#include "extractor/formats/libvips.h"

#include <fmt/format.h>
#include <gmodule.h>
#include <vips/vector.h>

#include <array>
#include <cstdlib>

#include "runtime/check.h"

namespace mosaic::extractor {
namespace {

constexpr std::array kLoaders = {"VipsForeignLoadJpeg", "VipsForeignLoadPng",   "VipsForeignLoadTiff",
                                 "VipsForeignLoadWebp", "VipsForeignLoadNsgif", "VipsForeignLoadJp2k",
                                 "VipsForeignLoadHeif"};

void allow_only_our_loaders() {
  vips_operation_block_set("VipsForeignLoad", TRUE);
  for (const char* loader : kLoaders) {
    vips_operation_block_set(loader, FALSE);
  }
}

}  // namespace

void start_libvips() {
  // libvips would load every module that it finds under its home, ImageMagick and Poppler too, which takes 20 ms.
  setenv("VIPSHOME", "/dev/null", /*replace=*/1);
  // A confined process can make no temporary file.
  setenv("VIPS_DISC_THRESHOLD", "1000g", /*replace=*/1);
  check(VIPS_INIT("mosaic-extract") == 0, "libvips starts");
  vips_vector_set_enabled(FALSE);
  vips_concurrency_set(1);
  vips_cache_set_max(0);
  allow_only_our_loaders();
  g_log_set_handler("VIPS", G_LOG_LEVEL_WARNING, [](const char*, GLogLevelFlags, const char*, void*) {}, nullptr);
}

void add_heif_loader() {
  const std::string module =
      fmt::format("{}/vips-modules-{}.{}/vips-heif.so", MOSAIC_VIPS_LIBDIR, vips_version(0), vips_version(1));
  g_module_open(module.c_str(), G_MODULE_BIND_LAZY);
  allow_only_our_loaders();
}

vips::VSource source_of(std::string_view file) { return vips::VSource::new_from_memory(file.data(), file.size()); }

vips::VOption* strictly() {
  return vips::VImage::option()->set("access", VIPS_ACCESS_SEQUENTIAL)->set("fail_on", VIPS_FAIL_ON_ERROR);
}

}  // namespace mosaic::extractor
