#include "search/records/publisher.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "dht/directory/directory.h"
#include "search/records/filing_choice.h"
#include "search/records/tombstone_receipt.h"
#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

using Purpose = PublishJob::Purpose;
using Status = dht::WriteResult::Status;

// Sorting, hashing, encoding and filing a few hundred descriptors.
constexpr Duration kDraftTime = 400us;

Failure outraced() {
  return {Failure::Kind::busy,
          "other replacements of this name were under way, and they must take turns; it is safe to repeat"};
}

Failure not_all_ended() {
  return {Failure::Kind::busy, "not every listing of that name could be removed in time; repeat it"};
}

Failure was_removed() {
  return {Failure::Kind::not_found, "this listing was removed; leave out unless_removed to bring it back"};
}

Failure not_listed(ImageId id) {
  return {
      Failure::Kind::not_found,
      fmt::format("you have no listing of this image under that name; GET /v1/images/{} shows its names", id.text())};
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

void add_page(Record& record, OwnState page) {
  OwnState& own = record.own;
  const size_t of_others =
      record.counted_listings - std::min(record.counted_listings, own.listings.size() + own.unshown_listings);
  // The name that was asked for has come out of its turn.
  std::erase_if(page.listings, [&](const OwnListing& any) { return any.label.name == own.listings.at(0).label.name; });
  std::ranges::move(page.listings, std::back_inserter(own.listings));
  own.unshown_listings = page.unshown_listings;
  own.next = std::move(page.next);
  record.counted_listings = of_others + own.listings.size() + own.unshown_listings;
}

void note_ended(PublishJob& job, const dht::WriteResult& tombstones) {
  for (const ImageId id : job.replaced.versions | std::views::keys) {
    const std::optional<wire::TombstoneReceipt> receipt = find_receipt(tombstones.receipts, id.key);
    const bool is_refused = std::ranges::count(tombstones.refusals, id.key, &dht::Refusal::key) > 0;
    if (receipt ? receipt->ended() > 0 : job.legacy.live.contains(id) && !is_refused) {
      job.ended.insert(id);
      job.legacy.ended.insert(id);
    }
  }
}

}  // namespace

Publisher::Publisher(Runtime& runtime, dht::Dht& dht, index::Index& index, RecordReader& records,
                     CatalogueReader& catalogues, const PublisherSeed& seed)
    : runtime_(runtime),
      dht_(dht),
      index_(index),
      records_(records),
      key_(seed),
      names_(runtime.clock, dht, records, catalogues, key_),
      writer_(runtime.clock, dht, records, names_, key_),
      turns_(runtime, dht, records, names_, writer_),
      remover_(runtime.clock, dht, records, names_, writer_, key_),
      done_marks_(runtime.clock, dht) {}

Task<Outcome<ImageId>> Publisher::publish(vision::Features features, ListingEdit edit, WriteLimit limit) {
  PublishJob job{.edit = std::move(edit), .purpose = Purpose::add, .limit = std::move(limit)};
  const Outcome<Published> published = co_await draft_and_save(std::move(features), std::move(job));
  if (!published) {
    co_return published.failure();
  }
  co_return published->id;
}

Task<Outcome<Published>> Publisher::replace(vision::Features features, ListingEdit edit, WriteLimit limit,
                                            std::optional<std::set<ImageId>> only, std::set<ImageId> moves_from) {
  check(!edit.name.empty(), "a replacement has a name");
  return draft_and_save(std::move(features), {.edit = std::move(edit),
                                              .purpose = Purpose::replace,
                                              .limit = std::move(limit),
                                              .only = std::move(only),
                                              .moves_from = std::move(moves_from)});
}

