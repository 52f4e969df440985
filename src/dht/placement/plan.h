#pragma once

#include <optional>
#include <vector>

#include "dht/placement/situation.h"
#include "dht/placement/survey.h"

namespace mosaic::dht {

// A change that no promise needs, made only while the range is healthy.
struct Wish {
  // The new holders, some of which may be the present ones.
  std::vector<PeerInfo> team;
  std::optional<size_t> extra_holders;
  bool split = false;
};

// Works out a range's next epoch: who is suspended, loses its vote, returns or is replaced. It does no I/O, so it takes
// two steps, between which the caller fetches the candidates that it needs. See journal/suspension.md.
class Plan {
 public:
  enum class Need : uint8_t {
    nothing,
    // Writes are waiting, so the quickest to answer will do. The next epoch then looks for a better place.
    quickest_candidates,
    best_candidates,
  };

  // REQUIRES: a quorum has answered the survey without hesitating.
  Plan(const Situation& situation, const Survey& heard, const Wish& wish);

  // Whether a better plan may be had in a moment.
  bool is_premature() const { return is_premature_; }
  // If so, there is nothing to finish. Finishing may also find that only a split helps.
  bool splits() const { return splits_; }
  Need need() const { return need_; }
  // Nothing if nothing changes. A search that `has_long_failed` makes do with a second machine that has no room.
  std::optional<Config> finish(const Situation& situation, const std::vector<Candidate>& candidates,
                               bool has_long_failed);
  // Whether the finished plan has this peer give up its lease.
  bool resigns() const { return resigns_; }
  const std::vector<PeerInfo>& dead() const { return dead_; }

 private:
  void note_reply(const Situation& situation, size_t place, const wire::SurveyReply& reply);
  void note_absence(const Situation& situation, size_t place);
  void return_together(const Situation& situation);
  Need find_need(const Config& config) const;
  // Recruits what the draft lacks, and suspends as many of the slow holders as leave the range writable.
  void staff(const Situation& situation, const std::vector<Candidate>& candidates);
  bool may_resign(const Situation& situation) const;

  Survey survey_;
  ConfigDraft draft_;
  // Holders that answer, if late. They are yet to be suspended.
  std::vector<size_t> slow_;
  std::vector<PeerInfo> dead_;
  bool must_go_;
  bool one_returns_ = false;
  bool is_premature_ = false;
  bool splits_ = false;
  bool resigns_ = false;
  Need need_ = Need::nothing;
};

}  // namespace mosaic::dht
