#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <vector>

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
  struct Outcome {
    std::optional<transport::Reply> reply;
    std::optional<PeerInfo> go_between;
  };

  Task<> stand_by(Errand errand, const transport::Rpc::Call* direct, Promise<Outcome> outcome);
  std::vector<PeerInfo> other_holders(const Errand& errand) const;
  Task<PeerInfo> find_go_between(const Errand& errand, const transport::Rpc::Call& direct);
  Task<std::optional<transport::Reply>> send_through(PeerInfo go_between, Errand errand);
  Task<> pass_on(wire::Relay relay, std::function<void(std::string)> reply);

  Context& context_;
  // Those that brought a holder's last reply, newest first. They are taken at once, beside the direct path.
  std::deque<Detour> known_;
  // Silence more often means a dead peer, or that this one is cut off, and then every probe is wasted.
  TokenBucket probes_{4, 64};
  TaskScope tasks_;
};

}  // namespace mosaic::dht