Task<Outcome<Published>> Publisher::amend(ImageId id, ListingEdit edit, WriteLimit limit) {
  if (std::optional<Failure> failure = check_sizes({}, edit)) {
    co_return *failure;
  }
  dht::Ticket ticket = co_await dht_.admission().admit_write(limit.deadline, limit.client_share);
  if (!ticket) {
    co_return refusal(ticket);
  }
  RecordQuery query = RecordQuery::of_own(id, key_.id(), edit.name);
  query.extra = RecordQuery::Extra::filed_body;
  std::optional<Record> record = co_await records_.read(std::move(query), limit.deadline);
  if (!record) {
    co_return unread();
  }
  if (std::ranges::none_of(record->listings, [&](const Listing& listing) {
        return listing.publisher == key_.id() && listing.label.name == edit.name;
      })) {
    co_return not_listed(id);
  }
  const layout::Summary summary = layout::Summary::of(*record);
  // No listing has this version, so the first holder hands over the live one, and refuses to bring back a removed one.
  PublishJob job{
      .record = {.id = id, .summary = summary, .body = std::move(record->body), .filing = std::move(record->filing)},
      .edit = std::move(edit),
      .purpose = Purpose::amend,
      .limit = std::move(limit),
      .ticket = std::move(ticket),
      .keeps_geometry = true,
      .stored = {.version = dht::Version::final}};
  co_return co_await save_all(&job);
}

Task<Outcome<Published>> Publisher::draft_and_save(vision::Features features, PublishJob job) {
  if (std::optional<Failure> failure = check_limits(features, job.edit)) {
    co_return *failure;
  }
  job.stopwatch = Stopwatch(runtime_.clock, phase_times_);
  job.ticket = co_await dht_.admission().admit_write(job.limit.deadline, job.limit.client_share);
  if (!job.ticket) {
    co_return refusal(job.ticket);
  }
  job.stopwatch.note("admitted");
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
  job.stopwatch.note("drafted");
  job.record = std::move(*drafted);
  job.brought_detail = job.record.geometry().detail();
  if (job.edit.unless_removed || job.edit.seen) {
    const Outcome<Record> record = co_await read_own(job.record.id, job.edit.name, job.limit.deadline);
    if (!record) {
      co_return record.failure();
    }
    if (const OwnListing* listed = record->own.find(job.edit.name)) {
      job.listed_at = listed->version;
    }
    const std::optional<Rank> ended_at = rank_of_ending(record->own, job.edit.name);
    if (ended_at && job.edit.has_missed(*ended_at)) {
      co_return not_seen(*ended_at, true);
    }
    if (job.edit.seen) {
      // The first holder refuses to undo a later one.
      job.edit.unless_removed = true;
      job.edit.unless_removed_after = ended_at;
    }
    if (ended_at > job.edit.unless_removed_after) {
      co_return was_removed();
    }
  }
  const Outcome<Published> published = co_await save_all(&job);
  const bool is_outraced = job.has_rivals && !published && published.failure().kind == Failure::Kind::busy;
  co_return is_outraced ? outraced() : published;
}

Task<Outcome<Published>> Publisher::save_all(PublishJob* job) {
  const Time deadline = job->limit.deadline;
  std::optional<Time> first_missed_at;
  for (;;) {
    // The record goes first: postings without one could never be found again, to be finished or deleted.
    const Outcome<dht::Version> version = co_await save_record(job);
    if (!version) {
      co_return version.failure();
    }
    if (job->is_superseded) {
      co_return co_await give_way(job);
    }
    job->stopwatch.note("record");
    if (!co_await save_postings_and_catalogue_entry(job, *version)) {
      co_return not_saved("the image's postings");
    }
    const Outcome<bool> has_hit = co_await end_replaced(job);
    if (!has_hit) {
      co_return has_hit.failure();
    }
    if (*has_hit) {
      job->stopwatch.note("answered");
      // Rivals may be waiting for the mark.
      done_marks_.add(job->record.id, layout::Slot::of(id(), job->edit.name), *version,
                      job->turn.claim != dht::Version::none, job->spares_an_outliver() ? "" : job->sent.tombstones);
      co_return Published{.id = job->record.id, .label = job->label(), .replaced = job->ended.size()};
    }
    // It goes round again, and takes over the edit that it has missed. If that recurs, a rival is doing the same.
    job->end_round(*version);
    first_missed_at = first_missed_at.value_or(runtime_.clock.now());
    co_await turns_.back_off(job, *first_missed_at);
    job->ticket = co_await dht_.admission().admit_write(deadline, job->limit.client_share);
    if (!job->ticket) {
      co_return refusal(job->ticket);
    }
  }
}

