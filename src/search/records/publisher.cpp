#include "search/records/publisher.h"

#include <fmt/format.h>

#include <algorithm>

#include "dht/directory/directory.h"
#include "search/records/filing_choice.h"
#include "search/records/guard.h"
#include "search/records/statement.h"
#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

using Status = dht::WriteResult::Status;

// Sorting, hashing, encoding and filing a few hundred descriptors.
constexpr Duration kDraftTime = 400us;
constexpr Duration kDoneMarkDelay = 2s;
constexpr Duration kLongestBackOff = 1s;
// For the winner of a race to finish. Its coordinator may have failed.
constexpr Duration kWaitForWinner = 3s;
constexpr Duration kWinnerPollPause = 200ms;
// A rival may be a try behind, and needs a second if the first holder hands it a stored listing.
constexpr int kTriesOfAWinner = 3;

// A first holder may have been replaced without knowing, so only a read proves that a listing is gone.
Failure just_removed() { return {Failure::Kind::busy, "the listing seems to have just been removed; try again"}; }

Failure outraced() {
  return {Failure::Kind::busy,
          "other replacements of this name were under way, and they must take turns; it is safe to repeat"};
}

Failure not_listed(ImageId id) {
  return {
      Failure::Kind::not_found,
      fmt::format("you have no listing of this image under that name; GET /v1/images/{} shows its names", id.text())};
}

// The record must have been read with its body.
layout::Summary summary_of(const Record& record) {
  return {record.width, record.height, static_cast<uint16_t>(record.body.codes.size()),
          static_cast<uint16_t>(record.body.keypoints.size())};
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
  WriteLimit limit;
  dht::Ticket ticket;
  // The record's geometry was copied from the stored one.
  bool keeps_geometry = false;
  // Of the geometry that the request had.
  uint32_t brought_detail = 0;
  // The live listing of this image and name, as far as it is known.
  Objection stored;
  // For a replacement: the listings of other images.
  std::optional<std::set<ImageId>> only;
  Namesakes replaced;
  Legacy legacy;
  Turn turn;
  // Of all its tries, once one has gone ahead.
  std::optional<dht::Version> first_claim;
  // With `unless_removed`: the name listed this image when it began.
  bool was_listed = false;
  bool has_rivals = false;
  bool ranges_tried = false;
  // A rival has done all that it would have, so it sends no listing.
  bool is_superseded = false;
  // The version of a removal that has overtaken its listing.
  std::optional<dht::Version> ended_at;

  // A rival that went just before it would have left images that it spares, or made `unless_removed` refuse it.
  bool can_stand_in() const {
    return !only && !(edit.unless_removed && (was_listed || stored.version != dht::Version::none));
  }

  // Whether all would be as it is now if this replacement had taken its turn just before the winner.
  bool leaves_no_trace_on(const Winner& winner) const {
    const Label& label = winner.listing.label;
    Label handed_on = label;
    handed_on.copy_from(edit.applied_to(label), winner.listing.turn.left_out);
    // Of the same image, a later publish keeps what it does not bring.
    const bool adds_to_image =
        winner.id == record.id &&
        (brought_detail > winner.listing.turn.brought_detail ||
         (!record.thumbnail.empty() && !winner.listing.turn.brought_thumbnail && !label.thumbnail_withdrawn));
    return !adds_to_image && handed_on == label &&
           edit.withdraws_thumbnail.value_or(label.thumbnail_withdrawn) == label.thumbnail_withdrawn;
  }

  Label own_label() const { return legacy.is_replaced(record.id, stored.version) ? Label() : stored.label; }

  Label label() const {
    Label before = own_label();
    if (legacy.heir_caught_up) {
      before.copy_from(*legacy.heir_caught_up, stored.inherited);
    }
    before.fill_from(legacy.label);
    return edit.applied_to(before);
  }

  Label::Texts inherited() const {
    if (replaced.versions.empty()) {
      return stored.inherited & edit.left_out();
    }
    return (own_label().empty_texts() | (legacy.heir_caught_up ? stored.inherited : Label::Texts())) & edit.left_out();
  }

  Label::Texts never_given() const {
    return (own_label().empty_texts() | stored.never_given) & edit.left_out() & ~label().empty_texts();
  }

  Edits edits(dht::Version version) const {
    if (stored.version == dht::Version::none) {
      return {};
    }
    Edits edits = stored.edits;
    const Label now = label();
    for (size_t i = 0; i < Label::kTexts.size(); ++i) {
      if (const auto text = Label::kTexts.at(i); !edit.left_out()[i] || now.*text != stored.label.*text) {
        edits.texts.at(i) = version;
      }
    }
    if (edit.withdraws_thumbnail || now.thumbnail_withdrawn != stored.label.thumbnail_withdrawn) {
      edits.withdrawal = version;
    }
    return edits;
  }

  // The tombstones of an unfinished replacement, which would be lost with the listing that this one overwrites.
  dht::Batch owed_tombstones() const { return stored.done ? dht::Batch() : stored.replaces; }

  // Those of a finished one stay too, since they tell which listings are older, should an edit have kept those alive.
  dht::Batch kept_tombstones() const { return replaced.versions.empty() ? stored.replaces : owed_tombstones(); }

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
      case Objection::Kind::sealed:
        return std::nullopt;
      case Objection::Kind::removed:
        return just_removed();
      case Objection::Kind::listing_differs:
        if (purpose == Purpose::amend && objection.version == dht::Version::none) {
          return just_removed();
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
        keeps_geometry = true;
        record.summary = objection.geometry.summary;
        record.body.keypoints = std::move(objection.geometry.keypoints);
        record.body.insets = std::move(objection.geometry.insets);
        return std::nullopt;
      case Objection::Kind::in_debt:
      case Objection::Kind::in_lasting_debt:
        return Failure{Failure::Kind::busy,
                       "the network has yet to finish earlier publishes; try again later, and if that keeps failing, "
                       "see whether peers are down or their disks are full"};
      case Objection::Kind::key_taken:
        return bad_request(
            "by a rare chance, another image's id begins with the same 16 digits, and the index cannot hold both; "
            "publish a slightly different copy, such as one that was saved again or has one descriptor fewer");
      case Objection::Kind::key_not_free_yet:
        return Failure{Failure::Kind::busy, "a removed image with a similar id has yet to be cleaned up; try again"};
      case Objection::Kind::too_many_listings:
        return Failure{Failure::Kind::too_large,
                       fmt::format("this image's listings would pass the limit of {} bytes in all; remove some first",
                                   kMaxListingBytesPerImage)};
      case Objection::Kind::bad_signature:
      case Objection::Kind::edited_since:
      case Objection::Kind::ended:
        break;
    }
    return Failure{Failure::Kind::forbidden, "the record's holder refused the listing; do all peers run one version?"};
  }
};

