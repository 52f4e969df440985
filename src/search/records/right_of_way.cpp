#include "search/records/right_of_way.h"

#include "search/records/objection.h"

namespace mosaic::search {

namespace {

// For one round of a removal from another continent.
constexpr Duration kTakenFor = 3s;
constexpr size_t kMostRoads = 1024;
constexpr size_t kImageRoadBytes = 1 + (2 * sizeof(layout::Tag));

RightOfWay::Road road_of(dht::Key key, std::string_view entry_name) {
  return {key, layout::kProbeKind + std::string(entry_name.substr(1, kImageRoadBytes - 1))};
}

}  // namespace

RightOfWay::Road RightOfWay::to_image(ImageId id, layout::Tag publisher) {
  return road_of(id.key, layout::tombstone_name(id, publisher));
}

RightOfWay::Road RightOfWay::to_name(layout::Slot slot) {
  return road_of(layout::catalogue_key(slot.publisher, layout::catalogue_shard(slot.name)),
                 layout::catalogue_prefix(layout::kClaimKind, slot.name));
}

RightOfWay::RightOfWay(Clock& clock, dht::Dht& dht) : clock_(clock), dht_(dht) {
  dht.add_foreground_write_guard([this](const dht::Entry& entry) -> std::optional<std::string> {
    if (must_wait(entry)) {
      return Objection{.kind = Objection::Kind::removal_goes_first}.reason();
    }
    return std::nullopt;
  });
}

Task<> RightOfWay::ask(Road road, bool takes) {
  dht::Batch probe;
  probe.add({road.first, road.second, {}, takes ? "t" : ""});
  co_await dht_.take_version_unless_refused(std::move(probe), clock_.now() + kTakenFor);
}

bool RightOfWay::must_wait(const dht::Entry& entry) {
  const bool is_probe = entry.name.starts_with(layout::kProbeKind);
  if (!is_probe && !entry.name.starts_with(layout::kClaimKind)) {
    return false;
  }
  std::erase_if(taken_until_, [now = clock_.now()](const auto& taken) { return taken.second <= now; });
  const Road road = road_of(entry.key, entry.name);
  if (!is_probe || entry.name.size() > kImageRoadBytes) {
    return taken_until_.contains(road);
  }
  if (entry.value.empty()) {
    taken_until_.erase(road);
  } else if (taken_until_.size() < kMostRoads) {
    taken_until_[road] = clock_.now() + kTakenFor;
  }
  return false;
}

}  // namespace mosaic::search
