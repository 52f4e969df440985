// What the network knows of one image.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "dht/entry.h"
#include "index/postings/filing.h"
#include "search/image_id.h"
#include "search/publisher_key.h"
#include "search/records/rank.h"
#include "vision/code.h"

namespace mosaic::search {

namespace layout {
enum class Tag : uint64_t;
}  // namespace layout

inline constexpr size_t kMaxListingNameBytes = 1024;
inline constexpr size_t kMaxTitleBytes = 2048;
inline constexpr size_t kMaxUrlBytes = 2048;
inline constexpr size_t kMaxRightsBytes = 1024;
// Over one publisher's live listings of one image. Keys cost nothing, so anyone could use up a limit that all share.
inline constexpr size_t kMaxListingBytesPerPublisher = size_t{96} * 1024;
// So that a record always fits one message. An image whose live listings pass it is crowded.
inline constexpr size_t kMaxListingBytesPerAnswer = kMaxListingBytesPerPublisher;
// A holder reads no more than this to count a crowded image's listings.
inline constexpr size_t kMaxCountedListingBytes = size_t{4} << 20;
inline constexpr size_t kMaxOwnEndings = 1024;

// What a publisher says about an image. Any part may be empty.
struct Label {
  std::string name;
  std::string title;
  std::string url;
  std::string rights;
  // A thumbnail that a publish brings is dropped.
  bool thumbnail_withdrawn = false;

  static constexpr std::array kTexts = {&Label::title, &Label::url, &Label::rights};
  // By their places in `kTexts`.
  using Texts = std::bitset<kTexts.size()>;

  // Takes over a withdrawal, and the texts that it lacks.
  void fill_from(const Label& other) {
    thumbnail_withdrawn |= other.thumbnail_withdrawn;
    for (const auto text : kTexts) {
      if ((this->*text).empty()) {
        this->*text = other.*text;
      }
    }
  }
  void copy_from(const Label& other, Texts texts) {
    for (size_t i = 0; i < kTexts.size(); ++i) {
      if (texts[i]) {
        this->*kTexts.at(i) = other.*kTexts.at(i);
      }
    }
  }
  Texts empty_texts() const {
    Texts texts;
    for (size_t i = 0; i < kTexts.size(); ++i) {
      texts[i] = (this->*kTexts.at(i)).empty();
    }
    return texts;
  }
  bool operator==(const Label&) const = default;
};

// What a publish or an edit says of the listing of that name. A part that is left out keeps its value.
struct ListingEdit {
  std::string name;
  std::optional<std::string> title;
  std::optional<std::string> url;
  std::optional<std::string> rights;
  std::optional<bool> withdraws_thumbnail = std::nullopt;
  // Fail with `not_found` rather than bring back a listing that was removed or replaced.
  bool unless_removed = false;
  // With that: tombstones up to this rank do not count.
  std::optional<Rank> unless_removed_after = std::nullopt;
  // Fail with `not_found` rather than change a listing's label, or undo an ending, whose rank is none of these.
  std::optional<std::set<Rank>> seen = std::nullopt;

  bool has_missed(Rank rank) const { return seen && !seen->contains(rank); }
  Label::Texts left_out() const { return Label::Texts().set(0, !title).set(1, !url).set(2, !rights); }
  Label applied_to(const Label& before) const {
    return {name, title.value_or(before.title), url.value_or(before.url), rights.value_or(before.rights),
            withdraws_thumbnail.value_or(before.thumbnail_withdrawn)};
  }
};

// A publisher has at most one listing of an image under each name.
struct Listing {
  PublisherId publisher{};
  Label label;
  // Since when its publisher has listed the image. None if it is from before stamps.
  Stamp date = Stamp::none;
};

// The versions of the amendments that last set each part of a label. None for a part that is as it was first published.
struct Edits {
  // By their places in Label::kTexts.
  std::array<dht::Version, Label::kTexts.size()> texts{};
  dht::Version withdrawal = dht::Version::none;

  Label::Texts texts_after(dht::Version version) const {
    Label::Texts later;
    for (size_t i = 0; i < texts.size(); ++i) {
      later[i] = texts.at(i) > version;
    }
    return later;
  }
  bool operator==(const Edits&) const = default;
};

// A listing's parts are its texts, by their places in Label::kTexts, and then its thumbnail.
inline constexpr size_t kThumbnailPart = Label::kTexts.size();
inline constexpr size_t kListingParts = kThumbnailPart + 1;
// Of the write that gave each part, or of the removal that erased it. None if nobody is known to have done either.
using PartStamps = std::array<Stamp, kListingParts>;

// A statement from before stamps has decided them too.
inline PartStamps all_parts_at(Stamp stamp) {
  PartStamps stamps;
  stamps.fill(std::max(stamp, just_after(Stamp::none)));
  return stamps;
}
inline PartStamps latest_of(PartStamps one, const PartStamps& other) {
  std::ranges::transform(one, other, one.begin(), std::ranges::max);
  return one;
}

// What rivals need to know of a replacement that spares no image.
struct Turn {
  // Of its claim to the name. None for any other write.
  dht::Version claim = dht::Version::none;
  Label::Texts left_out;
  // What its request had, as against what it kept of the stored image. The detail is that of a layout::Geometry.
  bool brought_thumbnail = false;
  uint32_t brought_detail = 0;
};

// A live listing, with what only its own publisher needs to know.
struct OwnListing {
  Label label;
  dht::Version version = dht::Version::none;
  Rank rank;
  // The postings and the catalogue reflect this version.
  bool done = false;
  bool has_thumbnail = false;

