#include "index/postings/filing.h"

#include "runtime/bytes.h"

namespace mosaic::index {
namespace {

constexpr uint8_t kFormat = 1;

}  // namespace

std::optional<Filing> Filing::parse(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto format = reader.read<uint8_t>();
  Filing filing;
  while (reader.ok() && !reader.done()) {
    const auto ordinal = reader.read<uint16_t>();
    filing.move(ordinal, reader.read<Word>());
  }
  return format == kFormat && reader.ok() ? std::optional(std::move(filing)) : std::nullopt;
}

std::string Filing::bytes() const {
  std::string out;
  append(out, kFormat);
  for (const auto& [ordinal, word] : moved_) {
    append(out, ordinal);
    append(out, word);
  }
  return out;
}

Word Filing::word_of(uint16_t ordinal) const {
  const auto found = moved_.find(ordinal);
  return found == moved_.end() ? kFirstWord : found->second;
}

}  // namespace mosaic::index
