#include "transport/pressure.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mosaic::transport {
namespace {

using Seconds = std::chrono::duration<double>;

// Among more peers than this, their threads bear ever shorter waits, down to these.
constexpr double kFewPeers = 128;
constexpr Duration kLeastBearableInThread = 6ms;
constexpr Duration kStrainsHold = 500ms;

// A flood keeps the queues full for a time in proportion to its size. So if the number that divides the load grows
// this much a second, it ends near the right one. A shorter queue than a flood's makes it grow less.
constexpr double kDivisorGrows = 10;
constexpr double kExcessOfAFlood = 3;
// Steps a second: more under a long queue, and fewer without. The ebb quickens with each second in which
// nobody queues, but only after these while the traffic is near what filled the network.
constexpr double kRises = 0.5;
constexpr double kEbbsWithoutStrain = 0.5;
constexpr double kEbbs = 0.2;
constexpr double kSecondsToDoubtTheLimit = 3;
// Among fewer peers than this a level that is too low is seen and undone sooner, so the ebb is quicker.
constexpr double kPeersAtTheUsualEbb = 48;
constexpr double kMostQuickening = 4;
constexpr double kMostLevel = 7;
constexpr double kHasLasted = 0.5;
// Far fewer requests than filled the network show how many steps of room there are.
constexpr double kSomeRoom = 0.5;
constexpr double kMuchRoom = 1;
constexpr double kRoomTakenInASecond = 1.5;
constexpr double kMostRoom = 3;
constexpr Duration kRateRemembered = 400ms;
constexpr Duration kFullRateRemembered = 10s;
constexpr Duration kTimeToAgree = 600ms;
// Until the next heartbeat is due.
constexpr Duration kLevelHeeded = 1200ms;

constexpr double kUsualShareOfWrites = 0.25;
// Beyond this strain at the worst machine publishes bear more: so many steps at twice as much, and no more.
constexpr double kStrainThatWritesBear = 4;
constexpr double kStepsForADeepQueue = 3;
constexpr double kRequestsRemembered = 64;

// Work that can wait does so from the first of these strains on, and nothing is hedged from the second.
constexpr double kNotableStrain = 0.4;
constexpr double kSwampingStrain = 2.5;
// Steps a second, each of which doubles the gap.
constexpr double kBackgroundRises = 4;
constexpr double kBackgroundFalls = 0.5;
constexpr double kMostOnBackground = 13;
constexpr Duration kFirstBackgroundGap = 1ms;

constexpr double kMostStretch = 4;

// One at a queue of three times the bearable.
double excess_of(double strain) { return std::max(strain - 1, 0.0) / 2; }

Duration times(double factor, Duration length) { return std::chrono::duration_cast<Duration>(factor * length); }

}  // namespace

void Pressure::set_peer_count(size_t peers) {
  peers_ = std::max<size_t>(peers, 1);
  const double share = std::pow(kFewPeers / static_cast<double>(peers_), 2);
  bearable_in_thread_ = std::clamp(times(share, kBearableQueue), kLeastBearableInThread, kBearableQueue);
}

// The weight goes by a root, so that long queues count by their length wherever they are.
double Pressure::strain_of(Duration in_line, Duration in_thread) const {
  const Seconds weight = (kBearableQueue - bearable_in_thread_) * std::sqrt(Seconds(in_thread) / bearable_in_thread_);
  return (in_line + in_thread + weight) / kBearableQueue;
}