// The winner may not have seen its intent. A tombstone below every version and rank marks the image as replaced, and
// cannot end a rival's listing of it.
Task<Outcome<Published>> Publisher::give_way(const PublishJob* job) {
  Namesakes own{.versions = {{job->record.id, dht::Version::none}}};
  if (!is_saved(co_await names_.end(job->edit.name, std::move(own), {}, {.deadline = job->limit.deadline}))) {
    co_return not_saved("the listing's name");
  }
  co_return Published{.id = job->record.id, .label = job->label()};
}

Task<bool> Publisher::save_postings_and_catalogue_entry(const PublishJob* job, dht::Version version) {
  const NewRecord& record = job->record;
  const Time deadline = job->limit.deadline;
  std::vector<Task<bool>> writes;
  writes.push_back(index_.save(record.id.key, version, postings_of(record.body), record.filing,
                               {.deadline = deadline, .through_hubs = true, .stopwatch = job->stopwatch}));
  writes.push_back(save(job->catalogue_entry, {.deadline = deadline, .crowded = true, .through_hubs = true}));
  co_return std::ranges::count(co_await when_all(runtime_.clock, std::move(writes)), false) == 0;
}

Task<Outcome<bool>> Publisher::end_replaced(PublishJob* job) {
  // A client that has given up may have removed the new image since. The record's first holder knows, and finishes.
  const dht::WriteOptions while_awaited{.deadline = job->limit.deadline, .is_wanted = job->limit.is_awaited};
  const std::string& name = job->edit.name;
  const NewTombstone tombstone{.stamp = job->stamp, .claim = job->claim};
  dht::WriteResult result = co_await names_.end(name, job->replaced, tombstone, while_awaited);
  note_ended(*job, result);
  if (is_saved(result)) {
    const Namesakes live{.versions = job->legacy.live, .beneath = job->legacy.beneath};
    const Names::Finality finality = co_await names_.outrank_earlier_epochs(name, live, tombstone, job->limit.deadline);
    if (finality == Names::Finality::failed) {
      co_return not_all_ended();
    }
    // Their first holders tell a later publish from an edit that has just turned up.
    if (finality == Names::Finality::some_are_live) {
      result = co_await names_.end(name, job->replaced, tombstone, while_awaited);
    }
  }
  for (const dht::Refusal& refused : result.refusals) {
    const Objection objection = Objection::parse(refused.reason);
    if (objection.spared_from == job->record.id.key) {
      co_return Failure{Failure::Kind::busy, "the new image is being removed, so the old one stays"};
    }
    if (objection.kind != Objection::Kind::edited_since && objection.kind != Objection::Kind::stamp_too_low) {
      co_return not_all_ended();
    }
    job->stamp = std::max(job->stamp, objection.stamp);
  }
  if (!result.refusals.empty()) {
    co_return false;
  }
  if (!is_saved(result) ||
      !is_saved(co_await names_.end(name, job->replaced_earlier, {.stamp = job->stamp}, while_awaited))) {
    co_return not_all_ended();
  }
  for (;;) {
    const dht::WriteResult owed = co_await save_tombstones(&dht_, job->owed_tombstones(), while_awaited);
    if (is_saved(owed)) {
      co_return true;
    }
    if (stamps_of_overtakers(owed).empty()) {
      co_return not_all_ended();
    }
    co_await Sleep(runtime_.clock, 100ms);
  }
}

Task<std::optional<Failure>> Publisher::refuse_if_nothing_to_move(const PublishJob* job) {
  std::vector<ImageId> images(job->moves_from.begin(), job->moves_from.end());
  // It is read last, since a rival that moves the listing saves this one before it ends the others.
  images.push_back(job->record.id);
  for (const ImageId image : images) {
    const Outcome<Record> record = co_await read_own(image, job->edit.name, job->limit.deadline);
    if (!record) {
      co_return record.failure();
    }
    if (record->own.find(job->edit.name) != nullptr) {
      co_return std::nullopt;
    }
  }
  co_return was_removed();
}

