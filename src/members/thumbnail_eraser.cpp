#include "members/thumbnail_eraser.h"

#include <ranges>

#include "search/records/stored_record.h"

namespace mosaic::members {
namespace {

namespace layout = search::layout;

constexpr Duration kTick = 1s;
// For what passes no guard, as a restore's writes.
constexpr Duration kRoundInterval = 5min;
constexpr Duration kWriteTime = 10s;
// Before searches get a turn.
constexpr size_t kNamesPerTurn = 512;

}  // namespace

ThumbnailEraser::ThumbnailEraser(Clock& clock, dht::Dht& dht, storage::DiskStore& store, const search::Blocks& blocks)
    : clock_(clock), dht_(dht), store_(store), blocks_(blocks) {
  dht.add_write_guard([this](const dht::Entry& entry) {
    is_due_ |= watching_.size() > 0 && entry.name.starts_with(layout::kThumbnailKind) && !entry.value.empty() &&
               is_blocked(entry);
    return std::nullopt;
  });
}

void ThumbnailEraser::look_again() {
  publishers_.clear();
  for (const search::PublisherId& publisher : blocks_.publishers | std::views::keys) {
    publishers_.insert(layout::tag_of(bytes_of(publisher)));
  }
  is_due_ = true;
  if (watching_.size() == 0) {
    watching_.spawn(watch());
  }
}

bool ThumbnailEraser::is_blocked(const dht::Entry& thumbnail) const {
  const std::optional<layout::ParsedName> name = layout::parse_name(thumbnail);
  if (!name || blocks_.images.contains(name->id)) {
    return name.has_value();
  }
  if (name->publisher || publishers_.empty()) {
    return name->publisher && publishers_.contains(*name->publisher);
  }
  const auto record = search::StoredRecord::read_for(store_, name->id, {});
  return std::ranges::any_of(record.listings, [&](const search::StoredListing& listing) {
    return publishers_.contains(listing.slot.publisher) && record.shows_shared_thumbnail(store_, listing);
  });
}

Task<> ThumbnailEraser::watch() {
  std::set<std::pair<dht::Range, dht::Epoch>> swept;
  for (Time next_round{}; !blocks_.images.empty() || !blocks_.publishers.empty();) {
    if (std::exchange(is_due_, false) || clock_.now() >= next_round) {
      next_round = clock_.now() + kRoundInterval;
      swept.clear();
    }
    decltype(swept) clean;
    for (const dht::RangeStatus& held : dht_.status().ranges) {
      const std::pair state(held.range, held.epoch);
      if (held.answers_reads && (swept.contains(state) || co_await sweep(held.range))) {
        clean.insert(state);
      }
    }
    swept = std::move(clean);
    co_await Sleep(clock_, kTick, kSlackOfChores);
  }
}

Task<bool> ThumbnailEraser::sweep(dht::Range range) {
  for (const char kind : {layout::kThumbnailKind, layout::kSharedThumbnailKind}) {
    for (std::optional<dht::Key> from = range.first; from;) {
      dht::Batch names;
      size_t count = 0;
      dht::Key last_key{};
      store_.scan_names(kind, *std::exchange(from, std::nullopt), range.last(), [&](const dht::Entry& entry) {
        if (std::exchange(last_key, entry.key) != entry.key && count >= kNamesPerTurn) {
          from = entry.key;
        } else {
          names.add(entry);
          ++count;
        }
        return !from;
      });
      dht::Batch erasures;
      for (const dht::Entry& entry : names) {
        if (is_blocked(entry) && !store_.get(entry.key, entry.name).value_or(storage::StoredValue()).value.empty()) {
          // A publish after the block has been lifted outranks this.
          erasures.add({entry.key, entry.name, dht::just_after(entry.version), {}});
        }
      }
      if (erasures.empty()) {
        co_await Sleep(clock_, 1ms);
        continue;
      }
      const dht::WriteOptions options{.deadline = clock_.now() + kWriteTime, .background = true};
      if ((co_await dht_.write(std::move(erasures), options)).status != dht::WriteResult::Status::saved) {
        co_return false;
      }
    }
  }
  co_return true;
}

}  // namespace mosaic::members
