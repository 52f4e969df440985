#include "transport/upload_gauge.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::transport {
namespace {

// In bytes a second. A peer's usual traffic is less, and a queue that so little stands in is another's.
constexpr double kThinnestLine = 24'000;
// More than a search or a publish sends.
constexpr double kBulkBytes = 96'000;

// Or a steady sender would ask again at once.
constexpr double kHarmlessExcess = 1.25;
// Beside more, a round a second is cheap, and a line may have become thinner.
constexpr double kMostHarmless = 72'000;

// One may be dead, or on this side of the line.
constexpr size_t kWitnesses = 4;
constexpr size_t kAgreeingWitnesses = 3;
constexpr Duration kRoundGap = 200ms;
constexpr Duration kRoundGapWhileCalm = 1s;
constexpr Duration kLongestFirstLook = 1500ms;
constexpr Duration kLongestQueue = 4s;
constexpr Duration kNotableQueue = 30ms;
// Two clocks part by no more than one in so many.
constexpr int kDriftParts = 5'000;

constexpr double kShareOfTheLine = 0.93;
// Each clear round raises a limit that is in use by this much more than the last did.
constexpr double kGrowthStep = 0.002;
constexpr double kMostGrowth = 0.25;
constexpr Duration kLimitLife = 1min;
// After a pause that has not helped.
constexpr Duration kShortestRest = 2s;
constexpr Duration kLongestRest = 30s;

double per_second(uint64_t bytes, Duration length) { return static_cast<double>(bytes) * (1.0s / length); }

// A queue at this end delays all alike. Those at far ends, and the stalls of far machines, are unlike.
std::optional<Duration> agreed_by(size_t enough, std::vector<Duration> delays) {
  std::ranges::sort(delays);
  if (delays.size() >= 2 && delays[1] < kNotableQueue) {
    return delays.front();
  }
  for (size_t least = 0; least + enough <= delays.size(); ++least) {
    if (delays[least + enough - 1] - delays[least] < 10ms + (delays[least] / 16)) {
      return delays[least];
    }
  }
  return std::nullopt;
}

}  // namespace

UploadGauge::UploadGauge(Runtime& runtime, Channel& channel, Caller& caller, CongestionMeter& meter,
                         std::function<void()> on_change)
    : clock_(runtime.clock),
      log_(runtime.log),
      limit_(channel.upload_limit()),
      routes_(channel.routes()),
      caller_(caller),
      line_(meter.line()),
      pressure_(meter.pressure()),
      own_host_(channel.self().address.host),
      on_change_(std::move(on_change)) {
  channel.on_sent(std::bind_front(&UploadGauge::note_sent, this));
}

void UploadGauge::leak() {
  const Duration elapsed = clock_.now() - std::exchange(leaked_at_, clock_.now());
  harmless_ *= std::max(1 - (1.0 * elapsed / kLimitLife), 0.0);
  backlog_ = std::clamp(backlog_ - (std::max(harmless_, kThinnestLine) * (1.0 * elapsed / 1s)), 0.0, 1.5 * kBulkBytes);
}

void UploadGauge::note_sent(Address to, size_t bytes) {
  receivers_[hash64(bytes_of(to.packed())) % receivers_.size()] = to;
  leak();
  clear_ = backlog_ == 0 ? Moment{leaked_at_, bytes_sent_} : clear_;
  bytes_sent_ += bytes;
  backlog_ += static_cast<double>(bytes);
  if (!ticker_.pending() && backlog_ > kBulkBytes) {
    ticker_.set(clock_.now(), [this] { tick(); });
    lacks_distances_ |= line_.distances().size() < kAgreeingWitnesses;
    // A repair begins with more than a thin line's buffer holds, and can wait to learn whether the line is one.
    if (rate_ == 0 && clock_.now() >= asked_->at + kRoundGapWhileCalm) {
      limit_.pause_from(Priority::background);
      first_look_.set(clock_.now() + kLongestFirstLook, [this] { enter(Phase::watching); });
    }
  }
}

