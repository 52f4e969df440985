#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dht/consensus/proposer.h"
#include "dht/liveness/probes.h"
#include "dht/placement/census.h"
#include "dht/placement/loads.h"
#include "dht/placement/plan.h"

namespace mosaic::dht {

// Makes the calls that a new epoch takes: it surveys the members when the Situation says so, finds candidates for the
// Plan, and proposes it. Every member does this, each for what it alone knows, and in turn for what they all know.
class Reconfigurer {
 public:
  Reconfigurer(Context& context, Replicas& replicas, Probes& probes, Loads& loads, Surveyor& surveyor);

  // Looks over all the replicas after the current callback, or with others' news within `delay`.
  void review_soon(Duration delay = {});
  // Tried once. False, and ignored, if something else is under way for the range.
  bool wish(const Replica& replica, const Wish& wish);

  // Only the first holder can tell.
  bool has_silent_voter(const Replica& replica) const {
    return situation(replica, context_.evidence()).silent_voters() > 0;
  }
  uint64_t epochs_decided() const { return proposer_.epochs_decided(); }

 private:
  // For one range in one epoch.
  struct Efforts : Situation::Tries {
    bool under_way = false;
    // A try has come to nothing, so the next is paid for.
    bool has_failed = false;
    int edits_tried = 0;
    Time trying_since{};
    Duration routine_pause{};
    Time next_look_for_holders{};
    std::optional<Time> premature_since;
    // The runs that answered the last survey.
    std::vector<PeerInfo> surveyed;
  };
  using EpochOfRange = std::pair<Range, Epoch>;
  // By the edit's bytes.
  using Edits = std::map<std::string, std::pair<wire::Edit, std::vector<Config>>>;

  Situation situation(const Replica& replica, const Evidence& evidence) const;
  void review();
  // Whether the account lets the range be tried now.
  bool affords_try(const Situation& seen, const Efforts& efforts);
  void seek_silent_witnesses(const Situation& seen);
  // A dead holder is often suspended as slow first. Routes go on naming it, and a mass outage is told by such reports.
  void report_silent_suspended(const Situation& seen);
  bool may_be_stranded(const Situation& seen) const;
  // Reports the silent holders gone if no epoch can be decided, so that nothing else would, unless this peer seems to
  // be on the small side of a partition.
  Task<> look_for_holders(Config config);

  // Among teams a suspension is no news, so holders get back their places in the route that others know. Otherwise
  // empty.
  std::span<const PeerId> order_to_keep(const Config& config) const;
  // Takes the range into the edit that it needs, if any. Ranges that need the same one share it.
  bool add_to_edit(const Situation& seen, Edits& edits);
  // Whether this peer has just been taken back into some range, and is about to have caught up.
  bool is_catching_up() const;
  Task<> carry_out(wire::Edit edit, std::vector<Config> ranges);
  Task<> attend(Config config, Wish wish);
  Task<std::optional<wire::Successors>> plan(Config config, Wish wish, Duration grace, std::vector<PeerInfo>& dead);
  Task<std::vector<Candidate>> find_candidates(Config config, Survey survey, std::optional<Duration> grace);
  void report(const Config& before, const wire::Successors& decided, const std::vector<PeerInfo>& dead);

  Context& context_;
  Replicas& replicas_;
  Probes& probes_;
  Loads& loads_;
  Surveyor& surveyor_;
  Proposer proposer_;
  Census census_{context_, replicas_, loads_, surveyor_};
  std::map<EpochOfRange, Efforts> efforts_;
  size_t peers_at_last_review_ = 0;
  Time review_at_{};
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
