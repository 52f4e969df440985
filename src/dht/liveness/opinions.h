// How an inquest is decided. It does no I/O, and nothing that is promised rests on it. See journal/fences.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "dht/config.h"

namespace mosaic::dht {

// The members that `judge` asks for their opinion of `suspect`. Where they can be, they are on neither's machine, so
// that a bad line cannot vouch for itself or blame others.
std::vector<PeerInfo> referees_for(const Config& config, const PeerInfo& judge, const PeerInfo& suspect);

// A holder is late if the judge and several referees get no echo from it, in far longer than the referees take to
// answer themselves. All times count from the judge's own probe.
class Opinions {
 public:
  enum class Finding : uint8_t { nothing, late, broken_path, all_are_late };

  // The referees give up at `patience`. `paths` has a guess at the round trip to each. See Context::scale.
  Opinions(Duration patience, std::map<Incarnation, Duration> paths, double scale);

  // For a suspect that has shown no queue. One other member's is then a bad line, and no sign of an overload.
  void overlook_one_queue() { queues_overlooked_ = 1; }
  void hear_suspect(Duration now) { echo_at_ = now; }
  void hear_referee(Incarnation referee, bool has_reached, Duration round_trip, Duration now);

  bool do_enough_fail() const { return quorum_took_.has_value(); }
  const std::set<Incarnation>& missing() const { return missing_; }
  // When the finding is final, unless more is heard.
  Duration decided_at() const;
  Finding finding() const;

 private:
  Duration time_allowed() const;
  bool is_acquitted() const { return echo_at_ && *echo_at_ <= time_allowed(); }

  Duration patience_;
  std::map<Incarnation, Duration> paths_;
  double scale_;
  std::set<Incarnation> missing_;
  size_t failed_ = 0;
  size_t queues_overlooked_ = 0;
  std::optional<Duration> echo_at_;
  // Beyond the patience, until enough referees had failed.
  std::optional<Duration> quorum_took_;
};

}  // namespace mosaic::dht
