// Simulated peers that run the routing layer alone, with routes dealt by the test.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "dht/directory/directory.h"
#include "dht/directory/peer_table.h"
#include "dht/flow/admission.h"
#include "dht/gossip/gossip.h"
#include "dht/juries/drops.h"
#include "dht/juries/fences.h"
#include "dht/juries/juror.h"
#include "dht/reads/reads.h"
#include "dht/routing.pb.h"
#include "runtime/simulated/world.h"

namespace mosaic::dht::testing {

inline constexpr ServiceId kEcho{0};

// Stands in for the gossip of a peer that runs none.
inline void introduce(const PeerInfo& peer, Directory& to) {
  wire::RouteDescription own_word;
  own_word.add_peers(PeerRow{.info = peer, .stamp = 1}.fact());
  to.absorb(own_word.SerializeAsString());
}

struct PeerSetup {
  PeerId id{};
  std::vector<Address> contacts;
  uint32_t region = 0;
  uint32_t machine = 0;
  bool client_only = false;
};

struct RoutingPeer : ReplicaView, JurySeats {
  RoutingPeer(simulated::Host& host, const PeerSetup& setup)
      : clock(host.clock()),
        rpc(host.runtime(), {}, host.address()),
        gossip(host.runtime(), rpc, setup.client_only),
        directory(host.runtime(), rpc, gossip,
                  {setup.id, rpc.self().incarnation, host.address(), setup.machine, setup.region, setup.region},
                  setup.contacts, setup.client_only),
        admission(host.runtime(), rpc),
        reads(host.runtime(), rpc, directory, *this),
        juror(rpc, *this),
        fences(host.runtime(), rpc, directory),
        drops(host.runtime(), rpc, directory) {
    reads.serve(kEcho, {.answer = [this, &host](Key /*key*/, std::string_view question, std::string& out) {
                  host.clock().spend(read_cost);
                  out += question;
                }});
  }

  bool can_answer(Key key) const override {
    return std::ranges::any_of(held, [key](Range range) { return range.contains(key); });
  }
  Future<std::vector<Key>> confirm(std::vector<Key> keys) override {
    ++confirmations;
    std::ranges::sort(keys);
    const Promise<std::vector<Key>> confirmed(clock);
    const auto answer = [confirmed, granted = is_dropped ? std::vector<Key>() : keys] { confirmed.set(granted); };
    if (voters_take > 0s) {
      clock.schedule(clock.now() + voters_take, answer);
    } else {
      answer();
    }
    return confirmed.future();
  }
  std::optional<Duration> lease_end(Key key) const override {
    return can_answer(key) ? std::optional(end_of_lease) : std::nullopt;
  }
  std::optional<Seat> seat_at(Key key) const override { return seats ? seats(key) : std::nullopt; }
  Task<bool> remember(Duration /*time*/) override { co_return true; }
  uint32_t admissions() const override { return times_admitted; }
  void count_read(Key /*key*/) override { ++reads_counted; }
  uint64_t bytes_sent() const {
    uint64_t bytes = 0;
    for (const transport::Traffic& sent : rpc.counters().sent) {
      bytes += sent.bytes;
    }
    return bytes;
  }

  size_t reads_counted = 0;
  Duration voters_take{};
  std::vector<Range> held;
  Duration read_cost{};
  // It has no voters, and believes in its lease whatever they would say.
  Duration end_of_lease = 24h;
  bool is_dropped = false;
  uint32_t times_admitted = 0;
  size_t confirmations = 0;
  std::function<std::optional<Seat>(Key)> seats;
  Clock& clock;
  transport::Rpc rpc;
  Gossip gossip;
  Directory directory;
  Admission admission;
  Reads reads;
  Juror juror;
  Fences fences;
  Drops drops;
};

class RoutingNetwork {
 public:
  explicit RoutingNetwork(uint64_t seed) : world_(seed) {}

  simulated::World& world() { return world_; }
  size_t size() const { return peers_.size(); }
  RoutingPeer& operator[](size_t index) { return *peers_[index]; }
  PeerSetup& setup(size_t index) { return setups_[index]; }
  const PeerInfo& info(size_t index) { return peers_[index]->directory.self(); }
  Address address(size_t index) { return world_.host(index).address(); }

  // It joins through the first peer.
  size_t add(PeerSetup setup = {}) {
    world_.add_host();
    setup.id = PeerId{world_.random()()};
    setup.contacts = {address(0)};
    setups_.push_back(std::move(setup));
    peers_.emplace_back();
    start(size() - 1);
    return size() - 1;
  }

  // Adds peers in turn to each of `regions` regions, and waits until all know each other.
  [[nodiscard]] bool grow(size_t count, uint32_t regions = 1) {
    for (uint32_t index = 0; index < count; ++index) {
      add({.region = index % regions, .machine = index});
    }
    return await_all([this](RoutingPeer& peer) { return peer.directory.peer_count() == size(); }, 60s);
  }

  void start(size_t index) { peers_[index] = std::make_unique<RoutingPeer>(world_.host(index), setups_[index]); }
  void crash(size_t index) {
    world_.host(index).crash([&] { peers_[index].reset(); });
  }

  // Only the first holder is told.
  void assign(Range range, Epoch epoch, const std::vector<size_t>& holders) {
    Route route{range, epoch, {}};
    for (const size_t holder : holders) {
      route.holders.push_back(info(holder));
      peers_[holder]->held.push_back(range);
    }
    peers_[holders.front()]->directory.learn(route);
  }

  // Cuts the ring into equal ranges, each held by four peers in a row, and waits until all know.
  [[nodiscard]] bool deal(uint8_t depth) {
    for (uint64_t index = 0; index < uint64_t{1} << depth; ++index) {
      const size_t first = world_.random().below(size());
      assign({Key{index << (64 - depth)}, depth}, 1,
             {first, (first + 1) % size(), (first + 2) % size(), (first + 3) % size()});
    }
    return await_all([](RoutingPeer& peer) { return peer.directory.covers_ring(); }, 60s);
  }

  // Whether every running peer passed the test within the limit.
  [[nodiscard]] bool await_all(const std::function<bool(RoutingPeer&)>& test, Duration limit) {
    const Time end = world_.now() + limit;
    while (!std::ranges::all_of(peers_, [&](const auto& peer) { return !peer || test(*peer); })) {
      if (world_.now() >= end) {
        return false;
      }
      world_.run_for(10ms);
    }
    return true;
  }

  Time after(size_t index, Duration wait) { return world_.host(index).clock().now() + wait; }

 private:
  simulated::World world_;
  std::vector<PeerSetup> setups_;
  std::deque<std::unique_ptr<RoutingPeer>> peers_;
};

}  // namespace mosaic::dht::testing
