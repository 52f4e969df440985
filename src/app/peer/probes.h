// Questions that only operators have: can other peers reach this one, and how is each of them doing?
#pragma once

#include <optional>
#include <string>

#include "app/peer/probes.pb.h"
#include "search/node.h"

namespace mosaic::app {

inline constexpr transport::Method kPing{78, transport::Priority::control};

struct Reachability {
  // Nothing before the first check has ended, and while no other peer is known.
  std::optional<bool> reachable;
  std::string explanation;
};

// Answers other peers' probes, and keeps what is known of this peer's reachability.
class Probes {
 public:
  Probes(Runtime& runtime, search::Node& node, dht::Options options);

  const Reachability& reachability() const { return reachability_; }
  void note(Reachability reachability) { reachability_ = std::move(reachability); }
  // None of these peers has answered.
  void note_silence(const std::vector<Address>& asked);
  // For a client or a peer on loopback. No stranger has a router to pass, so any reply will do.
  void check_by_replies() { tasks_.spawn(keep_checking()); }

  wire::PeerReport own_report() const;
  // Nothing if the peer is silent for a second.
  Task<std::optional<wire::PeerReport>> report_of(dht::PeerInfo peer);

 private:
  Task<> keep_checking();
  std::vector<Address> peers_to_ask();

  Runtime& runtime_;
  search::Node& node_;
  dht::Options options_;
  Reachability reachability_;
  TaskScope tasks_;
};

}  // namespace mosaic::app
