// A simulated network of bare DHT peers that store one value under each key.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <set>

#include "dht/consensus/overruled_copies.h"
#include "dht/dht.h"
#include "dht/directory/directory.h"
#include "dht/placement/deal.h"
#include "dht/reads/reads.h"
#include "runtime/simulated/world.h"
#include "tests/dht/replication/memory_store.h"

namespace mosaic::dht::testing {

inline constexpr ServiceId kGetValue{0};

inline std::vector<Config> deal_ranges(std::vector<PeerInfo> roster) {
  const Deal deal(std::move(roster));
  std::vector<Config> configs;
  for (size_t team = 0; team < deal.team_count(); ++team) {
    std::ranges::move(deal.ranges_of(team), std::back_inserter(configs));
  }
  return configs;
}

struct RunningPeer {
  RunningPeer(simulated::Host& host, MemoryStore::Contents& contents, const Options& options)
      : rpc(host.runtime(), {}, host.address()),
        store(host.clock(), contents),
        dht(host.runtime(), rpc, store, options) {
    dht.reads().serve(kGetValue, {.answer = [this](Key key, std::string_view, std::string& out) {
                        store.scan(key, {}, key, [&](const Entry& entry) {
                          out += entry.value;
                          return true;
                        });
                      }});
    tasks.spawn(drop_overruled_copies(&host.clock()));
  }

  // Bare values are no records, so there is nothing to set aside.
  Task<> drop_overruled_copies(Clock* clock) {
    for (const std::set<Range>& copies = dht.overruled_copies().all();;) {
      co_await Sleep(*clock, 1s, kSlackOfChores);
      while (!copies.empty() && co_await dht.drop_overruled(*copies.begin())) {
      }
    }
  }

  transport::Rpc rpc;
  MemoryStore store;
  Dht dht;
  TaskScope tasks;
};

struct TestPeer {
  simulated::Host& host;
  Options options;
  MemoryStore::Contents disk;
  std::unique_ptr<RunningPeer> running;

  Dht& dht() const { return running->dht; }
  void start() { running = std::make_unique<RunningPeer>(host, disk, options); }
  void kill() {
    host.crash([this] { running.reset(); });
  }
  bool stores(Key key) const { return disk.entries.contains({key, "v"}); }
};

class TestNetwork {
 public:
  explicit TestNetwork(size_t size, size_t machines = 1000, uint64_t seed = 1,
                       size_t hubs_from_peers = Options().hubs_from_peers)
      : world(seed), machines_(machines), hubs_from_peers_(hubs_from_peers) {
    for (size_t i = 0; i < size; ++i) {
      add(i == 0 ? size : 0);
    }
    settle();
  }

  // With a peer for each of these labels, and the first as the founder.
  explicit TestNetwork(const std::vector<std::string>& machines, uint64_t seed = 1) : world(seed) {
    for (const std::string& machine : machines) {
      add_on(machine, peers.empty() ? machines.size() : 0);
    }
    settle();
  }

  TestPeer& add(size_t founding_peers = 0) { return add_on(std::to_string(peers.size() % machines_), founding_peers); }

  TestPeer& add_on(const std::string& machine, size_t founding_peers = 0, const std::string& region = "") {
    Options options{.machine = machine,
                    .region = region,
                    .provider = provider_of(peers.size()),
                    .founding_peers = founding_peers,
                    .hubs_from_peers = hubs_from_peers_};
    for (const TestPeer* peer : live()) {
      options.contacts = {peer->host.address()};
    }
    TestPeer& peer = peers.emplace_back(world.add_host(), options, MemoryStore::Contents(), nullptr);
    peer.start();
    peer.options.founding_peers = 0;
    if (peers.size() == 2) {
      peers[0].options.contacts = {peer.host.address()};
    }
    return peer;
  }

  TestPeer& add_client() {
    const Options options{
        .contacts = {peers[0].host.address()}, .client_only = true, .hubs_from_peers = hubs_from_peers_};
    TestPeer& client = peers.emplace_back(world.add_host(), options, MemoryStore::Contents(), nullptr);
    client.start();
    return client;
  }

