#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dht/placement/reconfigurer.h"

namespace mosaic::dht {

// Balancing in a large network, where each peer that shares a range with this one costs heartbeats and batches of its
// own. A range's first holder moves it from one team of four to another in one go: away from a busy team, or because a
// repair has left it with holders that are no team. Peers that hold nothing mend teams, and form new ones.
class TeamBalancer {
 public:
  TeamBalancer(Context& context, Replicas& replicas, Loads& loads, Reconfigurer& reconfigurer)
      : context_(context), replicas_(replicas), loads_(loads), reconfigurer_(reconfigurer) {}

  // Call it about once a second.
  void tick();

 private:
  using Team = std::vector<Mate>;
  struct Move {
    Config config;
    Team to;
    double worth = 0;
  };
  // A rate of reads that has been out of place for some time.
  struct Spell {
    Time since;
    double peak = 0;

    // The spell up to now. It begins anew when the rate has fallen sharply, since its cause is then probably gone.
    static Spell extend(std::optional<Spell> before, double reads, Time now);
  };

  // The settled ranges that this peer leads.
  std::vector<const Replica*> led() const;
  Share own_share() const;
  bool is_stray(const Replica& replica) const;
  // Notes since when reads have been uneven and strays have been about, and puts off moves at a bad time.
  void watch();
  bool has_lasted(Spell spell) const;
  // Whether the team carries too much even where there are no spares to relieve it.
  bool is_busy() const;
  bool is_overloaded() const;
  bool is_spare(const wire::Load& load) const;
  std::optional<size_t> fitting_extra_holders(const Replica& replica) const;
  // The same, once that has lasted.
  std::optional<size_t> wanted_extra_holders(const Replica& replica) const;
  bool has_work() const;

  Task<> work();
  Task<bool> reshape_or_move();
  std::vector<Team> teams_among(const std::vector<wire::Offer>& offers) const;
  // Zero or less if the move should not be made.
  double worth(const Replica& replica, const Team& to) const;
  Task<bool> make(Move move);

  Context& context_;
  Replicas& replicas_;
  Loads& loads_;
  Reconfigurer& reconfigurer_;
  bool working_ = false;
  Time rest_until_{};
  Duration rest_{};
  std::optional<Time> strays_since_;
  std::optional<Spell> high_reads_;
  // The ranges that are too hot for their holders, or too cool for their extra ones.
  std::map<Range, Spell> misfits_;
  // What this peer held when it last saw that change sharply.
  double steady_bytes_ = 0;
  // The mean peer's reads, following it slowly upwards.
  double usual_reads_ = 0;
  double peers_before_ = 0;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
