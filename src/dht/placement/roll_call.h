#pragma once

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// Finds the ranges that count on this peer without its knowing, because its disk is an old copy or was wiped. No peer
// can tell that of its own disk. Also answers other peers' calls.
class RollCall {
 public:
  RollCall(Context& context, Replicas& replicas);

  // Asks the holders of the ranges around this peer, and takes up the seats that they name. False if some range had no
  // holder that answered.
  Task<bool> recall_replicas();

 private:
  wire::RollCallReply answer(const wire::RollCall& call) const;
  // Returns who answered, if one run gave all the pages.
  Task<std::optional<PeerId>> recall_from(transport::Contact contact);

  Context& context_;
  Replicas& replicas_;
};

}  // namespace mosaic::dht
