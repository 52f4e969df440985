#include "vision/extraction.h"

#include "vision/features_format.h"

namespace mosaic::vision {

std::string serialize_extraction(const Extraction& extraction) {
  if (const auto* refusal = std::get_if<Refusal>(&extraction)) {
    return static_cast<char>(refusal->kind) + refusal->message;
  }
  return '\0' + serialize_features(std::get<Features>(extraction));
}

Extraction parse_extraction(std::string_view bytes) {
  if (bytes.empty() || static_cast<uint8_t>(bytes[0]) > static_cast<uint8_t>(Refusal::Kind::busy)) {
    return Refusal{Refusal::Kind::unreadable, "the extractor gave an answer that this program does not know"};
  }
  if (bytes[0] != 0) {
    return Refusal{static_cast<Refusal::Kind>(bytes[0]), std::string(bytes.substr(1))};
  }
  auto parsed = parse_features(bytes.substr(1));
  if (const auto* malformed = std::get_if<MalformedFeatures>(&parsed)) {
    return Refusal{Refusal::Kind::unreadable, "the extractor's answer is malformed: " + malformed->reason};
  }
  return std::get<Features>(std::move(parsed));
}

}  // namespace mosaic::vision
