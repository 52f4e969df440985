#pragma once

#include "dht/placement/reconfigurer.h"

namespace mosaic::dht {

// Watches the ranges that this peer leads. It splits them as the network grows, gives hot ones more holders, and moves
// one at a time to other holders if that is worth the copying. See journal/one-balancer.md.
class Balancer {
 public:
  Balancer(Context& context, Replicas& replicas, Loads& loads, Reconfigurer& reconfigurer)
      : context_(context), replicas_(replicas), loads_(loads), reconfigurer_(reconfigurer) {}

  // Call it about once a second.
  void tick();

 private:
  // A reason to look for a move.
  struct Trouble {
    Time look_at = Time::max();
    int fruitless_looks = 0;
  };
  using Offers = std::map<PeerId, wire::Offer>;

  // Those with no holder coming or going.
  std::vector<const Replica*> led() const;
  size_t fitting_extra_holders(const Replica& replica) const;
  // Whether the team stays as it is for a holder that is away. A part-time one will probably be back. Any other is
  // waited for until that has cost as much as dissolving the team would.
  bool awaits_sleeper(const Config& config) const;
  double share_of_newcomer() const;
  bool hears_of_newcomers() const;
  // For a while, or until more peers come, the few empty ones are spares that make no team.
  void expect_spares();
  double most_bearable_data() const;
  void watch();
  bool is_due() const { return context_.now() >= std::min({data_.look_at, reads_.look_at, strays_.look_at}); }
  Task<> look();
  Task<bool> reshape_or_move();
  // For each copy that the move would take. Zero or less if it should not be made.
  double worth(const Replica& replica, const std::vector<PeerInfo>& team, const Offers& offers) const;

  Context& context_;
  Replicas& replicas_;
  Loads& loads_;
  Reconfigurer& reconfigurer_;
  Trouble data_;
  Trouble reads_;
  // Ranges whose holders share few others.
  Trouble strays_;
  // What this peer held when it last saw that change sharply.
  float steady_bytes_ = 0;
  float peak_reads_ = 0;
  Time spares_expected_until_;
  size_t peers_with_spares_ = 0;
  bool looking_ = false;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
