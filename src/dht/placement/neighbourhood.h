// Among which peers a range looks for its members.
#pragma once

#include <vector>

#include "dht/directory/landscape.h"
#include "dht/directory/peer_table.h"

namespace mosaic::dht {

// Members come from the peers nearest the range, so that a lost route can be found by asking there. Peers from further
// along the ring are added only for the Needs that those leave open.
inline constexpr size_t kNeighbourhood = 48;

// What some peers must offer between them, so that a range can choose its voters and holders as the landscape asks.
class Needs {
 public:
  explicit Needs(const Landscape& landscape);

  // Counts the peer in. True if it meets a need that was still open.
  bool take(const PeerInfo& peer, bool has_room = true);
  bool are_met() const;
  // The same needs, with nobody counted in, but none greater than those counted so far could meet.
  Needs attainable() const;

 private:
  enum class Kind : uint8_t { any, steady, with_room, steady_with_room };
  // So many peers of a kind, of which one hazard stops only a few together.
  struct Need {
    Kind kind;
    Hazard hazard;
    size_t most_together;
    size_t wanted;
    bool only_in_large_areas = false;
    std::vector<PeerInfo> taken{};
  };

  Landscape landscape_;
  std::vector<Need> needs_;
};

// Live peers, in ring order from the key on.
std::vector<PeerInfo> neighbourhood_of(Key key, const PeerTable& table);
// Up to `count` of the peers: those that meet a range's needs, and then others on further machines. The earlier ones
// are preferred.
std::vector<PeerInfo> most_needed(const std::vector<PeerInfo>& peers, size_t count, const PeerTable& table);

}  // namespace mosaic::dht
