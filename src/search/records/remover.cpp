#include "search/records/remover.h"

#include <algorithm>
#include <ranges>

#include "dht/directory/directory.h"
#include "dht/era.h"
#include "search/records/catalogue_entry.h"
#include "search/records/lost_names.h"
#include "search/records/objection.h"
#include "search/records/statement.h"
#include "search/records/tombstone_receipt.h"
#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

using Status = dht::WriteResult::Status;

constexpr size_t kImagesAtOnce = 256;
// Several times what a publisher can have on one image. So many still fit a tombstone.
constexpr size_t kMostNamesRead = 8192;
constexpr Duration kLongestPause = 3s;
constexpr size_t kMissesForRightOfWay = 2;

Reading reading_of(const OwnState& own, const std::optional<std::string>& name) {
  if (name) {
    return {.names = {layout::tag_of(*name)}};
  }
  Reading reading;
  for (const OwnListing& listing : own.listings) {
    reading.names.insert(layout::tag_of(listing.label.name));
  }
  for (const OwnEnding& ending : own.ended) {
    if (!ending.done) {
      reading.names.insert(ending.name);
    }
  }
  return reading;
}

}  // namespace

Task<Outcome<Removal>> Remover::remove(Target target, WriteLimit limit) {
  const dht::Ticket ticket = co_await dht_.admission().admit_removal(limit.deadline, limit.client_share);
  if (!ticket) {
    co_return refusal(ticket);
  }
  const bool is_replacement = target.only_at.has_value();
  Outcome<Removal> removal = co_await remove_from(std::move(target), limit);
  if (removal && !is_replacement) {
    co_await pause(removal->pause, limit.deadline);
  }
  co_return removal;
}

Task<> Remover::pause(Duration asked, Time deadline) {
  if (asked > 0s) {
    co_await Sleep(clock_, std::min({asked, kLongestPause, (deadline - clock_.now()) / 2}));
  }
}

Task<Outcome<Removal>> Remover::remove_named(std::string name, WriteLimit limit) {
  const dht::Ticket ticket = co_await dht_.admission().admit_removal(limit.deadline, limit.client_share);
  if (!ticket) {
    co_return refusal(ticket);
  }
  // A replacement that began meanwhile may have taken over the texts, or the place, of a listing that was found. It
  // saved its intent before that listing ended, so the next look finds it, and it then counts as the earlier write.
  Removals removals;
  std::vector<dht::Version> claims;
  const RightOfWay::Road road = RightOfWay::to_name(layout::Slot::of(key_.id(), name));
  for (size_t looks = 1;; ++looks) {
    Outcome<Namesakes> namesakes = co_await names_.find(name, limit.deadline);
    if (!namesakes) {
      co_return namesakes.failure();
    }
    const bool is_whole = !namesakes->may_miss_a_move_since(namesakes->first_claim);
    if (is_whole && namesakes->versions.empty()) {
      break;
    }
    // Texts move to another image only under a claim, and each claim brings one listing. If that took over a text
    // before the first round of tombstones, the second has ended it. So plain publishes never hold up the removal.
    claims.push_back(is_whole ? namesakes->claim : namesakes->first_claim);
    if (is_whole && std::ranges::count(claims, namesakes->claim) > 2) {
      break;
    }
    if (namesakes->claim != claims.front()) {
      right_of_way_.take(road);
    }
    // Images that take turns are removed together, since the texts may move faster than the looks.
    const auto was_removed = [&](const auto& namesake) { return removals.contains(namesake.first); };
    if (looks > 2 && std::ranges::all_of(namesakes->versions, was_removed)) {
      if (removals.size() <= kImagesAtOnce) {
        for (const ImageId id : removals | std::views::keys) {
          namesakes->versions.emplace(id, dht::Version::none);
        }
      }
      // A recovery may have lost the claim, and listings still have earlier ones.
      const auto first_claim = std::ranges::find_if(claims, [](auto any) { return any != dht::Version::none; });
      if ((first_claim != claims.end() && co_await was_emptied_since(*first_claim, name, *namesakes, limit.deadline)) ||
          (is_whole && namesakes->in_catalogue.empty() &&
           co_await are_only_intents(name, *namesakes, limit.deadline))) {
        break;
      }
    }
    if (std::optional<Failure> failure = co_await remove_from_all(std::move(*namesakes), name, limit, &removals)) {
      co_return *failure;
    }
  }
  if (!claims.empty() && claims.back() != claims.front()) {
    right_of_way_.give_up(road);
  }
  Removal total{.wrote = !removals.empty()};
  for (const Removal& removal : removals | std::views::values) {
    total.removed += removal.removed;
    total.other_listings += removal.other_listings;
    total.has_uncounted_listings |= removal.has_uncounted_listings;
    total.pause = std::max(total.pause, removal.pause);
  }
  co_await pause(total.pause, limit.deadline);
  co_return total;
}

