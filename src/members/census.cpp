#include "members/census.h"

#include <ranges>

#include "members/ask_each.h"

namespace mosaic::members {
namespace {

constexpr Duration kPoll = 5ms;

// Checks this peer's routes against what their holders say.
class RouteCheck {
 public:
  explicit RouteCheck(const dht::Directory& directory) : directory_(directory) {
    directory.routes().rows().ascend({}, [&](const dht::RouteRow& row) {
      const std::span<const dht::PeerId> holders = directory.routes().holders(row);
      unconfirmed_[row.first] = {row.epoch, {holders.begin(), holders.end()}};
      holders_.insert(holders.begin(), holders.end());
      return true;
    });
  }

  Task<> ask(Clock* clock, transport::Rpc* rpc, std::vector<dht::PeerInfo> peers) {
    co_await ask_each(clock, rpc, std::move(peers), kSeats, std::bind_front(&RouteCheck::take, this));
  }

  const std::set<dht::PeerId>& holders() const { return holders_; }
  bool is_complete() const { return unconfirmed_.empty(); }

  // Holders that are `in_reach` and keep their seats to themselves must not hold up their own expulsion.
  bool has_passed(const std::set<dht::PeerId>& in_reach) const {
    const auto withholds = [&](dht::PeerId id) { return in_reach.contains(id) && !told_.contains(id); };
    return directory_.covers_ring() && !has_met_stranger_ &&
           std::ranges::all_of(unconfirmed_ | std::views::values,
                               [&](const Route& route) { return std::ranges::all_of(route.holders, withholds); });
  }

 private:
  struct Route {
    dht::Epoch epoch = 0;
    std::vector<dht::PeerId> holders;
  };

  void take(const dht::PeerInfo& teller, std::string_view reply) {
    wire::Seats seats;
    seats.ParseFromArray(reply.data(), static_cast<int>(reply.size()));
    told_.insert(teller.id);
    for (const wire::Seats::Range& range : seats.ranges()) {
      // A holder counts itself as serving only while it has a lease.
      if (std::ranges::count(range.serving(), static_cast<uint64_t>(teller.id)) == 0) {
        continue;
      }
      const auto route = unconfirmed_.find(dht::Key{range.first()});
      if (route != unconfirmed_.end() && range.epoch() >= route->second.epoch) {
        unconfirmed_.erase(route);
      }
      for (const uint64_t id : range.serving()) {
        holders_.insert(dht::PeerId{id});
        has_met_stranger_ |= !directory_.peer(dht::PeerId{id});
      }
    }
  }

  const dht::Directory& directory_;
  std::map<dht::Key, Route> unconfirmed_;
  std::set<dht::PeerId> holders_;
  std::set<dht::PeerId> told_;
  bool has_met_stranger_ = false;
};

// Those that have left or were expelled have passed their sightings on.
bool has_silent_stretch(const Census& census, const dht::Directory& directory, const Ledger& ledger) {
  std::set<dht::PeerId> expelled;
  for (const Sighting& seen : census.roll) {
    if (seen.holds != 0 && ledger.has_ended(seen.standing)) {
      expelled.insert(seen.peer);
    }
  }
  size_t silent_in_a_row = 0;
  const auto count = [&](const dht::PeerRow& row) {
    if (!row.condition.leaving && !expelled.contains(row.info.id)) {
      silent_in_a_row = census.answered.contains(row.info.id) ? 0 : silent_in_a_row + 1;
    }
    return silent_in_a_row < Roll::kRegistrars;
  };
  // The second lap finds a stretch that spans the ring's end.
  for (int lap = 0; lap < 2; ++lap) {
    if (!directory.peers().rows().ascend({}, count)) {
      return true;
    }
  }
  return false;
}

}  // namespace

Task<Census> take_census(Clock* clock, transport::Rpc* rpc, const dht::Directory* directory, Roll* roll,
                         const Ledger* ledger) {
  RouteCheck routes(*directory);
  std::vector<dht::PeerInfo> asked;
  directory->peers().rows().ascend({}, [&](const dht::PeerRow& row) {
    if (row.alive() || (row.condition.leaving && routes.holders().contains(row.info.id))) {
      asked.push_back(row.info);
    }
    return true;
  });
  TaskScope asking;
  asking.spawn(routes.ask(clock, rpc, asked));
  Census census;
  census.roll = co_await roll->ask(std::move(asked), &census.answered);
  while (asking.size() > 0 && !routes.is_complete()) {
    co_await Sleep(*clock, kPoll);
  }
  census.is_current = routes.has_passed(census.answered);
  census.may_lack_members = has_silent_stretch(census, *directory, *ledger);
  std::set<dht::PeerId> unknown = routes.holders();
  for (const Sighting& seen : census.roll) {
    unknown.erase(seen.peer);
  }
  if (!unknown.empty()) {
    census.unknown_holder = *unknown.begin();
  }
  co_return census;
}

}  // namespace mosaic::members
