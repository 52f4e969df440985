#include "search/records/turns.h"

#include <algorithm>

#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

constexpr Duration kLongestBackOff = 1s;
// For the winner of a race to finish. Its coordinator may have failed.
constexpr Duration kWaitForWinner = 3s;
constexpr Duration kWinnerPollPause = 200ms;
// A rival may be a try behind, and needs a second if the first holder hands it a stored listing.
constexpr int kTriesOfAWinner = 3;

}  // namespace

Task<Outcome<dht::Version>> Turns::take(PublishJob* job) {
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
    const Outcome<dht::Version> version = co_await writer_.announce(job);
    if (!version) {
      co_return version;
    }
    Outcome<Namesakes> namesakes = co_await names_.find(job->edit.name, deadline);
    if (!namesakes) {
      co_return namesakes.failure();
    }
    const auto is_latest_claim = [&] { return namesakes->claim <= *claim; };
    if (is_latest_claim()) {
      job->first_claim = job->first_claim.value_or(*first_claim);
      job->claim = *claim;
      if (!co_await read_legacy(job, *namesakes)) {
        co_return unread();
      }
      // It has read a listing that is newer than the intents. If that is a later claimant's, each would end the other.
      if (job->replaced.versions != job->without_spared(*namesakes).versions) {
        namesakes = co_await names_.find(job->edit.name, deadline);
        if (!namesakes) {
          co_return namesakes.failure();
        }
      }
    }
    if (is_latest_claim()) {
      job->turn = job->can_stand_in()
                      ? Turn{*claim, job->edit.left_out(), !job->record.thumbnail.empty(), job->brought_detail}
                      : Turn();
      co_return version;
    }
    // The later claimant may yet fail, so this one must try again.
    job->has_rivals = true;
    const Time winner_due =
        clock.now() + std::min(kTriesOfAWinner * (clock.now() - try_began), (deadline - clock.now()) / 2);
    co_await back_off(job, began);
    // Its rivals are likely to spare images too, and `find_winner` cannot see those.
    job->is_superseded = co_await is_superseded(job, *first_claim, job->only ? clock.now() : winner_due);
    if (job->is_superseded) {
      co_return version;
    }
    job->ticket = co_await dht_.admission().admit_write(deadline, job->limit.client_share);
    if (!job->ticket) {
      co_return refusal(job->ticket);
    }
  }
}

Task<> Turns::back_off(PublishJob* job, Time began) {
  Clock& clock = runtime_.clock;
  const Duration pause = runtime_.random.jitter(std::min(2 * (clock.now() - began), kLongestBackOff));
  // Each try passes the door by itself, or the door would take a long rivalry for a slow holder's queue.
  job->ticket = {};
  co_await Sleep(clock, std::max(Duration(0), std::min(pause, job->limit.deadline - clock.now())));
}

Task<bool> Turns::read_legacy(PublishJob* job, Namesakes namesakes) {
  job->replaced = job->without_spared(namesakes);
  std::optional<Legacy> legacy =
      co_await names_.read_legacy(job->edit.name, job->replaced, job->heir(), job->limit.deadline);
  if (!legacy) {
    co_return false;
  }
  job->legacy = std::move(*legacy);
  job->knows_legacy = true;
  // It takes over from these, so it must end them, even if they were written after the intents were read.
  for (const auto& [image, read] : job->legacy.live) {
    dht::Version& last = job->replaced.versions.at(image);
    last = std::max(last, read);
  }
  job->replaced.beneath = job->legacy.beneath;
  job->replaced_earlier = {};
  for (const auto& [image, tombstone] : job->legacy.replaced_at) {
    if (image != job->record.id && namesakes.versions.contains(image) && !job->replaced.versions.contains(image)) {
      job->replaced_earlier.versions.emplace(image, dht::Version{static_cast<uint64_t>(tombstone) - 1});
      // Its successor has taken over any withdrawal.
      job->replaced_earlier.beneath[image.key] = {.thumbnail_withdrawn = job->legacy.label.thumbnail_withdrawn};
    }
  }
  co_return true;
}

// A winner with a later claim was still awaited after this replacement began, so this one may count as the earlier. It
// has also seen the intent of any listing that this one sent before its claim. Once it is done, it has ended them all.
Task<bool> Turns::is_superseded(const PublishJob* job, dht::Version claim, Time winner_due) {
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
      co_return !co_await may_correct_geometry(job) &&
          co_await names_.count_as_replaced(job->edit.name, job->record.id, claim, deadline);
    }
    co_await Sleep(clock, runtime_.random.jitter(kWinnerPollPause));
  }
}

// A later claimant ends the listing that an intent announces, and the first holder takes that for a removal.
Task<bool> Turns::was_ended_by_winner(PublishJob* job) {
  if (!job->first_claim) {
    co_return false;
  }
  job->ticket = {};
  co_return co_await is_superseded(job, *job->first_claim, runtime_.clock.now());
}

// An image's geometry outlasts the listing that brought it, if the image has others.
Task<bool> Turns::may_correct_geometry(const PublishJob* job) {
  if (job->brought_detail == 0) {
    co_return false;
  }
  const std::optional<Record> record =
      co_await records_.read(RecordQuery::of(job->record.id, RecordQuery::Extra::body), job->limit.deadline);
  if (!record || !record->live()) {
    co_return !record;
  }
  const layout::Geometry stored{layout::Summary::of(*record), record->body.keypoints, record->body.insets};
  // Under another publisher's listing it can only be completed.
  const bool others_list_it = std::ranges::any_of(
      record->listings, [&](const Listing& listing) { return listing.publisher != writer_.publisher(); });
  const bool may_win = others_list_it ? stored.detail() < job->brought_detail : stored.detail() <= job->brought_detail;
  co_return may_win&& stored.tag() != job->record.geometry().tag();
}

}  // namespace mosaic::search
