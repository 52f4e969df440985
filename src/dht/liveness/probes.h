#pragma once

#include <set>
#include <vector>

#include "dht/context.h"

namespace mosaic::dht {

// Changing it gives the disk something to sync.
inline constexpr std::string_view kProbeNote = "probe";

// The calls that time neighbours. What they show goes into the Neighbours.
class Probes {
 public:
  explicit Probes(Context& context);

  // Calls the neighbour once, and counts a strike if the reply is late, and another if it then comes after all.
  // The reply of another run at its address is returned too, but says nothing of the neighbour.
  Task<std::optional<transport::Reply>> timed_call(transport::Contact to, transport::Method method, std::string body);
  // Tries whether a full datagram gets there and back as a write would. Heartbeats are too small and too urgent to show
  // that. An overloaded peer is no judge, and sends none.
  void probe_if_due(const PeerInfo& peer);
  void probe_unless_under_way(const PeerInfo& peer);
  // A probe that is answered after a sync. It earns no strikes.
  void probe_with_sync(const PeerInfo& peer);
  // REQUIRES: the trial fills a datagram.
  void try_out(transport::Contact suspended, std::string trial) {
    tasks_.spawn(send_trial(suspended, std::move(trial)));
  }
  // Only a first holder calls the members that hold nothing. This has other holders try one that does not answer it, so
  // that one broken path costs nobody a vote. It is paced for each run.
  void seek(const PeerInfo& silent, const Config& config);

 private:
  Task<> echo(transport::Request probe);
  Task<> send_sync_probe(transport::Contact to);
  Task<> send_probe(transport::Contact to);
  Task<> send_trial(transport::Contact suspended, std::string trial);
  Task<bool> reaches(PeerInfo silent, PeerInfo through);
  Task<> seek_through(PeerInfo silent, PeerInfo holder);
  Task<> seek_for_another(transport::Request request);

  Context& context_;
  Neighbours& neighbours_ = context_.neighbours;
  TaskScope tasks_;
};

// Times the holders that were handed one flush of writes against the quickest of them.
class Race {
 public:
  Race(Context& context, Probes& probes) : context_(context), probes_(probes) {}

  // With the size of a message to the holder.
  void enter(const PeerInfo& holder, size_t bytes);
  void finish(const PeerInfo& holder, size_t bytes, bool synced);

 private:
  bool sets_pace(const PeerInfo& holder) const;
  void strike_if_pace_holds(const PeerInfo& holder, bool is_pace_fresh);
  void strike_the_rest_after(Duration wait, bool is_pace_fresh);

  Context& context_;
  Probes& probes_;
  Time began_ = context_.now();
  // With the sizes of their messages.
  std::vector<std::pair<PeerInfo, size_t>> running_;
  std::set<uint32_t> other_machines_;
  // The first to have set the pace, and one of another machine if there is any.
  std::optional<PeerInfo> pacer_;
  bool has_finisher_ = false;
  Time late_from_{};
  // The largest message that has set the pace.
  size_t bytes_passed_ = 0;
  Timer overdue_{context_.clock()};
};

}  // namespace mosaic::dht
