#include "search/records/listing_writer.h"

#include <algorithm>

#include "search/records/catalogue_entry.h"
#include "search/records/write_failures.h"

namespace mosaic::search {

Task<Outcome<dht::Version>> ListingWriter::announce(PublishJob* job) {
  const ImageId image = job->record.id;
  const auto slot = layout::Slot::of(key_.id(), job->edit.name);
  // An intent cannot be taken back, so a publish that will be refused should hear so first.
  dht::WriteResult result;
  for (;;) {
    wire::Statement outline;
    outline.set_label(layout::encode_label(job->label()));
    outline.set_amends(static_cast<uint64_t>(job->stored.version));
    outline.set_origin(static_cast<uint64_t>(job->seniority));
    dht::Batch probe;
    probe.add({image.key, layout::slot_name(layout::kProbeKind, image, slot), {}, outline.SerializeAsString()});
    result = co_await dht_.take_version_unless_refused(std::move(probe), job->limit.deadline);
    if (result.refusals.empty()) {
      break;
    }
    if (std::optional<Failure> failure = job->meet(Objection::parse(result.refusals.front().reason))) {
      co_return *failure;
    }
  }
  if (result.version == dht::Version::none) {
    co_return not_saved("the image's record");
  }
  // A removal by name must be able to find every listing, however this publish ends.
  if (!job->edit.name.empty()) {
    dht::Batch intent;
    layout::add_intent(intent, image, slot, result.version);
    if (!is_saved(co_await dht_.write(std::move(intent), {.deadline = job->limit.deadline, .crowded = true}))) {
      co_return not_saved("the listing's name");
    }
  }
  co_return result.version;
}

Task<dht::WriteResult> ListingWriter::send(PublishJob* job, dht::Version version) {
  job->ended_by = {};
  for (std::optional<Stamp> overtaken_at;;) {
    dht::WriteResult result = co_await dht_.write(
        sign(*job, version, overtaken_at), {.deadline = job->limit.deadline, .only_in_epoch = dht::epoch_of(version)});
    if (result.refusals.empty()) {
      co_return result;
    }
    Objection objection = Objection::parse(result.refusals.front().reason);
    job->stamp = std::max(job->stamp, objection.stamp);
    if (objection.kind == Objection::Kind::stamp_too_high) {
      overtaken_at = objection.stamp;
    } else if (objection.kind == Objection::Kind::stamp_too_low) {
      overtaken_at.reset();
    } else if (objection.kind != Objection::Kind::ended) {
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
      dht::Batch mark;
      if (job.stored.done) {
        mark.add({id.key, layout::slot_name(layout::kDoneKind, id, slot), *version, {}});
      }
      const bool saved = is_saved(co_await dht_.write(job.catalogue_entry, {.deadline = limit.deadline})) &&
                         is_saved(co_await dht_.write(std::move(mark), {.deadline = limit.deadline}));
      co_return saved ? Renewal::saved : Renewal::failed;
    }
    if (result.status == dht::WriteResult::Status::busy ||
        (!result.refusals.empty() && job.meet(Objection::parse(result.refusals.front().reason)))) {
      break;
    }
  }
  co_return job.stored.version == dht::Version::none ? Renewal::not_live : Renewal::failed;
}

dht::Batch ListingWriter::sign(PublishJob& job, dht::Version version, std::optional<Stamp> overtaken_at) const {
  const Stamp latest = std::max({job.stamp, job.stored.rank.stamp, job.legacy.latest_stamp});
  const bool renews = job.purpose == PublishJob::Purpose::renew;
  // A renewal says nothing new, so another fork's edit should outrank it.
  job.stamp = renews ? just_after(latest) : stamp_after(latest, clock_);
  NewListing listing = job.listing(version);
  listing.stamp = overtaken_at.value_or(listing.stamp);
  listing.withdrawal_stamp = std::min(listing.withdrawal_stamp, listing.stamp);
  listing.replaces = tombstones_of(job);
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
  dht::Batch tombstones = names_.first_tombstones(job.edit.name, ended, {.stamp = job.stamp});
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
