// A record as one holder's store has it. This is the only place that decides whether a listing is live.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "dht/era.h"
#include "search/records/layout.h"
#include "storage/disk_store.h"

namespace mosaic::search {

struct StoredListing {
  layout::Slot slot;
  // While it is live, its own. Otherwise that of the tombstone or fence that ended it.
  dht::Version version{};
  // Its own, or that of the highest tombstone that covers it. The fence has none. Clients know a listing by it, so
  // one that shows borrowed parts has a digest of those for a version.
  Rank rank;
  // The signed listing, or the tombstone that ended it, as it may be stored at `version`. Empty if the fence did.
  std::string statement;
  // That tombstone covers all of the publisher's names.
  bool ended_with_all = false;
  // The slot has a tombstone of its own, which `counts_as_replaced`.
  bool replaced = false;
  // As the tombstone that ended it says.
  Beneath beneath;
  bool live = false;
  // A listing that is not live may still have its text on the disk.
  bool has_text = false;
  std::string publisher;
  std::string encoded_label;
  // Nothing if it was stored by 0.4.0 or earlier.
  std::optional<layout::Tag> thumbnail;
  // The packed tombstones of the listings that it replaces.
  std::string replaces;
  // What a merge has kept of them.
  std::vector<uint64_t> replaced_keys;
  // The texts that it only took over from those.
  Label::Texts inherited;
  bool inherited_withdrawal = false;
  // The version at which it was first published, before any amendment.
  dht::Version origin{};
  // The rest is as in NewListing.
  Rank published;
  Stamp withdrawal_stamp = Stamp::none;
  PartStamps part_stamps{};
  bool unless_removed = false;
  bool keeps_nothing = false;
  std::optional<dht::Key> spared_from;
  Turn turn;
  dht::Version emptied_at = dht::Version::none;
  Edits edits;
  Stamp date = Stamp::none;

  // Of the entry that has its `statement`.
  std::string entry_name(ImageId id) const;
  void add_to_catalogue(dht::Batch& batch, ImageId id) const;
};

// What a listing takes of its publisher's room, and of an answer's.
inline size_t room_for(std::string_view encoded_label) { return encoded_label.size() + sizeof(PublisherId) + 16; }

struct StoredBody {
  dht::Version version{};
  Body body;

  // If it is from before its range's era, the words may have the tombstones of a clean-up that the record has lost.
  dht::Version version_of_postings(dht::Era era) const { return std::max(version, dht::dawn_of(era)); }
};

struct FoundThumbnail {
  // Empty if there is none.
  std::string bytes;
  // Of its listing.
  std::string publisher;
  dht::Version origin = dht::Version::final;
};

// Damaged entries look missing, so make sure afterwards that this peer still serves the key.
struct StoredRecord {
  ImageId id;
  std::vector<StoredListing> listings;
  // Nothing if the image was never published, or has been cleaned up.
  std::optional<layout::Summary> summary;
  // Of the publish that wrote the summary and the body, or of the clean-up that deleted them.
  dht::Version body_version = dht::Version::none;
  // Listings below it are dead, and new ones are refused.
  dht::Version fence = dht::Version::none;
  // Of the newest tombstone that covers all of a publisher's listings.
  dht::Version removed_at = dht::Version::none;

  // Some publishers' listings were not read.
  bool is_sample = false;

  // Nothing bounds the number of an image's publishers, and so the cost of this.
  static StoredRecord read(storage::DiskStore& store, ImageId id);
  // The same, unless the image is crowded. It then has all listings of these publishers, and one live listing each of
  // as many others as an answer holds, by seniority.
  static StoredRecord read_for(storage::DiskStore& store, ImageId id, const std::set<layout::Tag>& publishers);
  // What a listing that arrives in this slot is judged by. As `read_for` its publisher, but it may lack the other
  // listings that a removal of all has ended, since nothing bounds those.
  static StoredRecord read_beside(storage::DiskStore& store, ImageId id, layout::Slot slot);
  // The same, for the publishers that may have unsettled listings.
  static StoredRecord read_unsettled(storage::DiskStore& store, ImageId id);
  // Those after the slot with these bytes, up to the first live one that no longer fits.
  static StoredRecord read_page(storage::DiskStore& store, ImageId id, std::string_view after,
                                size_t most_bytes = kMaxListingBytesPerAnswer);
  // The same, with only one live listing of each later publisher.
  static StoredRecord read_page_of_publishers(storage::DiskStore& store, ImageId id, std::string_view after);
  bool has_live_listing() const;
  bool is_done(storage::DiskStore& store, const StoredListing& listing) const;
  // It is the live listing of a replacement whose tombstones may not have been sent.
  bool owes_tombstones(storage::DiskStore& store, const StoredListing& listing) const;
  // REQUIRES: it is live.
  OwnListing as_own(storage::DiskStore& store, const StoredListing& listing) const;
  // Those whose postings or catalogue entry may not reflect them yet.
  std::vector<StoredListing> unsettled_listings(storage::DiskStore& store) const;
  // As its own publish sent it, even if the summary is another's. Nothing unless both are there, and above the fence.
  std::optional<StoredBody> read_body(storage::DiskStore& store) const;
  // From the body of any publish, since all have the same codes. Empty if there is no body or no summary.
  Body read_any_body(storage::DiskStore& store) const;
  // With the keypoints that it has, whatever the summary says of them.
  std::optional<Body> parse_own_body(std::string_view bytes) const;
  // The one that this live listing's publisher sent. Empty if there is none.
  std::string read_thumbnail(storage::DiskStore& store, const StoredListing& listing) const;
  // That of the oldest wanted listing which has one, also among those that a sample leaves out.
  FoundThumbnail find_thumbnail(storage::DiskStore& store, const std::function<bool(layout::Slot)>& is_wanted) const;
  // Only if the shared thumbnail is known to come from this listing's publisher.
  bool shows_shared_thumbnail(storage::DiskStore& store, const StoredListing& listing) const;
  // It is stored, and no listing shows it.
  bool has_unused_shared_thumbnail(storage::DiskStore& store) const;
};

// Of the tombstone that covers all of the publisher's listings, if there is one.
std::optional<Rank> rank_of_removal(storage::DiskStore& store, ImageId id, layout::Tag publisher);

// Whether a listing that was read as live has been neither ended nor overwritten since. It never touches the disk.
bool is_still_live(storage::DiskStore& store, ImageId id, const StoredListing& listing);

// Where the image's postings lie, if it has any. An image that was stored without a filing, as by 0.4.0 and earlier,
// has moved none. Nothing if it was never published, or has been cleaned up: only then may a publish choose one.
std::optional<index::Filing> read_filing(storage::DiskStore& store, ImageId id);

// The version below which all postings with this key are dead. None unless the key has one image, and that has been
// cleaned up. It never touches the disk.
dht::Version cleaned_at(storage::DiskStore& store, dht::Key key);

// Nearly always one, or none. Images that have been cleaned up count.
std::vector<ImageId> images_under(storage::DiskStore& store, dht::Key key);

// The other images with this one's key that may have postings. Nearly always none.
std::vector<StoredRecord> others_under_key(storage::DiskStore& store, ImageId id);

// True only if nothing is left to finish or clean up, and nearly always then. It looks at names and versions alone,
// so it never touches the disk.
// It relies on listings being marked done only after the clean-up that their end called for.
bool is_settled(storage::DiskStore& store, ImageId id);

}  // namespace mosaic::search
