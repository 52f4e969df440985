#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "dht/gossip/fact_store.h"
#include "dht/routing.pb.h"
#include "runtime/task.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// Catching up by difference: compares digest trees with another peer, and fetches the leaves that differ.
class Reconciler {
 public:
  Reconciler(Clock& clock, transport::Rpc& rpc, FactStore& facts);

  struct Pace {
    // Tables that are being filled are exempt.
    uint32_t bytes_per_second;
    Duration rest_between_calls;
  };
  // Without one, a pull goes as fast as it can.
  void set_pace(std::optional<Pace> pace) { pace_ = pace; }

  // True once every fact of these topics that the source held at the start has been merged. One pull may run at a time.
  Task<bool> pull(transport::Contact source, Topics topics);

 private:
  struct Difference {
    uint32_t topic;
    uint32_t node;
    bool empty_at_source;
  };
  using Differences = std::vector<Difference>;

  Task<bool> descend(transport::Contact source, Topics topics);
  Task<bool> fetch(transport::Contact source, Differences leaves);
  Time pay(Pace pace, uint32_t topic, size_t bytes, Duration rest);
  Task<std::optional<Differences>> differing_children(transport::Contact source, Differences nodes);
  wire::Fetch fetch_request(const Differences& leaves, size_t first, size_t count) const;

  Task<wire::Compared> answer(wire::Compare request) const;
  Task<wire::Fetched> answer(wire::Fetch request);

  Clock& clock_;
  transport::Rpc& rpc_;
  FactStore& facts_;
  std::optional<Pace> pace_;
  // When the budget will have covered the bytes spent so far.
  Time paid_at_ = Time::min();
  TaskScope answering_;
};

}  // namespace mosaic::dht
