// Measures what it costs to know that a search's reads are current, on the whole DHT in the simulator. A search is its
// two rounds, of lookups and records. Computing takes no time here, so read the waits and the traffic.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "tests/dht/replication/searched_network.h"

namespace mosaic::dht::testing {
namespace {

void print(std::string_view spell, const SearchedNetwork::Spell& result) {
  const auto ms = [](Duration wait) { return std::chrono::duration<double, std::milli>(wait).count(); };
  fmt::print(
      "{:<14}{:>6} searches, {} failed, {:>5} fell back; p50 {:>5.1f}, p99 {:>5.1f} ms; a peer's second has {:.2f} "
      "datagrams, and the worst {:.2f}\n",
      spell, result.waits.size(), result.failed, result.fell_back, ms(result.percentile(50)), ms(result.percentile(99)),
      result.datagrams, result.most_datagrams);
  std::ignore = std::fflush(stdout);
}

int run(int argc, char** argv) {
  SearchedNetwork::Shape shape;
  double searches_per_second = 50;
  int seconds = 20;
  std::vector<std::string> spells = {"calm"};
  const std::map<std::string, std::function<void(SearchedNetwork&)>> beginnings = {
      {"calm", [](SearchedNetwork&) {}},
      {"loss", [](SearchedNetwork& network) { network.set_loss(0.001); }},
      {"kill_juror", [](SearchedNetwork& network) { network.juror(0).kill(); }},
      {"slow_juror",
       [](SearchedNetwork& network) { network.juror(kPanels).host.line().set_quality({.delay = 125ms}); }},
      {"move_juror", [](SearchedNetwork& network) { network.move_away_from(network.juror(2 * kPanels)); }},
      {"kill_peer", [](SearchedNetwork& network) { network.any_peer().kill(); }},
      {"move_peer",
       [](SearchedNetwork& network) { network.move_away_from(network.victim(network.any_peer().dht().self())); }},
  };
  CLI::App app("Prints a line for each spell. What one does to the network lasts through the later ones.");
  app.add_option("spells", spells)->check(CLI::IsMember(beginnings));
  app.add_option("--peers", shape.peers)->capture_default_str();
  app.add_option("--machines", shape.machines)->capture_default_str();
  app.add_option("--regions", shape.regions, "150 ms apart, with 20 to 30 ms inside each")->capture_default_str();
  app.add_flag("!--unlabelled", shape.has_labels, "The peers are not told their regions");
  app.add_option("--seed", shape.seed)->capture_default_str();
  app.add_option("--rate", searches_per_second, "Searches a second, over all peers")->capture_default_str();
  app.add_option("--seconds", seconds, "Of each spell")->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  SearchedNetwork network(shape);
  print("idle", network.search_for(10s, 0));
  print("warming", network.search_for(10s, searches_per_second));
  for (const std::string& spell : spells) {
    beginnings.at(spell)(network);
    print(spell, network.search_for(seconds * 1s, searches_per_second));
  }
  return 0;
}

}  // namespace
}  // namespace mosaic::dht::testing

int main(int argc, char** argv) { return mosaic::dht::testing::run(argc, argv); }  // NOLINT(bugprone-exception-escape)
