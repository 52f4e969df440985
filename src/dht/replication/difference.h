#pragma once

#include <optional>
#include <string>
#include <vector>

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// Copies from one peer's store what another's lacks. The two compare ever longer spans by one digest for as long as
// those agree, and otherwise a short stretch by a hash of each entry. So a peer that is nearly up to date receives
// little, in few round trips.
class Difference {
 public:
  Difference(Context& context, Replicas& replicas);

  // Pulls the range, for as long as this peer's admission as a holder lasts. The sources are serving holders, or if
  // `config` has none, a disk that its history lists. Several take turns, unless the range is only being moved for
  // balance, and the pull fails if one of them does. It starts at `cursor` if there is one, and moves that past what
  // has been compared. Returns the disk that was read if it reached the end. What it stores is not synced.
  Task<std::optional<DiskRead>> pull(Config config, std::vector<transport::Contact> from,
                                     wire::Position* cursor = nullptr);
  // Takes the holder's recent batches of epoch `since` and later that this peer lacks, and returns the last reply. What
  // it stores is not synced.
  Task<std::optional<wire::RecentReply>> pull_recent(Config config, transport::Contact from, Epoch since);

  uint64_t bytes_received() const { return bytes_received_; }

 private:
  // Of this peer's copy.
  struct Span {
    // Where the next one begins, unless there is nothing more.
    std::optional<wire::Position> next;
    uint64_t digest = 0;
    size_t bytes = 0;
    std::string hashes;
  };

  // Covers the request's `stretches`. If that is zero, it covers one and lists its hashes.
  Task<Span> read(wire::DifferenceRequest request);
  // How long to rest after reading that much of this peer's own copy. The source reads as much, so this paces both.
  Duration rest_after_reading(const Replica& replica, size_t bytes);
  // Stores what a source has granted, and returns the replica, unless this peer's admission in `config` has ended.
  // Teaches a source that is behind.
  Replica* take(const Config& config, transport::Contact from, wire::Verdict verdict, std::string entries);
  Task<wire::DifferenceReply> answer(wire::DifferenceRequest request);
  wire::RecentReply answer(const wire::RecentRequest& request) const;
  wire::Verdict may_supply(const wire::DifferenceRequest& request) const;

  Context& context_;
  Replicas& replicas_;
  uint64_t bytes_received_ = 0;
  // When what has been supplied so far fits within the repair rate.
  Time paid_until_{};
  // The same for what pulls have read here.
  Time read_until_{};
  TaskScope tasks_;
};

}  // namespace mosaic::dht
