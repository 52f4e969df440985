#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "dht/context.h"

namespace mosaic::dht {

// Tells which of a range's holders are slow. A peer counts a strike against a neighbour for each late heartbeat, probe
// or batch, and heartbeats carry the counts, so every holder judges by what all of them have seen. Nothing that is
// promised rests on the verdict.
class Lateness {
 public:
  // Strikes count for this long.
  static constexpr Duration kMemory = 8s;

  // Times the holders that were handed one flush of writes against the quickest of them.
  class Race {
   public:
    explicit Race(Lateness& lateness);

    void enter(Incarnation holder) { running_.insert(holder); }
    void finish(Incarnation holder, bool synced);

   private:
    void strike_the_rest_after(Duration wait);

    Lateness& lateness_;
    Time began_;
    std::multiset<Incarnation> running_;
    Timer overdue_;
  };

  // `on_news` runs when a verdict may have changed.
  Lateness(Context& context, std::function<void()> on_news);

  // Writes are coming in, or are waiting for a neighbour. Without any, a slow holder does no harm.
  void note_demand();
  // A peer that returns from a suspension takes back its strikes for batches, which were probably its own fault.
  void epoch_changed(const Member* me);
  // Call it once for each round of heartbeats.
  void tick();
  // Calls the neighbour once, and counts a strike if the reply is late, and another if it then comes after all.
  Task<std::optional<transport::Reply>> timed_call(transport::Contact to, transport::Method method, std::string body);
  // Tries, now and then, whether a full datagram gets there and back as a write would. Heartbeats are too small and too
  // urgent to show that. A suspended member, which gets no batches, must also sync before it answers.
  void probe(const Member& member);

  wire::Strikes own_strikes() const;
  void hear(Incarnation neighbour, const wire::Strikes& strikes);

  // By their places. None unless two other holders are on time with each other and are not overloaded.
  std::vector<size_t> late_holders(const Config& config) const;
  // The same, but none unless there are writes for them to hold up.
  std::vector<size_t> slow_holders(const Config& config) const;
  // How much longer than usual a member must be silent to count as dead. Zero unless the network is congested, all the
  // holders keep stalling, or no write is waiting and a stall is likely.
  Duration doubt(const Config& config) const;
  // Whether every pair of serving holders has lately seen a stall.
  bool all_stall(const Config& config) const { return common_stall(config, opinions(config)) > 0s; }
  // How long it has been since this peer's last strike against the neighbour, or since it began to watch it.
  Duration on_time_for(Incarnation neighbour) const;
  // Whether this peer finds most of its neighbours on time.
  bool is_calm() const;
  // A wait that suits a quick network, with room for what even the quickest neighbour now takes.
  Duration stretch(Duration usual) const { return usual + (2 * round_trip_); }

 private:
  struct Neighbour {
    // This peer's strikes against it, oldest first.
    std::deque<Time> line;
    std::deque<Time> batches;
    Duration stall{};
    Time on_time_since{};
    std::optional<Time> probed_at;
    bool passed_probe = false;
    Time last_used{};
    // Its own strikes against others.
    wire::Strikes said;
    std::optional<Time> said_at;
  };
  // What one holder has counted against each member of a range.
  struct Opinion {
    size_t place = 0;
    bool busy = false;
    std::vector<size_t> line;
    std::vector<size_t> batches;
    std::vector<Duration> stalls;
  };

  bool is_idle() const { return context_.now() >= idle_from_; }
  Neighbour& neighbour(Incarnation run);
  void strike(Incarnation run, std::deque<Time> Neighbour::* kind);
  Task<> send_probe(transport::Contact neighbour, bool with_sync);
  Task<> echo(transport::Request probe);
  std::vector<Opinion> opinions(const Config& config) const;

  // The stall that every pair of serving holders has lately seen.
  static Duration common_stall(const Config& config, const std::vector<Opinion>& judges);

  Context& context_;
  std::function<void()> on_news_;
  std::map<Incarnation, Neighbour> neighbours_;
  // The quickest of the last round of heartbeats, and of this one so far.
  Duration round_trip_{};
  std::optional<Duration> quickest_;
  Time busy_until_{};
  Time idle_from_{};
  Time new_until_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
