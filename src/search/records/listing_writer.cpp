#include "search/records/listing_writer.h"

#include <algorithm>

#include "dht/era.h"
#include "search/records/catalogue_entry.h"
#include "search/records/guard.h"
#include "search/records/right_of_way.h"
#include "search/records/stored_record.h"
#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

// For a write to reach the other holders, or news of its successor to reach a first holder.
constexpr Duration kPauseAfterDisagreement = 100ms;

bool lacks_room_for(const Label& label, const Record& record) {
  size_t bytes = room_for(layout::encode_label(label));
  for (const OwnListing& other : record.own.listings) {
    bytes += other.label.name != label.name ? room_for(layout::encode_label(other.label)) : 0;
  }
  // A merge can leave a publisher with more than an answer holds.
  const bool fills_the_answer = record.has_more_listings && record.own.listings.size() == record.listings.size();
  return bytes > kMaxListingBytesPerPublisher || fills_the_answer;
}

bool bears_out(const Record& record, Objection::Kind kind, const PublishJob& job) {
  switch (kind) {
    case Objection::Kind::listing_differs: {
      const OwnListing* live = record.own.find(job.edit.name);
      return job.stored.version == (live != nullptr ? live->version : dht::Version::none);
    }
    case Objection::Kind::too_many_listings:
      return lacks_room_for(job.label(), record);
    case Objection::Kind::key_taken:
      return record.live() && record.id != job.record.id;
    default:
      return true;
  }
}

}  // namespace

ListingWriter::ListingWriter(Clock& clock, dht::Dht& dht, RecordReader& records, Names& names, const PublisherKey& key)
    : clock_(clock), dht_(dht), records_(records), names_(names), key_(key) {
  dht.add_write_guard([&records](const dht::Entry& entry) -> std::optional<std::string> {
    if (entry.name.starts_with(layout::kProbeKind) && records.awaits_hand_in(entry.key)) {
      return Objection{.kind = Objection::Kind::in_debt, .awaits_hand_in = true}.reason();
    }
    return std::nullopt;
  });
}

Task<Outcome<dht::Version>> ListingWriter::announce(PublishJob* job) {
  // An intent cannot be taken back, so a publish that will be refused should hear so first.
  const Outcome<dht::Version> version = co_await take_version(job);
  if (!version) {
    co_return version;
  }
  const bool may_be_set_back = job->stored.version < dht::dawn_of(dht::era_of(dht::epoch_of(*version)));
  if (may_be_set_back && !co_await recall_lost(job)) {
    co_return unread();
  }
  job->first_intent = job->first_intent != dht::Version::none ? job->first_intent : *version;
  // A removal by name must be able to find every listing, however this publish ends.
  if (!job->edit.name.empty() && !co_await save_intent(job, *version)) {
    co_return not_saved("the listing's name");
  }
  co_return version;
}

Task<bool> ListingWriter::save_intent(PublishJob* job, dht::Version version) {
  const auto slot = layout::Slot::of(key_.id(), job->edit.name);
  const dht::WriteOptions options{.deadline = job->limit.deadline, .crowded = true};
  dht::Batch intent;
  layout::add_intent(intent, job->record.id, slot, version);
  dht::Batch asking = intent;
  if (job->stored.version == dht::Version::none) {
    layout::add_intent(asking, job->record.id, slot, kAskingVersion);
  }
  const dht::WriteResult result = co_await dht_.write(std::move(asking), options);
  if (result.refusals.empty()) {
    co_return is_saved(result);
  }
  co_return co_await recall_lost(job) && is_saved(co_await dht_.write(std::move(intent), options));
}

Task<bool> ListingWriter::recall_lost(PublishJob* job) {
  std::optional<LostListing> lost =
      co_await names_.find_lost(job->record.id, job->edit.name, job->stored.version, job->limit.deadline);
  job->lost = lost.value_or(LostListing());
  co_return lost.has_value();
}

