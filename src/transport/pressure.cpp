#include "transport/pressure.h"

#include <algorithm>
#include <cmath>

namespace mosaic::transport {
namespace {

using Seconds = std::chrono::duration<double>;

// Among more peers than this, a search waits for the worst of ever more queues, and their mean varies less by chance.
constexpr double kFewPeers = 128;
// In the largest networks. Peers that share cores reach 1 ms with a third of them idle. Hubs are late by then, so work
// that can wait does, but nobody is refused yet.
constexpr Duration kShortestNotable = 400us;
constexpr Duration kShortestBearable = 1500us;
constexpr Duration kShortestForSearches = 6ms;
constexpr int kSearchesBearTimes = 2;
constexpr double kMostExcess = 6;
constexpr Duration kSignsHold = 500ms;

// Steps a second for each step of excess. It is slow, since a publish does most of its work a second or two later.
constexpr double kPublishGain = 0.4;
// Among few peers no hub holds that work back, so short queues mean that the overload is over.
constexpr double kPublishGainAfterOverloadOfFew = 1.4;
constexpr double kMostOnPublishes = 5;
// Empty queues may only mean that this work is still to come.
constexpr double kTrustInALull = 0.5;
// In a small network, one publish costs as much as many searches.
constexpr double kOnPublishesForEachOnSearches = 2;
// Until publishes have been shed this much, searches bear so much more.
constexpr double kHasLasted = 0.5;
constexpr double kExcessByChance = 2;

// Steps a second, each of which doubles the gap.
constexpr double kBackgroundRises = 4;
constexpr double kBackgroundFalls = 0.5;
constexpr double kMostOnBackground = 13;
constexpr Duration kFirstBackgroundGap = 1ms;

// In a second. A strain of one counts.
constexpr double kStrainRises = 3;
constexpr double kStrainFalls = 1;
constexpr double kMostStrain = 4;

constexpr double kMostStretch = 4;

// From -2 with no queue, through 0 at the bearable one. A root, since queues grow steeply near the limit.
double excess(Duration queue, Duration bearable) {
  return std::min(2 * (std::sqrt(Seconds(queue) / bearable) - 1), kMostExcess);
}

Duration times(double factor, Duration length) { return std::chrono::duration_cast<Duration>(factor * length); }

Duration queue_for(size_t peers, Duration shortest) {
  const double share = std::pow(kFewPeers / static_cast<double>(peers), 2);
  return std::clamp(times(share, Pressure::kLongestBearable), shortest, Pressure::kLongestBearable);
}

}  // namespace

void Pressure::set_peer_count(size_t peers) {
  peers_ = std::max<size_t>(peers, 1);
  bearable_ = queue_for(peers_, kShortestBearable);
}

double Pressure::excess_for_searches(Duration queue) const {
  const double doubt = std::max(1 - (lasting_.on_publishes / kHasLasted), 0.0);
  const double over = excess(queue, std::max(kSearchesBearTimes * bearable_, kShortestForSearches));
  return over < 0 ? over : std::max(over - (doubt * kExcessByChance), 0.0);
}

double Pressure::on_publishes(Lasting lasting, Duration queue) const {
  const double over = excess(queue, bearable_);
  return std::max(lasting.on_publishes + (over < 0 ? kTrustInALull * over : over), 0.0);
}

Pressure::Lasting Pressure::after(Lasting before, Signs signs, Duration length) const {
  const double seconds = Seconds(length).count();
  const double over = excess(signs.queue, bearable_);
  const double gain =
      over < 0 && static_cast<double>(peers_) <= kFewPeers ? kPublishGainAfterOverloadOfFew : kPublishGain;
  const double publishes = before.on_publishes + (gain * over * seconds);
  const bool is_pressed =
      on_publishes({.on_publishes = publishes}, signs.queue) > 0 || signs.queue > queue_for(peers_, kShortestNotable);
  const double background =
      before.on_background + ((is_pressed || signs.is_congested ? kBackgroundRises : -kBackgroundFalls) * seconds);
  const double strain = before.strain + ((is_pressed ? kStrainRises : -kStrainFalls) * seconds);
  return {.on_publishes = std::clamp(publishes, 0.0, kMostOnPublishes),
          .on_background = std::clamp(background, 0.0, kMostOnBackground),
          .strain = std::clamp(strain, 0.0, kMostStrain)};
}

Pressure::Lasting Pressure::lasting_at(Time now) const {
  const Duration held = std::min(now - noted_at_, kSignsHold);
  const Lasting lasting = after(lasting_, signs_, held);
  return held < kSignsHold ? lasting : after(lasting, {}, now - noted_at_ - held);
}

Duration Pressure::queue_at(Time now) const { return now < noted_at_ + kSignsHold ? signs_.queue : 0s; }

void Pressure::note(Signs signs) {
  const Time now = clock_.now();
  lasting_ = lasting_at(now);
  pace_.adapt(now - noted_at_, excess_for_searches(signs.queue), lasting_.on_publishes > 0);
  noted_at_ = now;
  signs_ = {.queue = signs.queue, .is_congested = signs.is_congested || pace_.level() > Pace::kSlack};
}

double Pressure::on_searches() const {
  return std::max({0.0, pace_.level() - Pace::kSlack, excess_for_searches(queue_at(clock_.now()))});
}

double Pressure::on_publishes() const {
  const Time now = clock_.now();
  return std::max(on_publishes(lasting_at(now), queue_at(now)), kOnPublishesForEachOnSearches * on_searches());
}

bool Pressure::has_lasted() const {
  return lasting_at(clock_.now()).on_publishes >= kHasLasted || pace_.level() > Pace::kSlack + 1;
}

bool Pressure::is_strained() const { return lasting_at(clock_.now()).strain >= 1; }

Duration Pressure::background_gap() const {
  return times(std::exp2(lasting_at(clock_.now()).on_background) - 1, kFirstBackgroundGap);
}

Duration Pressure::stretched(Duration usual) const { return times(std::min(1 + on_publishes(), kMostStretch), usual); }

}  // namespace mosaic::transport
