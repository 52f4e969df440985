#pragma once

#include <optional>
#include <vector>

#include "dht/juries/poll.h"

namespace mosaic::dht {

// The asker's side. It keeps to one panel for as long as that answers in time.
class Hearings {
 public:
  Hearings(Runtime& runtime, transport::Rpc& rpc, const Directory& directory);

  // No time that had been told before this call is later. Nothing if no panel answers within about two seconds.
  Future<std::optional<Duration>> hear();
  // Whether the last hearing to end found no panel.
  bool are_failing() const { return are_failing_; }
  // Hears once as soon as the routes are known, so that the first search knows the voters and their speed.
  void warm_up();

  size_t panel() const { return panel_; }
  // Those that had to summon further jurors.
  uint64_t late() const { return late_; }

 private:
  using Waiters = std::vector<Promise<std::optional<Duration>>>;

  void begin();
  Task<> run(Waiters waiters);
  Task<> hear_once_routes_are_known();
  // The one that is likely to be quickest, but for those that have been `tried`.
  size_t other_panel(const std::vector<size_t>& tried);

  PollContext context_;
  const Directory& directory_;
  size_t panel_;
  bool are_failing_ = false;
  uint64_t late_ = 0;
  // Those for the next hearing, which begins no sooner than `next_at_`.
  Waiters waiters_;
  Time next_at_{};
  Timer next_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