Task<bool> Remover::was_emptied_since(dht::Version claim, std::string name, Namesakes namesakes, Time deadline) {
  std::vector<Task<std::optional<Record>>> reads;
  for (const ImageId id : namesakes.versions | std::views::keys | std::views::take(kImagesAtOnce)) {
    reads.push_back(records_.read(RecordQuery::of_own(id, key_.id(), name), deadline));
  }
  co_return std::ranges::any_of(co_await when_all(clock_, std::move(reads)), [&](const std::optional<Record>& record) {
    const OwnListing* listing = record ? record->own.find(name) : nullptr;
    return listing != nullptr && listing->emptied_at > claim;
  });
}

Task<bool> Remover::are_only_intents(std::string name, Namesakes namesakes, Time deadline) {
  // A replacement may have read the texts and not yet stored them. Once its intent is sealed, it must read again.
  const std::optional<Legacy> legacy = co_await names_.read_legacy(name, namesakes, {}, deadline);
  if (!legacy || !legacy->live.empty()) {
    co_return false;
  }
  // The texts may have moved on to yet another image. That one entered the catalogue before it ended the last.
  const Outcome<Namesakes> afterwards = co_await names_.find(name, deadline);
  co_return afterwards && afterwards->in_catalogue.empty() && !afterwards->may_miss_a_move_since(namesakes.claim);
}

Task<std::optional<Failure>> Remover::remove_from_all(Namesakes namesakes, std::string name, WriteLimit limit,
                                                      Removals* removals) {
  auto& left = namesakes.versions;
  while (!left.empty()) {
    std::vector<ImageId> ids;
    std::vector<Task<Outcome<Removal>>> tasks;
    for (; !left.empty() && tasks.size() < kImagesAtOnce; left.erase(left.begin())) {
      ids.push_back(left.begin()->first);
      tasks.push_back(remove_from({.id = ids.back(), .name = name, .with_namesakes = true}, limit));
    }
    const std::vector<Outcome<Removal>> outcomes = co_await when_all(clock_, std::move(tasks));
    for (size_t i = 0; i < ids.size(); ++i) {
      if (!outcomes[i]) {
        co_return outcomes[i].failure();
      }
      Removal& removal = (*removals)[ids[i]];
      const size_t removed = std::max(removal.removed, outcomes[i]->removed);
      removal = *outcomes[i];
      removal.removed = removed;
    }
  }
  co_return std::nullopt;
}

Task<Outcome<Removal>> Remover::remove_from(Target target, WriteLimit limit) {
  // The read only supplies a first guess at the counts and the names. The tombstone is written whatever it shows.
  const std::optional<Record> before =
      co_await records_.read(RecordQuery::of_own(target.id, key_.id(), target.name), limit.deadline);
  if (!before) {
    co_return unread();
  }
  const OwnState& own = before->own;
  const OwnListing* named = target.name ? own.find(*target.name) : nullptr;
  if (target.only_at && named != nullptr && named->rank != target.only_at) {
    co_return Failure{Failure::Kind::not_found, "this listing has been changed since that version; read it again"};
  }
  const size_t removed =
      target.name ? static_cast<size_t>(named != nullptr) : own.listings.size() + own.unshown_listings;
  // A replacement may have come first.
  target.without_successor &= std::ranges::none_of(own.ended, [&](const OwnEnding& ending) {
    return ending.name == layout::tag_of(target.name.value_or("")) && ending.replaced && !ending.without_successor;
  });
  Removal removal{.removed = removed,
                  .other_listings = before->counted_listings - removed,
                  .has_uncounted_listings = before->has_uncounted_listings};

  Stamp latest = own.latest_stamp();
  // In a rebuilt range, the catalogue may have a later statement than the record.
  if (const dht::RouteRow* route = dht_.directory().routes().find(target.id.key);
      route != nullptr && dht::era_of(route->epoch) != dht::Era{}) {
    const std::string name = target.name.value_or("");
    const dht::Version stored = named != nullptr ? named->version : dht::Version::none;
    const std::optional<LostListing> ahead = co_await names_.find_lost(target.id, name, stored, limit.deadline);
    if (!ahead) {
      co_return unread();
    }
    latest = std::max(latest, ahead->stamp);
  }
  Reading reading = reading_of(own, target.name);
  target.is_withdrawn = has_withdrawal(own, target.name);
  const auto lost = co_await read_listed(&dht_.reads(), target.id, layout::tag_of(bytes_of(key_.id())), own.lost_names,
                                         limit.deadline);
  if (!lost) {
    co_return unread();
  }
  for (const auto& [name, listing] : *lost) {
    reading.names.insert(name);
    latest = std::max(latest, Stamp{listing.stamp()});
    target.is_withdrawn |= layout::parse_label(shown_label(listing)).value_or(Label()).thumbnail_withdrawn;
  }
  const Outcome<dht::Batch> tombstone = co_await save_tombstone(target, latest, &reading, &removal, limit);
  if (!tombstone) {
    co_return tombstone.failure();
  }
  removal.removed = std::max(removal.removed, lost->size());
  // A backup of one publisher finds only the records that its catalogue leads to.
  if (reading.names.empty() && own.ended.empty()) {
    reading.names.insert(layout::tag_of(""));
  }
  dht::Batch catalogue_entries;
  for (const layout::Tag name : reading.names) {
    add_to_catalogue(catalogue_entries, {layout::tag_of(bytes_of(key_.id())), name}, *tombstone->begin());
  }
  if (!is_saved(co_await dht_.write(std::move(catalogue_entries), {.deadline = limit.deadline, .crowded = true}))) {
    co_return not_saved("the removal");
  }
  co_return removal;
}

