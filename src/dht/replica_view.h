#pragma once

#include <optional>
#include <vector>

#include "dht/key.h"
#include "runtime/future.h"

namespace mosaic::dht {

// What the layers that read a peer's store may ask about the ranges it holds.
class ReplicaView {
 public:
  virtual ~ReplicaView() = default;

  // Whether the key's copy is whole, and has a lease. Ask after reading, since a pause can outlast the lease.
  virtual bool can_answer(Key key) const = 0;
  // Whether the lease's end has come, so that writes may be saved without this holder.
  virtual bool is_past_its_end(Key /*key*/) const { return false; }
  // Whether it has a seat in the key's range, and has been unable to answer for longer than a change of epoch takes.
  virtual bool is_long_unable(Key /*key*/) const { return false; }
  // Those two trust this peer's clock, which stands still in some frozen machines. This gives, in order, the keys
  // for which the copy has every write that was acknowledged before this call, whatever the clock did.
  virtual Future<std::vector<Key>> confirm(std::vector<Key> keys) = 0;
  // Nothing unless it `can_answer`, or has only lost its voters. No write is saved without this holder until that time
  // has been told to the juries, and named as its drop.
  virtual std::optional<Duration> lease_end(Key key) const = 0;
  // How often this run has been admitted as a holder. While it stays the same, no range was lost and got back.
  virtual uint32_t admissions() const = 0;
  // Counts work done for a key, so that busy ranges move or gain holders.
  virtual void count_read(Key key) = 0;
};

}  // namespace mosaic::dht
