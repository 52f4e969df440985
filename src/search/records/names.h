// A publisher's listings of one name, whatever their images: finding them, ordering replacements, and what a
// replacement takes over and ends.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>

#include "dht/dht.h"
#include "search/records/catalogue.h"
#include "search/records/record_reader.h"
#include "search/records/statement.h"

namespace mosaic::search {

// Signing so many keeps this thread from searches for a few milliseconds, and they fit one message beside a record.
inline constexpr size_t kTombstonesAtOnce = 256;

// What a catalogue says of a listing. It counts in place of a record that a recovery or a restore has left behind it.
struct LostListing {
  dht::Version version = dht::Version::none;
  // Empty if the listing was removed.
  Label label;
  // What a write must outrank, whatever its calendar says. Only `find_lost` gives these two.
  Stamp stamp = Stamp::none;
  PartStamps part_stamps{};
};

// Every listing of a name that is live, or that a publish whose intent is saved may yet bring.
struct Namesakes {
  // The highest version that each image's listing can have.
  std::map<ImageId, dht::Version> versions;
  // No older than any claim that was saved before one of these publishes took its version.
  dht::Version claim = dht::Version::none;
  // The same, as the first page was read.
  dht::Version first_claim = dht::Version::final;
  // The intents or the listings took several pages.
  bool is_paged = false;
  // Empty if the catalogue has only intents.
  std::map<ImageId, LostListing> in_catalogue;
  // The stamps for those tombstones that are known to have been overtaken.
  std::map<dht::Key, Stamp> overtaken_at;
  // What their tombstones are to say, where that is known.
  std::map<dht::Key, Beneath> beneath;

  // A replacement with a later claim can move the listing from an unread page to one that was read.
  bool may_miss_a_move_since(dht::Version earlier_claim) const { return is_paged && claim != earlier_claim; }
};

// What a replacement knows of its own image's listing.
struct Heir {
  ImageId id;
  // The one that the write will amend, and so one that its first holder will check.
  OwnListing stored;
  // Set if that stems from an earlier round of this replacement, which saved it at this version.
  dht::Version saved_at = dht::Version::none;
  // With that: the heir's listing as it was before, and those that the earlier rounds have ended.
  std::map<ImageId, OwnListing> before;
};

// What a replacement takes over.
struct Legacy {
  // From the listings that no other has replaced already. The one with most texts goes first.
  Label label;
  // Of those texts.
  PartStamps part_stamps{};
  // Those of the namesakes that are live, with the versions that were read.
  std::map<ImageId, dht::Version> live;
  // All that it was worked out from, the heir's own too, as they were read.
  std::map<ImageId, OwnListing> sources;
  // Those of the live ones that the replacement has ended since.
  std::set<ImageId> ended;
  // The sources have `Heir::before` in place of the stored listing.
  bool begins_afresh = false;
  // Where two sources differ, so that any rival's turn could have changed which one wins.
  Label::Texts contested;
  // For the tombstones of all the namesakes.
  std::map<dht::Key, Beneath> beneath;
  // The latest that any of them has.
  dht::Version emptied_at = dht::Version::none;
  // Their tombstones must have a later one.
  Stamp latest_stamp = Stamp::none;
  // The latest tombstone that any of them, or the heir's own listing, carries for an image.
  std::map<ImageId, dht::Version> replaced_at;
  // Those of them for which a tombstone may have missed an edit.
  std::set<ImageId> possible_outlivers;
  // If the heir's own listing has taken over from one of them before: its label, with their edits since.
  std::optional<Label> heir_caught_up;
  // If instead one of them has taken over from the heir's, which an edit has kept alive: the texts that still count.
  std::optional<Label::Texts> heir_keeps;
  // With that: the other replacement is still under way, and so counts as later than the edit.
  bool heir_is_replaced = false;

  // Then that listing's texts are out of date.
  bool is_replaced(ImageId id, dht::Version listing) const {
    const auto found = replaced_at.find(id);
    return found != replaced_at.end() && listing < found->second;
  }
};

// The live listing of a replacement that has had its turn.
struct Winner {
  ImageId id;
  OwnListing listing;
};

class Names {
 public:
  Names(Clock& clock, dht::Dht& dht, RecordReader& records, CatalogueReader& catalogues, const PublisherKey& key)
      : clock_(clock), dht_(dht), records_(records), catalogues_(catalogues), key_(key) {}

