// Times what a peer does with its directory of 60,000 peers on 500 machines, of which a tenth go and return.
#include <fmt/core.h>

#include <ctime>

#include "dht/directory/address_book.h"
#include "runtime/simulated/world.h"

namespace mosaic::dht {
namespace {

constexpr uint32_t kPeers = 60'000;
constexpr uint32_t kMates = 120;

void time_each(std::string_view what, uint32_t times, const std::function<void(uint32_t)>& chore) {
  const std::clock_t began = std::clock();
  for (uint32_t turn = 0; turn < times; ++turn) {
    chore(turn);
  }
  fmt::print("{:<40}{:>9.2f} µs\n", what, 1e6 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC / times);
}

void measure() {
  simulated::World world(1);
  simulated::Host& host = world.add_host();
  transport::Rpc rpc(host.runtime(), {}, host.address());
  Gossip gossip(host.runtime(), rpc, false);
  PeerTable table(host.runtime(), gossip, {PeerId{1}, rpc.self().incarnation, host.address()}, Level{}, false, [] {});
  std::vector<PeerInfo> peers(kPeers);
  for (uint32_t number = 0; number < kPeers; ++number) {
    const uint32_t machine = 1 + (number / kMates);
    peers[number] = {PeerId{world.random()()},
                     Incarnation{world.random()()},
                     {machine, static_cast<uint16_t>(number % kMates)},
                     machine};
  }
  AddressBook book(host.runtime(), table, {peers.back().address});

  time_each("hearing of a peer", kPeers,
            [&](uint32_t peer) { table.merge(PeerRow{.info = peers[peer], .stamp = 1}.fact()); });
  time_each("hearing that it is gone", kPeers / 10, [&](uint32_t peer) { table.report_gone(peers[peer]); });
  time_each("choosing a long shot", 200, [&](uint32_t /*turn*/) { book.long_shot(); });
  time_each("looking for peers to forget", 200, [&](uint32_t /*turn*/) { table.forget_long_gone(); });
  const auto gateway = [&](uint32_t turn) { return peers[kPeers - (kMates * (turn + 1))]; };
  time_each("reporting a silent partner", 200, [&](uint32_t turn) { book.unreachable(gateway(turn).contact()); });
  time_each("finding a machine's next gateway", 200, [&](uint32_t turn) { table.first_on(gateway(turn).machine); });
  time_each("hearing that a peer is back", kPeers / 10,
            [&](uint32_t peer) { table.merge(PeerRow{.info = peers[peer], .stamp = 2}.fact()); });
}

}  // namespace
}  // namespace mosaic::dht

int main() {  // NOLINT(bugprone-exception-escape): a benchmark may end on an exception.
  mosaic::dht::measure();
}
