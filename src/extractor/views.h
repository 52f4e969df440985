// A picture as a query: its own features, and the views that may find what those cannot.
#pragma once

#include <optional>

#include "extractor/picture_file.h"
#include "vision/extraction.h"

namespace mosaic::extractor {

// `features` are those of `picture`, which is their page of `file`. The result is of the reading's region only, and
// nothing if that is blank. Throws Refused.
std::optional<vision::Features> as_query(const PictureFile& file, const Picture& picture, vision::Features features,
                                         const vision::Reading& reading);

}  // namespace mosaic::extractor
