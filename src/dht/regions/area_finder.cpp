#include "dht/regions/area_finder.h"

#include <fmt/core.h>

#include <algorithm>

#include "dht/common_wire.h"
#include "dht/routing_methods.h"
#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

constexpr std::string_view kAreaNote = "area";
constexpr size_t kTimedAtFirst = 5;
constexpr size_t kTimedInDoubt = 15;
constexpr size_t kMostNamesakes = 24;
constexpr size_t kMostStepsForATick = 4;
constexpr size_t kLeastNearToJoin = 3;
constexpr size_t kAreasAtOnce = 4;
constexpr size_t kMostAreasConsidered = 12;
// A sighting lasts twice as long each time that it is renewed. One of both near and far peers is of an area in flux.
constexpr Duration kShortestLife = 2s;
constexpr Duration kLifeOfAClearSighting = 5min;
constexpr Duration kLongestLife = 30min;
// A peer leaves an area only after finding it far for as long as it had fitted, up to this, since a line may be queued
// steadily for minutes.
constexpr Duration kLongestPatience = 10min;
// Until then any label may seem a common one.
constexpr Duration kDirectoryFillsWithin = 1min;

}  // namespace

uint32_t AreaFinder::last_found(const Store& store, uint32_t label) {
  const auto note = store.notes().find(kAreaNote);
  ByteReader reader(note != store.notes().end() ? std::string_view(note->second) : std::string_view());
  const bool has_same_label = reader.read<uint32_t>() == label;
  const auto area = reader.read<uint32_t>();
  return has_same_label && reader.ok() ? area : label;
}

AreaFinder::AreaFinder(Context& context)
    : context_(context), may_return_at_(context.now() + (had_common_label_ ? 0s : kDirectoryFillsWithin)) {
  answer_timings(context);
  context.rpc.answer<wire::DiskSet>(kJoinNearestMethod, answering_, [this](auto /*from*/, wire::DiskSet landmarks) {
    return join_nearest(peers_of(landmarks));
  });
}

Task<wire::Empty> AreaFinder::join_nearest(std::vector<PeerInfo> landmarks) {
  const std::optional<PeerInfo> nearest = co_await nearest_of(context_, std::move(landmarks));
  // A founder may not have heard yet that its network exists.
  if (context_.directory.has_routes()) {
    co_return wire::Empty();
  }
  had_common_label_ = false;
  may_return_at_ = context_.now() + kDirectoryFillsWithin;
  move_to(nearest ? nearest->area : area_named_after(context_.self.id));
  co_return wire::Empty();
}

void AreaFinder::tick() {
  // Queues would pass for distance. In an outage, and before it has the routes, it would misjudge the areas' sizes.
  if (looking_.size() > 0 || context_.neighbours.has_queues() || context_.rpc.is_congested() ||
      context_.directory.peers().has_mass_outage() || !context_.directory.covers_ring() || context_.leaving) {
    return;
  }
  if (std::optional<Task<>> step = next_step()) {
    looking_.spawn(take_steps(std::move(*step)));
  }
}

bool AreaFinder::has_common_label() {
  const Headcount& regions = context_.directory.peers().regions();
  had_common_label_ = label_ != no_region() && is_large(regions.of(label_), regions.total(), had_common_label_);
  return had_common_label_;
}

const AreaFinder::Sighting* AreaFinder::sighting_of(uint32_t area) const {
  const auto found = sightings_.find(area);
  const bool holds =
      found != sightings_.end() && context_.now() < found->second.until && found->second.fits(size_of(area));
  return holds ? &found->second : nullptr;
}

std::vector<uint32_t> AreaFinder::other_areas(bool only_larger) const {
  const std::pair own(size_of(context_.self.area), context_.self.area);
  std::vector<std::pair<size_t, uint32_t>> by_size;
  for (const auto& [area, size] : context_.directory.peers().areas().groups()) {
    if (area != own.second && (!only_larger || std::pair<size_t, uint32_t>(size, area) > own)) {
      by_size.emplace_back(size, area);
    }
  }
  const size_t count = std::min(by_size.size(), kMostAreasConsidered);
  std::ranges::partial_sort(by_size, by_size.begin() + static_cast<ptrdiff_t>(count), std::greater());
  std::vector<uint32_t> areas;
  for (const auto& [size, area] : std::span(by_size).first(count)) {
    areas.push_back(area);
  }
  return areas;
}

