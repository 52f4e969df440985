// The state of one ReadProof. See tests/models/hearing.pml.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "dht/reads/read_server.h"

namespace mosaic::dht {

class Hearing;
struct ReadContext;

class ProofRun {
 public:
  // A moment after which the juries must be heard. The first is the request's beginning.
  using StageNumber = uint32_t;

  explicit ProofRun(ReadContext& context);

  // Call it for each read that is added.
  void expect_read_of(Key key);
  // The reads that leave next must see all that has happened until now.
  void renew() { needs_stage_ = true; }
  // Call it just before messages leave. Returns the stage that they belong to.
  StageNumber prepare_to_ask();
  // `holder` has replied to a message of that stage, and its answers for the `keys` have been used.
  void take(StageNumber stage, const PeerInfo& holder, const LeaseNote& note, std::span<const Key> keys);

  Task<std::vector<Key>> doubts(Time deadline);

 private:
  struct Stage {
    // RecentHandovers::count as it began.
    uint64_t handovers = 0;
    // From its first message on.
    std::shared_ptr<Hearing> hearing{};
    bool is_awaited = false;
    bool is_over = false;
  };
  // The answers of one reply that are not yet shown to be current.
  struct Leased {
    enum class Recheck : uint8_t { unasked, asked, passed, failed };

    StageNumber stage;
    PeerInfo holder;
    LeaseNote note;
    // They are in `keys_`.
    uint32_t first_key;
    uint32_t key_count;
    Recheck recheck = Recheck::unasked;
    // By its panel, for a holder that has lost the voters whom a recheck asks.
    Recheck clearing = Recheck::unasked;
  };

  void begin_stage();
  void begin_hearing();
  // From now on doubts cost messages. It is called when the reads have ended, or are so late that they may take all the
  // time.
  void hurry(Duration time_to_hear);
  bool is_hurried() const { return recheck_at_ != Time::max(); }
  // Waits for the hearing, and for a second one if the first leaves many answers in doubt.
  Task<> await_verdict(StageNumber stage);
  std::span<const Key> keys_of(const Leased& leased) const {
    return std::span(keys_).subspan(leased.first_key, leased.key_count);
  }
  bool is_proven(const Leased& leased) const;
  // Rechecks what no hearing will prove in time, and ends the proof once nothing is awaited.
  void review();
  void recheck(size_t index);
  Task<> clear(Incarnation holder);

  ReadContext& context_;
  bool needs_stage_ = false;
  std::vector<Stage> stages_;
  std::vector<Leased> leased_;
  std::vector<Key> keys_;
  // Until then, a hearing that is under way is waited for.
  Time recheck_at_ = Time::max();
  std::vector<std::pair<size_t, transport::Rpc::Call>> rechecks_;
  // Gives up on the holders that have not even acknowledged their rechecks.
  Timer silence_;
  Timer timer_;
  std::optional<Promise<>> settled_;
  TaskScope hearings_;
};

}  // namespace mosaic::dht
