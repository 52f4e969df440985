#include "dht/reads/timekeeping.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <tuple>
#include <utility>

#include "dht/directory/directory.h"
#include "dht/routing_methods.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr Duration kPollInterval = KeeperTime::kPollInterval;
// Polls that were timed to come together differ by their paths.
constexpr Duration kGatherFor = 40ms;
// A reading that takes longer is worth little, and keeps the other keeper's waiting.
constexpr Duration kWaitForKeeper = 500ms;
// On top of that, for each level: room for a long path, or to send a poll again.
constexpr Duration kWaitForRelay = 500ms;
constexpr Duration kFailureRemembered = 30s;
constexpr size_t kMostPeersInGroup = 128;
constexpr int kMostBitsOfUpperGroup = 4;
// Relays whose round trips differ by less count as equally near, so that a region's peers agree on one.
constexpr Duration kNotablyFurther = 60ms;
constexpr Duration kFarthestRelay = 400ms;
// Others may tell a later time than this peer does, and a confirmation now is quicker than one afterwards.
constexpr Duration kLeastLeaseLeft = 100ms;

// How many of the first bits of their ids the peers below one relay of the lowest level share.
int group_bits(const Directory& directory) {
  return static_cast<int>(std::bit_width(directory.peer_count() / kMostPeersInGroup));
}

Duration read_span(ByteReader& reader) { return Duration(reader.read<uint32_t>()); }

void append_span(std::string& out, Duration span) {
  append(out, static_cast<uint32_t>(std::min(span, KeeperTime::kMemory).count()));
}

}  // namespace

std::optional<Timekeeping::Readings> Timekeeping::Readings::parse(std::string_view bytes) {
  ByteReader reader(bytes);
  Readings readings;
  for (KeeperTime::Reading& reading : readings.by_keeper) {
    reading = {reader.read<KeeperId>(), Duration(reader.read<int64_t>()), read_span(reader), read_span(reader)};
  }
  readings.next_poll_in = read_span(reader);
  return reader.ok() ? std::optional(readings) : std::nullopt;
}

std::string Timekeeping::Readings::bytes(Duration waited) const {
  std::string out;
  for (const KeeperTime::Reading& reading : by_keeper) {
    append(out, reading.keeper);
    append(out, int64_t{reading.time.count()});
    append_span(out, waited + reading.before);
    append_span(out, reading.after);
  }
  append_span(out, next_poll_in);
  return out;
}

Timekeeping::Timekeeping(Runtime& runtime, transport::Rpc& rpc, const Directory& directory)
    : runtime_(runtime), rpc_(rpc), directory_(directory) {
  rpc.serve(kPollMethod, [this](transport::Request request) { on_poll(std::move(request)); });
  rpc.serve(kTellTimeMethod, [this](const transport::Request& request) {
    std::string reply;
    note().append_to(reply);
    request.reply(std::move(reply));
  });
}

// The two come from different teams, and from opposite ends of the order of regions and machines.
std::optional<PeerInfo> Timekeeping::keeper(const Directory& directory, size_t which) {
  std::vector<PeerInfo> holders = directory.route(Key{uint64_t{which} << 62}).value_or(Route{}).holders;
  std::erase_if(holders, [&](const PeerInfo& holder) { return directory.is_out(holder.id); });
  std::ranges::sort(holders, {}, [](const PeerInfo& peer) { return std::tuple(peer.region, peer.machine, peer.id); });
  if (holders.empty()) {
    return std::nullopt;
  }
  return which == 0 ? holders.front() : holders.back();
}

std::vector<PeerInfo> Timekeeping::relays(const Directory& directory, Level level) {
  const int bits =
      level == kDeepestLevel ? group_bits(directory) : std::min(group_bits(directory), kMostBitsOfUpperGroup);
  const Range group = Range::around(Key{static_cast<uint64_t>(directory.self().id)}, static_cast<uint8_t>(bits));
  return directory.route(group.upper_half().first).value_or(Route{}).holders;
}

void Timekeeping::begin_polling() {
  if (polling_.size() == 0) {
    polling_.spawn(poll_forever());
  }
}

TimeNote Timekeeping::note(std::optional<Time> leased_at) const {
  const Time now = clock_.now();
  TimeNote note;
  std::ranges::transform(times_, note.by_keeper.begin(),
                         [&](const KeeperTime& time) { return time.note(now, leased_at); });
  return note;
}

bool Timekeeping::can_prove(Time leased_at) const {
  const Time now = clock_.now();
  return std::ranges::any_of(times_, [&](const KeeperTime& time) {
    const TimeNote::ByKeeper times = time.note(now, leased_at);
    return times.leases_end > times.latest + kLeastLeaseLeft;
  });
}

Duration Timekeeping::wait_for_keeper() const {
  return kWaitForKeeper + std::min(2 * rpc_.congestion(), kWaitForKeeper);
}

