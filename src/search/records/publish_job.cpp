#include "search/records/publish_job.h"

#include <fmt/format.h>

#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

// A first holder may have been replaced without knowing, so only a read proves that a listing is gone.
Failure just_removed() { return {Failure::Kind::busy, "the listing seems to have just been removed; try again"}; }

bool needs_live_listing(const PublishJob& job) {
  return job.purpose == PublishJob::Purpose::amend || job.purpose == PublishJob::Purpose::renew;
}

// The listing of its own image that it builds on.
const OwnListing& base(const PublishJob& job) {
  static const OwnListing kNone;
  if (!job.legacy.begins_afresh) {
    return job.stored;
  }
  const auto before = job.legacy.sources.find(job.record.id);
  return before != job.legacy.sources.end() ? before->second : kNone;
}

ListingEdit overlay(const PublishJob& job) {
  ListingEdit overlay{.name = job.edit.name};
  if (!job.legacy.begins_afresh) {
    return overlay;
  }
  overlay = job.earlier.overlay;
  const std::array texts = {&overlay.title, &overlay.url, &overlay.rights};
  for (size_t i = 0; i < texts.size(); ++i) {
    if (job.stored.edits.texts.at(i) > job.saved_at) {
      *texts.at(i) = job.stored.label.*Label::kTexts.at(i);
    }
  }
  if (job.stored.edits.withdrawal > job.saved_at) {
    overlay.withdraws_thumbnail = job.stored.label.thumbnail_withdrawn;
  }
  return overlay;
}

std::optional<std::string> overlaid_thumbnail(const PublishJob& job) {
  if (!job.legacy.begins_afresh) {
    return std::nullopt;
  }
  const std::string& stored = job.stored_thumbnail.bytes;
  return stored != job.earlier.saved.thumbnail ? stored : job.earlier.overlaid_thumbnail;
}

// Unless it is withdrawn.
std::string thumbnail(const PublishJob& job) {
  if (std::optional<std::string> overlaid = overlaid_thumbnail(job)) {
    return std::move(*overlaid);
  }
  const Legacy& legacy = job.legacy;
  const bool is_replaced = legacy.heir_is_replaced || legacy.is_replaced(job.record.id, base(job).version);
  const std::string& kept = legacy.begins_afresh ? job.earlier.thumbnail_before : job.stored_thumbnail.bytes;
  const bool has_brought_it = !legacy.begins_afresh && job.stored.origin <= job.saved_at;
  return !is_replaced && !kept.empty() && (job.record.thumbnail.empty() || has_brought_it) ? kept
                                                                                           : job.record.thumbnail;
}

Label own_label(const PublishJob& job) {
  if (job.legacy.is_replaced(job.record.id, base(job).version)) {
    return {};
  }
  const Label& label = job.lost.version > base(job).version ? job.lost.label : base(job).label;
  if (!job.legacy.heir_keeps) {
    return label;
  }
  Label kept;
  kept.copy_from(label, *job.legacy.heir_keeps);
  return kept;
}

// The request, with the stored value of each part that another write has set since that try.
ListingEdit edit_after(const PublishJob& job, dht::Version own_try) {
  ListingEdit edit = job.edit;
  if (own_try == dht::Version::none) {
    return edit;
  }
  const Label::Texts edited = job.stored.edits.texts_after(own_try) & ~job.stored.inherited;
  const std::array texts = {&edit.title, &edit.url, &edit.rights};
  for (size_t i = 0; i < texts.size(); ++i) {
    if (edited[i] && texts.at(i)->has_value()) {
      *texts.at(i) = job.stored.label.*Label::kTexts.at(i);
    }
  }
  if (job.stored.edits.withdrawal > own_try && !job.stored.inherited_withdrawal && edit.withdraws_thumbnail) {
    edit.withdraws_thumbnail = job.stored.label.thumbnail_withdrawn;
  }
  return edit;
}

// Nothing tells whether that write came after the try, and must stay, or the try was never stored, and is still due.
bool may_undo_a_later_write(const PublishJob& job) {
  return job.cut_short_at > job.saved_at &&
         edit_after(job, job.cut_short_at).applied_to({}) != edit_after(job, job.saved_at).applied_to({});
}

