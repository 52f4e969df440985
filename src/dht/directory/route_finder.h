#pragma once

#include <set>

#include "dht/directory/directory.h"
#include "runtime/runtime.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// Asks other peers for routes that gossip has not brought yet, and answers such questions. Under overload every holder
// seems lost and no route is wrong, so the retry account pays for each question.
class RouteFinder {
 public:
  RouteFinder(Clock& clock, transport::Rpc& rpc, Directory& directory);

  // Does nothing if the key's range has just been searched for.
  void start(Key key);
  // Starts a search, and waits a moment for the route to change.
  Task<> find(Key key, Time deadline);

 private:
  Task<> search(Range range, Key key);
  Task<> ask(PeerInfo peer, Key key);

  Clock& clock_;
  transport::Rpc& rpc_;
  Directory& directory_;
  std::set<Range> searching_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
