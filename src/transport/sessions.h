#pragma once

#include <bitset>

#include "transport/messages.h"
#include "transport/peer_map.h"

namespace mosaic::transport {

// Sequence numbers to and from each other incarnation: none is sent twice, and none is accepted twice.
//
// The high bits of a number are its era, which follows the calendar. A full table forgets its oldest sessions, and from
// then on strangers must use a later era than those. So forgetting reopens no replay, a first contact needs no
// handshake, and a wrong calendar costs only a round trip.
class Sessions {
 public:
  // Never part of a counted number, so that numbers with it can be drawn at random.
  static constexpr uint64_t kUncounted = uint64_t{1} << 63;

  enum class Verdict { fresh, repeated, past_era };

  explicit Sessions(const Clock& clock, size_t most_in_part = kMaxPeersInPart)
      : clock_(clock), most_in_part_(most_in_part) {}

  uint64_t next_to(Incarnation peer);
  // Records the number only if it is fresh.
  Verdict accept_from(Incarnation peer, uint64_t sequence);
  // A number whose era is acceptable from `peer`.
  uint64_t acceptable_from(Incarnation peer) const;
  // Makes later numbers to `peer` use at least the era of `sequence`.
  void catch_up(Incarnation peer, uint64_t sequence);

  // How many numbers have been skipped by those accepted, and have not come since. It misses the ends of eras.
  int64_t missing() const { return missing_; }
  // At how many places some are missing among the last 32 numbers from `peer`, within this era.
  int recent_gaps_from(Incarnation peer) const;
  size_t size() const { return sessions_.size(); }

 private:
  struct Session {
    // Its era is never behind that of `highest_seen`.
    uint64_t next_to_send;
    uint64_t highest_seen;
    // Bit n stands for `highest_seen - n`.
    std::bitset<128> seen;
  };

  Session& session_with(Incarnation peer);
  void forget_older_half(PeerMap<Incarnation, Session>::Part& part);

  const Clock& clock_;
  size_t most_in_part_;
  PeerMap<Incarnation, Session> sessions_;
  // Above every number that a forgotten session sent or saw.
  uint64_t floor_ = 0;
  int64_t missing_ = 0;
};

}  // namespace mosaic::transport
