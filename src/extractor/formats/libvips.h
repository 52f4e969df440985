// libvips, with only the loaders of our formats, and only arithmetic that every processor does alike.
#pragma once

#include <string_view>
#include <vips/vips8>

namespace mosaic::extractor {

// Call once, before the rest.
void start_libvips();

// For HEIC and AVIF. The module stays loaded.
void add_heif_loader();

// The file must outlive the result.
vips::VSource source_of(std::string_view file);

// Options for a loader: it streams, and fails on damage.
vips::VOption* strictly();

}  // namespace mosaic::extractor
