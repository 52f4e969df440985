// How a record and a catalogue are cut into DHT entries. docs/formats/records.md has the table.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "dht/entry.h"
#include "search/records/record.h"

namespace mosaic::search::layout {

// The first byte of an entry's name. A change to a kind's value takes a new letter.
inline constexpr char kFilingKind = 'a';
inline constexpr char kBodyKind = 'b';
inline constexpr char kCatalogueKind = 'c';
inline constexpr char kDoneKind = 'd';
inline constexpr char kSeniorityKind = 'e';
inline constexpr char kFenceKind = 'f';
// Says that the tombstones which a listing carries have all hit.
inline constexpr char kHitKind = 'h';
inline constexpr char kIntentKind = 'i';
// Never stored. See app/http/repeats.h.
inline constexpr char kTryKind = 'j';
inline constexpr char kListingKind = 'l';
// No part of a record. See search/notes.
inline constexpr char kNoteKind = 'n';
inline constexpr char kClaimKind = 'o';
// Never stored. It asks whether a listing would have room, and amends the one that is live.
inline constexpr char kProbeKind = 'q';
// No part of a record. It marks a step of the repair after a forced recovery as taken.
inline constexpr char kRepairKind = 'r';
inline constexpr char kSummaryKind = 's';
// One for the whole image, as 0.4.0 and earlier stored it. It is only read and deleted.
inline constexpr char kSharedThumbnailKind = 't';
inline constexpr char kThumbnailKind = 'v';
// No part of a record. It is written to learn whether a range takes writes.
inline constexpr char kTrialKind = 'w';
inline constexpr char kSealKind = 'x';

// The first 8 bytes of a BLAKE2b hash. Entry names stay in memory at every holder, so they are kept short.
enum class Tag : uint64_t {};
Tag tag_of(std::string_view bytes);

// Which of an image's listings.
struct Slot {
  Tag publisher{};
  Tag name{};

  static Slot of(const PublisherId& publisher, std::string_view name);
  bool operator==(const Slot&) const = default;
};

// Every name in a record starts with the kind and the id's tail, so images that share a key never share an entry.
std::string part_name(char kind, ImageId id);
std::string slot_name(char kind, ImageId id, Slot slot);
// It sorts just before the listings that it covers.
std::string tombstone_name(ImageId id, Tag publisher);
// Of the empty entry whose version says since when the publisher lists the image, once its listings no longer do.
std::string seniority_name(ImageId id, Tag publisher);

struct ParsedName {
  ImageId id;
  std::optional<Tag> publisher;
  std::optional<Tag> name;
};
// Reads any of those.
std::optional<ParsedName> parse_name(const dht::Entry& entry);

// Bars a slot's listings below its version that have yet to arrive. `read` is the version of the live listing that its
// writer knows, or none.
struct Seal {
  ImageId id;
  Slot slot;
  dht::Version read{};

  // It begins with the `slot_name`.
  std::string name() const;
  static Seal parse(const dht::Entry& entry);
};

// What a search needs to know of an image without its body.
struct Summary {
  uint32_t width = 0;
  uint32_t height = 0;
  uint16_t descriptor_count = 0;
  // Zero, or `descriptor_count`.
  uint16_t keypoint_count = 0;

  // REQUIRES: the record was read with its body.
  static Summary of(const Record& record);
  static std::optional<Summary> parse(std::string_view bytes);
};

// What publishes of one image may differ in, and all its listings share: a posting has room for one keypoint.
struct Geometry {
  Summary summary;
  std::vector<vision::Keypoint> keypoints;
  std::vector<vision::Inset> insets;

  Tag tag() const;
  // Higher with keypoints than with a size alone, and zero with neither.
  uint32_t detail() const { return (keypoints.empty() ? 0 : 2) + (summary.width == 0 ? 0 : 1); }
};

// Its codes are packed, unless it would still be as long as they are in full. So its length tells which they are.
std::string encode_body(const Body& body);
// For archives, which every release can read.
std::string encode_body_in_full(const Body& body);
// Nothing unless the bytes hold as many codes as the summary gives. A torn write can pair the summary of one publish
// with the body of another. Their codes are the same, but keypoints and insets are given only if both have keypoints.
std::optional<Body> parse_body(std::string_view bytes, const Summary& summary);

std::string encode_label(const Label& label);
std::optional<Label> parse_label(std::string_view bytes);

inline constexpr size_t kCatalogueShards = 256;
dht::Key catalogue_key(Tag publisher, size_t shard);
// All listings of one name share a shard and a prefix. Unnamed ones, which may be most, are spread by id.
size_t catalogue_shard(Tag name);
// `kind` is that of catalogue entries, of intents or of claims.
std::string catalogue_prefix(char kind, Tag name);
// Of one listing's catalogue entry or intent.
dht::Key catalogue_key(ImageId id, Slot slot);
std::string catalogue_name(char kind, ImageId id, Slot slot);
// Says that a listing of this version may exist. It is open until its catalogue entry is a removal that covers it.
void add_intent(dht::Batch& batch, ImageId id, Slot slot, dht::Version version);
// The latest claim to a name decides between replacements that race.
void add_claim(dht::Batch& batch, Slot slot, dht::Version version);
std::string catalogue_name_of_intent(std::string_view intent_name);
// Of a catalogue entry or an intent.
std::optional<ImageId> catalogue_image(std::string_view entry_name);

}  // namespace mosaic::search::layout
