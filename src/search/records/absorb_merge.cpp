#include "search/records/absorb_merge.h"

#include <algorithm>
#include <compare>

namespace mosaic::search {

namespace {

constexpr auto kInDoubt = std::partial_ordering::unordered;

// The upper half of `past` is 1, plus what `Lineage::past_in` has there.
uint32_t digest_of_past(const LooseStatement& any) { return static_cast<uint32_t>(any.statement.past()); }
uint64_t length_of_past(const LooseStatement& any) { return any.statement.past() >> 32; }

// Versions alone order only the statements of one past. But each restart of all begins another, and folders are copied
// at such a restart. So two copies count as one history if the one after more restarts also has the higher version. A
// network states no length for its own statements, so no abandoned past overrides those.
bool share_a_history(const LooseStatement& one, const LooseStatement& other, std::strong_ordering by_version) {
  const uint64_t a = length_of_past(one);
  const uint64_t b = length_of_past(other);
  return digest_of_past(one) == digest_of_past(other) || (std::min(a, b) > 1 && a != b && (a <=> b) == by_version);
}

std::partial_ordering compare(const LooseStatement& one, const LooseStatement& other,
                              Rank (LooseStatement::*rank)() const) {
  const Rank a = (one.*rank)();
  const Rank b = (other.*rank)();
  const bool are_unstamped = a.stamp == Stamp::none && b.stamp == Stamp::none;
  return are_unstamped && !share_a_history(one, other, a <=> b) ? kInDoubt : a <=> b;
}

std::partial_ordering compare_fates(const LooseStatement& one, const LooseStatement& other) {
  return compare(one, other, &LooseStatement::rank_of_fate);
}

// One from before stamps still outranks a listing that says nothing of it.
uint64_t withdrawal_stamp_of(const LooseStatement& listing) {
  const bool has_decided = listing.statement.part_ages().empty() || listing.is_withdrawn();
  return std::max<uint64_t>(listing.statement.withdrawal_stamp(), has_decided ? 1 : 0);
}

void heed_removal(LooseStatement& survivor, const LooseStatement& other) {
  if (survivor.is_listing() && !other.is_listing() && compare_fates(survivor, other) > 0) {
    forget_parts_before(survivor.statement, other.rank().stamp);
  }
}

// The earlier, unless a removal may have come between their publishes. The withdrawal of the second then has its stamp.
Stamp common_date(const LooseStatement& one, const LooseStatement& other) {
  const auto [first, second] =
      std::minmax(one, other, [](const auto& a, const auto& b) { return compare_fates(a, b) < 0; });
  const bool is_new =
      compare_fates(first, second) < 0 && Stamp{second.statement.withdrawal_stamp()} > first.rank_of_fate().stamp;
  return is_new ? date_of(second.statement) : std::min(date_of(one.statement), date_of(other.statement));
}

// The later listing's writer may not have known of a publish, an edit or a withdrawal on the other side.
LooseStatement combine(LooseStatement later, const LooseStatement& earlier) {
  const Stamp date = common_date(later, earlier);
  if (compare_fates(earlier, later) > 0) {
    *later.statement.mutable_published() = encode_rank(earlier.rank_of_fate());
    later.statement.set_past(earlier.statement.past());
  }
  set_date(later.statement, date);
  const LooseStatement& decider = withdrawal_stamp_of(earlier) > withdrawal_stamp_of(later) ? earlier : later;
  const bool is_withdrawn = decider.is_withdrawn();
  later.statement.set_withdrawal_stamp(decider.statement.withdrawal_stamp());
  borrow_later_parts(later.statement, earlier.statement);
  later.statement.clear_withdrawn_by_merge();
  if (is_withdrawn) {
    later.withdraw();
  }
  later.offer_thumbnail(std::exchange(later.thumbnail, {}));
  later.offer_thumbnail(earlier.thumbnail);
  return later;
}

// Then it came after the replacement had read the listing, whatever their calendars said.
bool has_outlived(const LooseStatement& edit, const LooseStatement& tombstone) {
  const Stamp read_until{tombstone.statement.read_until()};
  return edit.is_listing() && tombstone.statement.carried() && read_until != Stamp::none &&
         edit.rank().stamp > read_until && edit.rank().version > tombstone.rank().version;
}

// Of one entry name. False if a listing is in doubt.
bool merge_into(LooseStatement& kept, const LooseStatement& offered) {
  if (has_outlived(offered, kept)) {
    kept = offered;
    return true;
  }
  if (has_outlived(kept, offered)) {
    return true;
  }
  const bool are_listings = kept.is_listing() && offered.is_listing();
  // An edit outlives a replacement that was not carried through, so that the next one can take it over.
  const bool edits_count = are_listings || kept.statement.carried() || offered.statement.carried();
  const bool are_the_same = offered.statement.signature() == kept.statement.signature();
  const auto order = are_the_same
                         ? std::partial_ordering::equivalent
                         : compare(offered, kept, edits_count ? &LooseStatement::rank : &LooseStatement::rank_of_fate);
  if (order == kInDoubt) {
    return !kept.is_listing() && !offered.is_listing();
  }
  if (are_listings) {
    kept = order > 0 ? combine(offered, kept) : combine(kept, offered);
  } else if (order > 0) {
    heed_removal(kept, std::exchange(kept, offered));
  } else if (are_the_same && !offered.statement.carried()) {
    kept.statement.clear_carried();
  } else {
    heed_removal(kept, offered);
  }
  return true;
}

}  // namespace

LooseStatement::LooseStatement(const wire::Statement& stored, dht::Version stored_at, uint64_t lineage)
    : statement(portable(stored, stored_at)) {
  if (rank_of_fate().stamp == Stamp::none && statement.past() == 0) {
    // A network from before lineages has the digest zero.
    statement.set_past((uint64_t{1} << 32) + lineage);
  }
}

bool LooseStatement::is_withdrawn() const {
  return layout::parse_label(shown_label(statement)).value_or(Label()).thumbnail_withdrawn;
}

void LooseStatement::withdraw() {
  if (!is_withdrawn()) {
    statement.set_withdrawn_by_merge(true);
  }
  thumbnail.clear();
}

void LooseStatement::offer_thumbnail(std::string_view offered) {
  // A listing of 0.4.0 does not say which is its thumbnail.
  if (is_listing() && thumbnail.empty() && offered.size() <= vision::kMaxThumbnailBytes && !is_withdrawn() &&
      (!statement.has_thumbnail() ||
       layout::Tag{source_of(statement, kThumbnailPart).thumbnail()} == layout::tag_of(offered))) {
    thumbnail = offered;
  }
}

bool LooseStatement::operator==(const LooseStatement& other) const {
  return thumbnail == other.thumbnail && statement.SerializeAsString() == other.statement.SerializeAsString();
}

bool LooseStatement::differs_only_in_part_stamps(LooseStatement other) const {
  *other.statement.mutable_part_ages() = statement.part_ages();
  return *this == other;
}

std::string_view wide_name_of(std::string_view entry_name) {
  static const size_t kLength = layout::tombstone_name({}, {}).size();
  return entry_name.substr(0, kLength);
}

Merged merge(const LooseStatements& kept, const LooseStatements& offered) {
  Merged merged;
  LooseStatements by_name = kept;
  for (const auto& [name, statement] : offered) {
    const auto [place, is_new] = by_name.try_emplace(name, statement);
    merged.undecided += is_new || merge_into(place->second, statement) ? 0 : 1;
  }
  // A publisher's wide tombstone sorts before the rest of its entries.
  for (auto& [name, statement] : by_name) {
    const auto wide = merged.statements.find(wide_name_of(name));
    auto order =
        wide == merged.statements.end() ? std::partial_ordering::greater : compare_fates(statement, wide->second);
    // The offer may have the same tombstone, and the statement's own past.
    if (const auto same = offered.find(wide_name_of(name));
        order == kInDoubt && same != offered.end() &&
        same->second.statement.signature() == wide->second.statement.signature()) {
      order = compare_fates(statement, same->second);
    }
    // If both come with the offer, its network has already let the listing stand.
    if (order >= 0 || (order == kInDoubt && !kept.contains(name) && !kept.contains(wide->first))) {
      // That tombstone stays for later merges, so a listing that has borrowed nothing need not be written again.
      if (wide != merged.statements.end() && !statement.statement.lenders().empty()) {
        heed_removal(statement, wide->second);
      }
      merged.statements.emplace(name, std::move(statement));
    } else if (order == kInDoubt) {
      merged.undecided += statement.is_listing() && (offered.contains(name) || offered.contains(wide->first)) ? 1 : 0;
      if (const auto own = kept.find(name);
          own != kept.end() && !std::is_lt(compare_fates(own->second, wide->second))) {
        merged.statements.insert(*own);
      }
    }
  }
  return merged;
}

}  // namespace mosaic::search
