// What the extractor makes of a picture file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <variant>

#include "vision/features.h"

namespace mosaic::vision {

// The largest picture that is held in memory, as an upload is. Files on disk may be larger.
inline constexpr size_t kMaxPictureBytes = size_t{256} << 20;

struct Refusal {
  enum class Kind : uint8_t {
    unreadable = 1,  // A known format, but damaged or cut off: `bad_request`.
    too_large,       // Past the limit on bytes, pixels, memory or time: `too_large`.
    unsupported,     // Not one of the formats, or no extractor is installed: `unsupported_type`.
    no_features,     // Blank or nearly so: `no_features`.
    busy,            // The same picture may succeed later: `busy`.
  };

  Kind kind;
  // What is wrong and what to do, for the user.
  std::string message;
};

using Extraction = std::variant<Features, Refusal>;

// The extractor's answer to the program that started it: a Refusal::Kind and its message, or zero and features.
std::string serialize_extraction(const Extraction& extraction);
// Accepts any bytes, since a hostile picture may have taken over the extractor.
Extraction parse_extraction(std::string_view bytes);

}  // namespace mosaic::vision
