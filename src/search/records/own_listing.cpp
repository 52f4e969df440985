#include "search/records/own_listing.h"

#include "search/records/statement.h"

namespace mosaic::search {

wire::OwnListing encode_own_listing(const OwnListing& listing) {
  wire::OwnListing encoded;
  encoded.set_version(static_cast<uint64_t>(listing.version));
  *encoded.mutable_rank() = encode_rank(listing.rank);
  encoded.set_done(listing.done);
  encoded.set_has_thumbnail(listing.has_thumbnail);
  encoded.set_replaces(listing.replaces.bytes());
  encoded.set_replaces_have_hit(listing.replaces_have_hit);
  encoded.mutable_replaced_keys()->Add(listing.replaced_keys.begin(), listing.replaced_keys.end());
  encoded.set_inherited(static_cast<uint32_t>(listing.inherited.to_ulong()));
  encoded.set_inherited_withdrawal(listing.inherited_withdrawal);
  encoded.set_origin(static_cast<uint64_t>(listing.origin));
  if (listing.published != Rank()) {
    *encoded.mutable_published() = encode_rank(listing.published);
  }
  encoded.set_withdrawal_stamp(static_cast<uint64_t>(listing.withdrawal_stamp));
  if (listing.part_stamps != PartStamps()) {
    for (const Stamp stamp : listing.part_stamps) {
      encoded.add_part_stamps(static_cast<uint64_t>(stamp));
    }
  }
  encoded.set_claim(static_cast<uint64_t>(listing.turn.claim));
  encoded.set_left_out(static_cast<uint32_t>(listing.turn.left_out.to_ulong()));
  encoded.set_brought_thumbnail(listing.turn.brought_thumbnail);
  encoded.set_brought_detail(listing.turn.brought_detail);
  encoded.set_emptied_at(static_cast<uint64_t>(listing.emptied_at));
  *encoded.mutable_edited_at() = encode_edits(listing.edits);
  encoded.set_date(static_cast<uint64_t>(listing.date));
  return encoded;
}

OwnListing parse_own_listing(const wire::OwnListing& encoded, Label label) {
  PartStamps part_stamps{};
  if (std::cmp_equal(encoded.part_stamps_size(), kListingParts)) {
    std::ranges::transform(encoded.part_stamps(), part_stamps.begin(), [](uint64_t stamp) { return Stamp{stamp}; });
  }
  return {.label = std::move(label),
          .version = dht::Version{encoded.version()},
          .rank = parse_rank(encoded.rank()),
          .done = encoded.done(),
          .has_thumbnail = encoded.has_thumbnail(),
          .replaces = dht::Batch::parse(encoded.replaces()).value_or(dht::Batch()),
          .replaces_have_hit = encoded.replaces_have_hit(),
          .replaced_keys = {encoded.replaced_keys().begin(), encoded.replaced_keys().end()},
          .inherited = encoded.inherited(),
          .inherited_withdrawal = encoded.inherited_withdrawal(),
          .origin = dht::Version{encoded.origin()},
          .published = parse_rank(encoded.published()),
          .withdrawal_stamp = Stamp{encoded.withdrawal_stamp()},
          .part_stamps = part_stamps,
          .turn = {dht::Version{encoded.claim()}, encoded.left_out(), encoded.brought_thumbnail(),
                   encoded.brought_detail()},
          .emptied_at = dht::Version{encoded.emptied_at()},
          .edits = parse_edits(encoded.edited_at()),
          .date = Stamp{encoded.date()}};
}

}  // namespace mosaic::search
