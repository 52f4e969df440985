#include "vision/extraction.h"

#include "runtime/bytes.h"
#include "vision/features_format.h"

namespace mosaic::vision {
namespace {

constexpr uint8_t kIsAnimation = 1;
constexpr uint8_t kIsRevised = 2;

}  // namespace

std::string serialize_extraction(const Extraction& extraction) {
  if (const auto* refusal = std::get_if<Refusal>(&extraction)) {
    return static_cast<char>(refusal->kind) + refusal->message;
  }
  const auto& features = std::get<Features>(extraction);
  std::string answer(1, '\0');
  append(answer, features.paging.page);
  append(answer, features.paging.pages);
  append(answer, static_cast<uint8_t>((features.paging.is_animation ? kIsAnimation : 0) |
                                      (features.paging.is_revised ? kIsRevised : 0)));
  return answer + serialize_features(features);
}

Extraction parse_extraction(std::string_view bytes) {
  if (bytes.empty() || static_cast<uint8_t>(bytes[0]) > static_cast<uint8_t>(Refusal::Kind::busy)) {
    return Refusal{Refusal::Kind::unreadable, "the extractor gave an answer that this program does not know"};
  }
  if (bytes[0] != 0) {
    return Refusal{static_cast<Refusal::Kind>(bytes[0]), std::string(bytes.substr(1))};
  }
  ByteReader reader(bytes.substr(1));
  Paging paging{.page = reader.read<uint32_t>(), .pages = reader.read<uint32_t>()};
  const auto flags = reader.read<uint8_t>();
  paging.is_animation = (flags & kIsAnimation) != 0;
  paging.is_revised = (flags & kIsRevised) != 0;
  auto parsed = parse_features(reader.rest());
  if (const auto* malformed = std::get_if<MalformedFeatures>(&parsed)) {
    return Refusal{Refusal::Kind::unreadable, "the extractor's answer is malformed: " + malformed->reason};
  }
  std::get<Features>(parsed).paging = paging;
  return std::get<Features>(std::move(parsed));
}

}  // namespace mosaic::vision
