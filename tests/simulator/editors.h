#pragma once

#include "tests/simulator/simulation.h"

namespace mosaic::simulator {

// Users who edit the texts of a few names, withdraw their thumbnails, publish them again without texts, and replace
// their images. Each name has one write at a time, so every part must end as it was last acknowledged, or as a later
// `busy` write gave it.
class Editors {
 public:
  // Publishes the images, with all their parts. REQUIRES: the network has settled.
  explicit Editors(Simulation& simulation);

  // At any running peers.
  void keep_writing();
  void pause() { next_write_.cancel(); }
  // REQUIRES: the network has settled.
  void require_every_part();

 private:
  struct Name {
    Image* image = nullptr;
    // It has yet to replace that one. Until then nobody edits it, since the other side of a fork could not take that
    // over.
    Image* rescan = nullptr;
    // The thumbnail's is "withdrawn" or empty.
    std::array<std::set<std::string>, search::kListingParts> allowed;
    bool is_being_written = false;
  };

  std::optional<search::Label> read_label(const Image& image);
  Peer* peer_for(const Name& name);
  Task<> write(Name* name, Peer* peer);
  Task<> replace(Name* name, Peer* peer);
  Task<> edit(Name* name, Peer* peer, size_t part);

  Simulation& simulation_;
  simulated::SeededRandom& random_;
  std::deque<Name> names_;
  size_t edits_ = 0;
  TaskScope writes_;
  Timer next_write_;
};

}  // namespace mosaic::simulator
