#include "members/seconders.h"

#include "dht/config.h"

namespace mosaic::members {
namespace {

constexpr size_t kSeconders = dht::kMinCopies - 1;
constexpr size_t kAskedAtOnce = 8;
constexpr size_t kOfAllAskedAtOnce = 64;
constexpr Duration kPoll = 5ms;
constexpr Duration kAskAgainAfter = 25ms;

bool may_second(const dht::Directory& directory, dht::PeerId id) {
  return id != directory.self().id && !directory.shuns(id);
}

// A peer that is cut off lists the others as gone, but its routes go on naming them.
size_t count_wanted(const dht::Directory& directory) {
  if (!directory.covers_ring()) {
    return kSeconders;
  }
  std::set<dht::PeerId> others;
  directory.routes().rows().ascend({}, [&](const dht::RouteRow& row) {
    std::ranges::copy_if(directory.routes().holders(row), std::inserter(others, others.end()),
                         [&](dht::PeerId id) { return may_second(directory, id); });
    return others.size() < kSeconders;
  });
  return std::min(others.size(), kSeconders);
}

struct Canvass {
  Task<> ask(dht::PeerInfo holder) {
    if (co_await exchange->agrees_with(holder.address)) {
      agreed.insert(holder.address);
    } else {
      co_await Sleep(*clock, kAskAgainAfter);
    }
    asked.erase(holder.address);
  }

  Clock* clock;
  Exchange* exchange;
  // By address, since an ended run may be listed beside its successor.
  std::set<Address> asked{};
  std::set<Address> agreed{};
};

}  // namespace

Task<Support> find_seconders(Clock* clock, const dht::Directory* directory, Exchange* exchange, Time deadline) {
  Canvass canvass{clock, exchange};
  TaskScope asking;
  while (canvass.agreed.size() < count_wanted(*directory)) {
    if (clock->now() >= deadline) {
      co_return canvass.agreed.empty() ? Support::none : Support::some;
    }
    for (const dht::PeerInfo& holder : directory->random_peers(kAskedAtOnce - canvass.asked.size())) {
      if (may_second(*directory, holder.id) && holder.address != directory->self().address &&
          !canvass.agreed.contains(holder.address) && canvass.asked.insert(holder.address).second) {
        asking.spawn(canvass.ask(holder));
      }
    }
    co_await Sleep(*clock, kPoll);
  }
  co_return Support::enough;
}

Task<size_t> count_dissenters(Clock* clock, const dht::Directory* directory, Exchange* exchange,
                              std::set<dht::PeerId> holders) {
  holders.erase(directory->self().id);
  Canvass canvass{clock, exchange};
  TaskScope asking;
  for (auto next = holders.begin(); next != holders.end() || asking.size() > 0;) {
    if (next == holders.end() || asking.size() >= kOfAllAskedAtOnce) {
      co_await Sleep(*clock, kPoll);
    } else if (const auto holder = directory->peer(*next++)) {
      asking.spawn(canvass.ask(*holder));
    }
  }
  co_return holders.size() - canvass.agreed.size();
}

}  // namespace mosaic::members
