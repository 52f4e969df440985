#pragma once

#include <map>

#include "dht/config.h"
#include "dht/context.h"

namespace mosaic::dht {

// What a first holder knows of the room that other holders have left. A write that one of them refuses stays at the
// others, and it must take all those in whenever it fills again. So such a write is refused before anybody stores it.
class HolderRoom {
 public:
  explicit HolderRoom(Context& context) : context_(context) {}

  // What the holder has just said.
  void note(Incarnation holder, uint64_t bytes_until_full);
  // Counts the batch against the room of the holders that the range cannot spare. False if one has none. A holder that
  // can be spared has to get the batch, since refusing it is what makes that holder leave.
  bool try_to_take(const Config& config, const Batch& batch);

 private:
  struct Scarce {
    uint64_t bytes = 0;
    // When it last said so, or was asked. Silence changes nothing.
    Time checked_at;
  };

  Task<> ask_again(PeerInfo holder);

  Context& context_;
  std::map<Incarnation, Scarce> scarce_;
  TaskScope asking_;
};

}  // namespace mosaic::dht
