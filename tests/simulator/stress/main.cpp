// mosaic-stress: runs simulated networks through slow peers, overload and partitions. See journal/stress-trials.md.
#include <CLI/CLI.hpp>

#include "tests/simulator/stress/rows.h"

namespace mosaic::simulator {
namespace {

int run(int argc, char** argv) {
  TrialOptions options;
  std::vector<std::string> rows;
  CLI::App app("Puts a simulated network of whole peers through a fault, and holds its figures to their limits.");
  app.option_defaults()->always_capture_default();
  app.add_option("rows", rows, "The faults, one after another")->required()->check(CLI::IsMember(row_names()));
  app.add_option("--peers", options.peers)->check(CLI::Range(4, 100'000));
  app.add_option("--machines", options.machines, "By default one for each peer, up to 12");
  app.add_flag("--whole-machines", options.whole_machines, "A slow fault strikes machines, not single peers");
  app.add_option("--share", options.share, "Of those that it strikes; at least one")->check(CLI::Range(0.0, 0.9));
  app.add_option_function<int>(
         "--seconds", [&](int seconds) { options.length = seconds * 1s; }, "How long the fault lasts")
      ->check(CLI::PositiveNumber);
  app.add_option_function<int>(
         "--round-trip-ms", [&](int time) { options.round_trip = time * 1ms; }, "Between machines; 20 by default")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--seed", options.seed);
  app.add_flag("-v,--verbose", options.verbose, "Print the peers' logs with simulated times");
  app.add_flag("--timeline", options.prints_timeline, "Print each second's service, pressure and datagrams");
  CLI11_PARSE(app, argc, argv);
  bool passed = true;
  for (const std::string& row : rows) {
    const Report report = run_row(row, options);
    fmt::print("{} {}\n{}", row, report.passed() ? "passed" : "FAILED", report.text());
    std::ignore = std::fflush(stdout);
    passed &= report.passed();
  }
  return passed ? 0 : 1;
}

}  // namespace
}  // namespace mosaic::simulator

int main(int argc, char** argv) { return mosaic::simulator::run(argc, argv); }  // NOLINT(bugprone-exception-escape)