Pressure::Lasting Pressure::after(Lasting before, Strains strains, Duration length) const {
  const double seconds = Seconds(length).count();
  const double strain = strains.of_network();
  const double calm = std::max(strains.at_worst, strain) < 1 ? before.seconds_without_queues + seconds : 0;
  double level = before.level;
  if (strain > 1) {
    const double excess = excess_of(strain);
    level = std::log2(std::exp2(level) + (kDivisorGrows * std::min(excess / kExcessOfAFlood, 1.0) * seconds)) +
            (kRises * std::min(excess, 1.0) * seconds);
  } else if (level > 0) {
    const double room = std::log2((full_rate_ + 1) / (rate_ + 1));
    const double haste = std::clamp(room > kSomeRoom ? calm : calm - kSecondsToDoubtTheLimit, 0.5, 5.0);
    const double quickening = std::clamp(kPeersAtTheUsualEbb / static_cast<double>(peers_), 1.0, kMostQuickening);
    const double ebb = std::max(kEbbs * haste, kEbbsWithoutStrain * (1 - strain));
    level -= ((ebb * quickening) + (kRoomTakenInASecond * std::clamp(room - kMuchRoom, 0.0, kMostRoom))) * seconds;
  }
  const bool yields = strains.suspects_queue || strain > kNotableStrain || level > kHasLasted;
  const double on_background = before.on_background + ((yields ? kBackgroundRises : -kBackgroundFalls) * seconds);
  return {.level = std::clamp(level, 0.0, kMostLevel),
          .on_background = std::clamp(on_background, 0.0, kMostOnBackground),
          .seconds_without_queues = calm};
}

Pressure::Strains Pressure::strains() const { return clock_.now() < noted_at_ + kStrainsHold ? strains_ : Strains{}; }

Pressure::Lasting Pressure::lasting() const {
  const Duration since = clock_.now() - noted_at_;
  const Lasting held = after(lasting_, strains_, std::min(since, kStrainsHold));
  return since < kStrainsHold ? held : after(held, {}, since - kStrainsHold);
}

void Pressure::note(Strains strains) {
  lasting_ = lasting();
  strains_ = strains;
  const Time now = clock_.now();
  const Seconds elapsed = std::max<Duration>(now - std::exchange(noted_at_, now), 1ms);
  const auto follow = [elapsed](double& figure, double target, Duration within) {
    figure = std::lerp(target, figure, std::exp(-elapsed / within));
  };
  if (const size_t others = levels_heard_.count_since(now - kLevelHeeded); others > 0) {
    follow(lasting_.level, levels_heard_.reached_by_most(others, now - kLevelHeeded), kTimeToAgree);
  }
  follow(rate_, std::exchange(counted_, 0) / elapsed.count(), kRateRemembered);
  if (strains.of_network() > 1) {
    follow(full_rate_, rate_, rate_ > full_rate_ ? 2 * kRateRemembered : kFullRateRemembered);
  }
}

void Pressure::count(Priority priority) {
  if (priority != Priority::control) {
    ++counted_;
    share_of_writes_ = std::lerp(share_of_writes_, priority == Priority::search ? 0 : 1, 1 / kRequestsRemembered);
  }
}

// The level follows over seconds, so a long queue also sheds at once, and ever more steeply.
double Pressure::under(double strain) const {
  const double excess = excess_of(strain);
  return level() + (excess * (0.75 + excess));
}

double Pressure::whole() const { return under(std::max(strains().of_network(), strains().here)); }

double Pressure::on_searches() const {
  return whole() * std::min((1 - share_of_writes_) / (1 - kUsualShareOfWrites), 1.0);
}

double Pressure::on_publishes() const {
  const double doublings = std::log2(std::clamp(strains().at_very_worst / kStrainThatWritesBear, 1.0, 2.0));
  return (whole() * std::clamp(share_of_writes_ / kUsualShareOfWrites, 0.5, 2.0)) +
         std::min(level(), kStepsForADeepQueue * doublings);
}

bool Pressure::has_lasted() const { return level() >= kHasLasted; }

bool Pressure::is_strained() const { return lasting().on_background >= 1; }

bool Pressure::is_swamped() const { return strains().at_many > kSwampingStrain; }

Duration Pressure::background_gap() const { return times(std::exp2(lasting().on_background) - 1, kFirstBackgroundGap); }

Duration Pressure::stretched(Duration usual) const {
  return times(std::min(1 + under(strains().of_network()), kMostStretch), usual);
}

}  // namespace mosaic::transport
