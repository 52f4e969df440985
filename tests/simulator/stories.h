#pragma once

#include <set>

#include "tests/simulator/simulation.h"
#include "tests/simulator/widening.h"

namespace mosaic::simulator {

// Requests that build on each other, on images of their own, for as long as it lives: edits that race with a removal
// or a replacement, writes whose client gives up, and families of near twins. Without those widenings it does nothing.
class Stories {
 public:
  // With `may_pause`, the peer of an abandoned write may stop for a moment in the middle of it.
  Stories(Simulation& simulation, const std::set<Widening>& wide, bool may_pause);

 private:
  using Story = Task<> (Stories::*)();
  enum class Verb : uint8_t { publish, edit, remove, remove_by_name };
  class Client;

  Task<> tell_for_ever();
  Task<> edit_beside_removal();
  Task<> edit_beside_replacement();
  Task<> overtake_abandoned_write();
  Task<> near_twins();

  Image& adopt(Picture picture);
  // After a random wait up to `spread`, at any peer of the image's publisher. It is `busy` if none runs.
  Task<Answer> send(Verb verb, Image* image, Duration spread = {});
  // Returns when its client has given up.
  Task<> abandon(Verb verb, Image* image);
  Task<> pause(Peer* peer, Duration after, Duration length);
  static Task<Answer> serve(Peer* peer, Verb verb, const Image* image, search::WriteLimit limit);
  Peer* peer_for(const Image& image);

  Simulation& simulation_;
  simulated::SeededRandom& random_;
  bool may_pause_;
  std::vector<Story> stories_;
  TaskScope tasks_;
};

}  // namespace mosaic::simulator