Label::Texts inherited(const PublishJob& job) {
  if (job.replaced.versions.empty() && !job.legacy.begins_afresh) {
    return job.stored.inherited & job.edit.left_out();
  }
  return (own_label(job).empty_texts() | (job.legacy.heir_caught_up ? base(job).inherited : Label::Texts())) &
         job.edit.left_out() & overlay(job).left_out();
}

bool inherits_withdrawal(const PublishJob& job) {
  if (job.edit.withdraws_thumbnail || overlay(job).withdraws_thumbnail) {
    return false;
  }
  if (job.replaced.versions.empty() && !job.legacy.begins_afresh) {
    return job.stored.inherited_withdrawal;
  }
  return !own_label(job).thumbnail_withdrawn || (job.legacy.heir_caught_up && base(job).inherited_withdrawal);
}

dht::Version emptied_at(const PublishJob& job) {
  const bool found_none = !job.only && job.legacy.live.empty() && job.stored.version == dht::Version::none;
  return found_none ? job.claim : std::max(job.legacy.emptied_at, job.stored.emptied_at);
}

Edits edits(const PublishJob& job, const Label& now, dht::Version version) {
  if (job.stored.version == dht::Version::none) {
    return {};
  }
  const Label& before = job.stored.label;
  Edits edits = job.stored.edits;
  for (size_t i = 0; i < Label::kTexts.size(); ++i) {
    if (const auto text = Label::kTexts.at(i); !job.edit.left_out()[i] || now.*text != before.*text) {
      edits.texts.at(i) = version;
    }
  }
  if (job.edit.withdraws_thumbnail || now.thumbnail_withdrawn != before.thumbnail_withdrawn) {
    edits.withdrawal = version;
  }
  return edits;
}

// A more detailed one of its own keeps only the part that the stored one lacks.
void adopt_geometry(PublishJob& job, layout::Geometry stored) {
  NewRecord& record = job.record;
  job.keeps_geometry |= record.geometry().detail() <= stored.detail();
  job.completes = stored.tag();
  if (job.keeps_geometry || stored.summary.width != 0) {
    record.summary.width = stored.summary.width;
    record.summary.height = stored.summary.height;
  }
  if (job.keeps_geometry || !stored.keypoints.empty()) {
    record.summary.keypoint_count = stored.summary.keypoint_count;
    record.body.keypoints = std::move(stored.keypoints);
    record.body.insets = std::move(stored.insets);
  }
}

}  // namespace

bool PublishJob::can_stand_in() const {
  return !only && (legacy.contested & edit.left_out()).none() &&
         !(edit.unless_removed && std::max(listed_at, stored.version) != dht::Version::none);
}

bool PublishJob::leaves_no_trace_on(const Winner& winner) const {
  const Label& label = winner.listing.label;
  Label handed_on = label;
  handed_on.copy_from(edit.applied_to(label), winner.listing.turn.left_out);
  // Of the same image, a later publish keeps what it does not bring.
  const bool adds_to_image =
      winner.id == record.id &&
      (brought_detail > winner.listing.turn.brought_detail ||
       (!record.thumbnail.empty() && !winner.listing.turn.brought_thumbnail && !label.thumbnail_withdrawn));
  // Of another image, its turn would have ended the listing from which the winner has kept these parts.
  const Label::Texts kept_texts =
      winner.listing.turn.left_out & edit.left_out() & ~winner.listing.inherited & ~label.empty_texts();
  const bool kept_thumbnail = winner.listing.has_thumbnail && !winner.listing.turn.brought_thumbnail;
  const bool ends_kept_parts = winner.id != record.id && (kept_texts.any() || kept_thumbnail);
  // It would have been refused between that ending and the winner.
  const bool follows_an_ending = edit.unless_removed && listed_at != dht::Version::none && winner.id == record.id &&
                                 winner.listing.origin > listed_at;
  return !follows_an_ending && !adds_to_image && !ends_kept_parts && handed_on == label &&
         edit.withdraws_thumbnail.value_or(label.thumbnail_withdrawn) == label.thumbnail_withdrawn;
}

Namesakes PublishJob::without_spared(Namesakes namesakes) const {
  std::erase_if(namesakes.versions, [&](const auto& namesake) {
    return namesake.first == record.id || (only && !only->contains(namesake.first));
  });
  return namesakes;
}

