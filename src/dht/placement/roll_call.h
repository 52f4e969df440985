#pragma once

#include <set>

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// Finds the ranges that count on this peer without its knowing, because its disk is an old copy or was wiped. No peer
// can tell that of its own disk. Also answers other peers' calls.
class RollCall {
 public:
  RollCall(Context& context, Replicas& replicas);

  // Asks the holders of the ranges around this peer, and takes up the seats that they name. False if some range had no
  // holder that answered.
  //
  // A proposal that no holder knows of may rest on a consent that this disk has lost. A range with fewer than seven
  // voters could not restart with a dead one, so there this peer takes itself to have consented, unless it has seen the
  // range's epoch end while it was leaving. Those ranges are `handed_over`.
  Task<bool> recall_replicas(std::set<Range> handed_over);

 private:
  wire::RollCallReply answer(const wire::RollCall& call) const;
  Task<> take_up(transport::Contact from, Config config);
  // Returns who answered, if one run gave all the pages.
  Task<std::optional<PeerId>> recall_from(transport::Contact contact, const std::set<Range>* handed_over);

  Context& context_;
  Replicas& replicas_;
};

}  // namespace mosaic::dht
