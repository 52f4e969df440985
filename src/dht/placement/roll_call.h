#pragma once

#include "dht/epochs/seats.h"

namespace mosaic::dht {

// Finds the ranges that count on this peer without its knowing, because its disk is an old copy or was wiped. No peer
// can tell that of its own disk. Also answers other peers' calls.
class RollCall {
 public:
  RollCall(Context& context, Seats& seats);

  // Asks the holders of the ranges around this peer, and takes up the seats that they name. False if some range had no
  // holder that answered.
  Task<bool> recall_seats();

 private:
  wire::RollCallReply answer(const PeerInfo& caller) const;

  Context& context_;
  Seats& seats_;
};

}  // namespace mosaic::dht