Heir PublishJob::heir() const {
  // With other tombstones, another replacement has built on it, and may have ended what it took over from.
  const bool is_own_work = stored.version != dht::Version::none && stored.origin <= saved_at &&
                           stored.replaces.bytes() == earlier.saved.tombstones;
  return is_own_work ? Heir{record.id, stored, saved_at, earlier.before} : Heir{.id = record.id, .stored = stored};
}

bool PublishJob::spares_an_outliver() const {
  return std::ranges::any_of(replaced_earlier.versions,
                             [&](const auto& spared) { return legacy.possible_outlivers.contains(spared.first); });
}

void PublishJob::end_round(dht::Version version) {
  std::map<ImageId, OwnListing> before = legacy.sources;
  std::erase_if(before, [&](const auto& source) {
    return legacy.live.contains(source.first) && !legacy.ended.contains(source.first);
  });
  if (lost.version > base(*this).version) {
    before[record.id] = {.label = lost.label, .version = lost.version};
  }
  earlier = {.before = std::move(before),
             .thumbnail_before = legacy.begins_afresh ? earlier.thumbnail_before : stored_thumbnail.bytes,
             .saved = sent,
             .overlay = overlay(*this),
             .overlaid_thumbnail = overlaid_thumbnail(*this)};
  saved_at = version;
}

Label PublishJob::label() const {
  Label before = own_label(*this);
  if (legacy.heir_caught_up) {
    before.copy_from(*legacy.heir_caught_up, base(*this).inherited);
    if (base(*this).inherited_withdrawal) {
      before.thumbnail_withdrawn = legacy.heir_caught_up->thumbnail_withdrawn;
    }
  }
  before.fill_from(legacy.label);
  return overlay(*this).applied_to(edit_after(*this, saved_at).applied_to(before));
}

dht::Batch PublishJob::owed_tombstones() const {
  return stored.done || stored.replaces_have_hit ? dht::Batch() : stored.replaces;
}

dht::Batch PublishJob::kept_tombstones() const {
  return replaced.versions.empty() ? stored.replaces : owed_tombstones();
}

NewListing PublishJob::listing(dht::Version version) const {
  const Label now = label();
  const Edits edited = edits(*this, now, version);
  const bool is_new = stored.version == dht::Version::none;
  const bool would_revive = is_new || !(needs_live_listing(*this) || edit.unless_removed);
  const std::string shown = now.thumbnail_withdrawn ? "" : thumbnail(*this);
  const bool keeps_thumbnail = !shown.empty() && shown != record.thumbnail;
  // That try may have been stored and ended since, and the write must not take effect twice.
  const bool was_cut_short = cut_short_at > saved_at;
  const bool undoes_no_ending = edit.unless_removed || was_cut_short;
  return {.label = now,
          .thumbnail = shown,
          .stamp = stamp,
          .published = would_revive ? std::nullopt : std::optional(stored.published),
          .withdrawal_stamp = is_new || edited.withdrawal == version ? stamp : stored.withdrawal_stamp,
          .amends = stored.version,
          .origin = stored.origin,
          .keeps_geometry = keeps_geometry,
          .completes = completes,
          .unless_removed = undoes_no_ending,
          .unless_removed_after =
              was_cut_short && !edit.unless_removed ? Rank{cut_short_stamp, cut_short_at} : edit.unless_removed_after,
          .first_intent = undoes_no_ending ? first_intent : dht::Version::none,
          .frees_shared_thumbnail = stored_thumbnail.frees_shared,
          .inherited = inherited(*this),
          .inherited_withdrawal = inherits_withdrawal(*this),
          .turn = turn,
          .emptied_at = emptied_at(*this),
          .edits = edited,
          .ranges_tried = ranges_tried,
          .known_to_be_ended = !ended_by.empty(),
          .keeps_nothing = !is_new && would_revive && !keeps_thumbnail && now == edit.applied_to({}),
          .spared_from = spared_from,
          .leaves_thumbnail = purpose == Purpose::renew && !stored_thumbnail.is_shared};
}