Task<Outcome<dht::Version>> ListingWriter::take_version(PublishJob* job) {
  const ImageId image = job->record.id;
  const auto slot = layout::Slot::of(key_.id(), job->edit.name);
  for (;;) {
    wire::Statement outline;
    outline.set_label(layout::encode_label(job->label()));
    outline.set_amends(static_cast<uint64_t>(job->stored.version));
    outline.set_origin(static_cast<uint64_t>(job->seniority));
    const bool may_grow = job->purpose == PublishJob::Purpose::replace && !job->knows_legacy;
    outline.set_left_out(may_grow ? static_cast<uint32_t>(job->edit.left_out().to_ulong()) : 0);
    dht::Batch probe;
    probe.add({image.key, layout::slot_name(layout::kProbeKind, image, slot), {}, outline.SerializeAsString()});
    const dht::WriteResult result = co_await dht_.take_version_unless_refused(std::move(probe), job->limit.deadline);
    Objection objection = result.refusals.empty() ? Objection() : Objection::parse(result.refusals.front().reason);
    // This peer's own notice may not have reached the holders yet.
    if (objection.awaits_hand_in || records_.awaits_hand_in(image.key)) {
      if (clock_.now() + kHandInPoll >= job->limit.deadline) {
        co_return Failure{Failure::Kind::busy,
                          "a peer is still handing in records that may have this listing; try again"};
      }
      co_await Sleep(clock_, kHandInPoll);
    } else if (result.version != dht::Version::none) {
      // See `receipt_for_probe`.
      if (!result.receipts.empty() && !co_await recall_lost(job)) {
        co_return unread();
      }
      co_return result.version;
    } else if (result.refusals.empty()) {
      co_return not_saved("the image's record");
    } else if (objection.kind == Objection::Kind::removal_goes_first &&
               clock_.now() + kRightOfWayPoll < job->limit.deadline) {
      co_await Sleep(clock_, kRightOfWayPoll);
    } else if (may_grow && objection.kind == Objection::Kind::too_many_listings) {
      if (!co_await preview_legacy(job)) {
        co_return unread();
      }
    } else if (std::optional<Failure> failure = co_await meet(job, std::move(objection))) {
      co_return *failure;
    }
  }
}

Task<bool> ListingWriter::preview_legacy(PublishJob* job) {
  const Outcome<Namesakes> namesakes = co_await names_.find(job->edit.name, job->limit.deadline);
  if (!namesakes) {
    co_return false;
  }
  std::optional<Legacy> legacy =
      co_await names_.read_legacy(job->edit.name, job->without_spared(*namesakes), job->heir(), job->limit.deadline);
  job->knows_legacy = legacy.has_value();
  job->legacy = std::move(legacy).value_or(Legacy());
  co_return job->knows_legacy;
}

Task<std::optional<Failure>> ListingWriter::meet(PublishJob* job, Objection objection) {
  const Objection::Kind kind = objection.kind;
  std::optional<Failure> failure = job->meet(std::move(objection));
  if (!failure || (failure->kind == Failure::Kind::busy && job->purpose != PublishJob::Purpose::renew)) {
    co_return failure;
  }
  const ImageId id = job->record.id;
  RecordQuery query = kind == Objection::Kind::key_taken ? RecordQuery{.key = id.key}
                                                         : RecordQuery::of_own(id, key_.id(), job->edit.name);
  const std::optional<Record> record = co_await records_.read(std::move(query), job->limit.deadline);
  if (record && bears_out(*record, kind, *job)) {
    co_return failure;
  }
  // No listing has this version, so the next try is handed the live one again.
  job->stored.version = dht::Version::final;
  if (!record || clock_.now() + kPauseAfterDisagreement >= job->limit.deadline) {
    co_return unread();
  }
  co_await Sleep(clock_, kPauseAfterDisagreement);
  co_return std::nullopt;
}

Task<dht::WriteResult> ListingWriter::send(PublishJob* job, dht::Version version) {
  job->ended_by = {};
  job->given_date.reset();
  for (std::optional<Stamp> overtaken_at;;) {
    dht::WriteResult result = co_await dht_.write(
        sign(*job, version, overtaken_at), {.deadline = job->limit.deadline, .only_in_epoch = dht::epoch_of(version)});
    if (result.refusals.empty()) {
      co_return result;
    }
    Objection objection = Objection::parse(result.refusals.front().reason);
    if (objection.kind == Objection::Kind::misdated) {
      job->given_date = objection.stamp;
      continue;
    }
    job->stamp = std::max(job->stamp, objection.stamp);
    if (objection.kind == Objection::Kind::stamp_too_low) {
      job->least_part_stamps = latest_of(job->least_part_stamps, objection.listing.part_stamps);
    }
    if (objection.kind == Objection::Kind::stamp_too_high) {
      overtaken_at = objection.stamp;
    } else if (objection.kind != Objection::Kind::ended &&
               (objection.kind != Objection::Kind::stamp_too_low || overtaken_at)) {
      // If one stamp is too high and the next too low, none fits this version.
      co_return result;
    }
    // With a new version it would undo a removal that has overtaken it. After a stamp that was too low, which may have
    // been that tombstone's, it asks for the latest again.
    job->ended_by = std::move(objection.tombstone);
  }
}

