#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "dht/context.h"
#include "dht/replication/detours.h"
#include "dht/replication/flush_pace.h"

namespace mosaic::dht {

// The asking side of writes, and the only layer that retries them. See docs/writes.md.
class Writer {
 public:
  Writer(Context& context, Detours& detours) : context_(context), detours_(detours) {}

  // See Dht::write and Dht::take_version.
  Task<WriteResult> write(Batch batch, WriteOptions options);
  Task<std::optional<Version>> take_version(Key key, Time deadline);

 private:
  // One call of `write`.
  struct Job {
    WriteOptions options;
    Time began;
    Promise<> ended;
    Haste haste = Haste::prompt;
    size_t parcels_left = 0;
    WriteResult result{WriteResult::Status::saved, {}};
  };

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

  // Parcels that have failed wait apart, so that a range in trouble does not hold up its first holder's others.
  struct QueueId {
    Incarnation holder;
    bool background;
    bool retries;

    auto operator<=>(const QueueId&) const = default;
  };
  struct Queue {
    std::deque<Parcel> waiting;
    size_t senders = 0;
  };

  std::vector<Parcel> pack(const std::shared_ptr<Job>& job, const Batch& batch) const;
  void enqueue(Parcel parcel, bool has_failed);
  // Queues its entries by the routes known now.
  void repack(const Parcel& parcel, bool has_failed);
  // Empties the queue, with one message in flight.
  Task<> send_from(QueueId id);
  // True if the parcel is no longer wanted, or has been sent on by a newer route.
  bool dispose_of(Parcel& parcel);
  // True if anything was saved or refused. The rest is queued again.
  Task<bool> send(std::vector<Parcel> parcels, bool background);
  // Leaves in the parcel what is still unsaved.
  void settle(Parcel& parcel, Job& job, const wire::WriteReply::Outcome& outcome);
  // Whether a retry may go now.
  bool pay_for_retry(int failures, Key key);

  Context& context_;
  Detours& detours_;
  std::map<QueueId, Queue> queues_;
  // A narrow write has just waited out a new epoch, so the next step of its publish has no time left to be patient.
  Time hurry_until_{};
  TaskScope senders_;
};

}  // namespace mosaic::dht
