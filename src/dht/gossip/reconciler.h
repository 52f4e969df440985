#pragma once

#include "dht/gossip/budget.h"
#include "dht/gossip/fact_store.h"
#include "dht/routing.pb.h"
#include "runtime/task.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// Catching up by difference: compares digests with another peer, and fetches the slices that differ.
class Reconciler {
 public:
  Reconciler(Clock& clock, transport::Rpc& rpc, FactStore& facts);

  // True once every fact of these topics that the source held at the start has been merged. One pull may run at a time.
  // Without an allowance, in bytes a second, it goes as fast as it can. Tables that are being filled are exempt.
  Task<bool> pull(transport::Contact source, Topics topics, uint32_t allowance);

 private:
  Task<bool> pull_topic(transport::Contact source, uint32_t topic, uint32_t allowance);
  // For a few seconds at most.
  Task<> wait_until_held_back(size_t most);
  wire::Fetched answer(wire::Fetch& request);

  Clock& clock_;
  transport::Rpc& rpc_;
  FactStore& facts_;
  Budget budget_;
};

}  // namespace mosaic::dht
