#pragma once

#include <optional>
#include <vector>

#include "dht/consensus/leases.h"

namespace mosaic::dht {

// What a range's members say of themselves and of each other.
struct Survey {
  // For each member, the answer of whoever now sits in its seat.
  std::vector<std::optional<wire::SurveyReply>> replies;

  std::vector<PeerInfo> answered() const;
  // Whether a majority of the voters has stopped hearing the holder, so that one deaf voter evicts nobody.
  bool finds_dead(const Config& config, size_t holder) const;
};

// Asks the members before a proposal, and answers such questions. A survey binds nobody.
class Surveyor {
 public:
  Surveyor(Context& context, Replicas& replicas, Leases& leases, Lateness& lateness);

  // Adopts any newer configuration that it hears of. Members get `grace` longer than the quickest, and those that seem
  // slow or dead are waited for only if a quorum needs them. Without `grace` it waits for all.
  Task<Survey> survey(Config config, std::optional<Duration> grace);

 private:
  wire::SurveyReply answer(const Config& config);

  Context& context_;
  Replicas& replicas_;
  Leases& leases_;
  Lateness& lateness_;
};

}  // namespace mosaic::dht
