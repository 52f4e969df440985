// Bare DHT peers across regions, under reads that have the shape of searches.
#pragma once

#include "dht/directory/directory.h"
#include "dht/juries/hearings.h"
#include "dht/juries/jury.h"
#include "dht/reads/read_proof.h"
#include "runtime/hash.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {

class SearchedNetwork {
 public:
  struct Shape {
    size_t peers = 120;
    size_t machines = 12;
    size_t regions = 3;
    uint64_t seed = 1;
    bool has_labels = true;
  };
  struct Spell {
    Duration percentile(size_t percent) const { return waits.empty() ? 0s : waits[waits.size() * percent / 100]; }

    // Sorted. A search that failed waited until its deadline.
    std::vector<Duration> waits;
    size_t failed = 0;
    size_t fell_back = 0;
    // In a peer's second: on average, and over the worst two seconds.
    double datagrams = 0;
    double most_datagrams = 0;
  };

  explicit SearchedNetwork(const Shape& shape) : world(shape.seed), shape_(shape) {
    set_loss(0);
    while (peers.size() < shape.peers) {
      add();
      world.run_for(2ms);
    }
    const auto is_settled = [](const TestPeer& peer) {
      const Status status = peer.dht().status();
      return status.ready && status.repairs_in_progress == 0;
    };
    for (const Time until = world.now() + 5min; !std::ranges::all_of(peers, is_settled);) {
      check(world.now() < until, "the network settles");
      world.run_for(1s);
    }
    world.run_for(15s);
  }

  TestPeer& add() {
    const size_t machine = peers.size() % shape_.machines;
    Options options{.machine = std::to_string(machine),
                    .region = shape_.has_labels ? std::to_string(machine % shape_.regions) : "",
                    .founding_peers = peers.empty() ? shape_.peers : 0};
    if (!peers.empty()) {
      options.contacts = {std::ranges::find_if(peers, is_running)->host.address()};
    }
    TestPeer& peer = peers.emplace_back(world.add_host(), options, MemoryStore::Contents(), nullptr);
    machines_[peer.host.address().packed()] = machine;
    peer.start();
    for (const auto& [service, bytes] : {std::pair(kLookup, kLookupBytes), std::pair(kRecord, kRecordBytes)}) {
      peer.dht().reads().serve(service,
                               {.answer = [bytes](Key, std::string_view, std::string& out) { out.append(bytes, '.'); },
                                .must_be_confirmed = true});
    }
    peer.dht().reads().hearings().warm_up();
    return peer;
  }

  TestPeer& any_peer() {
    while (true) {
      if (TestPeer& peer = peers[world.random().below(peers.size())]; is_running(peer) && !spared_.contains(&peer)) {
        return peer;
      }
    }
  }

  // It begins no more searches, so that it can be harmed.
  TestPeer& victim(const PeerInfo& run) {
    const auto address_of = [](const TestPeer& peer) { return peer.host.address(); };
    return **spared_.insert(&*std::ranges::find(peers, run.address, address_of)).first;
  }
  TestPeer& juror(Jury jury) {
    return victim(any_peer().dht().directory().route(key_of_jury(jury)).value().holders.front());
  }

  // Its ranges move to others, as they do when it leaves.
  void move_away_from(TestPeer& peer) {
    leaving_.spawn([](Dht* dht, Time deadline) -> Task<> { co_await dht->leave(deadline); }(
                                                   &peer.dht(), peer.host.clock().now() + 1min));
  }

  void set_loss(double loss) {
    world.fabric().set_links([this, loss](Address from, Address to) {
      const auto [one, other] = std::minmax(machines_.at(from.packed()), machines_.at(to.packed()));
      const Duration near = one == other ? 100us : 10ms + Duration(hash64(bytes_of(one), other) % 5000);
      return simulated::Link{.delay = (other - one) % shape_.regions == 0 ? near : 75ms, .loss = loss};
    });
  }

  Spell search_for(Duration length, double searches_per_second) {
    constexpr Duration kStep = 2s;
    Spell spell;
    TaskScope searches;
    const size_t fallbacks_before = fallbacks();
    const auto in_step = static_cast<size_t>(searches_per_second * (kStep / 1s));
    for (Duration left = length; left > 0s; left -= kStep) {
      const uint64_t before = world.fabric().datagrams_sent();
      for (size_t i = 0; i < in_step; ++i) {
        searches.spawn(search(&any_peer(), &spell));
        world.run_for(kStep / in_step);
      }
      world.run_for(in_step == 0 ? kStep : 0s);
      const double datagrams = static_cast<double>(world.fabric().datagrams_sent() - before) /
                               static_cast<double>(shape_.peers * (kStep / 1s));
      spell.datagrams += datagrams / static_cast<double>(length / kStep);
      spell.most_datagrams = std::max(spell.most_datagrams, datagrams);
    }
    check(world.run_until([&] { return searches.size() == 0; }), "searches end by their deadlines");
    std::ranges::sort(spell.waits);
    spell.fell_back = fallbacks() - fallbacks_before;
    return spell;
  }

  simulated::World world;
  std::deque<TestPeer> peers;

 private:
  static constexpr ServiceId kLookup{1};
  static constexpr ServiceId kRecord{2};
  static constexpr size_t kLookups = 128;
  static constexpr size_t kLookupBytes = 64;
  static constexpr size_t kRecords = 3;
  static constexpr size_t kRecordBytes = 21'000;
  static constexpr Duration kTimeLimit = 2s;

  static bool is_running(const TestPeer& peer) { return peer.running != nullptr; }

  size_t fallbacks() const {
    size_t sum = 0;
    for (const TestPeer& peer : peers) {
      sum += is_running(peer) ? peer.dht().reads().counters().proofs_with_confirmations : 0;
    }
    return sum;
  }

  Task<bool> read_both_rounds(Reads* reads, Time deadline, ReadProof* proof) {
    bool is_complete = true;
    ReadSession session(
        *reads, deadline, [&](uint64_t, std::optional<std::string_view> answer) { is_complete &= answer.has_value(); },
        proof);
    for (size_t i = 0; i < kLookups; ++i) {
      session.add(kLookup, Key{world.random()()}, std::string(kLookupBytes, '?'), i);
    }
    co_await session.finish();
    for (size_t i = 0; i < kRecords; ++i) {
      session.add(kRecord, Key{world.random()()}, {}, i);
    }
    co_await session.finish();
    co_return is_complete;
  }

  Task<> search(TestPeer* asker, Spell* spell) {
    const Time began = world.now();
    const Time deadline = asker->host.clock().now() + kTimeLimit;
    Reads& reads = asker->dht().reads();
    ReadProof proof(reads);
    bool is_complete = co_await read_both_rounds(&reads, deadline, &proof);
    is_complete &= (co_await proof.doubts(deadline)).empty();
    spell->waits.push_back(is_complete ? world.now() - began : kTimeLimit);
    spell->failed += is_complete ? 0 : 1;
  }

  const Shape shape_;
  std::unordered_map<uint64_t, size_t> machines_;
  std::set<TestPeer*> spared_;
  TaskScope leaving_;
};

}  // namespace mosaic::dht::testing
