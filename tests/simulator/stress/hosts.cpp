#include "tests/simulator/stress/hosts.h"

#include <algorithm>
#include <cmath>
#include <random>

namespace mosaic::simulator {
namespace {

// The chance of a longer stall falls with this power of its length.
constexpr double kStallPower = 1.8;
// In a peer's second, each way. A machine that loses a third of its time bears 51, and one that loses half bears 25.
constexpr double kDatagramsUnrobbed = 140;
constexpr double kPowerOfTimeLeft = 2.5;
// The real machines had ten times the peers, so one search was no burst for them.
constexpr Duration kBurst = 1s;
constexpr Duration kLongestQueue = 4s;

}  // namespace

void Theft::set(double share, Duration shortest_stall) {
  share_ = share;
  shortest_ = shortest_stall;
}

Duration Theft::wait_at(Time now) {
  for (ends_ = std::max(ends_, now - 1s); ends_ <= now;) {
    const auto mean = shortest_ * kStallPower / (kStallPower - 1);
    begins_ = ends_ + floor<Duration>(mean * (1 - share_) / share_ * std::exponential_distribution()(random_));
    const double chance = std::uniform_real_distribution(1e-3, 1.0)(random_);
    ends_ = begins_ + floor<Duration>(shortest_ * std::pow(chance, -1 / kStallPower));
  }
  return now >= begins_ ? ends_ - now : 0us;
}

Hosts::Hosts(Trial& trial, uint64_t seed) : trial_(trial) {
  for (simulated::SeededRandom random(seed); machines_.size() < trial.options().machines;) {
    machines_.push_back({.theft = Theft(random())});
  }
  for (const Peer& peer : trial.cluster.peers()) {
    ++machines_[machine_at_[peer.host.address().packed()] = trial.cluster.machine_of(peer.number)].peers;
  }
  for (size_t machine = 0; machine < machines_.size(); ++machine) {
    set_stolen(machine, Theft::kUsualShare);
  }
  trial.world.fabric().set_links([this](Address from, Address to) -> simulated::Link {
    const size_t sender = machine_at_.at(from.packed());
    const size_t receiver = machine_at_.at(to.packed());
    const Duration round_trip = trial_.options().round_trip;
    return sender == receiver ? simulated::Link()
                              : simulated::Link{.delay = (round_trip * 3 / 8) + wait_at(sender) + wait_at(receiver),
                                                .jitter = round_trip / 4};
  });
  trial.world.fabric().set_filter([this](Address from, Address to, std::string_view /*datagram*/) {
    const size_t sender = machine_at_.at(from.packed());
    const size_t receiver = machine_at_.at(to.packed());
    return sender == receiver ||
           (take_datagram(sender) && (sender < cut_off_) == (receiver < cut_off_) && take_datagram(receiver));
  });
}

void Hosts::set_stolen(size_t machine, double share) {
  Machine& robbed = machines_.at(machine);
  robbed.stolen = share;
  robbed.theft.set(share, floor<Duration>(20ms * share));
  const double bears = kDatagramsUnrobbed * std::pow(1 - share, kPowerOfTimeLeft);
  robbed.for_each_datagram = floor<Duration>(1s / (2 * bears * static_cast<double>(robbed.peers)));
}

Duration Hosts::queue(size_t machine) const {
  return std::max<Duration>(machines_.at(machine).busy_until - trial_.world.now() - kBurst, 0us);
}

Duration Hosts::wait_at(size_t machine) {
  return queue(machine) + machines_[machine].theft.wait_at(trial_.world.now());
}

bool Hosts::take_datagram(size_t machine) {
  const bool has_room = queue(machine) < kLongestQueue;
  Machine& taker = machines_[machine];
  taker.busy_until = std::max(taker.busy_until, trial_.world.now()) + (has_room ? taker.for_each_datagram : 0us);
  return has_room;
}

}  // namespace mosaic::simulator
