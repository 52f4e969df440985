#pragma once

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// Copying that can wait gets this much less of the repair rate.
inline constexpr size_t kCostOfMoving = 4;

// Whether the range keeps all its copies, and so is only being moved for balance. Searches should not notice that.
bool is_only_moving(const Config& config, const Directory& directory);

// Answers the peers that copy from this one. See Difference.
class Supplier {
 public:
  Supplier(Context& context, const Replicas& replicas);

 private:
  Task<wire::DifferenceReply> answer(wire::DifferenceRequest request);
  wire::RecentReply answer(const wire::RecentRequest& request) const;
  wire::Verdict may_supply(const wire::DifferenceRequest& request) const;

  Context& context_;
  const Replicas& replicas_;
  // When what has been supplied so far fits within the repair rate.
  Time paid_until_{};
  TaskScope tasks_;
};

}  // namespace mosaic::dht
