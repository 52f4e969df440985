#include "search/records/publisher.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "search/records/guard.h"
#include "search/records/statement.h"

namespace mosaic::search {

namespace {

using Status = dht::WriteResult::Status;

// Sorting, hashing and encoding a few hundred descriptors.
constexpr Duration kDraftTime = 150us;
constexpr Duration kDoneMarkDelay = 2s;

Failure refusal(const dht::Ticket& ticket) { return {Failure::Kind::busy, std::string(ticket.reason())}; }

Failure not_saved(std::string_view what) {
  return {Failure::Kind::busy, fmt::format("{} could not be saved at every holder in time. It is safe to repeat; if "
                                           "that keeps failing, see whether peers are down or their disks are full",
                                           what)};
}

std::optional<Failure> check_limits(const vision::Features& features, const Label& label) {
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
  if (features.descriptors.empty()) {
    return Failure{Failure::Kind::no_features, "there are no descriptors; send at least one"};
  }
  if (!features.keypoints.empty() && features.keypoints.size() != features.descriptors.size()) {
    return Failure{Failure::Kind::bad_request, "send one keypoint for each descriptor, or none"};
  }
  return std::nullopt;
}

// Mends the draft if that meets the objection, and otherwise returns the failure.
std::optional<Failure> meet(Objection objection, NewRecord& draft) {
  switch (objection.kind) {
    case Objection::Kind::below_fence:
      return std::nullopt;
    case Objection::Kind::has_keypoints:
      if (objection.keypoints.size() != draft.body.codes.size()) {
        break;
      }
      draft.summary = objection.summary;
      draft.body.keypoints = std::move(objection.keypoints);
      return std::nullopt;
    case Objection::Kind::too_many_listings:
      return Failure{Failure::Kind::too_large,
                     fmt::format("this image's listings would pass the limit of {} bytes in all; remove some first",
                                 kMaxListingBytesPerImage)};
    case Objection::Kind::bad_signature:
      break;
  }
  return Failure{Failure::Kind::forbidden, "the record's holder refused the listing; do all peers run one version?"};
}

}  // namespace

Publisher::Publisher(Runtime& runtime, dht::Dht& dht, index::Index& index, RecordReader& records,
                     CatalogueReader& catalogues, const PublisherSeed& seed)
    : runtime_(runtime), dht_(dht), index_(index), records_(records), catalogues_(catalogues), key_(seed) {}

Task<Outcome<ImageId>> Publisher::publish(vision::Features features, Label label, Time deadline) {
  if (std::optional<Failure> failure = check_limits(features, label)) {
    co_return *failure;
  }
  const dht::Ticket ticket = co_await dht_.reads().admit_write(deadline);
  if (!ticket) {
    co_return refusal(ticket);
  }
  Task<std::optional<NewRecord>> drafting = runtime_.spare_cores.compute(
      &runtime_.clock, deadline, kDraftTime,
      [features = std::move(features)]() mutable { return NewRecord::of(std::move(features)); });
  std::optional<NewRecord> drafted = co_await drafting;
  if (!drafted) {
    co_return Failure{Failure::Kind::busy, "this peer could not begin the publish in time; try again"};
  }
  NewRecord& draft = *drafted;
  // The record goes first: postings without one could never be found again, to be finished or deleted.
  const Outcome<dht::Version> version = co_await save_record(&draft, label, deadline);
  if (!version) {
    co_return version.failure();
  }

  const auto slot = layout::Slot::of(id(), label.name);
  dht::Batch catalogue_entry;
  layout::add_catalogue_entry(catalogue_entry, draft.id, slot, *version, layout::encode_label(label));
  std::vector<Task<bool>> writes;
  writes.push_back(index_.save(draft.id.key, *version, postings_of(draft.body), {.deadline = deadline}));
  writes.push_back(save(std::move(catalogue_entry), {.deadline = deadline, .crowded = true}));
  if (std::ranges::count(co_await when_all(runtime_.clock, std::move(writes)), false) > 0) {
    co_return not_saved("the image's postings");
  }
  mark_done(draft.id, slot, *version);
  co_return draft.id;
}

Task<Outcome<dht::Version>> Publisher::save_record(NewRecord* draft, Label label, Time deadline) {
  while (const std::optional<dht::Version> version = co_await dht_.take_version(draft->id.key, deadline)) {
    // A removal by name must be able to find every listing, however this publish ends.
    if (!label.name.empty()) {
      dht::Batch intent;
      layout::add_intent(intent, draft->id, layout::Slot::of(id(), label.name), *version);
      if (!co_await save(std::move(intent), {.deadline = deadline, .crowded = true})) {
        break;
      }
    }
    dht::Batch batch;
    draft->add_to(batch, *version);
    add_listing(batch, key_, draft->id, *version, label);
    const dht::WriteResult result =
        co_await dht_.write(std::move(batch), {.deadline = deadline, .only_in_epoch = dht::epoch_of(*version)});
    if (result.status == Status::busy) {
      break;
    }
    if (!result.refusals.empty()) {
      if (std::optional<Failure> failure = meet(Objection::parse(result.refusals.front().reason), *draft)) {
        co_return *failure;
      }
    } else if (result.status == Status::saved) {
      co_return *version;
    }
  }
  co_return not_saved("the image's record");
}

Task<Outcome<Removal>> Publisher::remove(ImageId id, std::optional<std::string> name, Time deadline) {
  const dht::Ticket ticket = dht_.reads().admit_removal();
  if (!ticket) {
    co_return refusal(ticket);
  }
  co_return co_await remove_listings(id, std::move(name), deadline);
}

Task<Outcome<Removal>> Publisher::remove_listings(ImageId id, std::optional<std::string> name, Time deadline) {
  // The read only supplies the counts and the names. The tombstone is written whatever it shows.
  const std::optional<Record> before =
      co_await records_.read(RecordQuery::of(id, RecordQuery::Extra::ended_slots), deadline);
  if (!before) {
    co_return Failure{Failure::Kind::busy, "no holder of the image's record answered; it is safe to repeat"};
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

Task<Outcome<Removal>> Publisher::remove_named(std::string name, std::optional<ImageId> keep, Time deadline) {
  const dht::Ticket ticket = dht_.reads().admit_removal();
  if (!ticket) {
    co_return refusal(ticket);
  }
  std::map<ImageId, Removal> by_image;
  // Intents lead to every listing but those published by version 0.1.0, which wrote none.
  for (const bool open_intents : {true, false}) {
    CatalogueQuery query{.publisher = id(), .name = name, .open_intents = open_intents};
    do {
      const Outcome<CataloguePage> page = co_await catalogues_.list(query, deadline);
      if (!page) {
        co_return page.failure();
      }
      for (const CatalogueItem& item : page->items) {
        if (item.id == keep) {
          continue;
        }
        const Outcome<Removal> removal = co_await remove_listings(item.id, name, deadline);
        if (!removal) {
          co_return removal;
        }
        // An image that is being published again can turn up in both reads, and still has one listing of this name.
        Removal& counted = by_image[item.id];
        counted = {.removed = std::max(counted.removed, removal->removed), .other_listings = removal->other_listings};
      }
      query.after = page->next;
    } while (!query.after.empty());
  }
  Removal total{.wrote = !by_image.empty()};
  for (const auto& [image, removal] : by_image) {
    total.removed += removal.removed;
    total.other_listings += removal.other_listings;
  }
  co_return total;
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
  co_await save(std::exchange(done_marks_, {}), {.deadline = runtime_.clock.now() + kTimeLimit});
}

}  // namespace mosaic::search