Publisher::Publisher(Runtime& runtime, dht::Dht& dht, index::Index& index, RecordReader& records,
                     CatalogueReader& catalogues, const PublisherSeed& seed)
    : runtime_(runtime),
      dht_(dht),
      index_(index),
      records_(records),
      key_(seed),
      names_(runtime.clock, dht, records, catalogues, key_),
      remover_(runtime.clock, dht, records, names_, key_) {}

Task<Outcome<ImageId>> Publisher::publish(vision::Features features, ListingEdit edit, WriteLimit limit) {
  Job job{.edit = std::move(edit), .purpose = Purpose::add, .limit = std::move(limit)};
  const Outcome<Published> published = co_await draft_and_save(std::move(features), std::move(job));
  if (!published) {
    co_return published.failure();
  }
  co_return published->id;
}

Task<Outcome<Published>> Publisher::replace(vision::Features features, ListingEdit edit, WriteLimit limit,
                                            std::optional<std::set<ImageId>> only) {
  check(!edit.name.empty(), "a replacement has a name");
  return draft_and_save(
      std::move(features),
      {.edit = std::move(edit), .purpose = Purpose::replace, .limit = std::move(limit), .only = std::move(only)});
}

Task<Outcome<Published>> Publisher::amend(ImageId id, ListingEdit edit, WriteLimit limit) {
  if (std::optional<Failure> failure = check_sizes({}, edit)) {
    co_return *failure;
  }
  dht::Ticket ticket = co_await dht_.admission().admit_write(limit.deadline);
  if (!ticket) {
    co_return refusal(ticket);
  }
  std::optional<Record> record =
      co_await records_.read(RecordQuery::of(id, RecordQuery::Extra::filed_body), limit.deadline);
  if (!record) {
    co_return unread();
  }
  if (std::ranges::none_of(record->listings, [&](const Listing& listing) {
        return listing.publisher == key_.id() && listing.label.name == edit.name;
      })) {
    co_return not_listed(id);
  }
  const layout::Summary summary = summary_of(*record);
  // No listing has this version, so the first holder hands over the live one, and refuses to bring back a removed one.
  Job job{
      .record = {.id = id, .summary = summary, .body = std::move(record->body), .filing = std::move(record->filing)},
      .edit = std::move(edit),
      .purpose = Purpose::amend,
      .limit = std::move(limit),
      .ticket = std::move(ticket),
      .keeps_geometry = true,
      .stored = {.version = dht::Version::final}};
  co_return co_await save_all(&job);
}

