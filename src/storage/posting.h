// A posting says that one descriptor of an image lies in a word. It is a dht::Entry under the word's key.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

#include "dht/entry.h"
#include "vision/code.h"
#include "vision/features.h"

namespace mosaic::storage {

// The first byte of an entry's name says its kind. The store knows these two, and treats all others alike.
inline constexpr char kPostingKind = 'p';
// The whole name of the entry that holds a word's ending. At Version::final it ends the key's posting list.
inline constexpr std::string_view kEndingName = "w";

// Which descriptor of which image. Ids sort as their names do.
struct PostingId {
  dht::Key image{};
  uint16_t ordinal = 0;

  // Compares as the id does, without a branch.
  __uint128_t packed() const { return (__uint128_t{static_cast<uint64_t>(image)} << 64) | ordinal; }
  auto operator<=>(const PostingId&) const = default;
};

// 'p', then the image's key and the ordinal, both big-endian.
class PostingName {
 public:
  static constexpr size_t kBytes = 11;

  explicit PostingName(PostingId id) : bytes_{kPostingKind} {
    const uint64_t image = __builtin_bswap64(static_cast<uint64_t>(id.image));
    const uint16_t ordinal = __builtin_bswap16(id.ordinal);
    std::memcpy(&bytes_[1], &image, sizeof image);
    std::memcpy(&bytes_[1 + sizeof image], &ordinal, sizeof ordinal);
  }
  static std::optional<PostingId> parse(std::string_view name);
  std::string_view view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::array<char, kBytes> bytes_;
};

// The value of a live posting. A tombstone's value is empty. A shorter one than this has its code packed.
struct PostingValue {
  vision::Code code{};
  vision::Keypoint keypoint;

  bool operator==(const PostingValue&) const = default;
};
static_assert(Packed<PostingValue> && sizeof(PostingValue) == 70);

struct Posting {
  PostingId id;
  // Of the publish that wrote it, or of the clean-up that deleted it.
  dht::Version version{};
  // Nothing for a tombstone.
  std::optional<PostingValue> value;

  // Nothing unless the entry is a well-formed posting or tombstone.
  static std::optional<Posting> parse(const dht::Entry& entry);
  // Packs the code, if that is shorter.
  void add_to(dht::Batch& batch, dht::Key word) const;
  bool operator==(const Posting&) const = default;
};

// As a store keeps them, since searches read rows by the thousand. Nothing if no posting has a packed code.
std::optional<dht::Batch> with_codes_in_full(const dht::Batch& batch);

// A live posting near a query's code.
struct Hit {
  // On the wire.
  static constexpr size_t kBytes = 26;

  dht::Key image{};
  dht::Version version{};
  uint16_t ordinal = 0;
  // Squared, between the two codes.
  uint16_t distance = 0;
  vision::Keypoint keypoint;

  static Hit read(ByteReader& reader);
  void append_to(std::string& out) const;
  bool operator==(const Hit&) const = default;
};

}  // namespace mosaic::storage
