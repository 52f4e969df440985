// What a client knows of the clocks of the peers at one URL, so that it can tell them when a write is too late.
// docs/http.md has the headers.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "app/client/http_loop.h"

namespace mosaic::app::client {

class PeerClocks {
 public:
  // Their limits still fit the 8 KiB that proxies commonly allow for one header.
  static constexpr size_t kMostRuns = 256;

  // With the Mosaic-Clock header of each answer, which is empty if it had none.
  void note(std::string_view header, SteadyClock::time_point received);
  // The peer itself has answered without a clock, as older ones do, so there is no use in asking again soon.
  void note_none(SteadyClock::time_point received);
  // Whether another answer with a clock is needed before `not_after`.
  bool is_stale(SteadyClock::time_point now) const;
  // The Mosaic-Not-After header for a time that no peer's clock reaches later than ours reaches `limit`. Empty if no
  // answer had a clock.
  std::string not_after(SteadyClock::time_point limit) const;

  // The part of a Mosaic-Clock header that tells one run of one peer from all others.
  static std::string_view run_of(std::string_view header) { return header.substr(0, header.find('.')); }

 private:
  struct Reading {
    std::string run;
    int64_t milliseconds = 0;
    SteadyClock::time_point received;
  };

  // The latest of each run, newest last. A proxy may spread requests over several peers.
  std::deque<Reading> readings_;
  SteadyClock::time_point fresh_until_ = SteadyClock::time_point::min();
};

}  // namespace mosaic::app::client
