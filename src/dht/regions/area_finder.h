#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dht/regions/distance.h"

namespace mosaic::dht {

// For a new area.
inline uint32_t area_named_after(PeerId peer) { return static_cast<uint32_t>(peer); }

// Keeps this peer in an area whose peers are near. It begins in that of its label, or of having none, and stays there
// if the label is a common one. Otherwise it moves to a larger area that is near, and leaves one that is scattered,
// for a new one if it must. No promise rests on the result. See journal/learned-regions.md.
class AreaFinder {
 public:
  // Where the folder's last run was, if that had the same label. Otherwise the label's.
  static uint32_t last_found(const Store& store, uint32_t label);

  explicit AreaFinder(Context& context);

  // Call it about once a second.
  void tick();

 private:
  struct Sighting {
    Distances distances;
    // Of the area, then.
    size_t size = 0;
    Duration life{};
    Time until{};

    // Whether the area still has about that size, and so mostly the same peers.
    bool fits(size_t now) const { return now < 2 * size && 3 * now > 2 * size; }
  };

  // At a founder's request. Each landmark has the area that it stands for.
  Task<wire::Empty> join_nearest(std::vector<PeerInfo> landmarks);
  size_t size_of(uint32_t area) const { return context_.directory.peers().areas().of(area); }
  bool has_common_label();
  // Null if there is none, or it is out of date.
  const Sighting* sighting_of(uint32_t area) const;
  // Those worth moving to, the largest first.
  std::vector<uint32_t> other_areas(bool only_larger) const;
  // Moves if it knows where to. Otherwise it may return a job that takes calls.
  std::optional<Task<>> next_step();
  Task<> take_steps(Task<> first);
  Task<> time_areas(std::vector<uint32_t> areas);
  Task<bool> time_area(uint32_t area);
  std::vector<PeerInfo> sample_of(uint32_t area, size_t count) const;
  // It is named after the first peer on the ring that is near, so that all who begin one in a place agree unasked.
  Task<> begin_area();
  void move_to(uint32_t area);

  Context& context_;
  std::map<uint32_t, Sighting> sightings_;
  // Unlike the region, it is never a provider, whose peers may be anywhere.
  const uint32_t label_ = context_.options.region.empty() ? no_region() : context_.self.region;
  bool had_common_label_ = context_.self.area == label_;
  // To the area of its label.
  Time may_return_at_;
  // Since when this peer has not found its area scattered.
  std::optional<Time> fits_since_;
  // Only while it does.
  std::optional<Time> may_leave_at_;
  TaskScope looking_;
  TaskScope answering_;
};

}  // namespace mosaic::dht