  // Versions of different records cannot be compared, so a replacement first saves a claim at the name's own key. It
  // then saves its intent, and goes ahead only if `find` shows no later claim. Of two that go ahead, the later
  // claimant has therefore seen the other's intent, and the earlier has not. A claim outranks all that were saved
  // before the call. Nothing if the deadline passed.
  Task<std::optional<dht::Version>> claim(std::string name, Time deadline);
  // The one with the latest claim, if that is later than `claim`. Nothing if it finds none, or cannot read.
  Task<std::optional<Winner>> find_winner(std::string name, dht::Version claim, Time deadline);
  // After a forced recovery, it waits until the catalogue has heard of every listing again.
  Task<Outcome<Namesakes>> find(std::string name, Time deadline);
  // With no version unless the catalogue is ahead of the record, whose live listing is known to be `stored` or later.
  // Nothing if the deadline passed.
  Task<std::optional<LostListing>> find_lost(ImageId id, std::string name, dht::Version stored, Time deadline);
  // Afterwards, no write that `end` would cover can be acknowledged unless the result reflects it. Nothing if the
  // deadline passed.
  // REQUIRES: `heir` is not among the namesakes.
  Task<std::optional<Legacy>> read_legacy(std::string name, Namesakes namesakes, Heir heir, Time deadline);
  // Ends these listings, and spares any that their images have been given since. It stops at the first refusals.
  Task<dht::WriteResult> end(std::string name, Namesakes namesakes, NewTombstone tombstone, dht::WriteOptions options);
  // A deposed first holder may alone have an edit that `end` missed. So where these versions are of an earlier epoch,
  // it puts a tombstone above all such epochs, unless the listing is live again. REQUIRES: `end` has saved theirs.
  enum class Finality : uint8_t { failed, some_are_live, final };
  Task<Finality> outrank_earlier_epochs(std::string name, Namesakes ended, NewTombstone tombstone, Time deadline);
  // For a replacement that is about to give way: no publish may then overlook the tombstone of its intent. False if the
  // image has been listed meanwhile, or the deadline passed.
  Task<bool> count_as_replaced(std::string name, ImageId id, dht::Version claim, Time deadline);
  // Those that `end` would send first: all of them, unless there are hundreds.
  dht::Batch first_tombstones(const std::string& name, const Namesakes& namesakes, const NewTombstone& tombstone) const;

 private:
  struct Last {
    OwnListing listing;
    Beneath beneath;
  };

  Task<Finality> outrank_earlier_epochs_of(std::string name, ImageId id, dht::Version ended, NewTombstone tombstone,
                                           Time deadline);
  Task<Finality> end_unless_live(std::string name, ImageId id, dht::Version version, NewTombstone tombstone,
                                 Time deadline);
  // The image's listing of that name, with no version if none is live. Writes up to `last` that it lacks are refused.
  // Either way, its stamp is the latest that the publisher has in the record.
  Task<std::optional<Last>> read_last(std::string name, ImageId id, dht::Version last, LostListing listed,
                                      Time deadline);

  Clock& clock_;
  dht::Dht& dht_;
  RecordReader& records_;
  CatalogueReader& catalogues_;
  const PublisherKey& key_;
};

// Of the removal or replacement that a publish of that name would undo.
std::optional<Rank> rank_of_ending(const OwnState& own, const std::string& name);

// Whether a tombstone of that name, or of all names, must say that a thumbnail was withdrawn.
bool has_withdrawal(const OwnState& own, const std::optional<std::string>& name);

// For each key that was refused with `stamp_too_high`.
std::map<dht::Key, Stamp> stamps_of_overtakers(const dht::WriteResult& result);

// Saves tombstones of named listings, and then takes those out of their catalogue, unless one was refused.
Task<dht::WriteResult> save_tombstones(dht::Dht* dht, dht::Batch tombstones, dht::WriteOptions options);

}  // namespace mosaic::search
