#pragma once

#include <random>

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// Now and then a holder asks another for the hashes of a few entries that it has had for a while. If one differs or is
// missing, the other holders decide which of the two is wrong, and that one is checked further.
class CrossChecks {
 public:
  // `on_gap` should soon fetch what this peer lacks of the range around those keys.
  CrossChecks(Context& context, Replicas& replicas, std::function<void(Range)> on_gap);

 private:
  struct Sample {
    Range range;
    // Their values are left out.
    Batch entries;
  };
  struct Check {
    Sample sample;
    PeerInfo other;
    // A failure was its cause, and so it causes no more checks.
    bool follows_up = false;
    // The other holder has lacked the entry before.
    bool is_second_look = false;
  };
  // One for each entry of a sample.
  using Hashes = std::vector<uint64_t>;

  Task<> keep_checking();
  void plan(std::optional<PeerInfo> suspect);
  // Of a range that the peer serves too, if one is given. It is empty if there is nothing to compare.
  Sample draw(std::optional<PeerInfo> other);
  std::vector<PeerInfo> other_holders(Range range) const;
  // Returns the holder that has failed: this one, the other, or none.
  Task<std::optional<PeerInfo>> carry_out(Check check);
  Task<std::optional<Hashes>> ask(PeerInfo holder, Batch entries);
  Hashes hashes_of(const Batch& entries);

  Context& context_;
  Replicas& replicas_;
  std::function<void(Range)> on_gap_;
  // Each call would put the fetching off.
  Time next_gap_at_ = Time::min();
  std::multimap<Time, Check> planned_;
  // Its own, so that checks which find nothing change no other choice of a simulated peer.
  std::mt19937_64 random_{static_cast<uint64_t>(context_.self.incarnation)};
  // The entries over which a holder has lately failed. One bad entry counts once.
  std::set<uint64_t> failed_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
