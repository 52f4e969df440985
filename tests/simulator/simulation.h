#pragma once

#include "tests/simulator/censor.h"
#include "tests/simulator/faults.h"
#include "tests/simulator/users.h"

namespace mosaic::simulator {

// A network with its users and checks: what random runs and named scenarios are both made of.
class Simulation {
 public:
  Simulation(uint64_t seed, const ClusterOptions& options, bool verbose = false);
  ~Simulation();

  // These two end early at a violation.
  void run_for(Duration length);
  bool run_until(const std::function<bool()>& done, Duration limit);

  // Reports a violation unless the network settles in time.
  void require_settling();
  // In a settled network. It waits for the repair of any damage that its own reads bring to light.
  void require_every_posting();
  // After the faults have ended: the network settles, its holders store everything, and every request succeeds.
  void require_full_recovery();

  Peer& any_running_peer();
  bool failed() const { return checker.violation().has_value(); }

  simulated::World world;
  Cluster cluster;
  std::deque<Image> images;
  Checker checker;
  ReplicaChecker replicas;
  Users users;
  Censor censor;
  FaultCounts faults;
  // The most members with which the network has settled.
  size_t largest_size = 0;

 private:
  void watch_epochs();
  void watch_epochs_by(Time when);
  void require_current_catalogue(size_t publisher);
  void require_whole_audits();
  void require_complete(std::string_view what, Future<Answer> answer);

  Time next_watch_;
  Timer epoch_watch_;
};

}  // namespace mosaic::simulator
