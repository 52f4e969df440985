// A large network that exists only in one peer's directory.
#pragma once

#include <algorithm>
#include <vector>

#include "dht/config.h"
#include "dht/directory/directory.h"
#include "dht/placement/shape.h"
#include "dht/routing.pb.h"

namespace mosaic::app::testing {

// Its peers are in ring order, and each four of them are a team, as after a founding.
class AbsentNetwork {
 public:
  AbsentNetwork(dht::Directory& directory, Random& random, size_t peers, size_t peers_on_a_machine)
      : directory_(directory), depth_(dht::natural_depth(peers)), rows_(peers) {
    for (size_t number = 0; number < peers; ++number) {
      const auto machine = static_cast<uint32_t>(1 + (number / peers_on_a_machine));
      const Address address{machine, static_cast<uint16_t>(1 + (number % peers_on_a_machine))};
      rows_[number].info = {dht::PeerId{random()}, dht::Incarnation{random()}, address, machine,
                            directory.self().region};
    }
    std::ranges::sort(rows_, {}, &dht::PeerRow::order);
  }

  size_t peers() const { return rows_.size(); }
  size_t ranges() const { return size_t{1} << depth_; }
  const dht::PeerInfo& info(size_t peer) const { return rows_[peer].info; }
  std::vector<size_t> team_of(size_t range) const {
    const size_t first = range * (peers() / dht::kHolders) / ranges() * dht::kHolders;
    return {first, first + 1, first + 2, first + 3};
  }

  void found() {
    for (size_t peer = 0; peer < peers(); ++peer) {
      declare(peer, {});
    }
    for (size_t range = 0; range < ranges(); ++range) {
      assign(range, team_of(range));
    }
  }
  void declare(size_t peer, dht::Condition condition) {
    rows_[peer] = {rows_[peer].info, condition, dht::Release().highest, rows_[peer].stamp + 1};
    dht::wire::RouteDescription news;
    news.add_peers(rows_[peer].fact());
    directory_.absorb(news.SerializeAsString());
  }
  void lose(size_t peer) { directory_.report_gone(info(peer)); }
  void assign(size_t range, const std::vector<size_t>& holders) {
    dht::Route route{{dht::Key{uint64_t{range} << (64 - depth_)}, depth_}, ++epoch_, {}};
    std::ranges::transform(holders, std::back_inserter(route.holders), [this](size_t peer) { return info(peer); });
    directory_.learn(route);
  }

 private:
  dht::Directory& directory_;
  uint8_t depth_;
  std::vector<dht::PeerRow> rows_;
  dht::Epoch epoch_ = 0;
};

}  // namespace mosaic::app::testing
