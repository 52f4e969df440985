// The load generator's images and queries on a simulated network of whole peers, seeded as on forty machines.
// Usage: simulated_balance PEERS SEED [FIRST_SECOND]. It prints the busiest peer over the mean for each 30 s and for
// each half of ten minutes, and who those peers are. As in a trial, the hot clusters change every 120 s, and two of 40
// machines are lost at half time. "Messages" are datagrams sent and received, which stand for CPU. Build it with the
// libraries of `mosaic-stress` and tools/load/{corpus,copy_set_file,seed_vocabulary}.cpp.
#include <fmt/format.h>

#include <cmath>
#include <numeric>
#include <set>

#include "dht/directory/directory.h"
#include "tests/simulator/cluster.h"
#include "tools/load/seed_vocabulary.h"

using namespace mosaic;
using namespace mosaic::simulator;
using tools::load::Edit;

struct Mark {
  std::vector<double> messages, lookups, postings, collections;
  double epochs = 0, copied = 0, splits = 0, merges = 0;
};

Mark mark(Cluster& cluster) {
  Mark now;
  for (Peer* member : cluster.members()) {
    Peer& peer = *member;
    now.collections.push_back(peer.node->dht().hub_counters().collections);
    double& messages = now.messages.emplace_back();
    for (size_t priority = 0; priority < transport::kPriorities; ++priority) {
      const transport::Counters& counters = peer.node->rpc().counters();
      messages += counters.sent[priority].datagrams + counters.received[priority].datagrams;
    }
    now.lookups.push_back(peer.node->store().totals().lookups);
    now.postings.push_back(peer.node->store().totals().postings);
    now.epochs += peer.node->dht().status().epochs_decided;
    now.copied += peer.node->dht().status().repair_bytes_received;
  }
  now.splits = cluster.peer(0).node->index().status().splits;
  now.merges = cluster.peer(0).node->index().status().merges;
  return now;
}

double mean(const std::vector<double>& all) { return std::reduce(all.begin(), all.end()) / all.size(); }
double busiest(const std::vector<double>& all) { return std::ranges::max(all) / mean(all); }

void describe(std::string_view name, Cluster& cluster, const Mark& before, Mark after, double seconds) {
  for (size_t i = 0; i < after.messages.size(); ++i) {
    after.messages[i] -= before.messages[i];
    after.lookups[i] -= before.lookups[i];
    after.collections[i] -= before.collections[i];
  }
  size_t scattered = 0;
  std::vector<std::string> parts;
  std::vector<double> of_first_holders;
  for (Peer* peer : cluster.members()) {
    std::set<dht::PeerId> mates;
    size_t held = 0, led = 0;
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      held += range.role == "serving";
      led += range.role == "serving" && range.serving[0].address == peer->host.address();
      for (const dht::PeerInfo& holder : range.role == "serving" ? range.serving : std::vector<dht::PeerInfo>{}) {
        mates.insert(holder.id);
      }
    }
    scattered += mates.size() > 4;
    if (led > 0) {
      of_first_holders.push_back(after.messages[parts.size()]);
    }
    double longest = 0;
    for (const storage::ListSummary& list : peer->node->store().lists_in({})) {
      longest = std::max(longest, list.length / mean(after.postings));
    }
    parts.push_back(fmt::format(
        "peer {} leads {} of {}, with {} others; longest list {:.2f}, bytes {:.2f} as it sees them", peer->number, led,
        held, mates.size() - 1, longest, peer->node->store().bytes_in({}) / peer->node->dht().mean_load().bytes));
  }
  fmt::print(
      "{:>8}: messages {:.2f} of {:.1f}, lookups {:.2f} of {:.1f}, postings {:.2f}; {} epochs, {:.1f} MB, {} splits, "
      "{} merges, {} scattered\n",
      name, busiest(after.messages), mean(after.messages) / seconds, busiest(after.lookups),
      mean(after.lookups) / seconds, busiest(after.postings), after.epochs - before.epochs,
      (after.copied - before.copied) / 1e6, after.splits - before.splits, after.merges - before.merges, scattered);
  if (seconds > 70) {
    fmt::print("    first holders' mean messages {:.2f}\n", mean(of_first_holders) / mean(after.messages));
    for (const std::vector<double>* loads : {&after.messages, &after.lookups, &after.postings}) {
      std::vector<size_t> order(loads->size());
      std::iota(order.begin(), order.end(), 0);
      std::ranges::sort(order, std::greater(), [&](size_t i) { return (*loads)[i]; });
      for (const size_t rank : {0, 1, 2, 4, 8, 24}) {
        const size_t i = order[rank];
        fmt::print("    #{:<2} messages {:.2f}, lookups {:.2f}, postings {:.2f}, {} times a hub; {}\n", rank + 1,
                   after.messages[i] / mean(after.messages), after.lookups[i] / mean(after.lookups),
                   after.postings[i] / mean(after.postings), after.collections[i], parts[i]);
      }
    }
  }
  std::fflush(stdout);
}

