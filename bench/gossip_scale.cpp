// Measures gossip and the directory in the simulator, with the real transport.
//
//   gossip_scale start PEERS   all join at once through one contact, and then idle
//   gossip_scale news PEERS    steady news at the rate of that many peers, sixty to a machine. Each keeps one bit a
//                              fact, so that 60,000 fit
//   gossip_scale tables PEERS  one peer fetches the tables of that many peers and twice as many ranges
#include <fmt/core.h>
#include <malloc.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <string>
#include <vector>

#include "dht/directory/route_table.h"
#include "dht/gossip/partners.h"
#include "runtime/bytes.h"
#include "runtime/hash.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht {
namespace {

using testing::RoutingNetwork;
using testing::RoutingPeer;

constexpr size_t kPeersOnAMachine = 60;

double seconds(Duration length) { return std::chrono::duration<double>(length).count(); }
double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
double heap_mib() { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd) / (1 << 20); }

// Runs `work`, and prints what each peer sent meanwhile.
template <typename Work>
void print_traffic(simulated::World& world, std::string_view label, Work work) {
  const uint64_t datagrams = world.fabric().datagrams_sent();
  const uint64_t bytes = world.fabric().bytes_sent();
  const Time start = world.now();
  work();
  const double peer_seconds = seconds(world.now() - start) * static_cast<double>(world.host_count());
  fmt::print("{}: {:.2f} datagrams and {:.0f} bytes a second from each peer\n", label,
             static_cast<double>(world.fabric().datagrams_sent() - datagrams) / peer_seconds,
             static_cast<double>(world.fabric().bytes_sent() - bytes) / peer_seconds);
}

void measure_start(size_t peers) {
  RoutingNetwork network(1);
  check(network.grow(peers), "all peers meet");
  const auto sent = [&](size_t index) { return network[index].bytes_sent() / 1024; };
  uint64_t total = 0;
  uint64_t most = 0;
  for (size_t index = 0; index < peers; ++index) {
    total += sent(index);
    most = std::max(most, index > 0 ? sent(index) : 0);
  }
  fmt::print("{} peers knew each other after {:.2f} s, for {:.1f} ms of CPU each\n", peers,
             seconds(network.world().now().time_since_epoch()), cpu_seconds() * 1000 / static_cast<double>(peers));
  fmt::print("KiB sent: mean {}, contact {}, busiest other {}\n", total / peers, sent(0), most);
  network.world().run_for(30s);
  print_traffic(network.world(), "idle", [&] { network.world().run_for(60s); });
}

// When each numbered fact was made, and how long it took to reach each peer.
struct NewsRecord {
  simulated::World* world = nullptr;
  std::vector<transport::Contact> contacts;
  std::vector<Time> made;
  std::vector<uint64_t> arrivals_by_millisecond = std::vector<uint64_t>(120'000);
  // Facts by the thousandth of the ring in which they lie.
  std::vector<std::vector<uint32_t>> by_slice = std::vector<std::vector<uint32_t>>(1024);
};

class LightPeer : public Topic, public Partners {
 public:
  // The size of a route with four holders.
  static constexpr size_t kFactBytes = 45;

  LightPeer(simulated::Host& host, NewsRecord& record)
      : index_(record.contacts.size()),
        random_(host.runtime().random),
        record_(record),
        rpc_(host.runtime(), {}, host.address()),
        gossip_(host.runtime(), rpc_, false) {
    record.contacts.push_back(rpc_.self());
    gossip_.add_topic(TopicId::routes, *this);
    gossip_.start(*this);
  }

  static uint64_t place_of(uint32_t number) { return hash64(bytes_of(number)); }
  static std::string fact_of(uint32_t number) { return std::string(bytes_of(number)).append(kFactBytes - 4, 'x'); }
  uint64_t facts_received() const { return gossip_.facts_received(); }

  void merge(std::string_view fact) override {
    const auto number = ByteReader(fact).read<uint32_t>();
    known_.resize(record_.made.size());
    if (!known_[number]) {
      known_[number] = true;
      ++record_.arrivals_by_millisecond.at((record_.world->now() - record_.made[number]) / 1ms);
      gossip_.added(TopicId::routes, Key{place_of(number)}, fact);
    }
  }

  void scan(Range places, const Visitor& visit) const override {
    for (const uint32_t number : record_.by_slice[static_cast<uint64_t>(places.first) >> 54]) {
      if (number < known_.size() && known_[number] && places.contains(Key{place_of(number)})) {
        visit(fact_of(number));
      }
    }
  }

  size_t network_size() const override { return record_.contacts.size(); }
  std::optional<transport::Contact> random_partner() override {
    const transport::Contact contact = record_.contacts[random_.below(record_.contacts.size())];
    return contact.address != rpc_.self().address ? std::optional(contact) : std::nullopt;
  }
  std::optional<transport::Contact> seed() override { return random_partner(); }
  std::optional<transport::Contact> long_shot() override { return std::nullopt; }
  void unreachable(transport::Contact /*contact*/) override {}
  void introduce(const Visitor& /*visit*/) override {}
  void refer(uint32_t /*machine*/, const Visitor& /*visit*/) override {}

