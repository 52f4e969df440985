#pragma once

#include <map>

#include "dht/directory/directory.h"

namespace mosaic::dht {

// Judges other peers' word that a later level is open. Believing it is final, and shuts out every peer that is too old.
class LevelClaims {
 public:
  LevelClaims(const Clock& clock, const Directory& directory) : clock_(clock), directory_(directory) {}

  // Whether to believe it. `is_spoken` by this peer.
  bool hear_claim(transport::Contact from, Level level, bool is_spoken);
  // That peer knows of no later level.
  void hear_denial(transport::Contact from);

 private:
  struct Word {
    Address address;
    // Zero in a denial.
    Level level = 0;
  };

  bool do_most_speak(Level level) const;

  const Clock& clock_;
  const Directory& directory_;
  // Each run's last, for as long as claims keep coming.
  std::map<Incarnation, Word> words_;
  Time first_claim_at_{};
  Time forget_at_ = Time::min();
};

}  // namespace mosaic::dht
