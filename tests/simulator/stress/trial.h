#pragma once

#include <set>

#include "tests/simulator/stress/traffic.h"

namespace mosaic::simulator {

struct TrialOptions {
  size_t peers = 12;
  // Or 0 for one each, up to 12.
  size_t machines = 0;
  size_t regions = 1;
  // Whether a slow fault strikes whole machines, or single peers.
  bool whole_machines = false;
  // The share of those that it strikes, and at least one.
  double share = 0;
  // How long the fault lasts, or nothing for the row's own time.
  std::optional<Duration> length;
  // Between machines. Each datagram takes up to a quarter longer or shorter.
  Duration round_trip = 20ms;
  // Whether writes pass through hubs, however few the peers.
  bool has_hubs = false;
  uint64_t seed = 1;
  // Prints the peers' logs.
  bool verbose = false;
  bool prints_timeline = false;
};

// A stretch of a trial, from one whole second to another.
struct Spell {
  Time from;
  Time to;

  Spell without_first(Duration time) const { return {.from = std::min(from + time, to), .to = to}; }
  bool contains(Time time) const { return from <= time && time < to; }
  double seconds() const { return std::chrono::duration<double>(to - from).count(); }
};
using Spells = std::vector<Spell>;

// A settled network of whole peers with a large vocabulary, under steady traffic. It counts at the healthy peers only.
class Trial {
 public:
  // Sums over the healthy peers.
  struct Counters {
    double datagrams_sent = 0;
    double repair_bytes = 0;
    double epochs = 0;
    double suspended_holders = 0;
    double records_to_tidy = 0;
    double recent_write_bytes = 0;
    double pressure_on_searches = 0;
    double pressure_on_publishes = 0;
    double congestion_ms = 0;
    std::map<int, uint64_t> datagrams_by_method;
    // Over all machines: datagrams sent and received.
    double processor_work = 0;
  };
  struct Service {
    size_t asked = 0;
    size_t refused = 0;
    // Sorted. Of the acknowledged publishes, or the complete searches.
    std::vector<Duration> times;

    double percent_within(Duration limit) const;
    double percent_of_admitted() const;
    double milliseconds_at(double quantile) const;
  };

  // Datagrams a second, sent or received, of two cores that 60 peers share.
  static constexpr double kProcessorRate = 36'000;

  explicit Trial(const TrialOptions& options);
  ~Trial();

  const TrialOptions& options() const { return options_; }
  Traffic::Rates usual_rates() const;
  std::vector<simulated::Machine*> machines();
  // Random ones, which from now on do not count as healthy. Call these before the first `run`.
  std::vector<Peer*> pick_peers(size_t count);
  std::vector<Peer*> pick_machines(size_t count);

  // REQUIRES: whole seconds.
  Spell run(Duration length);
  // A spell to compare with. Its requests have ended when this returns, so that no fault can meet them.
  Spell run_calm();
  // Waits for the requests in flight.
  void finish();

  // Of the requests that began in the spells.
  Service service(Request::Kind kind, const Spells& spells) const;
  double per_second(double Counters::* counter, const Spells& spells) const;
  const Counters& counters_at(Time time) const { return counters_.at(time); }
  // A line for each second, with the requests that were served, admitted and asked.
  std::string timeline() const;
  bool is_healthy(size_t peer) const { return !picked_.contains(peer); }

  simulated::World world;
  Cluster cluster;
  Traffic traffic;

 private:
  void count();

  TrialOptions options_;
  std::set<size_t> picked_;
  std::map<Time, Counters> counters_;
};

}  // namespace mosaic::simulator
