#pragma once

#include <optional>
#include <vector>

#include "dht/placement/config_draft.h"
#include "dht/placement/second_opinions.h"
#include "dht/placement/survey.h"

namespace mosaic::dht {

// What follows from members being slow or silent: when one is suspended, loses its vote, returns or is replaced.
// See journal/suspension.md.
class Attendance {
 public:
  struct Findings {
    // Holders that answer, if late. They are yet to be suspended.
    std::vector<size_t> slow;
    std::vector<PeerInfo> dead;
    // False if a holder has not answered, but is not yet known to be slow or dead.
    bool certain = true;
  };

  Attendance(Context& context, Leases& leases, Lateness& lateness)
      : context_(context), leases_(leases), lateness_(lateness), second_opinions_(context) {}

  // When it is this holder's turn to act on a slow or silent one, if nothing changes. The caller keeps `slow_since`.
  Time turn_to_suspend(const Replica& replica, std::optional<Time>& slow_since) const;
  // Has other holders try the members that hold nothing and do not answer this first holder. Call it every second.
  void check_on_witnesses(const Replica& replica);
  // Only the first holder can tell these three.
  bool has_silent_voter(const Replica& replica) const;
  bool has_member_to_dismiss(const Replica& replica) const;
  bool may_return(const Replica& replica, size_t member) const;

  // A peer whose disk saves nothing is missing from a majority, so it gives its seats to others.
  static bool must_unseat(Duration unsynced);

  // The current configuration, with no place kept for those that have been suspended for too long.
  ConfigDraft draft_of(const Replica& replica) const;
  Findings apply(const Survey& survey, const Replica& replica, ConfigDraft& draft) const;
  // Recruits what the draft lacks, and suspends as many of the slow holders as leave the range writable.
  void staff(ConfigDraft& draft, const Replica& replica, const Survey& survey, const std::vector<size_t>& slow,
             const std::vector<Candidate>& candidates) const;

 private:
  Duration silence(const Replica& replica, size_t member) const;
  // Of a member that holds nothing. A suspended one on a lossy line has its trials to answer as well, and one
  // behind a broken path the other holders.
  Duration unanswered_for(const Member& witness) const;
  Duration silence_to_suspend(const Replica& replica) const;
  Duration silence_to_unseat(const Replica& replica) const;
  Duration silence_to_replace(Range range) const;
  ConfigDraft::Absence absence_after(Duration silence, Range range) const;
  void suspend(ConfigDraft& draft, const Replica& replica, size_t member) const;
  void note_absence(const Survey& survey, const Replica& replica, size_t place, ConfigDraft& draft,
                    Findings& findings) const;

  Context& context_;
  Leases& leases_;
  Lateness& lateness_;
  SecondOpinions second_opinions_;
};

}  // namespace mosaic::dht