  // A read gives the rest only for the name that was asked for.
  // The tombstones of the listings that it replaces. A read gives only their names and versions.
  dht::Batch replaces;
  // Their replacement succeeded, so a listing that is later than one of them was published anew.
  bool replaces_have_hit = false;
  // What a merge has kept of them.
  std::vector<uint64_t> replaced_keys;
  // The texts that it only took over from those.
  Label::Texts inherited;
  // Likewise whether the thumbnail is withdrawn.
  bool inherited_withdrawal = false;
  // The version at which it was first published, before any amendment.
  dht::Version origin = dht::Version::none;
  // As in NewListing.
  Rank published;
  Stamp withdrawal_stamp = Stamp::none;
  PartStamps part_stamps{};
  Turn turn;
  dht::Version emptied_at = dht::Version::none;
  Edits edits;
  Stamp date = Stamp::none;
};

// What a tombstone's writer has found in its place.
struct Beneath {
  // Of any listing that it ends, or that a tombstone which it overwrites had ended.
  bool thumbnail_withdrawn = false;
  // Set if it ends only an intent: the rank of the listing's last true ending, or the lowest if it has had none.
  std::optional<Rank> last_ending;
};

// A name under which the publisher has had a listing or a removal, and has no live listing.
struct OwnEnding {
  layout::Tag name{};
  // Of the highest tombstone that covers it.
  Rank rank;
  // Its own tombstone is that of a replacement, or of `Publisher::supersede`.
  bool replaced = false;
  // The catalogue reflects it.
  bool done = false;
  Beneath beneath;
  // With `replaced`.
  bool without_successor = false;
};

// One publisher's part in a record.
struct OwnState {
  std::vector<OwnListing> listings;
  // A merge can leave it with more than an answer holds. Pass `next` as `own_after` for the others.
  size_t unshown_listings = 0;
  std::string next;
  // It has once removed all its listings of the image together.
  bool removed = false;
  // Under some name it has had a listing or a removal, and has no live listing.
  bool any_name_removed = false;
  // The same, for the name that was asked for.
  bool name_removed = false;
  // At most kMaxOwnEndings, besides that of the name that was asked for.
  std::vector<OwnEnding> ended;
  // With `removed`: the rank of that tombstone.
  std::optional<Rank> removed_at;
  // Under these, the catalogue may have a listing that the record has lost. None if a name was asked for.
  std::vector<layout::Tag> lost_names;

  Stamp latest_stamp() const {
    Rank latest = removed_at.value_or(Rank());
    for (const OwnListing& listing : listings) {
      latest = std::max(latest, listing.rank);
    }
    for (const OwnEnding& ending : ended) {
      latest = std::max(latest, ending.rank);
    }
    return latest.stamp;
  }
  const OwnListing* find(const std::string& name) const {
    const auto found = std::ranges::find(listings, name, [](const OwnListing& any) { return any.label.name; });
    return found == listings.end() ? nullptr : &*found;
  }
};

// Index i is the descriptor with ordinal i in the postings.
struct Body {
  std::vector<vision::Code> codes;
  // One for each code, or none.
  std::vector<vision::Keypoint> keypoints;
  // As in vision::Features.
  std::vector<vision::Inset> insets;
};

// Unless `live`, only `cleaned_at`, `lacks_the_sample` and `own` mean anything.
struct Record {
  ImageId id;
  // Of a crowded image: one of each publisher that fits, beginning with the earliest publishers.
  std::vector<Listing> listings;
  bool has_more_listings = false;
  // With that, if a page was asked for: pass it as `after` for the next.
  std::string next;
  // Some publisher has none of its listings here, or they are too many to be filtered.
  bool has_more_publishers = false;
  uint32_t descriptor_count = 0;
  // In pixels. Zero if unknown.
  uint32_t width = 0;
  uint32_t height = 0;
  bool has_keypoints = false;
  // Set once a removed image has been cleaned up: any posting of it that turns up may be deleted at this version.
  dht::Version cleaned_at = dht::Version::none;
  // The query had a sample of codes, and the image has too few of them. Its body is then left out.
  bool lacks_the_sample = false;

  // Empty unless asked for.
  Body body;
  index::Filing filing;
  std::string thumbnail;
  // Nothing if its holder does not say.
  std::optional<PublisherId> thumbnail_publisher;
  OwnState own;
  // With `own`: the live listings of all publishers, up to kMaxCountedListingBytes.
  size_t counted_listings = 0;
  bool has_uncounted_listings = false;

  bool live() const { return !listings.empty(); }
};

}  // namespace mosaic::search
