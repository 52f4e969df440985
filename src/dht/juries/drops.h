// A time that has been told ends every lease from before it, also that of a holder which has only lost its voters. So
// each drop is also named to one panel, which the holder's incarnation picks. If that panel knows of none, the holder
// has missed no write, however long ago its lease ended. See tests/models/hearing.pml.
#pragma once

#include <map>
#include <vector>

#include "dht/config.h"
#include "dht/juries/poll.h"

namespace mosaic::dht {

class Drops {
 public:
  Drops(Runtime& runtime, transport::Rpc& rpc, const Directory& directory) : context_(runtime, rpc, directory) {}

  // If so, no lease with that end or an earlier one is cleared from now on.
  bool is_named(const Drop& drop) const;
  // True once it is, which is no sooner than the end. False some seconds after that.
  Future<bool> name(const Drop& drop);

  // True only if no such drop, or one with a later end, had been named before this call. False too if the panel does
  // not answer, or if the network or the retry account cannot afford the question. Without `odds` it is free.
  Task<bool> rules_out(Drop drop, std::optional<Poll::Odds> odds);

 private:
  Task<> tell(Drop drop);

  PollContext context_;
  std::map<Incarnation, Duration> named_;
  std::map<Drop, std::vector<Promise<bool>>> waiters_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
