#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "dht/juries/poll.h"

namespace mosaic::dht {

// Searches that begin close together share one.
class Hearing {
 public:
  // No time that had been told before the hearing began is later. Nothing until a panel has answered.
  std::optional<Duration> told() const { return told_; }

 private:
  friend class Hearings;

  std::optional<Duration> told_;
  bool has_failed_ = false;
  std::vector<size_t> panels_;
  std::shared_ptr<Poll> poll_;
  std::vector<Promise<>> waiters_;
};

// The asker's side. It keeps to one panel for as long as that answers in time.
class Hearings {
 public:
  Hearings(Runtime& runtime, transport::Rpc& rpc, const Directory& directory);

  // It begins no sooner than this call.
  std::shared_ptr<Hearing> open();
  // For when the `earlier` one has given a time that the leases have not followed, as a jury's does after a power cut.
  // Nothing if the retry account cannot pay.
  std::shared_ptr<Hearing> open_elsewhere(const Hearing& earlier);
  // Ready once a panel has answered, or none has for about two seconds. Only now are late jurors replaced: until a
  // search waits for them they delay nothing.
  Future<> await(const std::shared_ptr<Hearing>& hearing);
  // Both at once.
  Task<std::optional<Duration>> hear();
  // Whether the last hearing to end found no panel.
  bool are_failing() const { return are_failing_; }
  // Hears once as soon as the routes are known, so that the first search knows the voters and their speed.
  void warm_up();

  size_t panel() const { return panel_; }
  // Those that had to summon further jurors.
  uint64_t late() const { return late_; }

 private:
  void begin();
  Task<> pursue(std::shared_ptr<Hearing> hearing);
  Task<> hear_once_routes_are_known();
  // The one that is likely to be quickest, but for those that have been `tried`.
  size_t other_panel(const std::vector<size_t>& tried);

  PollContext context_;
  size_t panel_;
  bool are_failing_ = false;
  uint64_t late_ = 0;
  // It begins no sooner than `next_at_`.
  std::shared_ptr<Hearing> next_;
  Time next_at_{};
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