Task<> publish(Peer* peer, vision::Features image) {
  co_await peer->node->publisher().publish(image, {}, peer->host.clock().now() + 10s);
}
Task<> ask(Peer* peer, vision::Features image) { co_await peer->node->searcher().search({.image = image}); }

int main(int argc, char** argv) {
  const size_t peers = std::stoul(argv[1]);
  const uint64_t images = 10 * peers;
  simulated::World world(std::stoul(argv[2]));
  const tools::load::Corpus corpus({.preloaded = images});
  const index::Vocabulary seed = tools::load::train_seed_vocabulary(corpus, {.peers = peers});
  Cluster cluster(world, {.peers = peers, .machines = 40, .store = {.min_free_bytes = 0}, .index = {}});
  world.fabric().set_all_links({.delay = 1ms, .jitter = 500us});
  const auto settle = [&] {
    for (int seconds = 0; seconds < 60 && cluster.why_unsettled(); seconds += 3) {
      world.run_for(3s);
    }
  };
  settle();
  world.run(cluster.peer(0).node->index().propose({seed.retirements().begin(), seed.retirements().end()},
                                                  cluster.peer(0).host.clock().now() + 1min));
  world.run_for(10s);
  settle();
  fmt::print("founded\n");
  std::fflush(stdout);
  Random& random = world.random();
  std::vector<Peer*> living = cluster.members();
  const auto submit = [&](auto request, vision::Features image) {
    Peer& peer = *living[random.below(living.size())];
    peer.host.clock().post([&peer, request, image] { peer.requests.spawn(request(&peer, image)); });
  };
  Mark last = mark(cluster);
  const auto report = [&](std::string_view name, double seconds) {
    const Mark now = mark(cluster);
    describe(name, cluster, std::exchange(last, now), now, seconds);
  };
  uint64_t next = 0;
  for (; next < images; ++next) {
    submit(publish, corpus.image(next));
    world.run_for(Duration(40s) / images);
  }
  world.run_for(30s);
  report("preload", 70);
  const uint64_t requests = peers * 7000 / 60'000.0 * 30;
  Mark half = last;
  for (int spell = argc > 3 ? std::stoi(argv[3]) / 30 : 0; spell < 20; ++spell) {
    const uint64_t hot = (spell / 4) - (argc > 3 ? std::stoi(argv[3]) / 120 : 0);
    for (uint64_t i = 0; i < requests; ++i) {
      const uint64_t present = hot * vision::synthetic::kImagesPerHotSet + next;
      const uint64_t kind = random.below(700);
      const auto rank =
          static_cast<uint64_t>(std::pow(1 + random.below(1000000) / 1e6 * (std::pow(images + 1.0, 0.2) - 1), 5));
      const uint64_t popular = (rank + hot * (images / 7)) * 1'000'000'007 % images;
      if (kind >= 500) {
        submit(publish, corpus.image(present));
        ++next;
      } else {
        submit(ask, kind < 125 ? corpus.unrelated(random(), present)
                    : kind < 425
                        ? corpus.copy(kind < 300 ? Edit::easy : Edit::hard, popular, random(), present).features
                        : corpus.image(kind < 450 ? popular : random.below(images)));
      }
      world.run_for(Duration(30s) / requests);
    }
    report(fmt::format("{} s", 30 * (spell + 1)), 30);
    if (spell % 10 == 3) {
      describe("so far", cluster, half, last, 120);
    }
    if (spell % 10 == 9) {
      describe("half", cluster, half, last, 300);
      for (Peer* peer : living) {
        if (cluster.machine_of(peer->number) == 7 || cluster.machine_of(peer->number) == 8) {
          cluster.kill_for_good(*peer);
        }
      }
      living = cluster.members();
      half = last = mark(cluster);
    }
  }
  std::_Exit(0);
}