Task<> Timekeeping::poll_forever() {
  for (Duration pause = kPollInterval / 4;;) {
    co_await Sleep(clock_, pause);
    const Time polled_at = clock_.now();
    const Readings readings = co_await ask_relay(group_bits(directory_) > kMostBitsOfUpperGroup ? 2 : 1);
    const Time heard_at = clock_.now();
    for (size_t which = 0; which < kKeepers; ++which) {
      if (const KeeperTime::Reading& reading = readings.by_keeper.at(which); reading.keeper != KeeperId::none) {
        times_.at(which).add(reading, polled_at, heard_at);
      }
    }
    const Duration after_a_miss = polled_at + (kPollInterval / 2) - heard_at;
    pause = readings.next_poll_in > 0s ? readings.next_poll_in : std::max(after_a_miss, Duration::zero());
  }
}

PeerInfo Timekeeping::choose_relay(Level level) {
  const PeerInfo& self = directory_.self();
  std::erase_if(failed_at_, [this](const auto& failure) { return clock_.now() - failure.second > kFailureRemembered; });
  const auto round_trip = [&](const PeerInfo& peer) {
    return rpc_.round_trip(peer.address).value_or(peer.region == self.region ? 0s : kNotablyFurther);
  };
  std::vector<PeerInfo> sound = relays(directory_, level);
  std::erase_if(sound, [&](const PeerInfo& peer) {
    return failed_at_.contains(peer.id) || directory_.is_out(peer.id) || round_trip(peer) > kFarthestRelay;
  });
  // First holders are the busiest.
  return sound.empty() ? self : std::ranges::min(sound | std::views::reverse, {}, [&](const PeerInfo& peer) {
    return round_trip(peer) / kNotablyFurther;
  });
}

Task<Timekeeping::Readings> Timekeeping::ask_relay(Level level) {
  const PeerInfo relay = choose_relay(level);
  const transport::CallOptions options{.timeout = wait_for_keeper() + (level * kWaitForRelay),
                                       .expected_hold = wait_for_keeper() + (level * kGatherFor)};
  const std::optional<transport::Reply> reply =
      co_await rpc_.call(relay.contact(), kPollMethod, std::string(bytes_of(level)), options);
  const std::optional<Readings> readings = reply ? Readings::parse(reply->body) : std::nullopt;
  if (!readings) {
    failed_at_[relay.id] = clock_.now();
  }
  co_return readings.value_or(Readings{});
}

void Timekeeping::on_poll(transport::Request request) {
  const auto level = ByteReader(request.body).read<Level>();
  if (level == 0) {
    const int64_t time = clock_.now().time_since_epoch().count();
    request.reply(std::string(bytes_of(time)));
  } else if (level <= kDeepestLevel) {
    waiting_.at(level).push_back({clock_.now(), std::move(request.reply)});
    if (waiting_.at(level).size() == 1) {
      relaying_.spawn(relay(level));
    }
  }
}

Task<> Timekeeping::relay(Level level) {
  co_await Sleep(clock_, kGatherFor);
  const std::vector<Poll> polls = std::exchange(waiting_.at(level), {});
  const Time asked_at = clock_.now();
  Task<Readings> asking = level == 1 ? ask_keepers() : ask_relay(level - 1);
  const Readings readings = co_await asking;
  const SendTogether together(runtime_.network);
  for (const Poll& poll : polls) {
    poll.reply(readings.bytes(asked_at - poll.came_at));
  }
}

Task<Timekeeping::Readings> Timekeeping::ask_keepers() {
  std::vector<Task<Heard>> asking;
  asking.reserve(kKeepers);
  for (size_t which = 0; which < kKeepers; ++which) {
    asking.push_back(ask_keeper(which));
  }
  const std::vector<Heard> heard = co_await when_all(clock_, std::move(asking));
  const Time now = clock_.now();
  Readings readings{.next_poll_in = kPollInterval - (now.time_since_epoch() % kPollInterval)};
  std::ranges::transform(heard, readings.by_keeper.begin(), [now](const Heard& one) {
    return KeeperTime::Reading{.keeper = one.keeper, .time = one.time, .after = now - one.at};
  });
  co_return readings;
}

Task<Timekeeping::Heard> Timekeeping::ask_keeper(size_t which) {
  if (const std::optional<PeerInfo> peer = keeper(directory_, which)) {
    const std::optional<transport::Reply> reply =
        co_await rpc_.call(peer->contact(), kPollMethod, std::string(1, Level{0}), {.timeout = wait_for_keeper()});
    if (reply && reply->body.size() == sizeof(int64_t)) {
      co_return Heard{.at = clock_.now(),
                      .keeper = static_cast<KeeperId>(hash64(bytes_of(reply->from))),
                      .time = Duration(ByteReader(reply->body).read<int64_t>())};
    }
  }
  co_return Heard{.at = clock_.now()};
}

}  // namespace mosaic::dht
