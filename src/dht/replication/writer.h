#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "dht/context.h"
#include "dht/replication/detours.h"
#include "dht/replication/flush_pace.h"
#include "runtime/token_bucket.h"

namespace mosaic::dht {

// The asking side of writes: finds each key's first holder, and keeps trying until the deadline.
class Writer {
 public:
  Writer(Context& context, Detours& detours) : context_(context), detours_(detours) {}

  // See Dht::write and Dht::take_version.
  Task<WriteResult> write(Batch batch, WriteOptions options);
  Task<std::optional<Version>> take_version(Key key, Time deadline);

 private:
  // Entries that fit one message to one first holder.
  struct Parcel {
    std::optional<PeerInfo> to;
    Batch batch;
    Haste haste = Haste::prompt;
  };

  std::optional<PeerInfo> first_holder(Key key) const;
  std::vector<Parcel> pack(const Batch& batch) const;
  Task<WriteResult> deliver(Parcel parcel, WriteOptions options, int attempt, Duration wait);
  Task<WriteResult> deliver_all(Batch batch, WriteOptions options, int attempt);
  // Gives up early if the key gets another first holder, since this one is then probably dead.
  Task<std::optional<std::string>> call(PeerInfo holder, Key key, transport::Method method, std::string body,
                                        Duration expected_hold, Time deadline);
  Task<> watch_route(PeerInfo holder, Key key, Time refresh_at, Time deadline, const transport::Rpc::Call* direct,
                     Detours::Outcome outcome);
  // Ends the wait for `outcome` as soon as one of the key's other holders names a new first holder.
  std::vector<transport::Rpc::Call> ask_for_successor(const PeerInfo& holder, Key key, const Detours::Outcome& outcome);
  // False if the deadline comes first.
  Task<bool> wait_for_background_turn(Time deadline);
  Task<> back_off(Key key, int attempt, Time deadline);

  Context& context_;
  Detours& detours_;
  // First holders that were silent until one of their ranges had another. The rest of their ranges soon follow.
  std::deque<Incarnation> superseded_;
  // A write has just waited out a dead holder, so the next step of its publish has no time left to be patient.
  Time hurry_until_{};
  // In an overload every call is overdue, and asking about each would double the messages. Answers earn more.
  TokenBucket successor_questions_{2, 32};
  Time last_background_write_ = Time::min();
};

}  // namespace mosaic::dht
