#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "dht/consensus/replicas.h"
#include "dht/replication/detours.h"
#include "dht/replication/flush_pace.h"
#include "dht/replication/holder_room.h"
#include "dht/replication/taken_writes.h"

namespace mosaic::dht {

// The holders' side of writes. The first holder stores a write and passes it to every other holder, and it is saved
// once all have synced it, each having stored it while in the same epoch, and the juries have been told the range's
// fence. Passing on and syncing happen in shared
// flushes, which are spaced out under load because syncs and wake-ups are what disturb searches.
class Replicator {
 public:
  Replicator(Context& context, Replicas& replicas, Detours& detours);

  // See the methods of Dht with these names.
  void add_write_guard(WriteGuard guard) { guards_.push_back(std::move(guard)); }
  void add_foreground_write_guard(WriteGuard guard) { foreground_guards_.push_back(std::move(guard)); }
  void let_past_guards(std::function<bool(const Batch&)> is_self_evident) {
    is_self_evident_ = std::move(is_self_evident);
  }
  void set_guest_guard(GuestGuard guard) { guest_guard_ = std::move(guard); }
  void set_write_reporter(WriteReporter reporter) { reporter_ = std::move(reporter); }
  Future<bool> write_as_first_holder(Replica& replica, const Batch& batch, Haste haste = Haste::prompt,
                                     std::optional<Receipts> for_a_repeat = std::nullopt);

  // Fails the writes that were waiting on an epoch that has ended, so that they are retried in the new one.
  void epoch_changed(Range range);

 private:
  // Writes to one range that are passed on together.
  struct Round {
    Config config;
    Batch entries;
    std::vector<Promise<bool>> waiters;
    size_t holders_waiting = 0;
    bool patient = true;

    void finish(bool saved);
    void count_holder(bool synced);
  };
  using Rounds = std::vector<std::shared_ptr<Round>>;
  struct Message {
    PeerInfo holder;
    Rounds rounds;
    size_t bytes = 0;
  };

  bool may_pass(transport::Contact from, const wire::WriteRequest::Part& part, const Batch& batch) const;
  Task<wire::WriteReply> take_write(transport::Contact from, wire::WriteRequest request, bool background);
  // Sorts the entries that this peer may store by range, and explains the rest in `outcome`. `reason_bytes` counts
  // the reply's reasons. Once it has no room for more, a refused key is only called unsaved, and comes again.
  std::map<Key, Batch> admit(const Batch& batch, const wire::WriteRequest::Part& part, bool background,
                             wire::WriteReply::Outcome& outcome, size_t& reason_bytes);
  // Turns them into unsaved keys, unless the voters stand by this peer.
  Task<> confirm_refusals(wire::WriteReply::Outcome* outcome);
  Task<wire::ForwardReply> take_forward(transport::Contact from, wire::Forward forward);
  Receipts receipts_for(const Batch& batch, bool may_come_again) const;
  bool apply(Replica& replica, const Batch& batch);

  void schedule_flush(Haste haste);
  void flush();
  Task<> sync(Rounds rounds, std::vector<Promise<bool>> followers);
  Task<> await_fence(std::shared_ptr<Round> round);
  Task<> pass_on(Message message);

  Context& context_;
  Replicas& replicas_;
  Detours& detours_;
  HolderRoom holder_room_{context_};
  std::vector<WriteGuard> guards_;
  std::vector<WriteGuard> foreground_guards_;
  GuestGuard guest_guard_;
  std::function<bool(const Batch&)> is_self_evident_ = [](const Batch& /*batch*/) { return true; };
  WriteReporter reporter_;
  // Only those that are bound to an epoch, since no other first holder can get them.
  TakenWrites taken_;

  Rounds gathering_;
  std::vector<Promise<bool>> awaiting_sync_;
  std::list<std::weak_ptr<Round>> unfinished_;
  size_t bytes_since_flush_ = 0;
  size_t bytes_in_flight_ = 0;
  FlushPace pace_;
  Time flush_at_{};
  Timer flush_timer_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
