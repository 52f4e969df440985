#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <vector>

#include "dht/directory/directory.h"
#include "dht/juries/summons.h"

namespace mosaic::dht {

// Whom to summon for each jury, and how quickly they answer. It is all hints: a juror says itself that it is one.
class JuryList {
 public:
  JuryList(const Clock& clock, const transport::Rpc& rpc, const Directory& directory)
      : clock_(clock), rpc_(rpc), directory_(directory) {}

  struct Voters {
    // The quickest first.
    std::vector<JuryVoter> peers;
    // How many of them a poll needs.
    size_t majority = 0;
    // Zero if they are only the holders of the jury's route, since no juror has named the voters.
    uint32_t digest = 0;
  };

  Voters voters_of(Jury jury) const;
  // How long the peer is likely to take. One that has left a summons unanswered takes at least since then.
  Duration time_of(const JuryVoter& voter) const;
  // The same, but as of its last answer.
  std::optional<Duration> usual_time_of(const JuryVoter& voter) const;
  Duration lag_of(const JuryVoter& voter) const { return directory_.grades().lag_of(voter.id); }
  // Of the last voter that is needed.
  Duration time_of(const Voters& voters) const;
  // Jurors of an earlier epoch than this have been replaced, or overruled by a recovery.
  Epoch least_epoch(Jury jury) const;

  // Returns whether they are news.
  bool learn(Jury jury, Epoch epoch, const std::vector<JuryVoter>& voters);
  // For a jury none of whose voters has answered as a juror. They may have been replaced long ago.
  void forget(Jury jury) { known_.erase(jury); }
  void note_asked(PeerId peer);
  void note_answer(PeerId peer, Duration took);

 private:
  struct Known {
    Epoch epoch = 0;
    std::vector<JuryVoter> voters;
  };
  struct Timing {
    std::optional<Duration> took;
    std::optional<Time> unanswered_since;
  };

  const Clock& clock_;
  const transport::Rpc& rpc_;
  const Directory& directory_;
  std::map<Jury, Known> known_;
  boost::unordered_flat_map<PeerId, Timing> timings_;
};

}  // namespace mosaic::dht
