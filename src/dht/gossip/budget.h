#pragma once

#include <algorithm>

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

// Between the messages of a bulk transfer.
inline Duration rest_in_bulk(const transport::Rpc& rpc) { return rpc.is_congested() ? 2 * rpc.congestion() : 0us; }

}  // namespace mosaic::dht
