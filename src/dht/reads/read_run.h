// The asking side of reads.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "dht/juries/drops.h"
#include "dht/juries/hearings.h"
#include "dht/reads/holder_choice.h"
#include "dht/reads/latency_model.h"
#include "dht/reads/proof_run.h"
#include "dht/reads/read_server.h"
#include "dht/reads/reads.h"
#include "dht/reads/recent_handovers.h"
#include "dht/reads/volley.h"

namespace mosaic::dht {

// What all of a peer's sessions share.
struct ReadContext {
  ReadContext(Runtime& runtime, transport::Rpc& rpc, Directory& directory, ReplicaView& replicas);

  // After how long a message to the holder is hedged.
  Duration patience(const PeerInfo& holder);
  // The part of that which is owed to this peer's own slowness.
  Duration for_own_lag() const;
  // Whether to spend messages on saving a little time.
  bool can_afford_haste() const;

  Clock& clock;
  Network& network;
  transport::Rpc& rpc;
  Directory& directory;
  ReadCounters counters;
  ReadServer server;
  LatencyModel latency;
  HolderChoice choice;
  Hearings hearings;
  Drops drops;
  RecentHandovers handovers;
  // Calls outlive their sessions, because the replies that come too late are the ones that show the tail.
  std::list<transport::Rpc::Call> calls;
  // Kept between uses for their capacity.
  std::vector<HolderChoice::Wish> wishes;
  std::vector<ServiceQuestion> questions;
};

// The state of one ReadSession.
class ReadRun : public std::enable_shared_from_this<ReadRun> {
 public:
  ReadRun(ReadContext& context, Time deadline, ReadSession::AnswerHandler on_answer, std::shared_ptr<ProofRun> proof);

  void add(ServiceId service, Key key, std::string_view question, uint64_t tag);
  void renew_proof();
  void when_nearly_done(std::function<void()> callback) { nearly_done_ = std::move(callback); }
  void when_late(std::function<void()> callback) { on_late_ = std::move(callback); }
  void time_with(Stopwatch stopwatch) { stopwatch_ = std::move(stopwatch); }
  Future<> finish();

 private:
  using Odds = transport::RetryAccount::Odds;
  static constexpr uint32_t kNoAttempt = ~uint32_t{0};

  struct Read {
    Key key{};
    uint64_t tag = 0;
    uint32_t question_start = 0;
    uint16_t question_size = 0;
    ServiceId service{};
    bool ended = false;
    // A holder that it went to was late.
    bool is_hedged = false;
    bool was_declined = false;
    // The odds at which its next message is paid for. Nothing for a first try, or one that follows news.
    std::optional<Odds> odds{};
    // The one attempt whose failure sends this read elsewhere. Earlier ones may still answer it.
    uint32_t attempt = kNoAttempt;
    uint8_t rests = 0;
    TriedHolders tried;

    // The holder that it waits for is late, or has declined.
    void note_failure(bool needs_rest);
  };

  // Reads that went to one peer in one message, or that rest because nobody is left to try or to pay.
  struct Attempt {
    std::optional<PeerInfo> holder;
    // Their indexes are in `attempted_`.
    uint32_t first = 0;
    uint32_t count = 0;
    // When to move on. Time::max() once that is settled, or while a volley decides it.
    Time due = Time::max();
    // Only of a message that went alone.
    Time sent{};
    // The index of its volley, until it is answered or late.
    std::optional<uint32_t> volley{};
    uint32_t place_in_volley = 0;
    bool is_paid = false;
    // Until it ends, or is let go.
    const transport::Rpc::Call* call = nullptr;
    // Only if its answers may rest on leases.
    std::optional<ProofRun::StageNumber> stage{};
  };

  ServiceQuestion question_of(const Read& read, const Attempt& attempt) const;
  void enqueue(uint32_t read);
  // Sends what is queued, then ends the session or sets its timer.
  void advance();
  // Once the replies that have come together are all taken, so that what they call for travels together.
  void advance_soon();
  // Whether it has been tried, and each holder is gone or has long been unable to answer.
  bool is_hopeless(const Read& read) const;
  void note_unable(Read& read, PeerId holder) const;
  void end_if_hopeless(uint32_t read);
  void dispatch();
  uint32_t open_attempt(std::optional<PeerInfo> holder, std::span<const uint32_t> reads);
  // A near holder that is late has probably only lost a datagram, so it is asked again beside a far one.
  void repeat_late_attempts(std::vector<uint32_t>& to_send);
  void join_proof(std::span<Attempt> attempts);
  std::string request_of(const Attempt& attempt) const;
  void send_all(std::span<const uint32_t> attempts);
  Duration patience_for(const Attempt& attempt);
  void hasten_lone_messages();
  void send(uint32_t attempt, Duration patience, bool in_volley);
  // Null if the attempt went alone, or is already late.
  const Volley* volley_awaiting(uint32_t attempt) const;
  void leave_volley(Attempt& attempt, bool as_straggler);
  // A long message that another holder has overtaken would otherwise be mended to the last datagram.
  void let_go_of_overtaken_calls();
  Time due(const Attempt& attempt) const;
  void answer_locally(uint32_t attempt);
  std::span<const uint32_t> reads_of(const Attempt& attempt) const;
  // Sends its reads back to wait if it is an extra message that the retry account cannot pay for.
  bool pay_for(Attempt& attempt);
  Time next_beat(Duration gap) const;
  void rest(uint32_t attempt);
  void on_reply(uint32_t attempt, Incarnation from, std::string_view reply);
  void take_reply(uint32_t attempt, Incarnation from, std::string_view reply);
  void on_timer();
  void move_on(uint32_t attempt);
  void end(uint32_t read, std::optional<std::string_view> answer);
  void count_as_last(uint32_t read);

  ReadContext& context_;
  const std::shared_ptr<ProofRun> proof_;
  const Time began_;
  const Time deadline_;
  ReadSession::AnswerHandler on_answer_;
  std::function<void()> nearly_done_;
  std::function<void()> on_late_;
  std::string question_bytes_;
  std::vector<Read> reads_;
  std::vector<uint32_t> queued_;
  std::vector<Attempt> attempts_;
  std::vector<uint32_t> attempted_;
  std::vector<Volley> volleys_;
  // The first tries that have been given up on since the last dispatch.
  std::vector<uint32_t> late_;
  // The attempts that were late, and whose holders have answered nothing since.
  std::vector<uint32_t> silent_;
  // Of the reply that is being taken.
  std::vector<Key> keys_answered_;
  // The median round trip of the last volley, and the holder that took it.
  std::optional<std::pair<PeerInfo, Duration>> usual_time_;
  // That within which all but its stragglers came.
  std::optional<Duration> time_of_most_;
  size_t open_reads_ = 0;
  Stopwatch stopwatch_;
  // The reads that travelled first, if they are timed.
  size_t timed_reads_ = 0;
  size_t timed_reads_ended_ = 0;
  // Whether `advance` is sure to run soon.
  bool will_advance_ = false;
  std::optional<Promise<>> finished_;
  Time timer_due_;
  Timer timer_;
};

}  // namespace mosaic::dht
