#pragma once

#include <map>
#include <string>
#include <vector>

#include "dht/directory/directory.h"
#include "runtime/runtime.h"
#include "runtime/token_bucket.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// Asks other peers for routes that gossip has not brought yet, and answers such questions.
class RouteFinder {
 public:
  RouteFinder(Clock& clock, transport::Rpc& rpc, Directory& directory);

  // Starts a search for the key's range unless one is under way, and sets `done` when that ends.
  void find(Key key, const Promise<>& done);
  // Call it when the directory has changed.
  void check_soon();

 private:
  struct Search {
    explicit Search(Clock& clock) : give_up(clock) {}

    Key key{};
    std::string route_before;
    std::vector<transport::Rpc::Call> calls;
    size_t unanswered = 0;
    std::vector<Promise<>> waiters;
    Timer give_up;
  };

  void start(Range range, Search& search);
  void end(Range range);

  Clock& clock_;
  transport::Rpc& rpc_;
  Directory& directory_;
  std::map<Range, Search> searches_;
  // Only searches that find nothing use it up. Under overload every holder seems lost, and no route is wrong.
  TokenBucket budget_{2, 32};
  Timer check_timer_;
};

}  // namespace mosaic::dht