void UploadGauge::tick() {
  const Time now = clock_.now();
  leak();
  if (pressure_.level() > 0) {
    // In an overload of the network the door shortens the queues. Questions would add to it, and peers with a limit
    // would be taken for slow ones.
    set_rate(rate_before_ = 0);
    enter(Phase::watching);
    ticker_.set(now + kRoundGapWhileCalm, [this] { tick(); });
    return;
  }
  if (phase_ != Phase::watching && now > phase_began_ + kLongestQueue) {
    set_rate(rate_before_);
    enter(Phase::watching);
  }
  if (backlog_ <= kBulkBytes && phase_ == Phase::watching && !first_look_.pending()) {
    return;
  }
  // Paths that were first timed in this very bulk show their distance only after a pause.
  if (lacks_distances_ && phase_ == Phase::watching && candidates().size() >= kAgreeingWitnesses) {
    lacks_distances_ = false;
    pause_for(rate_);
    return;
  }
  ticker_.set(now + kRoundGap, [this] { tick(); });
  const bool is_calm =
      now < heeds_queues_from_ || (rate_ == 0 && asked_->delays.size() >= 2 && judged_.queue < kNotableQueue);
  if (!is_calm || now >= asked_->at + kRoundGapWhileCalm) {
    ask();
  }
}

std::vector<LineQueue::Distance> UploadGauge::candidates() const {
  std::vector<LineQueue::Distance> paths = line_.distances();
  for (const Address to : receivers_) {
    const std::optional<Duration> round_trip = routes_.round_trip(to);
    if (round_trip && std::ranges::count(paths, to, &LineQueue::Distance::to) == 0) {
      paths.push_back({to, *round_trip});
    }
  }
  return paths;
}

void UploadGauge::ask() {
  asked_ = std::make_shared<Round>(clock_.now(), bytes_sent_);
  std::vector<LineQueue::Distance> paths = candidates();
  std::erase_if(witnesses_, [&](const auto& known) {
    return std::ranges::count(paths, known.first, &LineQueue::Distance::to) == 0 ||
           asked_->at > known.second.timed_at + kLimitLife;
  });
  std::ranges::sort(paths, {}, [this](const LineQueue::Distance& path) {
    const auto known = witnesses_.find(path.to);
    const bool is_new = known == witnesses_.end();
    return std::tuple(is_new ? 0 : known->second.misses, is_new, path.round_trip, path.to);
  });
  std::vector<uint32_t> hosts{own_host_};
  for (const LineQueue::Distance& path : paths) {
    if (hosts.size() <= kWitnesses && std::ranges::count(hosts, path.to.host) == 0) {
      hosts.push_back(path.to.host);
      ++asked_->asked;
      caller_.start({path.to}, kTimeArrival, {}, {.timeout = kLongestQueue, .resend = false},
                    [this, round = asked_, path](const std::optional<Reply>& reply) {
                      hear(*round, path.to, path.round_trip, reply);
                    });
    }
  }
}

void UploadGauge::hear(Round& round, Address from, Duration distance, const std::optional<Reply>& reply) {
  Witness& witness = witnesses_[from];
  const Duration unseen = clock_.now() - std::exchange(witness.timed_at, clock_.now());
  witness.misses = reply ? 0 : witness.misses + 1;
  if (!reply) {
    return;
  }
  if (std::exchange(witness.run, reply->from) != reply->from) {
    witness.way_out.reset();
  }
  const Duration way_out = ByteReader(reply->body).read<Time>() - round.at;
  // The first question may already have met the queue, and only its round trip can tell.
  witness.way_out = std::min(
      way_out, witness.way_out ? *witness.way_out + (unseen / kDriftParts) : way_out - (reply->round_trip - distance));
  round.delays.push_back(way_out - *witness.way_out);
  const std::optional<Duration> queue = agreed_by(std::clamp<size_t>(round.asked, 2, kAgreeingWitnesses), round.delays);
  if (queue && round.at > judged_.at) {
    round.queue = *queue;
    judge(round);
    judged_ = round;
  }
  // All that was sent before the pause has left the line, whether or not the answers agree.
  if (phase_ == Phase::draining && round.at >= phase_began_ && round.delays.size() >= 2) {
    enter(Phase::checking);
  }
}

void UploadGauge::judge(const Round& round) {
  if (phase_ == Phase::draining) {
    drain(round);
  } else if (round.at >= phase_began_) {
    phase_ == Phase::watching ? watch(round) : check(round);
  }
}

