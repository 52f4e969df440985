#include "members/census.h"

#include <ranges>

#include "members/ask_each.h"
#include "members/packed.h"

namespace mosaic::members {
namespace {

constexpr Duration kPoll = 5ms;
// Both questions leave together, and a holder that is to be expelled may never tell its seats.
constexpr Duration kSeatsAfterSightings = 100ms;
constexpr int kMostMissingTold = 8;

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
  const std::set<dht::PeerId>& missing_strangers() const { return missing_strangers_; }
  bool may_have_met(dht::PeerId holder, dht::PeerId neighbour) const {
    const auto met = told_.find(holder);
    return met == told_.end() || met->second.empty() ||
           std::ranges::count(list_in<dht::PeerId>(met->second), neighbour) > 0;
  }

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
    told_[teller.id] = seats.neighbours_met();
    for (const uint64_t id : seats.missing() | std::views::take(kMostMissingTold)) {
      if (directory_.peers().find(dht::PeerId{id}) == nullptr) {
        missing_strangers_.insert(dht::PeerId{id});
      }
    }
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
  // Those that have told their seats, with the neighbours that each has met.
  std::map<dht::PeerId, std::string> told_;
  std::set<dht::PeerId> missing_strangers_;
  bool has_met_stranger_ = false;
};

// Those that have left or were expelled have passed their sightings and orders on.
std::set<dht::PeerId> find_silent(const Census& census, const RouteCheck& told, const dht::Directory& directory,
                                  const Ledger& ledger) {
  std::set<dht::PeerId> silent = told.missing_strangers();
  directory.peers().rows().ascend({}, [&](const dht::PeerRow& row) {
    if (!row.condition.leaving && !census.answered.contains(row.info.id)) {
      silent.insert(row.info.id);
    }
    return true;
  });
  for (const Sighting& seen : census.roll) {
    if (seen.holds != 0 && ledger.has_ended(seen.standing)) {
      silent.erase(seen.peer);
    }
  }
  return silent;
}

// On the ring. REQUIRES: there is one.
dht::PeerId next_after(dht::PeerId id, const std::set<dht::PeerId>& peers) {
  const auto next = peers.upper_bound(id);
  return next != peers.end() ? *next : *peers.begin();
}

// A holder among three silent ones has their sightings only if it came before they fell silent.
bool has_silent_stretch(const Census& census, const RouteCheck& told) {
  std::set<dht::PeerId> ring = census.answered;
  ring.insert(census.silent.begin(), census.silent.end());
  const auto begins_one = [&](dht::PeerId first) {
    std::vector stretch{first};
    while (stretch.size() < Roll::kRegistrars) {
      stretch.push_back(next_after(stretch.back(), census.silent));
    }
    for (dht::PeerId among = first; among != stretch.back(); among = next_after(among, ring)) {
      if (census.answered.contains(among) &&
          std::ranges::any_of(stretch, [&](dht::PeerId silent) { return told.may_have_met(among, silent); })) {
        return false;
      }
    }
    return true;
  };
  return census.silent.size() >= Roll::kRegistrars && std::ranges::any_of(census.silent, begins_one);
}

}  // namespace

void tell_of_neighbours(const dht::Directory& directory, const Roll& roll, wire::Seats& seats) {
  seats.set_neighbours_met(roll.neighbours_met());
  std::set<dht::PeerId> missing;
  directory.peers().rows().ascend({}, [&](const dht::PeerRow& row) {
    if (row.gone() && !row.condition.leaving) {
      missing.insert(row.info.id);
    }
    return true;
  });
  while (!missing.empty() && seats.missing_size() < kMostMissingTold) {
    seats.add_missing(static_cast<uint64_t>(missing.extract(next_after(directory.self().id, missing)).value()));
  }
}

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
  const Time seats_due = clock->now() + kSeatsAfterSightings;
  while (asking.size() > 0 && (!routes.is_complete() || clock->now() < seats_due)) {
    co_await Sleep(*clock, kPoll);
  }
  const bool may_have_a_stretch = find_silent(census, routes, *directory, *ledger).size() >= Roll::kRegistrars;
  while (asking.size() > 0 && may_have_a_stretch) {
    co_await Sleep(*clock, kPoll);
  }
  census.silent = find_silent(census, routes, *directory, *ledger);
  census.is_current = routes.has_passed(census.answered);
  census.may_lack_members = has_silent_stretch(census, routes);
  std::set<dht::PeerId> unknown = routes.holders();
  for (Sighting& seen : census.roll) {
    unknown.erase(seen.peer);
    seen.holds |= seen.role == Role::hold && routes.holders().contains(seen.peer) ? 1 : 0;
  }
  if (!unknown.empty()) {
    census.unknown_holder = *unknown.begin();
  }
  co_return census;
}

}  // namespace mosaic::members