  uint32_t machine() const override { return index_ / kPeersOnAMachine; }
  size_t machine_count() const override { return (network_size() + kPeersOnAMachine - 1) / kPeersOnAMachine; }
  size_t mate_count() const override { return kPeersOnAMachine; }
  bool is_gateway() const override { return rank() == 0; }
  std::optional<transport::Contact> parent(bool /*any*/) override {
    return is_gateway() ? std::nullopt : std::optional(record_.contacts[index_ - rank() + ((rank() - 1) / 4)]);
  }
  std::optional<transport::Contact> random_gateway() override {
    const size_t other = random_.below(machine_count());
    return other != machine() ? std::optional(record_.contacts[other * kPeersOnAMachine]) : std::nullopt;
  }

 private:
  size_t rank() const { return index_ % kPeersOnAMachine; }

  size_t index_;
  Random& random_;
  NewsRecord& record_;
  transport::Rpc rpc_;
  Gossip gossip_;
  std::vector<bool> known_;
};

void measure_news(size_t count) {
  // 16.5 facts a second at 60,000 peers, and in proportion below, but at least one.
  const Duration between_facts = std::min<Duration>(1s, Duration(1s) * 60'000 * 2 / 33 / count);
  simulated::World world(1);
  NewsRecord record{.world = &world};
  std::deque<LightPeer> peers;
  for (size_t index = 0; index < count; ++index) {
    peers.emplace_back(world.add_host(), record);
  }
  const auto make_news_for = [&](Duration length) {
    for (const Time end = world.now() + length; world.now() < end; world.run_for(between_facts)) {
      const auto number = static_cast<uint32_t>(record.made.size());
      record.made.push_back(world.now());
      record.by_slice[LightPeer::place_of(number) >> 54].push_back(number);
      peers[world.random().below(count)].merge(LightPeer::fact_of(number));
    }
  };
  world.run_for(5s);
  make_news_for(10s);
  print_traffic(world, "with news", [&] { make_news_for(20s); });
  world.run_for(15s);

  const uint64_t expected = record.made.size() * count;
  uint64_t received = 0;
  for (const LightPeer& peer : peers) {
    received += peer.facts_received();
  }
  fmt::print("{} facts, each received {:.2f} times by a peer; share of peers reached:", record.made.size(),
             static_cast<double>(received) / static_cast<double>(expected));
  uint64_t arrived = 0;
  size_t millisecond = 0;
  for (const double share : {0.5, 0.99, 1.0}) {
    while (static_cast<double>(arrived) < share * static_cast<double>(expected)) {
      arrived += record.arrivals_by_millisecond.at(millisecond++);
    }
    fmt::print(" {} in {} ms", share, millisecond);
  }
  fmt::print("\n");
}

void measure_tables(size_t peers) {
  RoutingNetwork network(1);
  Random& random = network.world().random();
  Directory& source = network[network.add()].directory;
  std::vector<PeerInfo> absent(peers);
  for (PeerInfo& peer : absent) {
    peer = {PeerId{random()}, Incarnation{random()}, network.world().new_address(),
            static_cast<uint32_t>(1 + random.below(1 + (peers / kPeersOnAMachine)))};
  }
  std::deque<Range> ranges{Range{}};
  for (; ranges.size() < 2 * peers; ranges.pop_front()) {
    ranges.push_back(ranges.front().lower_half());
    ranges.push_back(ranges.front().upper_half());
  }
  size_t next = 0;
  for (const Range range : ranges) {
    source.learn(
        {range, 1, {absent[next++ % peers], absent[next++ % peers], absent[next++ % peers], absent[next++ % peers]}});
  }

  const double heap_before = heap_mib();
  const double cpu_before = cpu_seconds();
  RoutingPeer& joiner = network[network.add()];
  check(network.world().run_until([&] { return joiner.gossip.caught_up(); }), "the joiner catches up");
  fmt::print("{} peers and {} routes: {:.1f} MiB in the joiner, {:.1f} MiB fetched in {:.2f} s for {:.2f} s of CPU\n",
             joiner.directory.peer_count(), joiner.directory.routes().rows().size(), heap_mib() - heap_before,
             static_cast<double>(network[0].bytes_sent()) / (1 << 20),
             seconds(network.world().now().time_since_epoch()), cpu_seconds() - cpu_before);
}

}  // namespace
}  // namespace mosaic::dht

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): a benchmark may end on an exception.
  const std::string_view mode = argc == 3 ? argv[1] : "";
  const size_t peers = argc == 3 ? std::strtoul(argv[2], nullptr, 10) : 0;
  if (peers >= 2 && mode == "start") {
    mosaic::dht::measure_start(peers);
  } else if (peers >= 2 && mode == "news") {
    mosaic::dht::measure_news(peers);
  } else if (peers >= 2 && mode == "tables") {
    mosaic::dht::measure_tables(peers);
  } else {
    fmt::print(stderr, "usage: gossip_scale start|news|tables PEERS\n");
    return 2;
  }
}
