#include "search/records/absorb_run.h"

#include <algorithm>
#include <ranges>

#include "dht/consensus/lineage.h"
#include "search/records/catalogue_entry.h"
#include "search/records/dates.h"
#include "search/records/filing_choice.h"
#include "search/records/outlived_removal.h"

namespace mosaic::search {

namespace {

// With a body, one more listing and its thumbnail, a batch still fits one message.
constexpr size_t kFullBatchBytes = size_t{96} * 1024;

// REQUIRES: it is the name of a listing or of its own tombstone.
layout::Slot slot_of(std::string_view entry_name) {
  return ByteReader(entry_name.substr(entry_name.size() - sizeof(layout::Slot))).read<layout::Slot>();
}

const StoredListing* find_live(const StoredRecord& record, std::string_view entry_name) {
  const auto found = std::ranges::find(record.listings, slot_of(entry_name), &StoredListing::slot);
  return found != record.listings.end() && found->live ? &*found : nullptr;
}

bool has_name(layout::Slot slot) { return slot.name != layout::tag_of(""); }

}  // namespace

AbsorbRun::AbsorbRun(Clock& clock, dht::Dht& dht, storage::DiskStore& store, index::Index& index, Offer offer,
                     Time deadline)
    : clock_(clock), dht_(dht), store_(store), index_(index), offer_(std::move(offer)), deadline_(deadline) {}

Task<std::optional<Absorbed>> AbsorbRun::run(CatalogueEntries catalogue) {
  const std::optional<dht::Epoch> epoch = dht_.leads(offer_.id.key);
  learn_from(catalogue);
  bool is_saved = epoch && co_await save_in_catalogues(missing_from(catalogue));
  while (is_saved && clock_.now() < deadline_) {
    const Plan plan = make_plan();
    // Damage would have hidden a statement, and ends this peer's lead.
    if (dht_.leads(offer_.id.key) != epoch || plan.waiting > 0) {
      break;
    }
    if (dht::Batch intents = take_versions(plan); !intents.empty()) {
      is_saved = co_await save_in_catalogues(std::move(intents));
      continue;
    }
    const dht::Batch batch = next_write(plan);
    is_saved = batch.empty() || co_await dht_.write_as_first_holder(batch);
    if (is_saved && plan.named.empty() && plan.wide.empty()) {
      co_return Absorbed{.taken = taken_.size(), .undecided = undecided_by_catalogues_} += plan.counts;
    }
  }
  co_return std::nullopt;
}

std::optional<Absorbed> AbsorbRun::count(const CatalogueEntries& listed) {
  learn_from(listed);
  const Plan plan = make_plan();
  if (!dht_.leads(offer_.id.key)) {
    return std::nullopt;
  }
  const size_t lacking = plan.named.size() - plan.lifted.size() + plan.wide.size() + plan.waiting;
  return Absorbed{.taken = lacking, .undecided = undecided_by_catalogues_} += plan.counts;
}

// If the record's range was lost, only they know what has happened since the copy was made.
void AbsorbRun::learn_from(const CatalogueEntries& catalogue) {
  for (const auto& [name, entry] : catalogue) {
    const std::string listed_as = layout::catalogue_name(layout::kCatalogueKind, offer_.id, slot_of(name));
    CopiedItem item{.lineage = dht_.lineage().digest()};
    item.entries.add({.name = listed_as, .version = entry.version, .value = entry.value});
    if (const std::optional<Offer> kept = Offer::parse(item); kept && !kept->statements.empty()) {
      in_catalogues_ = merge(in_catalogues_, kept->statements).statements;
    } else if (!is_without_record(entry.version) && store_.version_of(offer_.id.key, name) < entry.version) {
      heed_unsigned_entry(name, entry.value);
    }
  }
}

// The entry is from before stamps. So whatever has one is later, and of the rest nothing tells.
void AbsorbRun::heed_unsigned_entry(const std::string& name, std::string_view catalogue_value) {
  auto offered = offer_.statements.find(name);
  offered = offered != offer_.statements.end() ? offered : offer_.statements.find(wide_name_of(name));
  if (offered == offer_.statements.end() || offered->second.rank_of_fate().stamp != Stamp::none) {
    return;
  }
  const std::optional<std::string> label = listed_label(catalogue_value);
  const auto texts_of = [](std::string_view encoded) {
    Label texts = layout::parse_label(encoded).value_or(Label());
    texts.thumbnail_withdrawn = false;
    return texts;
  };
  const bool was_edited_since = offered->second.rank().stamp != Stamp::none;
  if (label.has_value() != offered->second.is_listing() ||
      (label && !was_edited_since && texts_of(*label) != texts_of(offered->second.statement.label()))) {
    ++undecided_by_catalogues_;
    offer_.statements.erase(name);
    offer_.slots.erase(name);
  } else if (label && layout::parse_label(*label).value_or(Label()).thumbnail_withdrawn &&
             offered->second.statement.withdrawal_stamp() == 0) {
    offered->second.withdraw();
  }
}

// Their entries may have gone to the holders of another fork. The finisher enters the listings that are not done.
dht::Batch AbsorbRun::missing_from(const CatalogueEntries& catalogue) const {
  const StoredRecord record = StoredRecord::read_for(store_, offer_.id, offer_.publishers);
  dht::Batch missing;
  for (const StoredListing& listing : record.listings) {
    const std::string name = layout::slot_name(layout::kListingKind, record.id, listing.slot);
    const auto entry = catalogue.find(name);
    if (offer_.slots.contains(name) && record.is_done(store_, listing) &&
        (entry == catalogue.end() || entry->second.version < listing.version)) {
      listing.add_to_catalogue(missing, record.id);
      if (listing.live && has_name(listing.slot)) {
        layout::add_intent(missing, record.id, listing.slot, listing.version);
      }
    }
  }
  return missing;
}

AbsorbRun::Plan AbsorbRun::make_plan() const {
  Plan plan{.record = StoredRecord::read_for(store_, offer_.id, offer_.publishers)};
  const LooseStatements stored = read_stored(plan.record);
  const LooseStatements offered =
      offer_.has_vouched_dates ? offer_.statements : with_believable_dates(offer_.statements, stored, present_);
  const LooseStatements listed = with_believable_dates(in_catalogues_, merge(stored, offered).statements, present_);
  Merged merged = merge(merge(stored, listed).statements, offered);
  plan.wanted = std::move(merged.statements);
  plan.counts.undecided = merged.undecided;
  choose_parts(plan);

  const std::vector<StoredRecord> rivals =
      plan.record.has_live_listing() ? std::vector<StoredRecord>() : others_under_key(store_, offer_.id);
  // An overruled holder may have sent a wide tombstone ahead of its hand-in, at a version too low for this era.
  const auto spares_a_loser = [&](const std::string& wide) {
    const auto era_of = [this](std::string_view name) {
      return dht::era_of(dht::epoch_of(store_.version_of(offer_.id.key, name).value_or(dht::Version{})));
    };
    return std::ranges::any_of(stored, [&](const auto& one) {
      return wide_name_of(one.first) == wide && one.second.is_listing() && !plan.wanted.contains(one.first) &&
             era_of(one.first) > era_of(wide);
    });
  };
  for (const auto& [name, wanted] : plan.wanted) {
    const auto before = stored.find(name);
    if ((before != stored.end() && before->second == wanted && !spares_a_loser(name) &&
         (plan.has_body || !wanted.is_listing())) ||
        (wanted.is_listing() && !plan.parts)) {
      continue;
    }
    if (name == wide_name_of(name)) {
      plan.wide.push_back(name);
    } else if (!wanted.is_listing() || rivals.empty()) {
      plan.named.push_back(name);
      if (plan.has_body && before != stored.end() && wanted.differs_only_in_part_stamps(before->second)) {
        plan.lifted.insert(name);
      }
    } else if (std::ranges::any_of(rivals, &StoredRecord::has_live_listing)) {
      ++plan.counts.refused;
    } else {
      ++plan.waiting;
    }
  }
  plan_around_wide(stored, plan);
  // The oldest listing's thumbnail is the image's.
  std::ranges::stable_sort(plan.named, {},
                           [&](const std::string& name) { return plan.wanted.at(name).rank_of_fate(); });
  return plan;
}

// Those of the offer's publishers, with thumbnails only for the listings that a merge can change.
LooseStatements AbsorbRun::read_stored(const StoredRecord& record) const {
  LooseStatements stored;
  for (const layout::Tag publisher : offer_.publishers) {
    store_.scan_prefix(record.id.key, layout::tombstone_name(record.id, publisher), [&](const dht::Entry& entry) {
      const std::optional<wire::Statement> statement = statement_to_merge(store_, entry);
      if (statement && (statement->removed() || find_live(record, entry.name) != nullptr)) {
        stored.emplace(entry.name, LooseStatement(*statement, entry.version, dht_.lineage().digest()));
      }
      return true;
    });
  }
  for (auto& [name, statement] : stored) {
    if (statement.is_listing() && (offer_.slots.contains(name) || !statement.statement.lenders().empty())) {
      statement.thumbnail = record.read_thumbnail(store_, *find_live(record, name));
    }
  }
  return stored;
}

// As in a publish, the more detailed geometry wins, and a filing stays until its postings are deleted. The copy's own
// filing would name the words of another vocabulary.
void AbsorbRun::choose_parts(Plan& plan) const {
  plan.has_body = plan.record.summary && plan.record.read_body(store_);
  if (plan.has_body) {
    plan.parts = {.id = offer_.id, .summary = *plan.record.summary, .body = plan.record.read_any_body(store_)};
    plan.parts->summary.keypoint_count = static_cast<uint16_t>(plan.parts->body.keypoints.size());
  }
  if (offer_.record && (!plan.parts || !plan.record.has_live_listing() ||
                        (offer_.record->geometry().detail() > plan.parts->geometry().detail() &&
                         offer_.record->body.codes == plan.parts->body.codes))) {
    plan.parts = offer_.record;
    plan.brings_parts = true;
  }
}

void AbsorbRun::plan_around_wide(const LooseStatements& stored, Plan& plan) const {
  const dht::Key key = offer_.id.key;
  const auto version_of = [&](std::string_view name) { return store_.version_of(key, name).value_or(dht::Version{}); };
  auto covered = stored | std::views::keys | std::views::filter([&](const std::string& name) {
                   return std::ranges::count(plan.wide, wide_name_of(name)) > 0;
                 });
  for (const std::string& name : covered) {
    if (name == wide_name_of(name) || !plan.wanted.contains(name)) {
      plan.to_end = std::max(plan.to_end, version_of(name));
    }
  }
  for (const std::string& name : covered) {
    if (name != wide_name_of(name) && plan.wanted.contains(name) && std::ranges::count(plan.named, name) == 0 &&
        (reserved_ <= plan.to_end || version_of(name) < reserved_)) {
      plan.named.push_back(name);
      plan.lifted.insert(name);
    }
  }
  for (const std::string& name : offer_.slots | std::views::keys) {
    if (!store_.version_of(key, name) && !plan.wanted.contains(name) && stored.contains(wide_name_of(name))) {
      plan.ended_slots.add({key, name, version_of(wide_name_of(name)), {}});
    }
  }
}

dht::Version AbsorbRun::lowest_allowed(const Plan& plan, const std::string& name) const {
  const ImageId id = offer_.id;
  dht::Version highest =
      std::max({reserved_, plan.record.fence, plan.brings_parts ? plan.record.body_version : reserved_,
                store_.version_of(id.key, name).value_or(reserved_),
                store_.version_of(id.key, wide_name_of(name)).value_or(reserved_)});
  store_.scan_prefix(id.key, layout::slot_name(layout::kSealKind, id, slot_of(name)), [&](const dht::Entry& seal) {
    highest = std::max(highest, seal.version);
    return true;
  });
  return dht::just_after(highest);
}

dht::Batch AbsorbRun::take_versions(const Plan& plan) {
  if (!plan.wide.empty() && reserved_ <= plan.to_end) {
    reserved_ = dht_.next_version(offer_.id.key);
  }
  dht::Batch intents;
  for (const std::string& name : plan.named) {
    if (dht::Version& version = versions_[name]; version < lowest_allowed(plan, name)) {
      version = dht_.next_version(offer_.id.key);
      if (plan.wanted.at(name).is_listing() && has_name(slot_of(name))) {
        layout::add_intent(intents, offer_.id, slot_of(name), version);
      }
    }
  }
  return intents;
}

dht::Batch AbsorbRun::next_write(const Plan& plan) {
  const dht::Key key = offer_.id.key;
  dht::Batch batch;
  std::optional<NewRecord> parts = plan.parts;
  for (const std::string& name : plan.named) {
    if (batch.bytes().size() > kFullBatchBytes) {
      break;
    }
    if (parts && plan.wanted.at(name).is_listing()) {
      const std::optional<index::Filing> filing = read_filing(store_, offer_.id);
      parts->filing = filing ? *filing : choose_filing(parts->body.codes, index_.vocabulary());
      std::exchange(parts, std::nullopt)->add_to(batch, versions_.at(name));
    }
    add_named(batch, plan, name);
  }
  if (!batch.empty()) {
    return batch;
  }
  for (const auto& [name, wanted] : plan.wanted) {
    if (std::ranges::count(plan.wide, name) > 0) {
      batch.add({key, name, reserved_, wanted.statement.SerializeAsString()});
      taken_.insert(name);
    } else if (const auto stored = name == wide_name_of(name) ? store_.get(key, name) : std::nullopt) {
      // The answer relies on it. This holder may have it alone, and the finisher saves only listings.
      batch.add({key, name, stored->version, stored->value});
    }
  }
  batch.add(plan.ended_slots);
  return batch;
}

void AbsorbRun::add_named(dht::Batch& batch, const Plan& plan, const std::string& name) {
  const ImageId id = offer_.id;
  const dht::Version version = versions_.at(name);
  LooseStatement wanted = plan.wanted.at(name);
  const StoredListing* before = find_live(plan.record, name);
  if (!plan.lifted.contains(name)) {
    taken_.insert(name);
  } else if (before != nullptr) {
    wanted.thumbnail = plan.record.read_thumbnail(store_, *before);
  }
  if (before != nullptr &&
      parse_statement(before->statement).value_or(wire::Statement()).signature() == wanted.statement.signature()) {
    wanted.statement.set_replaces(plan.record.is_done(store_, *before) ? "" : before->replaces);
  }
  if (before != nullptr && wanted.is_listing()) {
    wanted.statement.set_origin(static_cast<uint64_t>(before->origin));
  }
  *wanted.statement.mutable_edited_at() = edits_by_merge(wanted.statement, version);
  batch.add({id.key, name, version, wanted.statement.SerializeAsString()});
  if (wanted.statement.has_thumbnail()) {
    batch.add({id.key, layout::slot_name(layout::kThumbnailKind, id, slot_of(name)), version, wanted.thumbnail});
  } else if (!wanted.thumbnail.empty()) {
    batch.add({id.key, layout::part_name(layout::kSharedThumbnailKind, id), version, wanted.thumbnail});
  }
}

Task<bool> AbsorbRun::save_in_catalogues(dht::Batch batch) {
  if (batch.empty()) {
    co_return true;
  }
  const dht::WriteResult result = co_await dht_.write(std::move(batch), {.deadline = deadline_, .crowded = true});
  co_return result.status == dht::WriteResult::Status::saved;
}

}  // namespace mosaic::search
