#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "dht/context.h"
#include "dht/flow/turns.h"
#include "dht/replication/detours.h"
#include "dht/replication/flush_pace.h"

namespace mosaic::dht {

// The asking side of writes, and the only layer that retries them. See journal/write-retries.md.
class Writer {
 public:
  struct Extras {
    // Nothing is stored, and the result has a version for the batch's key.
    bool wants_version = false;
    // For a write that has waited already, so its datagrams are not patient. Otherwise the width and the options
    // decide.
    std::optional<Haste> haste;
    // Runs once for each entry that is saved or refused before the write ends.
    std::function<void(Key key, bool is_saved)> on_answer;
    // See checksums.h.
    bool has_checksums = false;
  };

  Writer(Context& context, Detours& detours)
      : context_(context), detours_(detours), turns_(context.clock(), context.rpc) {}

  // See Dht::write.
  Task<WriteResult> write(Batch batch, WriteOptions options, Extras extras);
  // Whether a narrow write has just waited out a new epoch. The next step of its publish has no time to be patient.
  bool is_hurried() const { return context_.now() < hurry_until_ && !context_.rpc.is_congested(); }
  // For a background message that goes another way.
  Task<> await_background_turn();

  // The longest that a write to so many first holders waits on purpose.
  static Duration usual_time(const Context& context, Haste haste, size_t first_holders);
  // The entries that were neither saved nor refused.
  static Batch unsaved_of(const Batch& sent, const wire::WriteReply::Outcome& outcome);

 private:
  struct Job;

  // Unsaved entries of one job for one first holder.
  struct Parcel {
    // Gone once the caller has stopped waiting.
    std::weak_ptr<Job> job;
    // Nobody, with an unknown incarnation, if there is no route.
    PeerInfo to;
    Batch batch;
    // A key of each range, with the epoch of the route that it went by.
    std::map<Range, std::pair<Key, Epoch>> routes;
  };

  // Parcels that have failed wait apart, so that a range in trouble does not hold up its first holder's others. So do
  // those that take turns.
  struct QueueId {
    Incarnation holder;
    bool background;
    bool takes_turns;
    bool retries;

    auto operator<=>(const QueueId&) const = default;
  };
  struct Queue {
    std::deque<Parcel> waiting;
    size_t senders = 0;
  };

  // By the routes known now. The job counts them.
  std::vector<Parcel> pack(const std::shared_ptr<Job>& job, const Batch& batch) const;
  void enqueue(Parcel parcel, bool is_retry);
  // Empties the queue, with one message in flight.
  Task<> send_from(QueueId id);
  // Drops a parcel that is no longer wanted, and queues again one that has a newer route or has failed. Else false.
  bool dispose_of(const Parcel& parcel, bool has_failed);
  // True if anything was saved or refused.
  Task<bool> send(std::vector<Parcel> parcels, bool background);

  Context& context_;
  Detours& detours_;
  std::map<QueueId, Queue> queues_;
  Time hurry_until_{};
  // An outage empties the account. So that its end is noticed, one lasting retry now and then may use the lower half.
  Time next_scout_{};
  Turns turns_;
  TaskScope senders_;
};

}  // namespace mosaic::dht
