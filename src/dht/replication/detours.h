#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <set>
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
    Duration timeout;
    // How long the holder keeps such a request on purpose, in a healthy network.
    Duration usual_hold{};
    // The holder is probably dead, so the watcher need not wait.
    bool overdue_at_once = false;
  };

  using Outcome = Promise<std::optional<transport::Reply>>;
  // Runs from when the reply is overdue until the call ends, which it may bring about by setting the outcome.
  using Watcher = std::function<Task<>(const transport::Rpc::Call& direct, const Outcome&)>;

  explicit Detours(Context& context);

  // As Rpc::call. A new detour is taken only if the holder answers another peer while this one hears nothing from it,
  // so a slow or dead holder is sent no second copy.
  Task<std::optional<transport::Reply>> call(Errand errand, std::string body, Watcher watcher = nullptr);

 private:
  // What all calls to one silent holder share. It is forgotten when any of them ends without a detour.
  struct Silence {
    Incarnation holder;
    // Every call to the holder goes through it too.
    std::optional<PeerInfo> go_between;
    size_t probes_sent = 0;
    Time probing_until{};
  };

  // One call under way.
  struct Trip {
    Errand errand;
    transport::CallOptions options;
    Time deadline;
    Outcome outcome;
    transport::Rpc::Call direct;
    std::optional<PeerInfo> go_between;
    transport::Rpc::Call relayed;

    bool lacks_detour() const { return !go_between || relayed.goes_unheard(); }
  };

  void take_known_detour(Trip& trip);
  Task<> seek_detour(Trip* trip);
  // Tries one of the key's other holders as a go-between.
  Task<> probe(const Trip* trip);
  Silence* silence_of(Incarnation holder);
  Silence& note_silence(Incarnation holder);
  Task<> pass_on(wire::Relay relay, std::function<void(std::string)> reply);

  Context& context_;
  // Newest first.
  std::deque<Silence> silences_;
  // Silence more often means an overload or a dead peer, and then every probe is wasted. All peers may spend this at
  // once, so it is a small part of one publish's messages. Probes that succeed earn more.
  TokenBucket probes_{1, 8};
  // The holders to which this peer is passing on another's probe.
  std::set<Incarnation> probed_for_others_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
