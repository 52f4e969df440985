#pragma once

#include <optional>
#include <string>

#include "dht/epochs/seats.h"

namespace mosaic::dht {

// Copies from one peer's store what another's lacks. The two compare a stretch of entries at a time, first by one
// digest and only then by a hash of each, so a peer that is nearly up to date receives little.
class Difference {
 public:
  // Where a pull has got to. Everything before it has been compared.
  struct Cursor {
    Key key{};
    std::string name;
  };
  enum class Source : uint8_t {
    // A serving holder in this epoch or a later one.
    serving_holder,
    // Any disk that the range's history lists, once its peer knows of this epoch.
    listed_disk,
  };

  Difference(Context& context, Seats& seats);

  // Pulls the rest of the range from `cursor` on, for as long as this peer's admission as a holder lasts. Returns the
  // peer that was read if it reached the end. What it stores is not synced.
  Task<std::optional<PeerInfo>> pull(Config config, transport::Contact from, Source source, Cursor& cursor);

  uint64_t bytes_received() const { return bytes_received_; }

 private:
  struct Stretch {
    std::vector<uint64_t> hashes;
    std::optional<Cursor> until;
  };

  Stretch read_stretch(Range range, const Cursor& from);
  Task<wire::DifferenceReply> answer(wire::DifferenceRequest request);
  wire::Verdict may_supply(const wire::DifferenceRequest& request) const;
  void compare(const wire::DifferenceRequest& request, wire::DifferenceReply& reply);

  Context& context_;
  Seats& seats_;
  uint64_t bytes_received_ = 0;
  // When what has been supplied so far fits within the repair rate.
  Time paid_until_{};
  TaskScope tasks_;
};

}  // namespace mosaic::dht
