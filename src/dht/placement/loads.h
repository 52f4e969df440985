#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// Load in each of the two things that are balanced, as a multiple of the mean peer's.
struct Share {
  double data = 0;
  double reads = 0;

  double largest() const { return std::max(data, reads); }
  Share operator+(Share other) const { return {data + other.data, reads + other.reads}; }
  Share operator*(double factor) const { return {data * factor, reads * factor}; }
};

// A peer in a team, with the load that it last reported.
struct Mate {
  PeerInfo peer;
  wire::Load load;
};

// Measures this peer's load, samples other peers', and trades offers to take on ranges.
class Loads {
 public:
  Loads(Context& context, Replicas& replicas);

  // Call it about once a second.
  void tick();
  void heard(Address from, const wire::Load& load);
  // Notices when this peer is replaced against its will, after which it is given no ranges for a while.
  void epoch_changed(const Replica& replica, const std::optional<Config>& earlier);

  const wire::Load& own() const { return own_; }
  Load of(const Replica& replica) const;
  // For a peer of capacity 1.
  Load mean() const { return {mean_.bytes(), mean_.reads_per_second()}; }
  // The mean peer's read rate, or the least that is worth balancing.
  double typical_reads() const;
  // Not divided by the peer's capacity.
  Share share(const wire::Load& load) const;
  Share share(const Replica& replica) const;
  // For their capacities, with `extra` on top of each: the most data that any of the peers has, and their mean reads.
  // Readers favour the quickest holder, and no move would change that.
  Share share(const std::vector<Mate>& team, Share extra = {}) const;
  // The lowest share for its capacity among the sampled peers.
  double idlest() const { return idlest_; }
  // How many of them hold nothing.
  size_t spares_heard() const;

  // Replaces the older samples by new ones from random peers.
  Task<> resample();
  // This peer, and up to three others that hold most of their ranges together with it. Empty in a small network.
  const std::vector<Mate>& team() const { return team_; }

  // Offers from the range's witnesses and from some of the peers near it, apart from `excluded`.
  Task<std::vector<wire::Offer>> ask_near(Config config, std::vector<PeerId> excluded, size_t count = 12);
  // The same for a repair. A team's ranges need theirs at the same moment, and share one round of asking.
  Task<std::vector<wire::Offer>> ask_for_repair(Config config, std::vector<PeerId> excluded);
  // Claims a peer for one balancing move, so that several busy peers do not all choose it. Nothing if it is taken.
  Task<std::optional<wire::Offer>> reserve(PeerInfo peer);

 private:
  struct Sample {
    Time taken;
    wire::Load load;
  };

  void measure_own(Duration elapsed);
  void average_samples();
  void find_team();
  Task<> ask_for_waiting_repairs(Config config, std::vector<PeerId> excluded);
  Task<> sample(PeerInfo peer);
  wire::Offer offer(bool reserve);
  std::vector<PeerInfo> choose_candidates(const Config& config, const std::vector<PeerId>& excluded, size_t wanted);
  Task<std::vector<wire::Offer>> ask(std::vector<PeerInfo> peers);

  Context& context_;
  Replicas& replicas_;
  wire::Load own_;
  wire::Load mean_;
  double mean_ranges_ = 0;
  double idlest_ = 1;
  std::map<Address, Sample> samples_;
  std::vector<Mate> team_;
  std::vector<Promise<>> waiting_repairs_;
  std::vector<wire::Offer> repair_offers_;
  Time repair_offers_until_{};
  Time last_tick_;
  Time next_sample_{};
  Time settling_until_{};
  Time unreliable_until_{};
  Duration unreliable_for_{};
  TaskScope tasks_;
};

}  // namespace mosaic::dht
