#pragma once

#include "vision/extraction.h"

namespace mosaic::extractor {

// Raise this whenever the features of some file change, since its image id changes with them.
inline constexpr int kExtractorVersion = 1;

// Call once, before `extract`.
void start();

// The features of the picture in the open file. They are the same on every x86-64 processor.
vision::Extraction extract(int file);

}  // namespace mosaic::extractor
