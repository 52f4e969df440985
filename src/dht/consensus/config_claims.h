#pragma once

#include <set>

#include "dht/context.h"

namespace mosaic::dht {

class Replicas;

// Judges other peers' word that a configuration has been decided. A member of the range is believed about an ordinary
// step. For anything else the range's other members are asked, and one with a lease proves that no voters decided it.
class ConfigClaims {
 public:
  ConfigClaims(Context& context, Replicas& replicas);

  // Adopts what is credible at once, and the rest if it is not disproved. The second waits for that.
  void hear(transport::Contact from, const Config& config);
  Task<> settle(transport::Contact from, Config config);

 private:
  bool is_credible(transport::Contact from, const Config& config) const;
  std::vector<transport::Contact> witnesses(transport::Contact teller, Range range) const;
  wire::SurveyReply testify(Range range) const;

  Context& context_;
  Replicas& replicas_;
  std::set<std::pair<Range, Epoch>> being_checked_;
  TaskScope checks_;
};

}  // namespace mosaic::dht
