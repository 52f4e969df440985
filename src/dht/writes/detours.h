#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>

#include "dht/context.h"
#include "dht/replication.pb.h"
#include "runtime/token_bucket.h"

namespace mosaic::dht {

// Carries the requests of a write, and finds a way round a broken path through another holder of the key. Among many
// machines some pairs always fail to reach each other, and one publish needs every holder of hundreds of ranges.
class Detours {
 public:
  // A holder may get such a request twice.
  static constexpr std::array kMethods{method::kVersion, method::kWrite, method::kBackgroundWrite, method::kForward};

  struct Errand {
    PeerInfo holder;
    // Any of the keys that it holds.
    Key key;
    // One of kMethods.
    transport::Method method;
    std::string body;
    transport::CallOptions options;
  };

  explicit Detours(Context& context);

  // As Rpc::call. A new detour is taken only if the holder answers another peer while this one hears nothing from it,
  // so a slow or dead holder is sent no second copy.
  Task<std::optional<transport::Reply>> call(Errand errand);

 private:
  struct Detour {
    Incarnation holder;
    PeerInfo go_between;
  };

  Task<> stand_by(Errand errand, const transport::Rpc::Call* direct, Promise<std::optional<transport::Reply>> outcome);
  // Tries one of the key's other holders as a go-between.
  Task<> probe(const Errand& errand, size_t turn, const transport::Rpc::Call& direct);
  void forget(Incarnation holder);
  Task<> pass_on(wire::Relay relay, std::function<void(std::string)> reply);

  Context& context_;
  // What probes have found, newest first. Every call to that holder takes it, beside the direct path.
  std::deque<Detour> known_;
  // Silence more often means a dead peer, or that this one is cut off, and then every probe is wasted.
  TokenBucket probes_{4, 64};
  TaskScope tasks_;
};

}  // namespace mosaic::dht
