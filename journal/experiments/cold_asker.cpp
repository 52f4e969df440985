// What an asker among 60,000 peers computes before it sends, with cold caches: its plan, and its choice of holders.
// Build it like bench/store/full_size_peer.cpp, with -fno-access-control. Versions that choose alike print the same sum.
#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>
#include <chrono>

#include "dht/reads/holder_choice.h"
#include "search/query/pruning.h"
#include "tests/dht/routing/routing_network.h"
#include "transport/rpc.cpp"
#include "vision/synthetic/generator.h"

using namespace mosaic;

constexpr size_t kPeers = 60'000;

std::vector<vision::Code> codes_of(const vision::Features& image) {
  std::vector<vision::Code> codes;
  std::ranges::transform(image.descriptors, std::back_inserter(codes), vision::encode);
  return codes;
}

void grow(index::Vocabulary& vocabulary, index::Word word, const std::vector<vision::Code>& codes) {
  if (codes.size() < 16) {
    return;
  }
  const auto centres = vision::Centres::train(std::span(codes).first(std::min<size_t>(codes.size(), 400)), 8, 1);
  if (centres.size() < 2) {
    return;
  }
  const auto plan = index::Plan::split(word, centres, index::Cause::imported, 0);
  vocabulary.add(plan);
  std::vector<std::vector<vision::Code>> parts(centres.size());
  for (const vision::Code& code : codes) {
    parts[centres.nearest(code).index].push_back(code);
  }
  for (size_t i = 0; i < parts.size(); ++i) {
    grow(vocabulary, plan.successor(i), parts[i]);
  }
}

int main() {
  std::ignore = sodium_init();
  const vision::synthetic::Generator generator;
  std::vector<vision::Code> all;
  for (size_t image = 0; image < 4000; ++image) {
    std::ranges::copy(codes_of(generator.image(image)), std::back_inserter(all));
  }
  index::Vocabulary vocabulary;
  grow(vocabulary, index::kFirstWord, all);

  dht::testing::RoutingNetwork network(1);
  auto& asker = network[network.add()];
  Random& random = network.world().random();
  std::vector<dht::PeerInfo> peers(kPeers);
  for (uint32_t made = 0; dht::PeerInfo & peer : peers) {
    peer = {dht::PeerId{random()}, transport::Incarnation{random()}, network.world().new_address(), 1 + made++ / 60};
    dht::testing::introduce(peer, asker.directory);
    asker.rpc.parts_->channel.routes().add_round_trip(peer.address, 1ms);
  }
  for (uint64_t range = 0; range < 1 << 17; ++range) {
    const auto team = peers.begin() + static_cast<ptrdiff_t>(4 * random.below(kPeers / 4));
    asker.directory.learn({{dht::Key{range << 47}, 17}, 1, {team, team + 4}});
  }
  dht::LatencyModel latency(network.world().host(0).clock(), asker.rpc, 0);
  dht::HolderChoice choice(asker.directory, latency, random);

  std::vector<char> other_peers(96 << 20);
  std::vector<double> planning;
  std::vector<double> choosing;
  uint64_t sum = 0;
  for (size_t query = 0; query < 200; ++query) {
    const search::Body body{.codes = codes_of(generator.edited_copy(query, vision::synthetic::Edit::hard, 0, 0))};
    for (size_t at = 0; at < other_peers.size(); at += 64) {
      ++static_cast<volatile char&>(other_peers[at]);
    }
    const auto began = std::chrono::steady_clock::now();
    const auto plan = search::plan_lookups(body.codes, budget_for(body, {}, vocabulary.rough_word_count()), vocabulary);
    const auto planned = std::chrono::steady_clock::now();
    std::vector<dht::TriedHolders> tried(plan.size());
    std::vector<dht::HolderChoice::Wish> wishes;
    for (size_t i = 0; i < plan.size(); ++i) {
      wishes.push_back({plan[i].word, &tried[i]});
    }
    choice.choose(wishes);
    choosing.push_back((std::chrono::steady_clock::now() - planned) / 1.0us);
    planning.push_back((planned - began) / 1.0us);
    for (const auto& wish : wishes) {
      sum = (sum * 31) + static_cast<uint64_t>(choice.peer(wish.chosen).id);
    }
  }
  std::ranges::sort(planning);
  std::ranges::sort(choosing);
  fmt::print("{} words; median us: plan {:.0f}, choice {:.0f}; sum {:x}\n", vocabulary.rough_word_count(), planning[100],
             choosing[100], sum);
}
