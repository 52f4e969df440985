#include "search/records/remover.h"

#include <algorithm>
#include <ranges>

#include "search/records/guard.h"
#include "search/records/statement.h"
#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

using Status = dht::WriteResult::Status;

constexpr size_t kImagesAtOnce = 256;

}  // namespace

Task<Outcome<Removal>> Remover::remove(ImageId id, std::optional<std::string> name, WriteLimit limit) {
  const dht::Ticket ticket = dht_.admission().admit_removal();
  if (!ticket) {
    co_return refusal(ticket);
  }
  co_return co_await remove_from(id, std::move(name), std::move(limit));
}

Task<Outcome<Removal>> Remover::remove_named(std::string name, WriteLimit limit) {
  const dht::Ticket ticket = dht_.admission().admit_removal();
  if (!ticket) {
    co_return refusal(ticket);
  }
  // A replacement that began meanwhile may have taken over the texts, or the place, of a listing that was found. It
  // saved its intent before that listing ended, so the next look finds it, and it then counts as the earlier write.
  Removals removals;
  for (size_t looks = 1;; ++looks) {
    Outcome<Namesakes> namesakes = co_await names_.find(name, limit.deadline);
    if (!namesakes) {
      co_return namesakes.failure();
    }
    if (namesakes->versions.empty()) {
      break;
    }
    // Images that are published again and again hold up the removal only while they hand texts to each other. They are
    // then removed together, since the texts may move faster than the looks.
    const auto was_removed = [&](const auto& namesake) { return removals.contains(namesake.first); };
    if (looks > 2 && std::ranges::all_of(namesakes->versions, was_removed)) {
      if (removals.size() <= kImagesAtOnce) {
        for (const ImageId id : removals | std::views::keys) {
          namesakes->versions.emplace(id, dht::Version::none);
        }
      }
      if (co_await has_begun_afresh(name, *namesakes, limit.deadline)) {
        break;
      }
    }
    if (std::optional<Failure> failure = co_await remove_from_all(std::move(*namesakes), name, limit, &removals)) {
      co_return *failure;
    }
  }
  Removal total{.wrote = !removals.empty()};
  for (const Removal& removal : removals | std::views::values) {
    total.removed += removal.removed;
    total.other_listings += removal.other_listings;
  }
  co_return total;
}

Task<bool> Remover::has_begun_afresh(std::string name, Namesakes namesakes, Time deadline) {
  // A replacement may have read the texts and not yet stored them. Once its intent is sealed, it must read again.
  if (!namesakes.any_in_catalogue && !co_await names_.read_legacy(name, namesakes, {}, {}, deadline)) {
    co_return false;
  }
  std::vector<Task<std::optional<Record>>> reads;
  for (const ImageId id : namesakes.versions | std::views::keys | std::views::take(kImagesAtOnce)) {
    reads.push_back(records_.read(RecordQuery::of_own(id, key_.id(), name), deadline));
  }
  const std::vector<std::optional<Record>> found = co_await when_all(clock_, std::move(reads));
  bool is_listed = false;
  for (const std::optional<Record>& record : found) {
    if (!record) {
      co_return false;
    }
    for (const OwnListing& listing : record->own.listings) {
      if (listing.label.name == name && listing.never_given.any()) {
        co_return false;
      }
      is_listed |= listing.label.name == name;
    }
  }
  if (is_listed || namesakes.any_in_catalogue || namesakes.versions.size() > kImagesAtOnce) {
    co_return is_listed;
  }
  // The texts may have moved on to yet another image. That one entered the catalogue before it ended the last.
  const Outcome<Namesakes> afterwards = co_await names_.find(name, deadline);
  co_return afterwards && !afterwards->any_in_catalogue;
}

Task<std::optional<Failure>> Remover::remove_from_all(Namesakes namesakes, std::string name, WriteLimit limit,
                                                      Removals* removals) {
  auto& left = namesakes.versions;
  while (!left.empty()) {
    std::vector<ImageId> ids;
    std::vector<Task<Outcome<Removal>>> tasks;
    for (; !left.empty() && tasks.size() < kImagesAtOnce; left.erase(left.begin())) {
      ids.push_back(left.begin()->first);
      tasks.push_back(remove_from(ids.back(), name, limit));
    }
    const std::vector<Outcome<Removal>> outcomes = co_await when_all(clock_, std::move(tasks));
    for (size_t i = 0; i < ids.size(); ++i) {
      if (!outcomes[i]) {
        co_return outcomes[i].failure();
      }
      Removal& removal = (*removals)[ids[i]];
      removal = {std::max(removal.removed, outcomes[i]->removed), outcomes[i]->other_listings};
    }
  }
  co_return std::nullopt;
}

Task<Outcome<Removal>> Remover::remove_from(ImageId id, std::optional<std::string> name, WriteLimit limit) {
  // The read only supplies the counts and the names. The tombstone is written whatever it shows.
  const std::optional<Record> before = co_await records_.read(RecordQuery::of(id), limit.deadline);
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
  const layout::Slot named = layout::Slot::of(key_.id(), name.value_or(""));
  if (name) {
    slots = {named};
  }

  const Outcome<dht::Version> version = co_await save_tombstone(id, name, limit);
  if (!version) {
    co_return version.failure();
  }
  if (!name) {
    // A listing may have come since the read, or an earlier attempt may have ended one without reaching the catalogue.
    // One that is still being saved may be at the first holder alone. A silent holder must leave time for the rest.
    const Time halfway = clock_.now() + ((limit.deadline - clock_.now()) / 2);
    const std::vector<Record> copies =
        co_await records_.read_copies(RecordQuery::of(id, RecordQuery::Extra::ended_slots), halfway, limit.deadline);
    if (copies.empty()) {
      co_return not_saved("the removal");
    }
    for (const Record& copy : copies) {
      for (const std::string& bytes : copy.ended_slots) {
        const auto slot = ByteReader(bytes).read<layout::Slot>();
        if (slot.publisher == named.publisher && std::ranges::count(slots, slot) == 0) {
          slots.push_back(slot);
        }
      }
    }
  }
  dht::Batch catalogue_entries;
  for (const layout::Slot& slot : slots) {
    layout::add_catalogue_entry(catalogue_entries, id, slot, *version, std::nullopt);
  }
  const dht::WriteResult result =
      co_await dht_.write(std::move(catalogue_entries), {.deadline = limit.deadline, .crowded = true});
  if (result.status != Status::saved) {
    co_return not_saved("the removal");
  }
  co_return removal;
}

Task<Outcome<dht::Version>> Remover::save_tombstone(ImageId id, std::optional<std::string> name, WriteLimit limit) {
  while (const std::optional<dht::Version> version = co_await dht_.take_version(id.key, limit.deadline)) {
    if (!limit.is_awaited()) {
      co_return abandoned();
    }
    dht::Batch tombstone;
    add_tombstone(tombstone, key_, id, *version, name);
    const dht::WriteResult result = co_await dht_.write(
        std::move(tombstone), {.deadline = limit.deadline, .only_in_epoch = dht::epoch_of(*version)});
    if (result.status == Status::saved && result.refusals.empty()) {
      co_return *version;
    }
    const bool edited_since = !result.refusals.empty() &&
                              Objection::parse(result.refusals.front().reason).kind == Objection::Kind::edited_since;
    if (result.status != Status::epoch_over && !edited_since) {
      break;
    }
  }
  co_return not_saved("the removal");
}

}  // namespace mosaic::search
