#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// Asks every peer that can be reached what it serves and knows, as a forced recovery must. Also answers such questions.
class Muster {
 public:
  struct Known {
    Config config;
    // See Replica::outdated.
    bool outdated = false;
  };
  struct Findings {
    // In ring order. Each has an invitation to `root` on its disk, unless the whole ring is served.
    std::vector<PeerInfo> present;
    // Higher than any to which they had been invited before.
    uint64_t root = 0;
    // The parts of the ring of which none of them is the first holder, with a lease that proves a quorum.
    std::vector<Range> unserved;
    // Of those parts, each under the first key that it was found for. They are from before `known` was asked for.
    std::map<Key, Route> routes;
    // The newest that any of them knows of each range that overlaps those parts.
    std::map<Range, Known> known;
  };

  Muster(Context& context, Replicas& replicas);

  // Nothing if a peer answered and then did not confirm its invitation, since going on would shut out its disk.
  Task<std::optional<Findings>> call();

 private:
  struct Round;

  wire::MusterReply answer(const wire::Muster& question);
  Task<> reply_once_durable(transport::Request request, std::string reply);
  std::vector<transport::Contact> everybody() const;
  Task<> ask_all(std::vector<transport::Contact> contacts, Round* round);
  Task<> ask(transport::Contact contact, Round* round);

  Context& context_;
  Replicas& replicas_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
