#pragma once

#include <algorithm>
#include <cstdint>
#include <list>

#include "dht/entry.h"
#include "runtime/clock.h"
#include "runtime/hash.h"

namespace mosaic::dht {

// The last batches that a holder passed on or was passed for one range. Another holder that has missed only those takes
// them from here, and need not compare its whole copy.
class RecentWrites {
 public:
  // A batch that is older has reached all the holders, or has failed to.
  static constexpr Duration kKeptFor = 15s;
  // Over a minute of a range's writes at the full load, and ten minutes while a holder is expected back.
  static constexpr size_t kUsualBytes = size_t{128} * 1024;
  static constexpr size_t kMostBytes = size_t{1} << 20;

  struct Write {
    // Counts up.
    uint64_t number = 0;
    Epoch epoch = 0;
    Time stored_at;
    Batch batch;

    uint64_t hash() const { return hash64(batch.bytes()); }
  };

  struct Place {
    // A write's number, and that of an entry in its batch.
    uint64_t write = 0;
    size_t entry = 0;

    auto operator<=>(const Place&) const = default;
  };

  // The holder was admitted in this epoch, so it took no part in the writes just before.
  void start_at(Epoch admitted) { complete_from_ = admitted; }

  void add(Epoch epoch, Time now, const Batch& batch, size_t limit) {
    writes_.push_back({++count_, epoch, now, batch});
    bytes_ += batch.bytes().size();
    while (bytes_ > limit) {
      overflowed_ = now - writes_.front().stored_at < kKeptFor;
      forget_oldest();
    }
  }

  void forget_before(Time time) {
    while (!writes_.empty() && writes_.front().stored_at < time) {
      overflowed_ = false;
      forget_oldest();
    }
  }

  // Oldest first.
  const std::list<Write>& all() const { return writes_; }
  size_t bytes() const { return bytes_; }
  // Whether it has every write that was acknowledged in a later epoch. REQUIRES: its peer is a holder.
  bool has_all_after(Epoch epoch) const { return complete_from_ <= epoch + 1; }
  // It had no room for even the last kKeptFor.
  bool overflowed() const { return overflowed_; }

 private:
  void forget_oldest() {
    complete_from_ = std::max<Epoch>(complete_from_, writes_.front().epoch + 1);
    bytes_ -= writes_.front().batch.bytes().size();
    writes_.pop_front();
  }

  std::list<Write> writes_;
  size_t bytes_ = 0;
  uint64_t count_ = 0;
  Epoch complete_from_ = 0;
  bool overflowed_ = false;
};

}  // namespace mosaic::dht
