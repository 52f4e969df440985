#include "search/records/publisher.h"

#include <fmt/format.h>

#include <algorithm>

#include "search/records/filing_choice.h"
#include "search/records/guard.h"
#include "search/records/statement.h"

namespace mosaic::search {

namespace {

using Status = dht::WriteResult::Status;

// Sorting, hashing, encoding and filing a few hundred descriptors.
constexpr Duration kDraftTime = 400us;
constexpr Duration kDoneMarkDelay = 2s;
constexpr Duration kLongestBackOff = 1s;

Failure refusal(const dht::Ticket& ticket) { return {Failure::Kind::busy, std::string(ticket.reason())}; }

Failure unread() { return {Failure::Kind::busy, "no holder of the image's record answered; it is safe to repeat"}; }

Failure not_saved(std::string_view what) {
  return {Failure::Kind::busy, fmt::format("{} could not be saved at every holder in time. It is safe to repeat; if "
                                           "that keeps failing, see whether peers are down or their disks are full",
                                           what)};
}

std::optional<Failure> check_sizes(const vision::Features& features, const ListingEdit& edit) {
  const Label label = edit.applied_to({});
  struct Limit {
    std::string_view what;
    size_t size;
    size_t most;
  };
  for (const Limit& limit : {Limit{"descriptors", features.descriptors.size(), vision::kMaxDescriptors},
                             Limit{"bytes of thumbnail", features.thumbnail.size(), vision::kMaxThumbnailBytes},
                             Limit{"bytes of name", label.name.size(), kMaxListingNameBytes},
                             Limit{"bytes of title", label.title.size(), kMaxTitleBytes},
                             Limit{"bytes of url", label.url.size(), kMaxUrlBytes},
                             Limit{"bytes of rights", label.rights.size(), kMaxRightsBytes}}) {
    if (limit.size > limit.most) {
      return Failure{Failure::Kind::too_large,
                     fmt::format("{} {} are over the limit of {}", limit.size, limit.what, limit.most)};
    }
  }
  return std::nullopt;
}

std::optional<Failure> check_limits(const vision::Features& features, const ListingEdit& edit) {
  if (std::optional<Failure> failure = check_sizes(features, edit)) {
    return failure;
  }
  if (features.descriptors.empty()) {
    return Failure{Failure::Kind::no_features, "there are no descriptors; send at least one"};
  }
  if (!features.keypoints.empty() && features.keypoints.size() != features.descriptors.size()) {
    return Failure{Failure::Kind::bad_request, "send one keypoint for each descriptor, or none"};
  }
  return std::nullopt;
}

}  // namespace

// A publish in progress, with what the record's first holder has told it so far.
struct Publisher::Job {
  NewRecord record;
  ListingEdit edit;
  Purpose purpose;
  Time deadline;
  dht::Ticket ticket;
  // The live listing of this image and name, as far as it is known.
  Objection stored;
  // For a replacement: the listings of other images.
  Namesakes replaced;

  Label label() const { return edit.applied_to(stored.version == dht::Version::none ? replaced.label : stored.label); }

  std::string thumbnail() const {
    if (label().thumbnail_withdrawn) {
      return {};
    }
    return record.thumbnail.empty() ? stored.thumbnail : record.thumbnail;
  }

