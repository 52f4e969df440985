#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>

#include "transport/congestion_meter.h"
#include "transport/frame.h"

namespace mosaic::transport {

// Whole requests on their way to their handlers, by priority. Work runs in short slices, so that the socket is read,
// and more urgent requests are found, in between.
class RequestQueue {
 public:
  struct Item {
    uint8_t method;
    Request request;
    Time arrived;
    Time deadline;
  };

  RequestQueue(Clock& clock, Counters& counters, CongestionMeter& meter)
      : clock_(clock), counters_(counters), meter_(meter), next_slice_(clock) {}

  void serve(uint8_t method, std::function<void(Request)> handler) { handlers_[method] = std::move(handler); }
  bool serves(uint8_t method) const { return handlers_[method] != nullptr; }

  // Runs no handler. The callee bounds what is added.
  void add(Priority priority, Item item);
  void handle_now(Priority priority, Item item);

  // How long the oldest request of the class has waited.
  Duration backlog(Priority priority) const;

 private:
  void run_slice();
  std::optional<Priority> choose_class(Time now);

  Clock& clock_;
  Counters& counters_;
  CongestionMeter& meter_;
  std::array<std::function<void(Request)>, 256> handlers_;
  std::array<std::deque<Item>, kPriorities> classes_;
  size_t turns_ = 0;
  bool slice_planned_ = false;
  Timer next_slice_;
  // Posted callbacks cannot be cancelled, so they hold this weakly.
  std::shared_ptr<RequestQueue*> alive_ = std::make_shared<RequestQueue*>(this);
};

}  // namespace mosaic::transport
