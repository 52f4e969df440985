#include "search/guests/guest_guard.h"

#include "search/records/objection.h"
#include "search/records/statement.h"
#include "search/records/stored_record.h"

namespace mosaic::search {
namespace {

constexpr std::array kGuardedKinds{
    layout::kSummaryKind,   layout::kBodyKind,    layout::kFilingKind, layout::kSharedThumbnailKind,
    layout::kThumbnailKind, layout::kListingKind, layout::kSealKind};

// The publisher who has signed a new listing for this part's version, and for its slot if it has one.
std::optional<layout::Tag> bringer_of(const dht::Entry& part, const layout::ParsedName& name, const dht::Batch& write,
                                      storage::DiskStore& store) {
  const std::string prefix = std::string(1, layout::kListingKind).append(part.name.substr(1));
  for (const dht::Entry& entry : write) {
    if (entry.key == name.id.key && entry.version == part.version && entry.name.starts_with(prefix) &&
        !entry.value.empty() && !is_tombstone(entry)) {
      // A repeat of a stored listing says nothing of who sends it.
      return store.version_of(entry.key, entry.name) < entry.version ? layout::parse_name(entry).value().publisher
                                                                     : layout::Tag{};
    }
  }
  return std::nullopt;
}

// Its codes never change. Its size and keypoints do only while nobody else lists it.
bool keeps_the_image(const dht::Entry& part, ImageId id, layout::Tag publisher, storage::DiskStore& store) {
  const StoredRecord record = StoredRecord::read_for(store, id, {});
  const Body stored = record.has_live_listing() ? record.read_any_body(store) : Body();
  if (stored.codes.empty()) {
    return true;
  }
  const bool is_shared = std::ranges::any_of(record.listings, [&](const StoredListing& listing) {
    return listing.live && listing.slot.publisher != publisher;
  });
  const bool keypoints_stay = is_shared && !stored.keypoints.empty();
  layout::Summary before = record.summary.value();
  if (part.name.starts_with(layout::kSummaryKind)) {
    const std::optional<layout::Summary> summary = layout::Summary::parse(part.value);
    return summary && summary->descriptor_count == before.descriptor_count &&
           (!keypoints_stay || summary->keypoint_count != 0) &&
           (!is_shared || before.width == 0 || (summary->width == before.width && summary->height == before.height));
  }
  before.keypoint_count = before.descriptor_count;
  const std::optional<Body> body = layout::parse_body(part.value, before);
  return body && body->codes == stored.codes && (!keypoints_stay || part.value == layout::encode_body(stored));
}

bool is_allowed(const dht::Entry& entry, const dht::Batch& write, dht::Dht& dht, storage::DiskStore& store) {
  const char kind = entry.name.front();
  if (kind == layout::kListingKind) {
    // Only a holder's merge gives a listing another version than it was signed with. And the date of one from an
    // earlier epoch is not checked.
    const std::optional<wire::Statement> statement = parse_statement(entry.value);
    return !statement || statement->removed() ||
           (statement->signed_version() == 0 && (dht::epoch_of(entry.version) == dht.leads(entry.key) ||
                                                 store.version_of(entry.key, entry.name) >= entry.version));
  }
  const std::optional<layout::ParsedName> name = layout::parse_name(entry);
  if (!dht.leads(entry.key) || entry.version >= dht.next_version(entry.key)) {
    return false;
  }
  if (kind == layout::kSealKind || store.version_of(entry.key, entry.name) >= entry.version) {
    return true;
  }
  // The other guards judge only what is of this epoch.
  const bool is_fresh = name && dht::epoch_of(entry.version) == dht.leads(entry.key);
  const std::optional<layout::Tag> publisher = is_fresh ? bringer_of(entry, *name, write, store) : std::nullopt;
  return publisher && ((kind != layout::kSummaryKind && kind != layout::kBodyKind) ||
                       keeps_the_image(entry, name->id, *publisher, store));
}

}  // namespace

bool is_guarded_against_guests(const dht::Entry& entry) {
  return !entry.name.empty() && std::ranges::count(kGuardedKinds, entry.name.front()) > 0;
}

void guard_against_guests(dht::Dht& dht, storage::DiskStore& store) {
  dht.set_guest_guard([&dht, &store](const dht::Entry& entry, const dht::Batch& write) -> std::optional<std::string> {
    if (is_guarded_against_guests(entry) && !is_allowed(entry, write, dht, store)) {
      return Objection{.kind = Objection::Kind::bad_signature}.reason();
    }
    return std::nullopt;
  });
}

}  // namespace mosaic::search
