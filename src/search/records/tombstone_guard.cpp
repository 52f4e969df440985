#include "search/records/tombstone_guard.h"

#include <algorithm>
#include <set>

#include "search/records/statement.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

// Of those that are not done. The finisher takes any others out of the catalogue.
constexpr size_t kMostEndedNames = 512;

// A later listing counts as published after the tombstone, unless it could not have been: it carries on an earlier one,
// or was not to follow a removal.
bool is_missed(const StoredListing& listing, Rank tombstone, bool is_wide) {
  const bool carries_on = listing.origin < tombstone.version && !listing.keeps_nothing;
  // A tombstone of one name leaves no trace under a later publish, so no merge will compare the two.
  const bool leaves_no_trace =
      !is_wide && tombstone.version < listing.published.version && listing.published.version <= listing.version;
  const bool is_outranked = listing.published < tombstone && !leaves_no_trace;
  return listing.live && listing.version > tombstone.version && (carries_on || listing.unless_removed || is_outranked);
}

std::optional<Objection> object_to_miss(const StoredRecord& covered, const wire::Statement& tombstone, Rank rank,
                                        bool is_wide) {
  for (const StoredListing& listing : covered.listings) {
    // A later claimant takes over from this replacement, and ends it.
    const bool is_winner = tombstone.claim() != 0 && listing.turn.claim > dht::Version{tombstone.claim()};
    if (is_missed(listing, rank, is_wide) && !is_winner) {
      return Objection{
          .kind = Objection::Kind::edited_since, .stamp = listing.rank.stamp, .spared_from = listing.spared_from};
    }
  }
  return std::nullopt;
}

std::optional<Objection> object_to_precondition(const StoredRecord& covered, Rank expected, Rank rank,
                                                std::optional<Rank> removed_at) {
  const StoredListing* stored = covered.listings.empty() ? nullptr : &covered.listings.front();
  if (stored != nullptr && stored->live) {
    return stored->rank == expected ? std::nullopt : std::optional(Objection{.kind = Objection::Kind::listing_differs});
  }
  const bool was_removed = stored == nullptr ? removed_at.has_value() : !stored->replaced || stored->rank == removed_at;
  return was_removed && counts_as_replaced(rank) ? std::optional(Objection{.kind = Objection::Kind::removed})
                                                 : std::nullopt;
}

std::optional<Objection> object_to_reading(storage::DiskStore& store, const StoredRecord& covered,
                                           const wire::Reading& reading, dht::Version version) {
  const std::set<uint64_t> names(reading.names().begin(), reading.names().end());
  Objection objection{.kind = Objection::Kind::unread};
  size_t ended = 0;
  for (const StoredListing& listing : covered.listings) {
    if (listing.version > version ||
        (!listing.live && (covered.is_done(store, listing) || ++ended > kMostEndedNames))) {
      continue;
    }
    if (!names.contains(static_cast<uint64_t>(listing.slot.name))) {
      objection.names.push_back(listing.slot.name);
    }
    if (covered.owes_tombstones(store, listing) &&
        std::ranges::count(reading.backed_out(), static_cast<uint64_t>(listing.version)) == 0) {
      objection.listing = covered.as_own(store, listing);
    }
  }
  const bool has_read_all = objection.names.empty() && objection.listing.version == dht::Version::none;
  return has_read_all ? std::nullopt : std::optional(std::move(objection));
}

std::optional<Objection> object_to_beneath(const StoredRecord& covered, const wire::Statement& tombstone,
                                           dht::Version version) {
  const Beneath said = parse_beneath(tombstone.beneath());
  // A replacement has sealed what it read.
  const bool is_removal = tombstone.claim() == 0;
  for (const StoredListing& listing : covered.listings) {
    if (listing.version > version) {
      // That one would hide this removal from a publish with `unless_removed`.
      if (is_removal && listing.beneath.last_ending) {
        return Objection{.kind = Objection::Kind::edited_since, .stamp = listing.rank.stamp};
      }
      continue;
    }
    const bool is_withdrawn = listing.beneath.thumbnail_withdrawn ||
                              layout::parse_label(listing.encoded_label).value_or(Label()).thumbnail_withdrawn;
    const bool forgets_withdrawal = is_removal && tombstone.has_beneath() && is_withdrawn && !said.thumbnail_withdrawn;
    const bool hides_ending =
        said.last_ending && (listing.live || listing.beneath.last_ending.value_or(listing.rank) != said.last_ending);
    if (forgets_withdrawal || hides_ending) {
      return Objection{.kind = Objection::Kind::unread, .ends_withdrawn = is_withdrawn};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Objection> object_to_tombstone(storage::DiskStore& store, const dht::Entry& entry,
                                             const wire::Statement& tombstone) {
  const layout::ParsedName name = *layout::parse_name(entry);
  StoredRecord covered = StoredRecord::read_for(store, name.id, {*name.publisher});
  std::erase_if(covered.listings, [&](const StoredListing& listing) {
    return listing.slot.publisher != name.publisher || (name.name && listing.slot.name != name.name);
  });
  const Rank rank = rank_of(tombstone, entry.version);
  std::optional<Objection> objection;
  if (tombstone.has_only_after()) {
    objection = object_to_precondition(covered, parse_rank(tombstone.only_after()), rank,
                                       rank_of_removal(store, name.id, *name.publisher));
  }
  if (!objection) {
    objection = object_to_miss(covered, tombstone, rank, !name.name);
  }
  if (!objection && tombstone.has_reading()) {
    objection = object_to_reading(store, covered, tombstone.reading(), entry.version);
  }
  return objection ? objection : object_to_beneath(covered, tombstone, entry.version);
}

}  // namespace mosaic::search
