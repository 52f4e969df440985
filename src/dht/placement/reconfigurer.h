#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dht/consensus/proposer.h"
#include "dht/placement/config_draft.h"
#include "dht/placement/loads.h"
#include "dht/placement/survey.h"

namespace mosaic::dht {

// A change that no promise needs, made only while the range is healthy.
struct Wish {
  // Takes this peer's place as a holder.
  std::optional<Candidate> successor;
  // Takes the place of all the holders.
  std::vector<PeerInfo> team;
  std::optional<size_t> extra_holders;
  bool split = false;
};

// Notices when a range needs a new epoch, works out what it should be, and proposes it. Every member does this, each
// for what it alone knows, and in turn for what they all know.
class Reconfigurer {
 public:
  Reconfigurer(Context& context, Replicas& replicas, Leases& leases, Loads& loads, Surveyor& surveyor);

  // Looks over all the seats, after the current callback.
  void review_soon();
  // Tried once. Ignored if something else is under way for the range, or the network is congested.
  void wish(const Replica& replica, const Wish& wish);

  // Only the first holder can tell.
  bool has_dead_voter(const Replica& replica) const;
  uint64_t epochs_decided() const { return proposer_.epochs_decided(); }

 private:
  // For one range in one epoch.
  struct Efforts {
    bool under_way = false;
    Time trying_since{};
    Time rest_until{};
    // Improvements that found nobody to recruit are tried less and less often.
    Time next_routine{};
    Duration routine_pause{};
    std::optional<Time> waiting_for_holder_since;
  };
  using EpochOfRange = std::pair<Range, Epoch>;

  void review();
  // When this peer should next act for the seat, if nothing changes.
  std::optional<Time> due(const Replica& replica, const Efforts& efforts) const;
  bool has_own_business(const Replica& replica) const;
  // Even if nothing changes.
  bool must_end_epoch(const Replica& replica) const;
  bool is_dead_witness(const Member& member) const;
  Duration paced(Duration wait) const;
  Duration silence(const Replica& replica, size_t member) const;

  Task<> attend(Config config, Wish wish);
  Task<std::optional<wire::Successors>> plan(Config config, Wish wish, std::vector<PeerInfo>& dead);
  // False if a holder is silent but not yet known to be dead.
  bool apply_findings(ConfigDraft& draft, const Replica& replica, const Survey& survey,
                      std::vector<PeerInfo>& dead) const;
  bool may_resign(const ConfigDraft& draft, const Replica& replica) const;
  Task<std::vector<Candidate>> find_candidates(Config config, Survey survey);
  void report(const Config& before, const wire::Successors& decided, const std::vector<PeerInfo>& dead);

  Context& context_;
  Replicas& replicas_;
  Leases& leases_;
  Loads& loads_;
  Surveyor& surveyor_;
  Proposer proposer_;
  std::map<EpochOfRange, Efforts> efforts_;
  size_t peers_at_last_review_ = 0;
  Time last_effort_ = Time::min();
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
