#pragma once

#include <vector>

#include "runtime/simulated/host.h"

namespace mosaic::simulated {

// While it lives, the hosts are paused together for the first `stopped` of every `period`.
class Stutter {
 public:
  Stutter(Clock& timeline, std::vector<Host*> hosts, Duration stopped, Duration period)
      : timeline_(timeline), hosts_(std::move(hosts)), stopped_(stopped), period_(period), next_(timeline) {
    stop();
  }
  Stutter(const Stutter&) = delete;
  Stutter& operator=(const Stutter&) = delete;
  ~Stutter() { resume(); }

 private:
  void stop() {
    for (Host* host : hosts_) {
      host->clock().pause();
    }
    next_.set(timeline_.now() + stopped_, [this] {
      resume();
      next_.set(timeline_.now() + period_ - stopped_, [this] { stop(); });
    });
  }

  void resume() {
    for (Host* host : hosts_) {
      host->clock().resume();
    }
  }

  Clock& timeline_;
  std::vector<Host*> hosts_;
  Duration stopped_;
  Duration period_;
  Timer next_;
};

}  // namespace mosaic::simulated