Task<ListingWriter::Renewal> ListingWriter::renew(ImageId id, std::string name, ImageId rival, WriteLimit limit) {
  const auto slot = layout::Slot::of(key_.id(), name);
  // No listing has the final version, so the first holder hands over the live one.
  PublishJob job{.record = {.id = id},
                 .edit = {.name = std::move(name)},
                 .purpose = PublishJob::Purpose::renew,
                 .limit = limit,
                 .stored = {.version = dht::Version::final},
                 .ranges_tried = true,
                 .spared_from = rival.key};
  for (;;) {
    const Outcome<dht::Version> version = co_await announce(&job);
    if (!version || !limit.is_awaited()) {
      break;
    }
    const dht::WriteResult result = co_await send(&job, *version);
    if (is_saved(result)) {
      co_await renew_thumbnail(&job, *version);
      dht::Batch mark;
      if (job.stored.done) {
        mark.add({id.key, layout::slot_name(layout::kDoneKind, id, slot), *version, {}});
      }
      const bool saved = is_saved(co_await dht_.write(job.catalogue_entry, {.deadline = limit.deadline})) &&
                         is_saved(co_await dht_.write(std::move(mark), {.deadline = limit.deadline}));
      co_return saved ? Renewal::saved : Renewal::failed;
    }
    if (result.status == dht::WriteResult::Status::busy ||
        (!result.refusals.empty() && co_await meet(&job, Objection::parse(result.refusals.front().reason)))) {
      break;
    }
  }
  co_return job.stored.version == dht::Version::none ? Renewal::not_live : Renewal::failed;
}

// A deposed first holder may alone have another thumbnail, whose listing the renewal outranks. Full stores refuse this
// write, and must not hold up a removal.
Task<> ListingWriter::renew_thumbnail(const PublishJob* job, dht::Version version) {
  const KeptThumbnail& kept = job->stored_thumbnail;
  if (kept.bytes.empty() || kept.is_shared || dht::epoch_of(job->stored.version) == dht::epoch_of(version)) {
    co_return;
  }
  const ImageId id = job->record.id;
  dht::Batch thumbnail;
  thumbnail.add({id.key, layout::slot_name(layout::kThumbnailKind, id, layout::Slot::of(key_.id(), job->edit.name)),
                 version, kept.bytes});
  co_await dht_.write(std::move(thumbnail), {.deadline = clock_.now() + ((job->limit.deadline - clock_.now()) / 5)});
}

dht::Batch ListingWriter::sign(PublishJob& job, dht::Version version, std::optional<Stamp> overtaken_at) const {
  const Stamp latest = std::max({job.stamp, job.stored.rank.stamp, job.lost.stamp, job.legacy.latest_stamp});
  const bool renews = job.purpose == PublishJob::Purpose::renew;
  // A renewal says nothing new, so another fork's edit should outrank it.
  job.stamp = renews ? just_after(latest) : stamp_after(latest, clock_);
  NewListing listing = job.listing(version);
  listing.stamp = overtaken_at.value_or(listing.stamp);
  listing.withdrawal_stamp = std::min(listing.withdrawal_stamp, listing.stamp);
  job.stamp_parts(listing);
  // Not the stamp, which a fast calendar may have pushed into the future before a removal.
  const Stamp today = stamp_after(Stamp::none, clock_);
  listing.date = job.given_date.value_or(job.stored.version == dht::Version::none ? today : job.stored.date);
  listing.replaces = tombstones_of(job);
  job.sent = {listing.replaces.bytes(), listing.thumbnail};
  listing.replaced_keys = job.stored.replaced_keys;
  dht::Batch statements;
  add_listing(statements, key_, job.record, version, listing);

  job.catalogue_entry = {};
  const auto slot = layout::Slot::of(key_.id(), job.edit.name);
  add_to_catalogue(job.catalogue_entry, slot, *(job.ended_by.empty() ? statements : job.ended_by).begin());
  dht::Batch batch;
  if (!renews) {
    job.record.add_to(batch, version);
  }
  if (job.seniority != dht::Version::none) {
    batch.add({job.record.id.key, layout::seniority_name(job.record.id, slot.publisher), job.seniority, {}});
  }
  batch.add(statements);
  // The catalogue is about to rely on it, and so far only the first holder may have it.
  batch.add(job.ended_by);
  return batch;
}

dht::Batch ListingWriter::tombstones_of(const PublishJob& job) const {
  Namesakes ended = job.replaced;
  ended.versions.insert(job.replaced_earlier.versions.begin(), job.replaced_earlier.versions.end());
  ended.beneath.insert(job.replaced_earlier.beneath.begin(), job.replaced_earlier.beneath.end());
  dht::Batch tombstones = names_.first_tombstones(
      job.edit.name, ended, {.stamp = job.stamp, .carried = true, .read_until = job.legacy.latest_stamp});
  size_t count = ended.versions.size();
  for (const dht::Entry& kept : job.kept_tombstones()) {
    const std::optional<layout::ParsedName> name = layout::parse_name(kept);
    if (name && !ended.versions.contains(name->id) && count++ < kTombstonesAtOnce) {
      tombstones.add(kept);
    }
  }
  return tombstones;
}

}  // namespace mosaic::search
