#pragma once

#include <functional>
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

// On top of what it has, so that it gives ranges away.
inline constexpr double kDataOfFullPeer = 2;

// Measures this peer's load, samples other peers', and trades offers to take on ranges.
class Loads {
 public:
  Loads(Context& context, Replicas& replicas);

  // Call it about once a second.
  void tick();
  void heard(Address from, const wire::Load& load);
  // Notices when this peer is replaced against its will, after which it is given no ranges for a while.
  void epoch_changed(const Replica& replica, const std::optional<Config>& earlier);
  // Replaces the older samples by new ones from random peers, unless that has just been done.
  Task<> resample();

  // Whether well over half of a sample answers. Callers that come together share one.
  Task<bool> reaches_most_peers();

  // Whether the range replaced this peer while it was away, and may be about to take it back. See Homecoming.
  bool expects_back(const Replica& replica) const;

  const wire::Load& own() const { return own_.load(); }
  const wire::Offer& own_offer() const { return own_; }
  Load of(const Replica& replica) const;
  // For a peer of capacity 1.
  Load mean() const { return mean_; }
  Share share(const Replica& replica) const { return share(of(replica), 1); }
  // For its capacity.
  Share share(const wire::Load& load) const;
  // The most data that one of them has, and their mean reads: readers favour the quickest, and no move changes that.
  Share share_of_holders(const Config& config) const;
  // Up to this, no range is moved for data alone.
  double harmless_share_of_data() const;
  // Their mean rate, or nearly this peer's own if that is more. For a capacity of 1.
  double reads_of_holders(const Config& config) const;
  // Whether its peer is reliable and has less than this share, both of the load and of the ranges.
  bool is_below(const wire::Load& load, double limit) const;
  // Of the sampled ones.
  size_t count_peers_below(double limit) const;
  // Whether a peer that has no range was dealt none. In a small network, the next heartbeats soon put a sample right.
  bool is_founded() const {
    return context_.has_teams() ? context_.now() >= founded_by_ : context_.directory.has_routes();
  }

  // Offers from the peers near the range, and from all that hold any range with this one.
  Task<std::vector<wire::Offer>> ask_near(const Config& config);
  // From those of the peers that answer.
  Task<std::vector<wire::Offer>> ask(std::vector<PeerInfo> peers);
  // Claims peers for one move, so that several ranges do not all go to them. False if one is taken.
  Task<bool> reserve(std::vector<PeerInfo> peers);
  // Offers from some of those peers, on as many machines and in as many regions as can be. It waits for all of them,
  // up to `grace` longer than for the quickest, or else only for most. Ranges that ask together share one round.
  Task<std::vector<wire::Offer>> ask_for_repair(Config config, std::vector<PeerId> silent,
                                                std::optional<Duration> grace);
  // Adds the range to those offers of the peers that are to fill it.
  void note_repair(const Replica& replica, const Config& next);

 private:
  double bytes_of_empty_range() const;
  double typical_bytes() const;
  struct Sample {
    Time taken;
    wire::Load load;
  };
  struct Asking {
    // Dead peers are likely among them, so it does not wait for the last few.
    bool hasty = false;
    Duration grace = 500ms;
    bool reserve = false;
  };
  struct Round {
    std::vector<Promise<>> waiting;
    std::vector<wire::Offer> offers;
    Time fresh_until{};
  };

  // The mean peer's read rate, or the least that is worth balancing.
  double typical_reads() const;
  Share share(Load load, double ranges) const;
  // False if it was last replaced for being slow, has just been replaced again, or has no room.
  bool hopes_to_return() const;
  void average_reads();
  void measure_own();
  // This peer, and those that hold a range with it.
  std::vector<PeerInfo> mates() const;
  void average_samples();
  Task<> sample(size_t count);
  Task<> check_syncs();
  std::vector<PeerInfo> peers_near(const Config& config) const;
  // Asks the peers that `choose` returns, unless the round is under way or fresh.
  Task<std::vector<wire::Offer>> join(Round& round, std::function<std::vector<PeerInfo>()> choose, Asking how);
  Task<std::vector<wire::Offer>> ask(std::vector<PeerInfo> peers, Asking how);

  Context& context_;
  Replicas& replicas_;
  wire::Offer own_;
  Load mean_;
  double mean_ranges_ = 0;
  std::map<Address, Sample> samples_;
  Round hasty_round_;
  Round full_round_;
  Round reach_round_;
  const bool has_restarted_;
  Time averaged_at_;
  double peers_when_sampled_ = 0;
  Time founded_by_ = Time::max();
  Time next_sample_{};
  Time next_sync_check_{};
  Time resampled_at_{};
  Time settling_until_{};
  Time unreliable_until_{};
  Duration unreliable_for_{};
  bool was_slow_ = false;
  // When this peer last knew of no range that had suspended it.
  Time unsuspended_at_{};
  TaskScope tasks_;
};

}  // namespace mosaic::dht