  // Nothing if another try can meet the objection.
  std::optional<Failure> meet(Objection objection) {
    switch (objection.kind) {
      case Objection::Kind::below_fence:
      case Objection::Kind::geometry_overtaken:
        return std::nullopt;
      case Objection::Kind::listing_differs:
        if (purpose == Purpose::amend && objection.version == dht::Version::none) {
          return Failure{Failure::Kind::busy, "the listing seems to have just been removed; try again"};
        }
        stored = std::move(objection);
        return std::nullopt;
      case Objection::Kind::filing_stays:
        record.filing = std::move(objection.filing);
        return std::nullopt;
      case Objection::Kind::geometry_stays:
        if (objection.geometry.summary.descriptor_count != record.body.codes.size() ||
            objection.geometry.summary.keypoint_count != objection.geometry.keypoints.size()) {
          break;
        }
        record.summary = objection.geometry.summary;
        record.body.keypoints = std::move(objection.geometry.keypoints);
        record.body.insets = std::move(objection.geometry.insets);
        return std::nullopt;
      case Objection::Kind::in_debt:
        return Failure{Failure::Kind::busy,
                       "the network has yet to finish earlier publishes; try again later, and if that keeps failing, "
                       "see whether peers are down or their disks are full"};
      case Objection::Kind::too_many_listings:
        return Failure{Failure::Kind::too_large,
                       fmt::format("this image's listings would pass the limit of {} bytes in all; remove some first",
                                   kMaxListingBytesPerImage)};
      case Objection::Kind::bad_signature:
        break;
    }
    return Failure{Failure::Kind::forbidden, "the record's holder refused the listing; do all peers run one version?"};
  }
};

Publisher::Publisher(Runtime& runtime, dht::Dht& dht, index::Index& index, RecordReader& records,
                     CatalogueReader& catalogues, const PublisherSeed& seed)
    : runtime_(runtime), dht_(dht), index_(index), records_(records), key_(seed), names_(dht, catalogues, key_) {}

Task<Outcome<ImageId>> Publisher::publish(vision::Features features, ListingEdit edit, Time deadline) {
  const Outcome<Published> published =
      co_await draft_and_save(std::move(features), std::move(edit), Purpose::add, deadline);
  if (!published) {
    co_return published.failure();
  }
  co_return published->id;
}

Task<Outcome<Published>> Publisher::replace(vision::Features features, ListingEdit edit, Time deadline) {
  check(!edit.name.empty(), "a replacement has a name");
  return draft_and_save(std::move(features), std::move(edit), Purpose::replace, deadline);
}

Task<Outcome<Published>> Publisher::amend(ImageId id, ListingEdit edit, Time deadline) {
  if (std::optional<Failure> failure = check_sizes({}, edit)) {
    co_return *failure;
  }
  dht::Ticket ticket = co_await dht_.admission().admit_write(deadline);
  if (!ticket) {
    co_return refusal(ticket);
  }
  std::optional<Record> record = co_await records_.read(RecordQuery::of(id, RecordQuery::Extra::filed_body), deadline);
  if (!record) {
    co_return unread();
  }
  if (std::ranges::none_of(record->listings, [&](const Listing& listing) {
        return listing.publisher == key_.id() && listing.label.name == edit.name;
      })) {
    co_return Failure{
        Failure::Kind::not_found,
        fmt::format("you have no listing of this image under that name; GET /v1/images/{} shows its names", id.text())};
  }
  const layout::Summary summary{record->width, record->height, static_cast<uint16_t>(record->body.codes.size()),
                                static_cast<uint16_t>(record->body.keypoints.size())};
  // No listing has this version, so the first holder hands over the live one, and refuses to bring back a removed one.
  Job job{
      .record = {.id = id, .summary = summary, .body = std::move(record->body), .filing = std::move(record->filing)},
      .edit = std::move(edit),
      .purpose = Purpose::amend,
      .deadline = deadline,
      .ticket = std::move(ticket),
      .stored = {.version = dht::Version::final}};
  co_return co_await save_all(std::move(job));
}

Task<Outcome<Published>> Publisher::draft_and_save(vision::Features features, ListingEdit edit, Purpose purpose,
                                                   Time deadline) {
  if (std::optional<Failure> failure = check_limits(features, edit)) {
    co_return *failure;
  }
  dht::Ticket ticket = co_await dht_.admission().admit_write(deadline);
  if (!ticket) {
    co_return refusal(ticket);
  }
  Task<std::optional<NewRecord>> drafting =
      runtime_.spare_cores.compute(&runtime_.clock, deadline, kDraftTime,
                                   [features = std::move(features), loan = index_.lend_vocabulary()]() mutable {
                                     NewRecord record = NewRecord::of(std::move(features));
                                     loan.read([&](const index::Vocabulary& vocabulary) {
                                       record.filing = choose_filing(record.body.codes, vocabulary);
                                     });
                                     return record;
                                   });
  std::optional<NewRecord> drafted = co_await drafting;
  if (!drafted) {
    co_return Failure{Failure::Kind::busy, "this peer could not begin the publish in time; try again"};
  }
  Job job{.record = std::move(*drafted),
          .edit = std::move(edit),
          .purpose = purpose,
          .deadline = deadline,
          .ticket = std::move(ticket)};
  co_return co_await save_all(std::move(job));
}

Task<Outcome<Published>> Publisher::save_all(Job job) {
  // The record goes first: postings without one could never be found again, to be finished or deleted.
  const Outcome<dht::Version> version = co_await save_record(&job);
  if (!version) {
    co_return version.failure();
  }

  const Time deadline = job.deadline;
  Published published{.id = job.record.id, .label = job.label()};
  const auto slot = layout::Slot::of(id(), job.edit.name);
  dht::Batch catalogue_entry;
  layout::add_catalogue_entry(catalogue_entry, published.id, slot, *version, layout::encode_label(published.label));
  std::vector<Task<bool>> writes;
  writes.push_back(index_.save(published.id.key, *version, postings_of(job.record.body), job.record.filing,
                               {.deadline = deadline, .through_hubs = true}));
  writes.push_back(save(std::move(catalogue_entry), {.deadline = deadline, .crowded = true, .through_hubs = true}));
  if (std::ranges::count(co_await when_all(runtime_.clock, std::move(writes)), false) > 0) {
    co_return not_saved("the image's postings");
  }
  const Outcome<Removal> removal = co_await names_.end(job.edit.name, std::move(job.replaced), deadline);
  if (!removal) {
    co_return removal.failure();
  }
  published.replaced = removal->removed;
  mark_done(published.id, slot, *version);
  co_return published;
}

Task<Outcome<dht::Version>> Publisher::save_record(Job* job) {
  const ImageId id = job->record.id;
  // After such a try, a refusal can no longer promise that nothing changed.
  bool may_be_stored = false;
  for (;;) {
    Task<std::optional<dht::Version>> announcing =
        job->purpose == Purpose::replace ? announce_replacement(job) : announce(job);
    const std::optional<dht::Version> version = co_await announcing;
    if (!version) {
      break;
    }
    dht::Batch batch;
    job->record.add_to(batch, *version);
    add_listing(
        batch, key_, job->record, *version,
        {job->label(), job->thumbnail(), job->stored.version, names_.first_tombstones(job->edit.name, job->replaced)});
    if (job->stored.frees_shared_thumbnail) {
      batch.add({id.key, layout::part_name(layout::kSharedThumbnailKind, id), *version, {}});
    }
    const dht::WriteResult result =
        co_await dht_.write(std::move(batch), {.deadline = job->deadline, .only_in_epoch = dht::epoch_of(*version)});
    if (result.status == Status::busy) {
      break;
    }
    may_be_stored |= result.status == Status::epoch_over;
    if (!result.refusals.empty()) {
      if (std::optional<Failure> failure = job->meet(Objection::parse(result.refusals.front().reason))) {
        co_return may_be_stored ? not_saved("the image's record") : *failure;
      }
    } else if (result.status == Status::saved) {
      co_return *version;
    }
  }
  co_return not_saved("the image's record");
}

Task<std::optional<dht::Version>> Publisher::announce(Job* job) {
  const std::optional<dht::Version> version = co_await dht_.take_version(job->record.id.key, job->deadline);
  // A removal by name must be able to find every listing, however this publish ends.
  if (version && !job->edit.name.empty()) {
    dht::Batch intent;
    layout::add_intent(intent, job->record.id, layout::Slot::of(id(), job->edit.name), *version);
    if (!co_await save(std::move(intent), {.deadline = job->deadline, .crowded = true})) {
      co_return std::nullopt;
    }
  }
  co_return version;
}

Task<std::optional<dht::Version>> Publisher::announce_replacement(Job* job) {
  Clock& clock = runtime_.clock;
  for (const Time began = clock.now();;) {
    const std::optional<dht::Version> claim = co_await names_.claim(job->edit.name, job->deadline);
    if (!claim) {
      co_return std::nullopt;
    }
    const std::optional<dht::Version> version = co_await announce(job);
    if (!version) {
      co_return std::nullopt;
    }
    Outcome<Namesakes> namesakes = co_await names_.find(job->edit.name, job->deadline);
    if (!namesakes) {
      co_return std::nullopt;
    }
    if (namesakes->claim <= *claim) {
      job->replaced = std::move(*namesakes);
      job->replaced.versions.erase(job->record.id);
      co_return version;
    }
    // The later claimant may yet fail, so this one must try again. The pause grows until rivals no longer collide.
    const Duration pause = runtime_.random.jitter(std::min(2 * (clock.now() - began), kLongestBackOff));
    // Each try passes the door by itself, or the door would take a long rivalry for a slow holder's queue.
    job->ticket = {};
    co_await Sleep(clock, std::max(Duration(0), std::min(pause, job->deadline - clock.now())));
    job->ticket = co_await dht_.admission().admit_write(job->deadline);
    if (!job->ticket) {
      co_return std::nullopt;
    }
  }
}

Task<Outcome<Removal>> Publisher::remove(ImageId id, std::optional<std::string> name, Time deadline) {
  const dht::Ticket ticket = dht_.admission().admit_removal();
  if (!ticket) {
    co_return refusal(ticket);
  }
  // The read only supplies the counts and the names. The tombstone is written whatever it shows.
  const std::optional<Record> before =
      co_await records_.read(RecordQuery::of(id, RecordQuery::Extra::ended_slots), deadline);
  if (!before) {
    co_return unread();
  }
  std::vector<layout::Slot> slots;
  for (const Listing& listing : before->listings) {
    if (listing.publisher == key_.id() && (!name || *name == listing.label.name)) {
      slots.push_back(layout::Slot::of(key_.id(), listing.label.name));
    }
  }
  const Removal removal{.removed = slots.size(), .other_listings = before->listings.size() - slots.size()};
  // An earlier attempt may have ended listings without getting as far as the catalogue.
  const layout::Slot named = layout::Slot::of(key_.id(), name.value_or(""));
  for (const std::string& bytes : before->ended_slots) {
    if (const auto slot = ByteReader(bytes).read<layout::Slot>(); slot.publisher == named.publisher) {
      slots.push_back(slot);
    }
  }
  if (name) {
    slots = {named};
  }

  while (const std::optional<dht::Version> version = co_await dht_.take_version(id.key, deadline)) {
    dht::Batch tombstone;
    add_tombstone(tombstone, key_, id, *version, name);
    const dht::WriteResult result =
        co_await dht_.write(std::move(tombstone), {.deadline = deadline, .only_in_epoch = dht::epoch_of(*version)});
    if (result.status == Status::epoch_over) {
      continue;
    }
    if (result.status == Status::busy || !result.refusals.empty()) {
      break;
    }
    dht::Batch catalogue_entries;
    for (const layout::Slot& slot : slots) {
      layout::add_catalogue_entry(catalogue_entries, id, slot, *version, std::nullopt);
    }
    if (!slots.empty() && !co_await save(std::move(catalogue_entries), {.deadline = deadline, .crowded = true})) {
      break;
    }
    co_return removal;
  }
  co_return not_saved("the removal");
}

Task<Outcome<Removal>> Publisher::remove_named(std::string name, Time deadline) {
  const dht::Ticket ticket = dht_.admission().admit_removal();
  if (!ticket) {
    co_return refusal(ticket);
  }
  Outcome<Namesakes> namesakes = co_await names_.find(name, deadline);
  if (!namesakes) {
    co_return namesakes.failure();
  }
  co_return co_await names_.end(std::move(name), std::move(*namesakes), deadline);
}

Task<bool> Publisher::save(dht::Batch batch, dht::WriteOptions options) {
  co_return (co_await dht_.write(std::move(batch), options)).status == Status::saved;
}

void Publisher::mark_done(ImageId id, layout::Slot slot, dht::Version version) {
  if (done_marks_.empty()) {
    tasks_.spawn(send_done_marks());
  }
  done_marks_.add({id.key, layout::slot_name(layout::kDoneKind, id, slot), version, {}});
}

Task<> Publisher::send_done_marks() {
  co_await Sleep(runtime_.clock, kDoneMarkDelay);
  // A mark that is lost only costs a publish's postings being written twice.
  co_await save(std::exchange(done_marks_, {}), {.deadline = runtime_.clock.now() + kTimeLimit, .through_hubs = true});
}

}  // namespace mosaic::search
