// Questions that only operators have: can other peers reach this one, and how is each of them doing?
#pragma once

#include <optional>
#include <string>

#include "app/peer/probes.pb.h"
#include "search/node.h"

namespace mosaic::app {

struct Reachability {
  // Nothing until another peer has tried, and always for a client.
  std::optional<bool> reachable;
  std::string explanation;
};

// Answers other peers' probes, and keeps checking this peer's advertised address.
class Probes {
 public:
  Probes(Runtime& runtime, search::Node& node, dht::Options options);

  const Reachability& reachability() const { return reachability_; }
  wire::PeerReport own_report() const;
  // Nothing if the peer is silent for a second.
  Task<std::optional<wire::PeerReport>> report_of(dht::PeerInfo peer);

 private:
  Task<wire::CallBackAnswer> call_back(transport::Contact from, wire::CallBackQuestion question);
  Task<> keep_checking();
  Task<std::optional<Reachability>> check();

  Runtime& runtime_;
  search::Node& node_;
  dht::Options options_;
  Reachability reachability_;
  TaskScope tasks_;
};

}  // namespace mosaic::app