Task<Outcome<Published>> Publisher::draft_and_save(vision::Features features, Job job) {
  if (std::optional<Failure> failure = check_limits(features, job.edit)) {
    co_return *failure;
  }
  job.ticket = co_await dht_.admission().admit_write(job.limit.deadline);
  if (!job.ticket) {
    co_return refusal(job.ticket);
  }
  Task<std::optional<NewRecord>> drafting =
      runtime_.spare_cores.compute(&runtime_.clock, job.limit.deadline, kDraftTime,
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
  job.record = std::move(*drafted);
  job.brought_detail = job.record.geometry().detail();
  if (job.edit.unless_removed) {
    const Outcome<Record> record = co_await read_own(job.record.id, job.edit.name, job.limit.deadline);
    if (!record) {
      co_return record.failure();
    }
    const OwnState& own = record->own;
    job.was_listed =
        std::ranges::any_of(own.listings, [&](const OwnListing& any) { return any.label.name == job.edit.name; });
    if ((own.removed || own.name_removed) && !job.was_listed) {
      co_return Failure{Failure::Kind::not_found,
                        "this listing was removed; leave out unless_removed to bring it back"};
    }
  }
  const Outcome<Published> published = co_await save_all(&job);
  const bool is_outraced = job.has_rivals && !published && published.failure().kind == Failure::Kind::busy;
  co_return is_outraced ? outraced() : published;
}

Task<Outcome<Published>> Publisher::save_all(Job* job) {
  // The record goes first: postings without one could never be found again, to be finished or deleted.
  const Outcome<dht::Version> version = co_await save_record(job);
  if (!version) {
    co_return version.failure();
  }

  const Time deadline = job->limit.deadline;
  if (job->is_superseded) {
    // The winner may not have seen its intent. A tombstone below every version marks the image as replaced, and cannot
    // end a rival's listing of it.
    Namesakes own{.versions = {{job->record.id, dht::Version::none}}};
    if (!co_await names_.end(job->edit.name, std::move(own), {.deadline = deadline})) {
      co_return not_saved("the listing's name");
    }
    co_return Published{.id = job->record.id, .label = job->label()};
  }

  Published published{.id = job->record.id, .label = job->label(), .replaced = job->legacy.listings};
  const auto slot = layout::Slot::of(id(), job->edit.name);
  dht::Batch catalogue_entry;
  if (job->ended_at) {
    layout::add_catalogue_entry(catalogue_entry, published.id, slot, *job->ended_at, std::nullopt);
  } else {
    layout::add_catalogue_entry(catalogue_entry, published.id, slot, *version, layout::encode_label(published.label));
  }
  std::vector<Task<bool>> writes;
  writes.push_back(index_.save(published.id.key, *version, postings_of(job->record.body), job->record.filing,
                               {.deadline = deadline, .through_hubs = true}));
  writes.push_back(save(std::move(catalogue_entry), {.deadline = deadline, .crowded = true, .through_hubs = true}));
  if (std::ranges::count(co_await when_all(runtime_.clock, std::move(writes)), false) > 0) {
    co_return not_saved("the image's postings");
  }
  // A client that has given up may have removed the new image since. The record's first holder knows, and finishes.
  const dht::WriteOptions while_awaited{.deadline = deadline, .is_wanted = job->limit.is_awaited};
  if (!co_await names_.end(job->edit.name, std::move(job->replaced), while_awaited) ||
      !co_await save_tombstones(&dht_, job->owed_tombstones(), while_awaited)) {
    co_return Failure{Failure::Kind::busy, "not every listing of that name could be removed in time; repeat it"};
  }
  // Rivals may be waiting for the mark.
  mark_done(published.id, slot, *version, job->turn.claim != dht::Version::none);
  co_return published;
}

Task<Outcome<dht::Version>> Publisher::save_record(Job* job) {
  // After such a try, a refusal can no longer promise that nothing changed.
  bool may_be_stored = false;
  for (;;) {
    Task<Outcome<dht::Version>> announcing =
        job->purpose == Purpose::replace ? announce_replacement(job) : announce(job);
    const Outcome<dht::Version> version = co_await announcing;
    if (!version) {
      co_return may_be_stored ? not_saved("the image's record") : version;
    }
    if (job->is_superseded) {
      co_return version;
    }
    if (!job->limit.is_awaited()) {
      co_return abandoned();
    }
    job->ended_at.reset();
    dht::WriteResult result = co_await send_record(job, *version);
    if (!result.refusals.empty()) {
      if (const Objection objection = Objection::parse(result.refusals.front().reason);
          objection.kind == Objection::Kind::ended) {
        // With a new version it would undo the removal.
        job->ended_at = objection.version;
        result = co_await send_record(job, *version);
      }
    }
    if (result.status == Status::busy) {
      co_return not_saved("the image's record");
    }
    may_be_stored |= result.status == Status::epoch_over;
    if (!result.refusals.empty()) {
      Objection objection = Objection::parse(result.refusals.front().reason);
      if (objection.kind == Objection::Kind::in_lasting_debt && co_await try_ranges(job)) {
        job->ranges_tried = true;
      } else if (objection.kind == Objection::Kind::edited_since) {
        continue;  // Later writes have outdated the tombstone that it sent along.
      } else if (objection.kind == Objection::Kind::removed && !may_be_stored && co_await was_ended_by_winner(job)) {
        job->is_superseded = true;
        co_return version;
      } else if (std::optional<Failure> failure = job->meet(std::move(objection))) {
        co_return may_be_stored ? not_saved("the image's record") : *failure;
      }
    } else if (result.status == Status::saved) {
      co_return version;
    }
  }
}

Task<dht::WriteResult> Publisher::send_record(const Job* job, dht::Version version) {
  dht::Batch batch;
  job->record.add_to(batch, version);
  add_listing(batch, key_, job->record, version,
              {.label = job->label(),
               .thumbnail = job->thumbnail(),
               .amends = job->stored.version,
               .origin = job->stored.origin,
               .keeps_geometry = job->keeps_geometry,
               .unless_removed = job->edit.unless_removed,
               .frees_shared_thumbnail = job->stored.frees_shared_thumbnail,
               .replaces = tombstones_of(*job),
               .inherited = job->inherited(),
               .never_given = job->never_given(),
               .turn = job->turn,
               .edits = job->edits(version),
               .ranges_tried = job->ranges_tried,
               .known_to_be_ended = job->ended_at.has_value()});
  if (job->ended_at) {
    // The catalogue is about to rely on it, and so far only the first holder may have it.
    add_tombstone(batch, key_, job->record.id, *job->ended_at, std::nullopt);
  }
  co_return co_await dht_.write(std::move(batch),
                                {.deadline = job->limit.deadline, .only_in_epoch = dht::epoch_of(version)});
}

Task<bool> Publisher::try_ranges(const Job* job) {
  const NewRecord& record = job->record;
  dht::Batch catalogue_entry;
  layout::add_catalogue_entry(catalogue_entry, record.id, layout::Slot::of(id(), job->edit.name), {}, std::nullopt);
  std::set<dht::Key> keys{(*catalogue_entry.begin()).key};
  for (size_t ordinal = 0; ordinal < record.body.codes.size(); ++ordinal) {
    keys.insert(
        index_.vocabulary().word_for(record.body.codes[ordinal], record.id.key, record.filing.word_of(ordinal)));
  }
  // Always the same entry at a range's first key, so that they never add up.
  std::set<dht::Key> first_keys;
  const auto is_gone = [&](const dht::PeerInfo& holder) { return dht_.directory().is_gone(holder.id); };
  for (const dht::Key key : keys) {
    const std::optional<dht::Route> route = dht_.directory().route(key);
    if (!route || std::ranges::all_of(route->holders, is_gone)) {
      co_return false;
    }
    first_keys.insert(route->range.first);
  }
  const std::string_view kind(&layout::kTrialKind, 1);
  dht::Batch trials;
  for (const dht::Key key : first_keys) {
    trials.add({key, kind, dht::just_after(dht::Version::none), kind});
  }
  const Time now = runtime_.clock.now();
  co_return co_await save(std::move(trials), {.deadline = now + ((job->limit.deadline - now) / 3), .crowded = true});
}

dht::Batch Publisher::tombstones_of(const Job& job) const {
  dht::Batch tombstones = names_.first_tombstones(job.edit.name, job.replaced);
  size_t count = job.replaced.versions.size();
  for (const dht::Entry& kept : job.kept_tombstones()) {
    const std::optional<layout::ParsedName> name = layout::parse_name(kept);
    if (name && !job.replaced.versions.contains(name->id) && count++ < kTombstonesAtOnce) {
      tombstones.add(kept);
    }
  }
  return tombstones;
}

Task<Outcome<dht::Version>> Publisher::announce(Job* job) {
  const ImageId image = job->record.id;
  const auto slot = layout::Slot::of(id(), job->edit.name);
  // An intent cannot be taken back, so a publish that will be refused should hear so first.
  dht::Batch probe;
  probe.add({image.key, layout::slot_name(layout::kProbeKind, image, slot), {}, layout::encode_label(job->label())});
  const dht::WriteResult result = co_await dht_.take_version_unless_refused(std::move(probe), job->limit.deadline);
  if (!result.refusals.empty()) {
    co_return job->meet(Objection::parse(result.refusals.front().reason)).value_or(not_saved("the image's record"));
  }
  if (result.version == dht::Version::none) {
    co_return not_saved("the image's record");
  }
  // A removal by name must be able to find every listing, however this publish ends.
  if (!job->edit.name.empty()) {
    dht::Batch intent;
    layout::add_intent(intent, image, slot, result.version);
    if (!co_await save(std::move(intent), {.deadline = job->limit.deadline, .crowded = true})) {
      co_return not_saved("the listing's name");
    }
  }
  co_return result.version;
}

Task<Outcome<dht::Version>> Publisher::announce_replacement(Job* job) {
  Clock& clock = runtime_.clock;
  const Time deadline = job->limit.deadline;
  std::optional<dht::Version> first_claim;
  for (const Time began = clock.now();;) {
    const Time try_began = clock.now();
    const std::optional<dht::Version> claim = co_await names_.claim(job->edit.name, deadline);
    if (!claim) {
      co_return not_saved("the listing's name");
    }
    first_claim = first_claim.value_or(*claim);
    const Outcome<dht::Version> version = co_await announce(job);
    if (!version) {
      co_return version;
    }
    Outcome<Namesakes> namesakes = co_await names_.find(job->edit.name, deadline);
    if (!namesakes) {
      co_return namesakes.failure();
    }
    if (namesakes->claim <= *claim) {
      job->first_claim = job->first_claim.value_or(*first_claim);
      job->replaced = *namesakes;
      std::erase_if(job->replaced.versions, [&](const auto& namesake) {
        return namesake.first == job->record.id || (job->only && !job->only->contains(namesake.first));
      });
      std::optional<Legacy> legacy =
          co_await names_.read_legacy(job->edit.name, job->replaced, job->record.id, job->stored.listing(), deadline);
      if (!legacy) {
        co_return unread();
      }
      job->legacy = std::move(*legacy);
      // A listing that it spares may have outlived one of those that it ends, and must still count as the older.
      for (const auto& [image, tombstone] : job->legacy.replaced_at) {
        if (image != job->record.id && namesakes->versions.contains(image)) {
          job->replaced.versions.emplace(image, dht::Version{static_cast<uint64_t>(tombstone) - 1});
        }
      }
      job->turn = job->can_stand_in()
                      ? Turn{*claim, job->edit.left_out(), !job->record.thumbnail.empty(), job->brought_detail}
                      : Turn();
      co_return version;
    }
    // The later claimant may yet fail, so this one must try again. The pause grows until rivals no longer collide.
    job->has_rivals = true;
    const Duration pause = runtime_.random.jitter(std::min(2 * (clock.now() - began), kLongestBackOff));
    const Time winner_due =
        clock.now() + std::min(kTriesOfAWinner * (clock.now() - try_began), (deadline - clock.now()) / 2);
    // Each try passes the door by itself, or the door would take a long rivalry for a slow holder's queue.
    job->ticket = {};
    co_await Sleep(clock, std::max(Duration(0), std::min(pause, deadline - clock.now())));
    // Its rivals are likely to spare images too, and `find_winner` cannot see those.
    job->is_superseded = co_await is_superseded(job, *first_claim, job->only ? clock.now() : winner_due);
    if (job->is_superseded) {
      co_return version;
    }
    job->ticket = co_await dht_.admission().admit_write(deadline);
    if (!job->ticket) {
      co_return refusal(job->ticket);
    }
  }
}

// A winner with a later claim was still awaited after this replacement began, so this one may count as the earlier. It
// has also seen the intent of any listing that this one sent before its claim. Once it is done, it has ended them all.
Task<bool> Publisher::is_superseded(const Job* job, dht::Version claim, Time winner_due) {
  Clock& clock = runtime_.clock;
  const Time deadline = job->limit.deadline;
  for (Time end = std::min(clock.now() + kWaitForWinner, deadline);;) {
    const std::optional<Winner> winner = co_await names_.find_winner(job->edit.name, claim, deadline);
    if (!winner && clock.now() + kWinnerPollPause < winner_due) {
      // A new claim would only send the winner back to the start.
      end = std::min(clock.now() + kWaitForWinner, deadline);
      co_await Sleep(clock, runtime_.random.jitter(kWinnerPollPause));
      continue;
    }
    if (!winner || !job->leaves_no_trace_on(*winner)) {
      co_return false;
    }
    if (winner->listing.done || clock.now() + kWinnerPollPause > end) {
      if (!winner->listing.done || winner->id == job->record.id) {
        co_return winner->listing.done;
      }
      co_return !co_await may_correct_geometry(job);
    }
    co_await Sleep(clock, runtime_.random.jitter(kWinnerPollPause));
  }
}

// A later claimant ends the listing that an intent announces, and the first holder takes that for a removal.
Task<bool> Publisher::was_ended_by_winner(Job* job) {
  if (!job->first_claim) {
    co_return false;
  }
  job->ticket = {};
  co_return co_await is_superseded(job, *job->first_claim, runtime_.clock.now());
}

// An image's geometry outlasts the listing that brought it, if the image has others.
Task<bool> Publisher::may_correct_geometry(const Job* job) {
  if (job->brought_detail == 0) {
    co_return false;
  }
  const std::optional<Record> record =
      co_await records_.read(RecordQuery::of(job->record.id, RecordQuery::Extra::body), job->limit.deadline);
  if (!record || !record->live()) {
    co_return !record;
  }
  const layout::Geometry stored{summary_of(*record), record->body.keypoints, record->body.insets};
  co_return stored.detail() <= job->brought_detail&& stored.tag() != job->record.geometry().tag();
}

Task<Outcome<Removal>> Publisher::remove(ImageId id, std::optional<std::string> name, WriteLimit limit) {
  return remover_.remove(id, std::move(name), std::move(limit));
}

Task<Outcome<Removal>> Publisher::remove_named(std::string name, WriteLimit limit) {
  return remover_.remove_named(std::move(name), std::move(limit));
}

Task<Outcome<Record>> Publisher::read_own(ImageId id, std::optional<std::string> name, Time deadline) {
  // A mark may be saved while the answer is on its way.
  const std::set marks(unsaved_marks_.lower_bound({id.key, dht::Version::none}),
                       unsaved_marks_.upper_bound({id.key, dht::Version::final}));
  std::optional<Record> record = co_await records_.read(RecordQuery::of_own(id, key_.id(), std::move(name)), deadline);
  if (!record) {
    co_return unread();
  }
  for (OwnListing& listing : record->own.listings) {
    listing.done |= marks.contains({id.key, listing.version});
  }
  co_return std::move(*record);
}

Task<bool> Publisher::save(dht::Batch batch, dht::WriteOptions options) {
  co_return (co_await dht_.write(std::move(batch), options)).status == Status::saved;
}

void Publisher::mark_done(ImageId id, layout::Slot slot, dht::Version version, bool at_once) {
  dht::Batch mark;
  mark.add({id.key, layout::slot_name(layout::kDoneKind, id, slot), version, {}});
  unsaved_marks_.emplace(id.key, version);
  if (at_once) {
    tasks_.spawn(save_done_marks(std::move(mark), false));
    return;
  }
  if (done_marks_.empty()) {
    tasks_.spawn(send_done_marks_soon());
  }
  done_marks_.add(mark);
}

Task<> Publisher::send_done_marks_soon() {
  co_await Sleep(runtime_.clock, kDoneMarkDelay);
  co_await save_done_marks(std::exchange(done_marks_, {}), true);
}

Task<> Publisher::save_done_marks(dht::Batch marks, bool through_hubs) {
  // A mark that is lost only costs a publish's postings being written twice.
  co_await save(marks, {.deadline = runtime_.clock.now() + kTimeLimit, .through_hubs = through_hubs});
  for (const dht::Entry& mark : marks) {
    unsaved_marks_.erase({mark.key, mark.version});
  }
}

}  // namespace mosaic::search
