#pragma once

#include <cstdint>
#include <vector>

#include "dht/key.h"
#include "transport/rpc.h"

namespace mosaic::dht {

using transport::Incarnation;

// Drawn at random for an empty data folder, and kept in it. It is also the peer's place on the ring.
enum class PeerId : uint64_t {};

// One run of one peer.
struct PeerInfo {
  PeerId id{};
  Incarnation incarnation{};
  Address address;
  // Hashes of the labels. Peers of one machine fail together, and so may those of one region.
  uint32_t machine = 0;
  uint32_t region = 0;
  // Peers of one area are near each other. It is the region, unless the peer has learned better. That can happen during
  // a run, so a configuration's is out of date, and runs are compared without it. See AreaFinder.
  uint32_t area = 0;
  // Its folder is not new at this address, so it cannot be the member that was there before, on a wiped disk. Only a
  // peer's own word tells this. The directory does not.
  bool is_established = false;
  // Its machine is often asleep or off. This too is only in its own word.
  bool is_part_time = false;

  transport::Contact contact() const { return {address, incarnation}; }
  bool operator==(const PeerInfo& other) const {
    return id == other.id && incarnation == other.incarnation && address == other.address && machine == other.machine &&
           region == other.region;
  }
};

// From this many machines on, a network must lose nothing with any one of them.
inline constexpr size_t kMachinesToSpareOne = 3;

// Where a range could be read in some epoch. It is only a hint: a holder proves itself by its lease.
struct Route {
  Range range;
  Epoch epoch = 0;
  // The serving holders. Writes go to the first.
  std::vector<PeerInfo> holders;
};

}  // namespace mosaic::dht
