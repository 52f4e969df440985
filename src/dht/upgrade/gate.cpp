#include "dht/upgrade/gate.h"

#include <fmt/core.h>

#include "dht/config.h"
#include "dht/directory/route_walk.h"

namespace mosaic::dht {
namespace {

constexpr size_t kPercentForGrace = 90;
// Routes name no witnesses, so this is what keeps their majorities. journal/rolling-upgrades.md has the odds.
constexpr size_t kPercentToOpen = 99;
constexpr Duration kLookInterval = 1min;
constexpr Duration kWarningInterval = 10min;
constexpr Duration kHandoverTime = 1h;
constexpr Duration kPoll = 10ms;

size_t percent_of(size_t count, size_t percent) { return ((count * percent) + 99) / 100; }

}  // namespace

Gate::Gate(Runtime& runtime, const Directory& directory, OpenLevel& level, Leave leave)
    : runtime_(runtime), directory_(directory), level_(level), leave_(std::move(leave)) {
  tasks_.spawn(watch());
}

Task<> Gate::watch() {
  while (!why_ended()) {
    co_await Sleep(runtime_.clock, kLookInterval, kSlackOfChores);
    if (!directory_.covers_ring() || directory_.peers().has_mass_outage() ||
        ready_count() < std::max(kMinCopies, percent_of(directory_.peer_count(), kPercentForGrace))) {
      most_speak_.reset();
      continue;
    }
    if (std::exchange(most_speak_, next()) != next()) {
      most_speak_since_ = runtime_.clock.now();
    }
    if (!level_.stamp().speaks(next())) {
      co_await hand_over_in_turn();
    } else if (grace_left() == 0s && !co_await awaits_handover()) {
      co_await open_now(runtime_.clock.now());
    }
  }
}

Task<> Gate::hand_over_in_turn() {
  const std::string need = fmt::format(
      "Most holders speak level {}, and this version of Mosaic, {}, does not. Install one that does, and start the "
      "peer again on the same folder.",
      next(), level_.release());
  const Duration turn(static_cast<uint64_t>(directory_.self().id) % kHandoverSpread.count());
  if (leave_ && most_ready_for() >= kGrace + turn) {
    const std::optional<std::string> refusal = co_await leave_(runtime_.clock.now() + kHandoverTime);
    if (!refusal) {
      why_handed_over_ = "This peer has handed over all that it held. " + need;
      co_return;
    }
  }
  if (const Time now = runtime_.clock.now(); now >= next_warning_) {
    next_warning_ = now + kWarningInterval;
    runtime_.log.warn("This peer will soon have to stop. " + need);
  }
}

Task<bool> Gate::awaits_handover() const {
  const PeerTable& peers = directory_.peers();
  const auto began_within = [&](const PeerRow* row, Duration time) {
    return row != nullptr && row->condition.leaving && row->level < next() && peers.gone_for(*row) < time;
  };
  // Routes name no witnesses, whose seats take only seconds.
  bool awaits =
      !directory_.list_peers({}, 1, [&](const PeerRow& row) { return began_within(&row, kLookInterval); }).empty();
  co_await walk_routes(runtime_.clock, directory_.routes(), [&](const RouteRow& row) {
    awaits |= std::ranges::any_of(directory_.routes().holders(row),
                                  [&](PeerId id) { return began_within(peers.find(id), kHandoverTime); });
    return !awaits;
  });
  co_return awaits;
}

std::vector<Directory::ListedPeer> Gate::behind(PeerId from, size_t count) const {
  return directory_.list_peers(from, ready_count() > 0 ? count : 0,
                               [this](const PeerRow& row) { return row.level < next() && !row.condition.leaving; });
}

Duration Gate::most_ready_for() const { return most_speak_ == next() ? runtime_.clock.now() - most_speak_since_ : 0s; }

Task<std::optional<std::string>> Gate::obstacle() const {
  const Level level = next();
  if (!directory_.covers_ring()) {
    co_return "This peer has yet to hear of the whole network.";
  }
  if (const size_t needed = percent_of(directory_.peer_count(), kPercentToOpen); ready_count() < needed) {
    co_return fmt::format("{} of the {} running holders must speak level {}.", needed, directory_.peer_count(), level);
  }
  if (const std::optional<Range> range = co_await find_short_range(level)) {
    co_return fmt::format("The range {} has fewer than {} running holders that speak level {}.", range->text(),
                          kMinCopies, level);
  }
  co_return std::nullopt;
}

Task<std::optional<Range>> Gate::find_short_range(Level level) const {
  const auto is_ready = [&](PeerId id) {
    const PeerRow* row = directory_.peers().find(id);
    return row != nullptr && row->alive() && row->level >= level;
  };
  std::optional<Range> found;
  co_await walk_routes(runtime_.clock, directory_.routes(), [&](const RouteRow& row) {
    if (std::cmp_less(std::ranges::count_if(directory_.routes().holders(row), is_ready), kMinCopies)) {
      found = row.range();
    }
    return !found;
  });
  co_return found;
}

Task<std::optional<std::string>> Gate::open_now(Time deadline) {
  const Level level = next();
  if (std::optional<std::string> reason = co_await obstacle()) {
    co_return reason;
  }
  if (!leave_ || !level_.stamp().speaks(level)) {
    co_return fmt::format("Only a holder that speaks level {} can open it.", level);
  }
  level_.raise_to(level);
  while (level_.get() < level) {
    if (runtime_.clock.now() >= deadline) {
      co_return fmt::format("Level {} will open once this peer's disk has saved that.", level);
    }
    co_await Sleep(runtime_.clock, kPoll);
  }
  co_return std::nullopt;
}

}  // namespace mosaic::dht
