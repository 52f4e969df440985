#pragma once

#include "vision/extraction.h"

namespace mosaic::extractor {

// Call once, before `extract`.
void start();

// The features of the picture in the open file. They are the same on every x86-64 processor.
vision::Extraction extract(int file, vision::Reading reading = {});

}  // namespace mosaic::extractor
