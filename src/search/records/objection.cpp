#include "search/records/objection.h"

#include "search/records/own_listing.h"

namespace mosaic::search {

Objection Objection::parse(std::string_view reason) {
  wire::Objection encoded;
  if (!encoded.ParseFromArray(reason.data(), static_cast<int>(reason.size()))) {
    return {};
  }
  Objection objection{
      .kind = static_cast<Kind>(encoded.kind()),
      .filing = index::Filing::parse(encoded.filing()).value_or(index::Filing()),
      .geometry = {.summary = ByteReader(encoded.summary()).read<layout::Summary>()},
      .listing = parse_own_listing(encoded.listing(), layout::parse_label(encoded.label()).value_or(Label())),
      .thumbnail = {encoded.thumbnail(), encoded.shows_shared_thumbnail(), encoded.frees_shared_thumbnail()},
      .stamp = Stamp{encoded.stamp()},
      .tombstone = dht::Batch::parse(encoded.tombstone()).value_or(dht::Batch()),
      .ends_withdrawn = encoded.ends_withdrawn(),
      .awaits_hand_in = encoded.awaits_hand_in()};
  for (ByteReader reader(encoded.keypoints()); !reader.done();) {
    objection.geometry.keypoints.push_back(reader.read<vision::Keypoint>());
  }
  for (ByteReader reader(encoded.insets()); !reader.done();) {
    objection.geometry.insets.push_back(reader.read<vision::Inset>());
  }
  for (const uint64_t name : encoded.names()) {
    objection.names.push_back(layout::Tag{name});
  }
  if (encoded.has_spared_from()) {
    objection.spared_from = dht::Key{encoded.spared_from()};
  }
  return objection;
}

std::string Objection::reason() const {
  wire::Objection encoded;
  encoded.set_kind(static_cast<uint8_t>(kind));
  encoded.set_filing(filing.bytes());
  encoded.set_summary(std::string(bytes_of(geometry.summary)));
  encoded.set_keypoints(std::string(bytes_of_all(std::span(geometry.keypoints))));
  encoded.set_insets(std::string(bytes_of_all(std::span(geometry.insets))));
  encoded.set_label(layout::encode_label(listing.label));
  *encoded.mutable_listing() = encode_own_listing(listing);
  encoded.set_thumbnail(thumbnail.bytes);
  encoded.set_shows_shared_thumbnail(thumbnail.is_shared);
  encoded.set_frees_shared_thumbnail(thumbnail.frees_shared);
  encoded.set_stamp(static_cast<uint64_t>(stamp));
  encoded.set_ends_withdrawn(ends_withdrawn);
  encoded.set_awaits_hand_in(awaits_hand_in);
  encoded.set_tombstone(tombstone.bytes());
  for (const layout::Tag name : names) {
    encoded.add_names(static_cast<uint64_t>(name));
  }
  if (spared_from) {
    encoded.set_spared_from(static_cast<uint64_t>(*spared_from));
  }
  return encoded.SerializeAsString();
}

}  // namespace mosaic::search