// The line has delivered what was sent between two rounds, or less if its buffer overflowed.
std::optional<double> UploadGauge::delivered_before(const Round& round) const {
  const Duration between_exits = round.at + round.queue - judged_.at - judged_.queue;
  return between_exits > kRoundGap / 2
             ? std::optional(per_second(round.bytes_before - judged_.bytes_before, between_exits))
             : std::nullopt;
}

void UploadGauge::watch(const Round& round) {
  if (round.queue < kNotableQueue) {
    clear_ = {round.at, round.bytes_before};
    enter(Phase::watching);
    const double sent = per_second(round.bytes_before - judged_.bytes_before, round.at - judged_.at);
    if (rate_ == 0) {
      harmless_ = std::clamp(kHarmlessExcess * sent, harmless_, kMostHarmless);
    } else if (sent > rate_ / 2) {
      set_rate(rate_ * (1 + std::min(kGrowthStep * ++clear_rounds_, kMostGrowth)));
    }
    return;
  }
  const bool stands = judged_.queue >= kNotableQueue && round.at < judged_.at + (kRoundGap * 5 / 2);
  if (!stands || judged_.bytes_before <= clear_.bytes_before || round.at < heeds_queues_from_) {
    return;
  }
  // What was sent before the earlier round may all have been in its queue, or have kept the line busy all the time.
  const uint64_t before = judged_.bytes_before - clear_.bytes_before;
  const double most = per_second(before, judged_.queue);
  const double least = per_second(before, judged_.at + judged_.queue - clear_.at);
  const double carried = std::min(delivered_before(round).value_or(std::max(least, most / 4)), most);
  if (carried >= kThinnestLine) {
    pause_for(kShareOfTheLine * carried);
  }
}

void UploadGauge::pause_for(double rate) {
  harmless_ = 0;
  rate_before_ = rate_;
  set_rate(rate);
  bytes_at_pause_ = bytes_sent_;
  enter(Phase::draining);
}

void UploadGauge::drain(const Round& round) {
  const bool was_busy = round.at < judged_.at + judged_.queue && judged_.at < phase_began_;
  if (const double carried = delivered_before(round).value_or(0); was_busy && carried >= kThinnestLine) {
    set_rate(std::min(rate_, kShareOfTheLine * carried));
  }
}

void UploadGauge::check(const Round& round) {
  const Time now = clock_.now();
  // Heartbeats and votes do not pause.
  const bool has_gone = round.queue < kNotableQueue ||
                        per_second(round.bytes_before - bytes_at_pause_, round.queue - kNotableQueue + 1us) > rate_;
  if (!has_gone) {
    // The queue is another's, or the path has become longer.
    for (auto& [address, witness] : witnesses_) {
      witness.way_out = witness.way_out ? std::optional(*witness.way_out + round.queue) : std::nullopt;
    }
    rest_ = std::clamp(2 * rest_, kShortestRest, kLongestRest);
    heeds_queues_from_ = now + rest_;
    set_rate(rate_before_);
  } else if (std::exchange(rest_, {}) > 0s) {
    // Another's queue may have ended by chance. This peer's own will be back at once.
    set_rate(rate_before_);
  } else {
    if (rate_before_ == 0 && rate_ > 0) {
      log_.info(fmt::format("the line carries about {:.0f} kB a second, so uploads keep to that", rate_ / 1000));
    }
    clear_ = {round.at, bytes_at_pause_};
    clear_rounds_ = 0;
    lapse_.set(now + kLimitLife, [this] { set_rate(rate_before_ = 0); });
  }
  enter(Phase::watching);
}

void UploadGauge::enter(Phase phase) {
  first_look_.cancel();
  phase_began_ = std::exchange(phase_, phase) != phase ? clock_.now() : phase_began_;
  if (phase != Phase::watching) {
    ask();
    ticker_.set(phase_began_ + kRoundGap, [this] { tick(); });
  }
  limit_.pause_from(phase == Phase::draining ? std::optional(Priority::search) : std::nullopt);
}

void UploadGauge::set_rate(double bytes_per_second) {
  rate_ = bytes_per_second;
  limit_.set_line_rate(static_cast<uint64_t>(bytes_per_second));
  on_change_();
}

}  // namespace mosaic::transport