Task<Outcome<dht::Version>> Publisher::save_record(PublishJob* job) {
  for (;;) {
    Task<Outcome<dht::Version>> announcing =
        job->purpose == Purpose::replace ? turns_.take(job) : writer_.announce(job);
    const Outcome<dht::Version> version = co_await announcing;
    if (!version) {
      co_return job->may_be_stored() ? not_saved("the image's record") : version;
    }
    job->stopwatch.note("version");
    if (job->is_superseded) {
      co_return version;
    }
    if (!job->moves_from.empty() && !job->may_be_stored()) {
      if (std::optional<Failure> failure = co_await refuse_if_nothing_to_move(job)) {
        co_return *failure;
      }
    }
    if (!job->limit.is_awaited()) {
      co_return abandoned();
    }
    const dht::WriteResult result = co_await writer_.send(job, *version);
    if (result.status == Status::busy) {
      co_return not_saved("the image's record");
    }
    if (result.status == Status::epoch_over && job->cut_short_at <= job->saved_at) {
      job->cut_short_at = *version;
      job->cut_short_stamp = job->stamp;
    }
    if (!result.refusals.empty()) {
      Objection objection = Objection::parse(result.refusals.front().reason);
      if (objection.kind == Objection::Kind::in_lasting_debt && co_await try_ranges(job)) {
        job->ranges_tried = true;
      } else if (objection.kind == Objection::Kind::removed && !job->may_be_stored() &&
                 co_await turns_.was_ended_by_winner(job)) {
        job->is_superseded = true;
        co_return version;
      } else if (std::optional<Failure> failure = co_await writer_.meet(job, std::move(objection))) {
        co_return job->may_be_stored() ? not_saved("the image's record") : *failure;
      }
    } else if (result.status == Status::saved) {
      co_return version;
    }
  }
}

Task<bool> Publisher::try_ranges(const PublishJob* job) {
  const NewRecord& record = job->record;
  std::set<dht::Key> keys{layout::catalogue_key(record.id, layout::Slot::of(id(), job->edit.name))};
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

Task<Outcome<Removal>> Publisher::remove(ImageId id, std::optional<std::string> name, WriteLimit limit) {
  return remover_.remove({.id = id, .name = std::move(name)}, std::move(limit));
}

Task<Outcome<Removal>> Publisher::supersede(ImageId id, std::string name, Rank version, WriteLimit limit,
                                            bool without_successor) {
  return remover_.remove(
      {.id = id, .name = std::move(name), .only_at = version, .without_successor = without_successor},
      std::move(limit));
}

Task<Outcome<Removal>> Publisher::remove_named(std::string name, WriteLimit limit) {
  return remover_.remove_named(std::move(name), std::move(limit));
}

Task<Outcome<Record>> Publisher::read_own(ImageId id, std::optional<std::string> name, Time deadline) {
  // A mark may be saved while the answer is on its way.
  const std::set<dht::Version> marks = done_marks_.unsaved(id);
  std::optional<Record> record = co_await records_.read(RecordQuery::of_own(id, key_.id(), std::move(name)), deadline);
  if (!record) {
    co_return unread();
  }
  for (OwnState& own = record->own; own.unshown_listings > 0;) {
    RecordQuery query = RecordQuery::of_own(id, key_.id(), std::nullopt);
    query.own_after = own.next;
    std::optional<Record> page = co_await records_.read(std::move(query), deadline);
    if (!page) {
      co_return unread();
    }
    add_page(*record, std::move(page->own));
  }
  for (OwnListing& listing : record->own.listings) {
    listing.done |= marks.contains(listing.version);
  }
  co_return std::move(*record);
}

Task<bool> Publisher::save(dht::Batch batch, dht::WriteOptions options) {
  co_return (co_await dht_.write(std::move(batch), options)).status == Status::saved;
}

}  // namespace mosaic::search
