// A balancer or a browser may send one try of a write twice, and the client hears only one answer. So only the copy
// that arrives first is carried out.
#pragma once

#include <optional>
#include <string>

#include "dht/dht.h"
#include "dht/replication/taken_writes.h"
#include "runtime/runtime.h"

namespace mosaic::app {

class Repeats {
 public:
  // Registers the guard by which this peer tells others which of their copies came first.
  Repeats(Runtime& runtime, dht::Dht& dht);

  // Whether no other copy of the try with that id has arrived, as far as is remembered. With `at_any_peer`, the first
  // holder of the id's key decides. Nothing if that is silent.
  Task<std::optional<bool>> is_first(std::string id, bool at_any_peer);

 private:
  Runtime& runtime_;
  dht::Dht& dht_;
  dht::TakenWrites arrived_here_;
  // Each with the number that its peer drew, since the question can itself arrive twice.
  dht::TakenWrites arrived_anywhere_;
};

}  // namespace mosaic::app
