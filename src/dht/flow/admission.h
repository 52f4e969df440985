#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>

#include "dht/flow/ticket.h"
#include "dht/flow/write_window.h"
#include "runtime/runtime.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// The door. Under pressure it turns away a share of new work, whole and before any of it is done.
// A share binds even at a peer that runs one search in 12 s, where a limit could not.
//
// `client_share` is the part of this peer's load that would be left if no client asked more than this request's does.
// A request is judged as if only that part were there, so a flood shuts the door only on its own client.
class Admission {
 public:
  // Publishes, removals and audits together, whether they run or wait at the door. Each holds about 100 KB.
  static constexpr size_t kMaxWrites = 128;
  // Up to here, as many as have ended in the last second. Each waits for three syncs in a row, wherever it runs.
  static constexpr size_t kMaxQuickWrites = 512;

  struct Counters {
    uint64_t searches_admitted = 0;
    uint64_t searches_refused = 0;
    uint64_t writes_refused = 0;
  };

  Admission(Runtime& runtime, transport::Rpc& rpc)
      : clock_(runtime.clock), random_(runtime.random), rpc_(rpc), window_(runtime.clock, rpc.pressure()) {}

  // Call it before any work on a search. After a refusal the whole search must be answered `busy`. It waits only
  // for a queue that has just appeared, and never past the deadline.
  Task<Ticket> admit_search(Time deadline = Time::max(), double client_share = 1);
  // For further work of an admitted search. It is never refused.
  Ticket count_further_search() { return Ticket::counted_in(searches_); }
  // It may wait a few seconds for queues to shorten, so that a bulk publisher is slowed down and not sent errors.
  Task<Ticket> admit_write(Time deadline, double client_share = 1);
  // A removal may be urgent, so no queue refuses it. Beside others it waits as a publish does.
  Task<Ticket> admit_removal(Time deadline, double client_share = 1);
  // Whether background work is slow on purpose, as it is for a while after an overload.
  bool holds_background_back() const;
  // The longest that a search waits just now, here or at many other peers.
  Duration queue() const { return std::max(rpc_.congestion(), rpc_.queue_delay()); }
  // It grows while this peer makes or serves searches.
  uint64_t search_traffic() const;
  // Whether a search whose answers stay in doubt may be repeated with confirmations. If so, that has been paid for.
  bool pay_for_confirming();
  size_t peer_count() const { return rpc_.pressure().peer_count(); }
  // Takes on only as many requests at once as the link can send in time. Zero is no limit.
  void limit_upload(uint64_t bytes_per_second) { upload_bytes_per_second_ = bytes_per_second; }
  // The same again, for as long as a relay's quota bounds this peer too.
  void limit_relayed(uint64_t bytes_per_second) { relayed_bytes_per_second_ = bytes_per_second; }
  // See WriteWindow::begin_small.
  void expect_thin_line() { window_.begin_small(); }
  uint64_t upload_limit() const { return upload_bytes_per_second_; }

  // A peer that hears little sees the queue on its line only now and then, but its machine's grade lasts.
  void heed(std::function<Duration()> own_lag) { own_lag_ = std::move(own_lag); }

  const Counters& counters() const { return counters_; }

 private:
  // The pressure that a request withstands. Each step halves the share of those that do.
  double draw_lot(double client_share);
  // The steps by which this peer's own lag is more than a request bears.
  double lag_beyond(Duration bearable) const;
  // Whether this peer has made or served any of late.
  bool has_searches();
  bool is_quiet_enough_beside(size_t writes);
  bool has_memory_for_write(double client_share);
  Time last_moment_to_write(Time deadline) const;
  // Zero once the level has taken over.
  Duration queue_of_a_new_flood() const;
  bool is_one_of_few(size_t running) const;
  bool has_room_for_search(double client_share) const;
  Task<Ticket> wait_for_room(Time deadline, double client_share);
  size_t writes_in_flight() const { return writes_ + waiting_writes_ + removals_ + waiting_removals_; }
  bool fills_upload(size_t requests, uint64_t bytes_per_second_each) const;

  Clock& clock_;
  Random& random_;
  transport::Rpc& rpc_;
  std::function<Duration()> own_lag_ = [] { return Duration(); };
  size_t searches_ = 0;
  size_t writes_ = 0;
  size_t waiting_searches_ = 0;
  size_t waiting_writes_ = 0;
  size_t writes_granted_ = 0;
  size_t removals_ = 0;
  size_t waiting_removals_ = 0;
  WriteWindow window_;
  uint64_t noted_search_traffic_ = 0;
  Time searched_until_ = Time::min();
  uint64_t upload_bytes_per_second_ = 0;
  uint64_t relayed_bytes_per_second_ = 0;
  Counters counters_;
};

// Whether one more may run beside so many, under a limit that bounds memory. Modest clients pass it by a quarter.
bool is_within(size_t limit, size_t running, double client_share);

}  // namespace mosaic::dht
