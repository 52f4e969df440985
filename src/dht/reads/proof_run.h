// The state of one ReadProof. See tests/models/proving.pml.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "dht/reads/clock_quorum.h"
#include "dht/reads/time_note.h"

namespace mosaic::dht {

struct ReadContext;

class ProofRun : public std::enable_shared_from_this<ProofRun> {
 public:
  // A moment at which leases must be shown to have run. The first is the request's beginning.
  using StageNumber = uint32_t;

  explicit ProofRun(ReadContext& context);
  void begin();

  // If not, reads must ask for confirmation.
  bool takes_leases() const { return takes_leases_; }
  // Call it for each read that is added.
  void expect_read_of(Key key);
  // The reads that leave next must see all that has happened until now.
  void renew() { needs_stage_ = true; }
  // Call it just before messages leave for these holders. Returns the stage that they belong to.
  StageNumber prepare_to_ask(std::span<const PeerInfo> holders);
  // `peer` has replied to a message of that stage, and its answers for the `keys` have been used.
  void hear(StageNumber stage, const PeerInfo& peer, Incarnation replier, const TimeNote& note,
            std::span<const Key> keys);

  Task<bool> holds(Time deadline);

 private:
  struct Stage {
    // With nobody counted.
    ClockQuorum wanted{};
    // With those that were asked.
    ClockQuorum expected{};
    bool has_asked_far = false;
    // RecentHandovers::count as it began.
    uint64_t handovers = 0;
    std::optional<Time> asked_holders_at{};
  };
  struct Heard {
    StageNumber stage;
    PeerInfo peer;
    TimeNote note;
    Time heard_at;
    bool counts_as_clock;
    // Its answers rest on a lease that is neither proven nor being checked again. Their keys are in `keys_`.
    bool is_unproven;
    uint32_t first_key;
    uint32_t key_count;
  };

  void begin_stage();
  void ask_far_clocks();
  void ask_for_time(const PeerInfo& peer);
  // Every lease that ends after this was running when the stage began. Nothing without a quorum of notes.
  std::optional<Duration> latest_time(StageNumber stage, size_t which, KeeperId keeper) const;
  // Proves what the notes so far can. Returns whether some answer has no quorum of notes to be judged by.
  bool judge();
  // Decides what to do about the answers that are not proven.
  void review();
  void wait_for_clocks(Time until);
  void stop_waiting_for_clocks();
  void recheck_unproven();
  void end_if_settled();

  ReadContext& context_;
  bool takes_leases_;
  bool needs_stage_ = false;
  std::vector<Stage> stages_;
  std::vector<Heard> heard_;
  std::vector<Key> keys_;
  size_t unproven_ = 0;
  // When the clocks that were asked for are overdue.
  Time clocks_due_;
  // However slow they are known to be.
  Time confirm_at_ = Time::max();
  Timer timer_;
  std::vector<transport::Rpc::Call> rechecks_;
  size_t rechecks_passed_ = 0;
  // When a holder that has not even acknowledged its recheck counts as dead.
  Time silent_at_;
  Timer silence_;
  bool has_failed_ = false;
  // Some answer has waited for voters.
  bool has_fallen_back_ = false;
  std::optional<Promise<bool>> verdict_;
};

}  // namespace mosaic::dht