Task<Outcome<dht::Batch>> Remover::save_tombstone(Target target, Stamp latest, Reading* reading, Removal* counts,
                                                  WriteLimit limit) {
  std::optional<dht::Version> kept_version;
  bool may_be_stored = false;
  const RightOfWay::Road road = RightOfWay::to_image(target.id, layout::tag_of(bytes_of(key_.id())));
  size_t misses = 0;
  for (bool as_replaced = target.only_at.has_value();;) {
    std::optional<dht::Version> version = std::exchange(kept_version, std::nullopt);
    if (!version) {
      version = co_await dht_.take_version(target.id.key, limit.deadline);
    }
    if (!version) {
      co_return not_saved("the removal");
    }
    if (!limit.is_awaited()) {
      co_return abandoned();
    }
    dht::Batch tombstone;
    const auto send = [&](Stamp stamp) {
      tombstone = {};
      add_tombstone(tombstone, key_, target.id, as_replaced ? dht::just_after(*version) : *version, target.name,
                    {.stamp = stamp,
                     .only_after = target.only_at,
                     .without_successor = target.without_successor,
                     .reading = target.with_namesakes ? std::nullopt : std::optional(*reading),
                     .beneath = Beneath{.thumbnail_withdrawn = target.is_withdrawn}});
      return dht_.write(tombstone, {.deadline = limit.deadline, .only_in_epoch = dht::epoch_of(*version)});
    };
    dht::WriteResult result = co_await send(stamp_after(latest, clock_));
    if (const std::map<dht::Key, Stamp> lower = stamps_of_overtakers(result); !lower.empty()) {
      result = co_await send(lower.begin()->second);
    }
    if (is_saved(result)) {
      if (const std::optional<wire::TombstoneReceipt> receipt = find_receipt(result.receipts, target.id.key)) {
        *counts = {std::max<size_t>(receipt->ended(), may_be_stored ? counts->removed : 0), receipt->other_listings(),
                   receipt->has_uncounted_listings()};
        counts->pause = receipt->pause_ms() * 1ms;
      }
      if (misses >= kMissesForRightOfWay) {
        right_of_way_.give_up(road);
      }
      co_return tombstone;
    }
    if (result.status == Status::epoch_over) {
      // No read can tell, since the first holder alone may have it.
      may_be_stored = true;
      continue;
    }
    Objection objection = Objection::parse(result.refusals.empty() ? "" : result.refusals.front().reason);
    latest = std::max(latest, objection.stamp);
    switch (objection.kind) {
      case Objection::Kind::edited_since:
        if (++misses >= kMissesForRightOfWay) {
          right_of_way_.take(road);
        }
        break;
      case Objection::Kind::stamp_too_low:
      case Objection::Kind::stamp_too_high:
        break;
      case Objection::Kind::removed:
        as_replaced = false;
        break;
      case Objection::Kind::unread:
        reading->names.insert(objection.names.begin(), objection.names.end());
        reading->backed_out.insert(objection.listing.version);
        target.is_withdrawn |= objection.ends_withdrawn;
        // A new one would cover the names that were listed meanwhile, and be refused for those.
        kept_version = version;
        if (reading->names.size() > kMostNamesRead ||
            !co_await back_out(target.id, std::move(objection.listing), limit)) {
          co_return not_saved("the removal");
        }
        break;
      case Objection::Kind::listing_differs:
        // A first holder may have been replaced without knowing, so only a read proves it.
        co_return Failure{Failure::Kind::busy, "the listing seems to have just been changed; try again"};
      default:
        co_return not_saved("the removal");
    }
  }
}

Task<bool> Remover::back_out(ImageId id, OwnListing replacement, WriteLimit limit) {
  std::vector<Task<bool>> tasks;
  for (const dht::Entry& entry : replacement.replaces) {
    dht::Batch tombstone;
    tombstone.add(entry);
    tasks.push_back(disarm(std::move(tombstone), replacement.label.name, id, limit));
  }
  co_return std::ranges::count(co_await when_all(clock_, std::move(tasks)), false) == 0;
}

Task<bool> Remover::disarm(dht::Batch tombstone, std::string name, ImageId carrier, WriteLimit limit) {
  const std::optional<layout::ParsedName> old = layout::parse_name(*tombstone.begin());
  if (!old) {
    co_return true;
  }
  const ListingWriter::Renewal renewal = co_await writer_.renew(old->id, name, carrier, limit);
  if (renewal != ListingWriter::Renewal::not_live) {
    co_return renewal == ListingWriter::Renewal::saved;
  }
  // Only the first holder may have the tombstone so far, and the listing must not seem to have been spared.
  const dht::WriteOptions options{.deadline = limit.deadline, .is_wanted = limit.is_awaited};
  co_return is_saved(co_await save_tombstones(&dht_, std::move(tombstone), options));
}

}  // namespace mosaic::search
