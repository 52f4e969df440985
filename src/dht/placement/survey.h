#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// What a range's members say of themselves and of each other.
struct Survey {
  // For each member, the answer of whoever now sits in its seat.
  std::vector<std::optional<wire::SurveyReply>> replies;

  std::vector<PeerInfo> answered() const;
  // Of the NetworkClock. One member may have outlasted all others, so its word counts for its own range.
  int64_t latest_reading() const;
  // Whether their votes would settle a phase of Paxos.
  bool is_quorum(const Config& config) const;
  // As if those that hesitate had not answered.
  Survey without_hesitant() const;
  // Whether a majority of the voters has stopped hearing the holder, so that one deaf voter evicts nobody.
  bool finds_dead(const Config& config, size_t holder) const;
};

// Asks the members before a proposal, and answers such questions. A survey binds nobody.
class Surveyor {
 public:
  Surveyor(Context& context, Replicas& replicas);

  // Adopts any newer configuration that it hears of. Members get `grace` longer than the quickest, and those that seem
  // slow or dead are waited for only if a quorum needs them. Without `grace` it waits for all.
  Task<Survey> survey(Config config, std::optional<Duration> grace);

  // A run that takes over a holder's seat proposes nothing and is not readmitted before then. Voters must wait out
  // its first lease anyway, and one that keeps crashing would hold them up for ever. Neither applies after a clean
  // stop. It is always still to come for a peer that is invited to a recovery.
  Time joins_from(const Replica& replica) const;

  // See Options::allow_one_machine.
  bool allows_one_machine() const { return allows_one_machine_; }
  void stop_allowing_one_machine();

 private:
  Task<wire::SurveyReply> take_survey(transport::Contact from, Config config);
  wire::SurveyReply answer(const Config& config);
  // Whether the routes show a later epoch, whose holders have yet to be asked for it. A former member may have lost
  // what it knew of the range long ago, and nothing else would tell it again.
  bool seeks_later_epoch(const Config& config);
  Task<> ask_holders(Config config, std::vector<PeerInfo> holders);

  Context& context_;
  Replicas& replicas_;
  bool allows_one_machine_ = context_.options.allow_one_machine;
  // Whether the asking is over.
  std::map<std::pair<Range, Epoch>, bool> sought_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
