#pragma once

#include <vector>

#include "dht/key.h"
#include "runtime/future.h"

namespace mosaic::dht {

// What the layers that read a peer's store may ask about the ranges it holds.
class ReplicaView {
 public:
  virtual ~ReplicaView() = default;

  // Whether the store holds, at this instant, every acknowledged write to the key. Ask after reading, since a pause
  // can outlast the lease.
  virtual bool can_answer(Key key) const = 0;
  // `can_answer` trusts this peer's clock, which stands still in some frozen machines. This gives, in order, the keys
  // for which it then covers every write that was acknowledged before this call, whatever the clock did.
  virtual Future<std::vector<Key>> confirm(std::vector<Key> keys) = 0;
  // Counts work done for a key, so that busy ranges move or gain holders.
  virtual void count_read(Key key) = 0;
};

}  // namespace mosaic::dht
