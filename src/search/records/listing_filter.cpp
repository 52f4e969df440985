#include "search/records/listing_filter.h"

#include <utf8proc.h>

#include <array>

#include "search/records/records.pb.h"

namespace mosaic::search {
namespace {

bool has_words(const Label& label, std::string_view words) {
  const std::string text = folded(label.title) + ' ' + folded(label.name);
  while (!words.empty()) {
    const std::string_view word = words.substr(0, words.find(' '));
    if (text.find(word) == std::string::npos) {
      return false;
    }
    words.remove_prefix(std::min(word.size() + 1, words.size()));
  }
  return true;
}

// Those that Latin, Greek and Cyrillic letters take. The marks of other scripts spell other words.
bool is_accent(utf8proc_int32_t character) { return character >= 0x300 && character < 0x370; }

}  // namespace

bool ListingFilter::passes(const Listing& listing) const {
  return (publishers.empty() || publishers.contains(listing.publisher)) && listing.publisher != excluded_publisher &&
         listing.date >= since && (rights.empty() || folded(listing.label.rights).find(rights) != std::string::npos) &&
         (words.empty() || has_words(listing.label, words));
}

wire::ListingFilter ListingFilter::encode() const {
  wire::ListingFilter encoded;
  for (const PublisherId& publisher : publishers) {
    encoded.add_publishers(std::string(bytes_of(publisher)));
  }
  if (excluded_publisher) {
    encoded.set_excluded_publisher(std::string(bytes_of(*excluded_publisher)));
  }
  encoded.set_words(words);
  encoded.set_rights(rights);
  encoded.set_since(static_cast<uint64_t>(since));
  return encoded;
}

ListingFilter ListingFilter::parse(const wire::ListingFilter& encoded) {
  // A shorter text passes more, and the asker has the last word.
  ListingFilter filter{.words = encoded.words().substr(0, kMaxTextBytes),
                       .rights = encoded.rights().substr(0, kMaxTextBytes),
                       .since = Stamp{encoded.since()}};
  for (const std::string& publisher : encoded.publishers()) {
    filter.publishers.insert(ByteReader(publisher).read<PublisherId>());
  }
  if (!encoded.excluded_publisher().empty()) {
    filter.excluded_publisher = ByteReader(encoded.excluded_publisher()).read<PublisherId>();
  }
  return filter;
}

std::string folded(std::string_view text) {
  constexpr auto kFolding = static_cast<utf8proc_option_t>(  // NOLINT(clang-analyzer-optin.core.EnumCastOutOfRange)
      UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_IGNORE | UTF8PROC_LUMP);
  const auto* bytes = reinterpret_cast<const utf8proc_uint8_t*>(text.data());
  std::vector<utf8proc_int32_t> characters(
      std::max<utf8proc_ssize_t>(utf8proc_decompose(bytes, std::ssize(text), nullptr, 0, kFolding), 0));
  utf8proc_decompose(bytes, std::ssize(text), characters.data(), std::ssize(characters), kFolding);
  std::erase_if(characters, is_accent);
  // Composed again, so that a syllable is not found in a longer one.
  characters.resize(utf8proc_normalize_utf32(characters.data(), std::ssize(characters), UTF8PROC_COMPOSE));
  std::string result;
  bool follows_space = false;
  for (const utf8proc_int32_t character : characters) {
    if (character > ' ') {
      std::array<utf8proc_uint8_t, 4> encoded{};
      result.append(follows_space && !result.empty() ? " " : "");
      result.append(encoded.begin(), encoded.begin() + utf8proc_encode_char(character, encoded.data()));
    }
    follows_space = character <= ' ';
  }
  return result;
}

}  // namespace mosaic::search