  std::vector<TestPeer*> live() {
    std::vector<TestPeer*> found;
    for (TestPeer& peer : peers) {
      if (peer.running) {
        found.push_back(&peer);
      }
    }
    return found;
  }

  // Runs until every live peer is ready and every range has all the live holders that it can have.
  void settle(Duration limit = 60s) {
    const Time until = world.now() + limit;
    do {
      world.run_for(100ms);
    } while (!is_settled() && world.now() < until);
    EXPECT_TRUE(is_settled());
  }

  // The serving holders as the first live peer knows them, in order.
  std::vector<TestPeer*> holders(Key key) {
    std::vector<TestPeer*> found;
    const Route route = live().front()->dht().directory().route(key).value();
    for (const PeerInfo& holder : route.holders) {
      found.push_back(
          &*std::ranges::find(peers, holder.address, [](const TestPeer& peer) { return peer.host.address(); }));
    }
    return found;
  }

  TestPeer& stranger_to(Key key) {
    const std::vector<TestPeer*> holding = holders(key);
    const std::vector<TestPeer*> all = live();
    return **std::ranges::find_if(all, [&](TestPeer* peer) { return std::ranges::count(holding, peer) == 0; });
  }

  bool put(TestPeer& through, Key key, const std::string& value, Duration patience = 10s) {
    Batch batch;
    batch.add({key, "v", Version{++versions_}, value});
    const WriteResult result =
        world.run(through.dht().write(batch, {.deadline = through.host.clock().now() + patience}));
    if (result.status == WriteResult::Status::saved) {
      saved[key] = value;
    }
    return result.status == WriteResult::Status::saved;
  }

  Batch spread_over_ring(int entries) {
    Batch batch;
    for (int i = 0; i < entries; ++i) {
      batch.add({Key{world.random()()}, "v", Version{1}, "posting"});
    }
    return batch;
  }

  void put_many(size_t count, size_t value_bytes = 8) {
    while (count-- > 0) {
      const Key key{world.random()()};
      ASSERT_TRUE(put(*live().front(), key, std::to_string(count) + std::string(value_bytes, '.')));
    }
  }

  std::optional<std::string> get(TestPeer& through, Key key, Duration patience = 2s) {
    return world.run(through.dht().reads().read(kGetValue, key, {}, through.host.clock().now() + patience));
  }

  void expect_nothing_lost() {
    const std::vector<TestPeer*> all = live();
    size_t turn = 0;
    for (const auto& [key, value] : saved) {
      ASSERT_EQ(get(*all[turn++ % all.size()], key), value);
      ASSERT_GE(std::ranges::count_if(all, [&](const TestPeer* peer) { return peer->stores(key); }), 3);
    }
  }

  simulated::World world;
  std::deque<TestPeer> peers;
  // For the peers that are added, by their number.
  std::function<uint32_t(size_t)> provider_of = [](size_t) { return 0; };
  std::map<Key, std::string> saved;

 private:
  bool is_settled() {
    std::set<Incarnation> runs;
    size_t with_room = 0;
    for (const TestPeer* peer : live()) {
      runs.insert(peer->dht().self().incarnation);
      with_room += peer->running->store.full ? 0 : 1;
    }
    return std::ranges::all_of(live(), [&](const TestPeer* peer) {
      const Status status = peer->dht().status();
      return status.ready && std::ranges::all_of(status.ranges, [&](const RangeStatus& range) {
               return range.filling.empty() && range.serving.size() >= std::min<size_t>(4, with_room) &&
                      std::ranges::all_of(range.serving,
                                          [&](const PeerInfo& holder) { return runs.contains(holder.incarnation); });
             });
    });
  }

  size_t machines_ = 1000;
  size_t hubs_from_peers_ = Options().hubs_from_peers;
  uint64_t versions_ = 0;
};

}  // namespace mosaic::dht::testing