std::optional<Task<>> AreaFinder::next_step() {
  const Time now = context_.now();
  const uint32_t own = context_.self.area;
  if (has_common_label()) {
    move_to(now >= may_return_at_ ? label_ : own);
    return std::nullopt;
  }
  const Sighting* at_home = sighting_of(own);
  if (at_home == nullptr && size_of(own) > 0) {
    return time_areas({own});
  }
  if (at_home == nullptr || !at_home->distances.are_scattered()) {
    may_leave_at_.reset();
    fits_since_ = fits_since_.value_or(now);
  } else if (!may_leave_at_) {
    may_leave_at_ = now + std::min(now - fits_since_.value_or(now), kLongestPatience);
  }
  if (may_leave_at_ > now) {
    return std::nullopt;
  }
  std::vector<uint32_t> untimed;
  for (const uint32_t area : other_areas(!may_leave_at_)) {
    const Sighting* sighting = sighting_of(area);
    if (sighting != nullptr && sighting->distances.are_near() &&
        sighting->distances.near >= std::min(kLeastNearToJoin, sighting->size)) {
      move_to(area);
      return std::nullopt;
    }
    if (sighting == nullptr && untimed.size() < kAreasAtOnce) {
      untimed.push_back(area);
    }
  }
  if (!untimed.empty()) {
    return time_areas(std::move(untimed));
  }
  return may_leave_at_ ? std::optional(begin_area()) : std::nullopt;
}

Task<> AreaFinder::take_steps(Task<> first) {
  co_await std::move(first);
  for (size_t steps = 1; steps < kMostStepsForATick; ++steps) {
    std::optional<Task<>> step = next_step();
    if (!step) {
      break;
    }
    co_await std::move(*step);
  }
}

Task<> AreaFinder::time_areas(std::vector<uint32_t> areas) {
  std::erase_if(sightings_, [this](const auto& entry) { return size_of(entry.first) == 0; });
  std::vector<Task<bool>> timings;
  std::ranges::transform(areas, std::back_inserter(timings), [this](uint32_t area) { return time_area(area); });
  co_await when_all(context_.clock(), std::move(timings));
}

Task<bool> AreaFinder::time_area(uint32_t area) {
  const size_t size = size_of(area);
  const bool is_own = area == context_.self.area;
  const std::vector<PeerInfo> sample = sample_of(area, is_own ? kTimedInDoubt : kTimedAtFirst);
  const auto rest = sample.begin() + static_cast<ptrdiff_t>(std::min(sample.size(), kTimedAtFirst));
  Distances distances = co_await time_peers(context_, {sample.begin(), rest});
  if (!distances.are_near() && distances.far < kTimedAtFirst) {
    distances = distances + co_await time_peers(context_, {rest, sample.end()});
  }
  // Far peers in this one's own area may be a passing queue.
  const auto is_clear = [&](const Distances& seen) {
    return seen.are_near() || (!is_own && seen.count() > 0 && seen.near == 0);
  };
  Sighting& sighting = sightings_[area];
  const bool is_alike = sighting.fits(size) && is_clear(sighting.distances) == is_clear(distances);
  const Duration first_life = is_clear(distances) ? kLifeOfAClearSighting : kShortestLife;
  const Duration life = is_alike ? std::min(2 * sighting.life, kLongestLife) : first_life;
  sighting = {distances, size, life, context_.now() + context_.runtime.random.jitter(life)};
  co_return true;
}

std::vector<PeerInfo> AreaFinder::sample_of(uint32_t area, size_t count) const {
  std::vector<PeerInfo> sample;
  context_.directory.peers().walk(Key{context_.runtime.random()}, [&](const PeerRow& row) {
    if (row.info.area == area && row.info.id != context_.self.id) {
      sample.push_back(row.info);
    }
    return sample.size() < count;
  });
  return sample;
}

Task<> AreaFinder::begin_area() {
  const std::optional<PeerInfo> first =
      co_await first_near(context_, context_.directory.peers_near(Key{}, kMostNamesakes));
  const uint32_t area = area_named_after(first.value_or(context_.self).id);
  // That may be the very one that has become scattered.
  move_to(area != context_.self.area ? area : area + 1);
}

void AreaFinder::move_to(uint32_t area) {
  if (std::exchange(context_.self.area, area) == area) {
    return;
  }
  may_leave_at_.reset();
  fits_since_.reset();
  context_.store.put_note(kAreaNote, std::string(bytes_of(label_)) + std::string(bytes_of(area)));
  context_.directory.declare_area(area);
  context_.runtime.log.info(fmt::format("this peer is now in area {:08x}, of {} peers", area, size_of(area)));
}

}  // namespace mosaic::dht
