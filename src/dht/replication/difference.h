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

  Difference(Context& context, Replicas& replicas);

  // Pulls the rest of the range from `cursor` on, for as long as this peer's admission as a holder lasts. Returns the
  // disk that was read if it reached the end. What it stores is not synced. Several serving holders take turns, unless
  // the range is only being moved for balance, and the pull fails if one of them does.
  Task<std::optional<DiskRead>> pull(Config config, std::vector<transport::Contact> from, Source source,
                                     Cursor& cursor);

  // What a holder says of the recent batches that were taken from it.
  struct Recent {
    // With them, a copy that was whole in epoch `since` has every write that was acknowledged before `config`'s epoch.
    bool complete = false;
    bool may_be_uneven = false;
  };
  // Takes the holder's recent batches of epoch `since` and later that this peer lacks. What it stores is not synced.
  Task<std::optional<Recent>> pull_recent(Config config, transport::Contact from, Epoch since);

  uint64_t bytes_received() const { return bytes_received_; }

 private:
  struct Stretch {
    std::vector<uint64_t> hashes;
    // Where the next one begins, unless there is nothing more.
    std::optional<Cursor> next;
    size_t bytes = 0;
  };
  struct Digest {
    uint64_t sum = 0;
    std::optional<Cursor> next;
    size_t bytes = 0;
  };

  // As much as can be read without keeping searches waiting. `until` is exclusive.
  Stretch read_stretch(Range range, const Cursor& from, const std::optional<Cursor>& until);
  Task<Digest> digest(Range range, Cursor from, std::optional<Cursor> until, size_t stretches);
  // Says what this peer holds from `cursor` on, and returns where that ends and how much was read.
  Task<Digest> describe(Range range, Cursor cursor, size_t stretches, wire::DifferenceRequest& request);
  // How long to rest after reading that much of this peer's own copy. The source reads as much, so this paces both.
  Duration rest_after_reading(const Replica& replica, size_t bytes);
  Task<wire::DifferenceReply> answer(wire::DifferenceRequest request);
  wire::RecentReply answer(const wire::RecentRequest& request) const;
  // The replica, unless this peer's admission in `config` has ended. Teaches a source that is behind.
  Replica* still_pulling(const Config& config, transport::Contact from, wire::Verdict verdict);
  bool store(Replica& replica, const Batch& entries);
  wire::Verdict may_supply(const wire::DifferenceRequest& request) const;
  void find_missing(const wire::DifferenceRequest& request, wire::DifferenceReply& reply);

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
