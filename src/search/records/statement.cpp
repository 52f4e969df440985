#include "search/records/statement.h"

#include <utility>

#include "search/records/layout.h"

namespace mosaic::search {

namespace {

// The texts and the withdrawal.
constexpr int kEditableParts = Label::kTexts.size() + 1;
// They also go into the catalogue.
constexpr int kMostReplacedKeys = 16;
constexpr size_t kLenderOverheadBytes = 128;

std::string signed_bytes(const dht::Entry& entry, const wire::Statement& statement) {
  std::string bytes;
  if (statement.stamp() != 0) {
    bytes = "mosaic stamp";
    append(bytes, statement.stamp());
  }
  bytes += statement.has_thumbnail() ? "mosaic statement 2" : "mosaic statement 1";
  if (statement.has_thumbnail()) {
    append(bytes, statement.thumbnail());
  }
  append(bytes, entry.key);
  append(bytes, rank_of(statement, entry.version).version);
  append(bytes, static_cast<uint8_t>(statement.removed()));
  append(bytes, static_cast<uint8_t>(entry.name.size()));
  return bytes.append(entry.name).append(statement.label());
}

void add_signed(dht::Batch& batch, const PublisherKey& key, dht::Entry entry, wire::Statement statement) {
  statement.set_publisher(std::string(bytes_of(key.id())));
  statement.set_signature(key.sign(signed_bytes(entry, statement)));
  const std::string value = statement.SerializeAsString();
  entry.value = value;
  batch.add(entry);
}

bool has_genuine_lenders(const dht::Entry& entry, const wire::Statement& statement) {
  const auto publisher = ByteReader(statement.publisher()).read<PublisherId>();
  return std::cmp_less_equal(std::max(statement.lenders_size(), statement.part_ages_size()), kListingParts) &&
         std::ranges::all_of(statement.lenders(), [&](const wire::Statement& lender) {
           return !lender.removed() && lender.signed_version() != 0 &&
                  lender.ByteSizeLong() <= lender.label().size() + kLenderOverheadBytes &&
                  is_signed_by(publisher, signed_bytes(entry, lender), lender.signature());
         });
}

uint32_t edited_parts_of(const wire::Statement& listing) {
  uint32_t parts = listing.edited_parts();
  for (int part = 0; part < std::min(listing.edited_at_size(), kEditableParts); ++part) {
    parts |= listing.edited_at(part) != 0 ? 1U << part : 0;
  }
  return parts;
}

void keep_replaced_keys(const wire::Statement& listing, wire::Statement& kept) {
  const dht::Batch tombstones = dht::Batch::parse(listing.replaces()).value_or(dht::Batch());
  if (tombstones.empty()) {
    *kept.mutable_replaced_keys() = listing.replaced_keys();
  }
  for (const dht::Entry& tombstone : tombstones) {
    if (kept.replaced_keys_size() < kMostReplacedKeys) {
      kept.add_replaced_keys(static_cast<uint64_t>(tombstone.key));
    }
  }
}

}  // namespace

EncodedEdits encode_edits(const Edits& edits) {
  EncodedEdits encoded;
  if (edits != Edits()) {
    for (const dht::Version version : edits.texts) {
      encoded.Add(static_cast<uint64_t>(version));
    }
    encoded.Add(static_cast<uint64_t>(edits.withdrawal));
  }
  return encoded;
}

Edits parse_edits(const EncodedEdits& encoded) {
  if (encoded.size() != kEditableParts) {
    return {};
  }
  const auto at = [&](int index) { return dht::Version{encoded.Get(index)}; };
  return {.texts = {at(0), at(1), at(2)}, .withdrawal = at(3)};
}

EncodedEdits edits_by_merge(const wire::Statement& listing, dht::Version stored_at) {
  if (listing.edited_parts() == 0) {
    return {};
  }
  EncodedEdits encoded;
  for (int part = 0; part < kEditableParts; ++part) {
    encoded.Add(((listing.edited_parts() >> part) & 1U) != 0 ? static_cast<uint64_t>(stored_at) : 0);
  }
  return encoded;
}

wire::Rank encode_rank(Rank rank) {
  wire::Rank encoded;
  encoded.set_stamp(static_cast<uint64_t>(rank.stamp));
  encoded.set_version(static_cast<uint64_t>(rank.version));
  return encoded;
}

Rank parse_rank(const wire::Rank& encoded) { return {Stamp{encoded.stamp()}, dht::Version{encoded.version()}}; }

wire::Beneath encode_beneath(const Beneath& beneath) {
  wire::Beneath encoded;
  encoded.set_thumbnail_withdrawn(beneath.thumbnail_withdrawn);
  if (beneath.last_ending) {
    *encoded.mutable_last_ending() = encode_rank(*beneath.last_ending);
  }
  return encoded;
}

Beneath parse_beneath(const wire::Beneath& encoded) {
  return {encoded.thumbnail_withdrawn(),
          encoded.has_last_ending() ? std::optional(parse_rank(encoded.last_ending())) : std::nullopt};
}

std::optional<wire::Statement> parse_statement(std::string_view value) {
  wire::Statement statement;
  if (value.empty() || !statement.ParseFromArray(value.data(), static_cast<int>(value.size()))) {
    return std::nullopt;
  }
  return statement;
}

Rank rank_of(const wire::Statement& statement, dht::Version stored_at) {
  return {Stamp{statement.stamp()},
          statement.signed_version() != 0 ? dht::Version{statement.signed_version()} : stored_at};
}

Rank published_rank_of(const wire::Statement& listing, dht::Version stored_at) {
  return listing.has_published() ? parse_rank(listing.published()) : rank_of(listing, stored_at);
}

Stamp date_of(const wire::Statement& listing) {
  return listing.has_date() ? Stamp{listing.date()} : published_rank_of(listing, {}).stamp;
}

void set_date(wire::Statement& listing, Stamp date) {
  listing.clear_date();
  if (date != date_of(listing)) {
    listing.set_date(static_cast<uint64_t>(date));
  }
}

wire::Statement portable(const wire::Statement& statement, dht::Version stored_at) {
  wire::Statement kept;
  kept.set_publisher(statement.publisher());
  kept.set_label(statement.label());
  kept.set_removed(statement.removed());
  kept.set_signature(statement.signature());
  if (statement.has_thumbnail()) {
    kept.set_thumbnail(statement.thumbnail());
  }
  kept.set_stamp(statement.stamp());
  kept.set_signed_version(static_cast<uint64_t>(rank_of(statement, stored_at).version));
  if (statement.has_published()) {
    *kept.mutable_published() = statement.published();
  }
  kept.set_withdrawal_stamp(statement.withdrawal_stamp());
  kept.set_withdrawn_by_merge(statement.withdrawn_by_merge());
  kept.set_past(statement.past());
  set_date(kept, date_of(statement));
  kept.set_without_successor(statement.without_successor());
  kept.set_inherited(statement.inherited());
  if (statement.inherited() != 0) {
    keep_replaced_keys(statement, kept);
  }
  kept.set_edited_parts(edited_parts_of(statement));
  *kept.mutable_part_ages() = statement.part_ages();
  *kept.mutable_lenders() = statement.lenders();
  kept.set_carried(statement.carried());
  kept.set_read_until(statement.read_until());
  if (statement.beneath().thumbnail_withdrawn()) {
    kept.mutable_beneath()->set_thumbnail_withdrawn(true);
  }
  return kept;
}

void add_listing(dht::Batch& batch, const PublisherKey& key, const NewRecord& record, dht::Version version,
                 const NewListing& listing) {
  const layout::Geometry geometry = record.geometry();
  wire::Statement statement;
  statement.set_label(layout::encode_label(listing.label));
  statement.set_thumbnail(static_cast<uint64_t>(layout::tag_of(listing.thumbnail)));
  statement.set_stamp(static_cast<uint64_t>(listing.stamp));
  if (listing.published) {
    *statement.mutable_published() = encode_rank(*listing.published);
  }
  set_date(statement, listing.date.value_or(date_of(statement)));
  statement.set_withdrawal_stamp(static_cast<uint64_t>(listing.withdrawal_stamp));
  if (listing.part_stamps) {
    set_part_stamps(statement, *listing.part_stamps);
  }
  statement.set_amends(static_cast<uint64_t>(listing.amends));
  statement.set_origin(static_cast<uint64_t>(listing.origin));
  statement.set_keeps_geometry(listing.keeps_geometry);
  statement.set_completes(static_cast<uint64_t>(listing.completes));
  statement.set_unless_removed(listing.unless_removed);
  if (listing.unless_removed_after) {
    *statement.mutable_unless_removed_after() = encode_rank(*listing.unless_removed_after);
  }
  statement.set_first_intent(static_cast<uint64_t>(listing.first_intent));
  statement.set_frees_shared_thumbnail(listing.frees_shared_thumbnail);
  statement.set_geometry(static_cast<uint64_t>(geometry.tag()));
  statement.set_detail(geometry.detail());
  statement.set_replaces(listing.replaces.bytes());
  statement.mutable_replaced_keys()->Add(listing.replaced_keys.begin(), listing.replaced_keys.end());
  statement.set_inherited(static_cast<uint32_t>(listing.inherited.to_ulong()));
  statement.set_inherited_withdrawal(listing.inherited_withdrawal);
  statement.set_claim(static_cast<uint64_t>(listing.turn.claim));
  statement.set_left_out(static_cast<uint32_t>(listing.turn.left_out.to_ulong()));
  statement.set_brought_thumbnail(listing.turn.brought_thumbnail);
  statement.set_brought_detail(listing.turn.brought_detail);
  statement.set_emptied_at(static_cast<uint64_t>(listing.emptied_at));
  *statement.mutable_edited_at() = encode_edits(listing.edits);
  statement.set_ranges_tried(listing.ranges_tried);
  statement.set_known_to_be_ended(listing.known_to_be_ended);
  statement.set_keeps_nothing(listing.keeps_nothing);
  if (listing.spared_from) {
    statement.set_spared_from(static_cast<uint64_t>(*listing.spared_from));
  }
  const ImageId id = record.id;
  const auto slot = layout::Slot::of(key.id(), listing.label.name);
  add_signed(batch, key, {id.key, layout::slot_name(layout::kListingKind, id, slot), version, {}},
             std::move(statement));
  // A torn write that keeps the thumbnail must keep the listing, which is how clean-up finds it.
  if (!listing.leaves_thumbnail) {
    batch.add({id.key, layout::slot_name(layout::kThumbnailKind, id, slot), version, listing.thumbnail});
  }
  if (listing.frees_shared_thumbnail) {
    batch.add({id.key, layout::part_name(layout::kSharedThumbnailKind, id), version, {}});
  }
}

void add_tombstone(dht::Batch& batch, const PublisherKey& key, ImageId id, dht::Version version,
                   const std::optional<std::string>& name, const NewTombstone& tombstone) {
  wire::Statement statement;
  statement.set_removed(true);
  statement.set_without_successor(tombstone.without_successor);
  statement.set_stamp(static_cast<uint64_t>(tombstone.stamp));
  statement.set_claim(static_cast<uint64_t>(tombstone.claim));
  statement.set_carried(tombstone.carried);
  statement.set_read_until(static_cast<uint64_t>(tombstone.read_until));
  if (tombstone.only_after) {
    *statement.mutable_only_after() = encode_rank(*tombstone.only_after);
  }
  if (tombstone.beneath) {
    *statement.mutable_beneath() = encode_beneath(*tombstone.beneath);
  }
  if (tombstone.reading) {
    wire::Reading& reading = *statement.mutable_reading();
    for (const layout::Tag read : tombstone.reading->names) {
      reading.add_names(static_cast<uint64_t>(read));
    }
    for (const dht::Version listing : tombstone.reading->backed_out) {
      reading.add_backed_out(static_cast<uint64_t>(listing));
    }
  }
  const auto slot = layout::Slot::of(key.id(), name.value_or(""));
  const std::string entry_name =
      name ? layout::slot_name(layout::kListingKind, id, slot) : layout::tombstone_name(id, slot.publisher);
  add_signed(batch, key, {.key = id.key, .name = entry_name, .version = version}, std::move(statement));
}

std::optional<wire::Statement> genuine_statement(const dht::Entry& entry) {
  const std::optional<layout::ParsedName> name = layout::parse_name(entry);
  wire::Statement statement;
  if (!name || !statement.ParseFromArray(entry.value.data(), static_cast<int>(entry.value.size())) ||
      statement.publisher().size() != sizeof(PublisherId) || name->publisher != layout::tag_of(statement.publisher()) ||
      !is_signed_by(ByteReader(statement.publisher()).read<PublisherId>(), signed_bytes(entry, statement),
                    statement.signature()) ||
      !has_genuine_lenders(entry, statement)) {
    return std::nullopt;
  }
  if (statement.removed()) {
    return statement;
  }
  const std::optional<Label> label = layout::parse_label(statement.label());
  return label && name->name == layout::tag_of(label->name) ? std::optional(std::move(statement)) : std::nullopt;
}

bool has_tried_ranges(const dht::Entry& entry) {
  wire::Statement statement;
  return statement.ParseFromArray(entry.value.data(), static_cast<int>(entry.value.size())) && statement.ranges_tried();
}

bool is_tombstone(const dht::Entry& entry) {
  wire::Statement statement;
  return statement.ParseFromArray(entry.value.data(), static_cast<int>(entry.value.size())) && statement.removed();
}

}  // namespace mosaic::search
