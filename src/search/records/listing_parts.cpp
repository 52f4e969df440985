#include "search/records/listing_parts.h"

#include "search/records/layout.h"

namespace mosaic::search {

namespace {

Label signed_label(const wire::Statement& listing) { return layout::parse_label(listing.label()).value_or(Label()); }

bool agree_in(size_t part, const wire::Statement& one, const wire::Statement& other) {
  if (part == kThumbnailPart) {
    return one.thumbnail() == other.thumbnail() &&
           signed_label(one).thumbnail_withdrawn == signed_label(other).thumbnail_withdrawn;
  }
  return signed_label(one).*Label::kTexts.at(part) == signed_label(other).*Label::kTexts.at(part);
}

void give_back(wire::Statement& listing, size_t part) {
  for (wire::Statement& lender : std::exchange(*listing.mutable_lenders(), {})) {
    lender.set_lent_parts(lender.lent_parts() & ~(1U << part));
    if (lender.lent_parts() != 0) {
      *listing.add_lenders() = std::move(lender);
    }
  }
}

wire::Statement& find_or_add_lender(wire::Statement& listing, const wire::Statement& source) {
  for (wire::Statement& lender : *listing.mutable_lenders()) {
    if (lender.signature() == source.signature()) {
      return lender;
    }
  }
  wire::Statement& lender = *listing.add_lenders();
  lender.set_label(source.label());
  lender.set_signature(source.signature());
  if (source.has_thumbnail()) {
    lender.set_thumbnail(source.thumbnail());
  }
  lender.set_stamp(source.stamp());
  lender.set_signed_version(source.signed_version());
  return lender;
}

void borrow(wire::Statement& listing, size_t part, const wire::Statement& outranked) {
  const uint32_t bit = 1U << part;
  give_back(listing, part);
  if (const wire::Statement& source = source_of(outranked, part); !agree_in(part, listing, source)) {
    wire::Statement& lender = find_or_add_lender(listing, source);
    lender.set_lent_parts(lender.lent_parts() | bit);
    listing.set_inherited(listing.inherited() & ~bit);
    listing.set_edited_parts(listing.edited_parts() | (outranked.edited_parts() & bit));
  }
}

}  // namespace

PartStamps part_stamps_of(const wire::Statement& statement) {
  PartStamps stamps = all_parts_at(Stamp{statement.stamp()});
  for (size_t part = 0; part < kListingParts && std::cmp_equal(statement.part_ages_size(), kListingParts); ++part) {
    const uint64_t age = std::min(statement.part_ages(static_cast<int>(part)), statement.stamp());
    // Ages are not signed, so they must not make an old text new.
    const Stamp latest = all_parts_at(Stamp{source_of(statement, part).stamp()}).at(part);
    stamps.at(part) = std::min(Stamp{statement.stamp() - age}, latest);
  }
  return stamps;
}

void set_part_stamps(wire::Statement& listing, const PartStamps& stamps) {
  listing.clear_part_ages();
  for (const Stamp stamp : stamps) {
    listing.add_part_ages(listing.stamp() - std::min(static_cast<uint64_t>(stamp), listing.stamp()));
  }
}

const wire::Statement& source_of(const wire::Statement& listing, size_t part) {
  for (const wire::Statement& lender : listing.lenders()) {
    if (((lender.lent_parts() >> part) & 1U) != 0) {
      return lender;
    }
  }
  return listing;
}

std::string shown_label(const wire::Statement& listing) {
  if (!listing.withdrawn_by_merge() && listing.lenders().empty()) {
    return listing.label();
  }
  Label label = signed_label(source_of(listing, kThumbnailPart));
  label.thumbnail_withdrawn |= listing.withdrawn_by_merge();
  for (size_t text = 0; text < Label::kTexts.size(); ++text) {
    label.copy_from(signed_label(source_of(listing, text)), Label::Texts().set(text));
  }
  return layout::encode_label(label);
}

void borrow_later_parts(wire::Statement& listing, const wire::Statement& outranked) {
  PartStamps stamps = part_stamps_of(listing);
  const PartStamps others = part_stamps_of(outranked);
  for (size_t part = 0; part < kListingParts; ++part) {
    // A listing of 0.4.0 does not say which is its thumbnail.
    const bool can_lend = part != kThumbnailPart || source_of(outranked, part).has_thumbnail();
    if (can_lend && others.at(part) > stamps.at(part)) {
      borrow(listing, part, outranked);
      stamps.at(part) = others.at(part);
      set_part_stamps(listing, stamps);
    }
  }
}

void forget_parts_before(wire::Statement& listing, Stamp removal) {
  const PartStamps before = part_stamps_of(listing);
  const PartStamps after = latest_of(before, all_parts_at(removal));
  for (size_t text = 0; text < Label::kTexts.size(); ++text) {
    // An empty one hides a text of its own that is older still.
    if (before.at(text) < after.at(text) && !signed_label(source_of(listing, text)).empty_texts()[text]) {
      give_back(listing, text);
    }
  }
  if (before != after) {
    set_part_stamps(listing, after);
  }
}

}  // namespace mosaic::search
