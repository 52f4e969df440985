#include "search/records/unsaved_removals.h"

namespace mosaic::search {

namespace {

constexpr size_t kImagesAtOnce = 256;
constexpr Duration kPause = 200ms;

}  // namespace

void UnsavedRemovals::look_into(const Rebuild& rebuild) {
  if (const auto [begun, is_new] = progress_.try_emplace(rebuild); is_new) {
    tasks_.spawn(check_records(rebuild, &begun->second));
  }
}

bool UnsavedRemovals::are_known_to_spare(const Rebuild& rebuild, dht::Key key) const {
  const auto found = progress_.find(rebuild);
  return found != progress_.end() && key <= found->second.checked_through && !found->second.lacking.contains(key);
}

Task<> UnsavedRemovals::check_records(Rebuild rebuild, Progress* progress) {
  // A read may have started it, and must end before another begins.
  co_await Sleep(clock_, 0s);
  dht::Key from = rebuild.range.first;
  while (progress->checked_through != rebuild.range.last() && marks_.rebuild_at(from) == rebuild) {
    RepairLoad load;
    dht::Key last = rebuild.range.last();
    store_.scan_names(layout::kListingKind, from, last, [&](const dht::Entry& entry) {
      if (load.images.size() >= kImagesAtOnce && entry.key != load.images.back().key) {
        last = load.images.back().key;
        return false;
      }
      if (const std::optional<layout::ParsedName> name = layout::parse_name(entry)) {
        load.add(name->id);
      }
      return true;
    });
    const auto removals = co_await steps_.lost_removals(std::move(load.images), rebuild.era);
    if (removals) {
      for (const dht::Batch& removal : *removals) {
        progress->lacking.insert((*removal.begin()).key);
      }
      progress->checked_through = last;
      from = dht::Key{static_cast<uint64_t>(last) + 1};
    }
    co_await Sleep(clock_, removals ? Duration() : kPause);
  }
}

}  // namespace mosaic::search
