#pragma once

#include <array>
#include <cstdint>

#include "runtime/clock.h"
#include "runtime/network.h"

namespace mosaic::transport {

// The share of the datagrams for this peer that are being lost, as the gaps in their numbers show. It leaves out the
// sender that loses most, so it tells of this peer's line or of many others. See journal/short-buffers.md.
class LossMeter {
 public:
  struct Shares {
    double lost = 0;
    // Chance seldom takes several in a row, and a full buffer usually does.
    double lost_in_runs = 0;
  };

  explicit LossMeter(const Clock& clock) : clock_(clock) {}

  // So many datagrams before this one are missing, or -1 if it had been missed itself.
  void add(Address from, int64_t missing);
  // Of the last moment. Call it several times a second while datagrams come.
  Shares read();

 private:
  struct Sender {
    Address address;
    Time heard_at = Time::min();
    // Counts, not shares. What has gone missing since the last reading may only have been overtaken.
    Shares overdue;
    Shares missing;
  };

  const Clock& clock_;
  // They share places if there are many.
  std::array<Sender, 31> senders_;
  double sent_ = 0;
  Time read_at_{};
};

}  // namespace mosaic::transport
