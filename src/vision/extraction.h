// What the extractor makes of a picture file, and how it is asked (docs/formats/features.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <variant>

#include "vision/features.h"

namespace mosaic::vision {

inline constexpr size_t kMaxPictureBytes = size_t{256} << 20;

struct Refusal {
  enum class Kind : uint8_t {
    kUnreadable = 1,  // A known format, but damaged or cut off: `bad_request`.
    kTooLarge,        // Past the limit on bytes, pixels, memory or time: `too_large`.
    kUnsupported,     // Not one of the formats, or no extractor is installed: `unsupported_type`.
    kNoFeatures,      // Blank or nearly so: `no_features`.
    kBusy,            // The same picture may succeed later: `busy`.
  };

  Kind kind;
  // What is wrong and what to do, for the user.
  std::string message;
};

using Extraction = std::variant<Features, Refusal>;

}  // namespace mosaic::vision
