#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dht/consensus/proposer.h"
#include "dht/placement/attendance.h"
#include "dht/placement/loads.h"

namespace mosaic::dht {

// A change that no promise needs, made only while the range is healthy.
struct Wish {
  // The new holders, some of which may be the present ones.
  std::vector<PeerInfo> team;
  std::optional<size_t> extra_holders;
  bool split = false;
};

// Notices when a range needs a new epoch, works out what it should be, and proposes it. Every member does this, each
// for what it alone knows, and in turn for what they all know.
class Reconfigurer {
 public:
  Reconfigurer(Context& context, Replicas& replicas, Leases& leases, Lateness& lateness, Loads& loads,
               Surveyor& surveyor);

  // Looks over all the replicas after the current callback, or with others' news within `delay`.
  void review_soon(Duration delay = {});
  // Tried once. False, and ignored, if something else is under way for the range or most neighbours are late.
  bool wish(const Replica& replica, const Wish& wish);

  // Only the first holder can tell.
  bool has_silent_voter(const Replica& replica) const { return attendance_.has_silent_voter(replica); }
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
    Time next_look_for_holders{};
    std::optional<Time> waiting_for_holder_since;
    std::optional<Time> slow_holder_since;
    // The runs that answered the last survey.
    std::vector<PeerInfo> surveyed;
  };
  using EpochOfRange = std::pair<Range, Epoch>;

  void review();
  bool may_be_stranded(const Replica& replica) const;
  // Reports the silent holders gone if no epoch can be decided, so that nothing else would, unless this peer seems to
  // be on the small side of a partition.
  Task<> look_for_holders(Config config);
  bool reaches_quorum(const Replica& replica, Duration within) const;
  // When this peer should next act for the seat, if nothing changes.
  std::optional<Time> due(const Replica& replica, Efforts& efforts) const;
  // The same for what only the first holder watches: witnesses, suspended members and the range's shape.
  std::optional<Time> due_as_first_holder(const Replica& replica, const Efforts& efforts) const;
  bool has_own_business(const Replica& replica) const;
  // Even if nothing changes.
  bool must_end_epoch(const Replica& replica) const;

  Task<> attend(Config config, Wish wish);
  Task<std::optional<wire::Successors>> plan(Config config, Wish wish, Duration grace, std::vector<PeerInfo>& dead);
  bool may_resign(const ConfigDraft& draft, const Replica& replica) const;
  Task<std::vector<Candidate>> find_candidates(Config config, Survey survey, std::optional<Duration> grace);
  void report(const Config& before, const wire::Successors& decided, const std::vector<PeerInfo>& dead);

  Context& context_;
  Replicas& replicas_;
  Leases& leases_;
  Lateness& lateness_;
  Attendance attendance_;
  Loads& loads_;
  Surveyor& surveyor_;
  Proposer proposer_;
  std::map<EpochOfRange, Efforts> efforts_;
  size_t peers_at_last_review_ = 0;
  Time review_at_{};
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