void PublishJob::stamp_parts(NewListing& listing) const {
  PartStamps stamps = latest_of(least_part_stamps, latest_of(stored.part_stamps, lost.part_stamps));
  const Label& before = lost.version > stored.version ? lost.label : stored.label;
  // A sync repeats all parts of a lost listing, without meaning to override anything.
  const bool puts_back = edit.unless_removed && lost.version > stored.version;
  for (size_t i = 0; i < Label::kTexts.size(); ++i) {
    const bool has_changed = listing.label.*Label::kTexts.at(i) != before.*Label::kTexts.at(i);
    if (!edit.left_out()[i] && (has_changed || !puts_back)) {
      stamps.at(i) = listing.stamp;
    } else if (has_changed) {
      stamps.at(i) = std::max(just_after(stamps.at(i)), legacy.part_stamps.at(i));
    }
  }
  const bool is_withdrawn = listing.label.thumbnail_withdrawn;
  const bool decides_withdrawal =
      is_withdrawn != before.thumbnail_withdrawn || (edit.withdraws_thumbnail && !puts_back);
  if (stored.version == dht::Version::none && !decides_withdrawal) {
    listing.withdrawal_stamp = std::min(stamps.at(kThumbnailPart), listing.stamp);
  }
  if (decides_withdrawal || (!record.thumbnail.empty() && !is_withdrawn)) {
    stamps.at(kThumbnailPart) = listing.stamp;
  }
  listing.part_stamps = stamps;
}

std::optional<Failure> PublishJob::meet(Objection objection) {
  switch (objection.kind) {
    case Objection::Kind::below_fence:
    case Objection::Kind::geometry_overtaken:
    case Objection::Kind::sealed:
    // Later writes have outdated the tombstone that it sent along.
    case Objection::Kind::edited_since:
    case Objection::Kind::unread:
    case Objection::Kind::stamp_too_low:
    case Objection::Kind::stamp_too_high:
      return std::nullopt;
    case Objection::Kind::removed:
      return just_removed();
    case Objection::Kind::listing_differs:
      stored = std::move(objection.listing);
      stored_thumbnail = std::move(objection.thumbnail);
      if (needs_live_listing(*this) && stored.version == dht::Version::none) {
        return just_removed();
      }
      if (may_undo_a_later_write(*this)) {
        return not_saved("the image's record");
      }
      if (stored.version != dht::Version::none && edit.has_missed(stored.rank) && label() != stored.label) {
        return not_seen(stored.rank, false);
      }
      return std::nullopt;
    case Objection::Kind::loses_seniority:
      seniority = objection.listing.origin;
      return std::nullopt;
    case Objection::Kind::filing_stays:
      record.filing = std::move(objection.filing);
      return std::nullopt;
    case Objection::Kind::geometry_stays:
      if (objection.geometry.summary.descriptor_count != record.body.codes.size() ||
          objection.geometry.summary.keypoint_count != objection.geometry.keypoints.size()) {
        break;
      }
      adopt_geometry(*this, std::move(objection.geometry));
      return std::nullopt;
    case Objection::Kind::in_debt:
    case Objection::Kind::in_lasting_debt:
      return Failure{Failure::Kind::busy,
                     "the network has yet to finish earlier publishes; try again later, and if that keeps failing, "
                     "see whether peers are down or their disks are full"};
    case Objection::Kind::removal_goes_first:
      return Failure{Failure::Kind::busy, "your listings of this image are being removed; try again"};
    case Objection::Kind::key_taken:
      return bad_request(
          "by a rare chance, another image's id begins with the same 16 digits, and the index cannot hold both; "
          "publish a slightly different copy, such as one that was saved again or has one descriptor fewer");
    case Objection::Kind::key_not_free_yet:
      return Failure{Failure::Kind::busy, "a removed image with a similar id has yet to be cleaned up; try again"};
    case Objection::Kind::too_many_listings:
      return Failure{
          Failure::Kind::too_large,
          fmt::format("your listings of this image would pass the limit of {} bytes in all; remove some first",
                      kMaxListingBytesPerPublisher)};
    case Objection::Kind::bad_signature:
    case Objection::Kind::ended:
    case Objection::Kind::misdated:
      break;
  }
  return Failure{Failure::Kind::forbidden, "the record's holder refused the listing; do all peers run one version?"};
}

}  // namespace mosaic::search
