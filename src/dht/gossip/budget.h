#pragma once

#include <algorithm>
#include <utility>

#include "transport/frame.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// Keeps a flow to an allowance. It has room once `paid_at` has passed.
struct Budget {
  Time paid_at = Time::min();

  // Allowance that went unused before `saving_since` is lost.
  void spend(size_t bytes, uint32_t bytes_per_second, Time saving_since) {
    paid_at = std::max(paid_at, saving_since) + (Duration(1s) * static_cast<int64_t>(bytes) / bytes_per_second);
  }
};

// What this peer sends for searches and writes. Datagrams are what is scarce, so each counts as a full one.
class LoadMeter {
 public:
  // Over the seconds before some recent call.
  double bytes_per_second(const transport::Rpc& rpc, Time now) {
    if (now >= read_at_ + kPeriod) {
      const auto sent = [&](transport::Priority of) {
        return rpc.counters().sent.at(static_cast<size_t>(of)).datagrams;
      };
      const uint64_t datagrams = sent(transport::Priority::search) + sent(transport::Priority::write);
      const auto bytes =
          static_cast<double>((datagrams - std::exchange(datagrams_, datagrams)) * transport::kFragmentBytes);
      rate_ = bytes / ((now - std::exchange(read_at_, now)) / 1.0s);
    }
    return rate_;
  }

 private:
  static constexpr Duration kPeriod = 3s;

  Time read_at_{};
  uint64_t datagrams_ = 0;
  double rate_ = 0;
};

// Between the messages of a bulk transfer.
inline Duration rest_in_bulk(const transport::Rpc& rpc) { return rpc.is_congested() ? 2 * rpc.congestion() : 0us; }

}  // namespace mosaic::dht
