#pragma once

#include "extractor/formats/heif_items.h"

namespace mosaic::extractor {

// Looks for the signs of damage that libheif passes over. An item that is shown is decoded for that. What a decoder
// does not support is no damage.
bool is_damaged(const CodedItem& item);

}  // namespace mosaic::extractor
