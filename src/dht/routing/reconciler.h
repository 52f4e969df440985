#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "dht/routing/fact_store.h"
#include "dht/routing/routing.pb.h"
#include "runtime/task.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// Catching up by difference: compares digest trees with another peer, and fetches the leaves that differ.
class Reconciler {
 public:
  Reconciler(transport::Rpc& rpc, FactStore& facts);

  // True once every fact that the source held at the start has been merged. One pull may run at a time.
  Task<bool> pull(transport::Contact source);
  // Whether the running pull has brought so much that it cannot be news to the rest of the network.
  bool in_bulk() const;
  // How many facts the latest pull had to name as known, which is what it cost both ends.
  size_t facts_compared() const { return facts_compared_; }

 private:
  struct Difference {
    uint32_t topic;
    uint32_t node;
    bool empty_at_source;
  };
  using Differences = std::vector<Difference>;

  Task<bool> descend(transport::Contact source);
  Task<std::optional<Differences>> differing_children(transport::Contact source, Differences nodes);
  wire::Fetch fetch_request(const Differences& leaves, size_t first, size_t count) const;

  Task<wire::Compared> answer(wire::Compare request) const;
  Task<wire::Fetched> answer(wire::Fetch request);

  transport::Rpc& rpc_;
  FactStore& facts_;
  size_t pulled_bytes_ = 0;
  size_t facts_compared_ = 0;
  TaskScope answering_;
};

}  // namespace mosaic::dht
