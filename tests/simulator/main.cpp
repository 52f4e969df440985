// mosaic-simulate: runs seeds of the whole-system simulator. docs/testing.md explains it.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cstring>
#include <map>
#include <span>

#include "runtime/check.h"
#include "tests/simulator/random_run.h"

namespace mosaic::simulator {
namespace {

constexpr int kViolationStatus = 3;

struct Campaign {
  uint64_t first_seed = 1;
  uint64_t last_seed = 1;
  size_t jobs = 1;
  size_t max_failures = 20;
  std::optional<double> minutes;
  rlim_t cpu_seconds_for_seed = 300;
  RunOptions run;
};

void print_failure(uint64_t seed, const RunOptions& run, std::string_view what) {
  std::string wide = run.wide.empty() ? "" : " --wide";
  for (const auto& [name, widening] : kWidenings) {
    wide += run.wide.contains(widening) ? fmt::format(" {}", name) : "";
  }
  fmt::print("seed {} FAILED: {}\n  replay: mosaic-simulate --seed {}{}{}{}{} --verbose\n", seed, what, seed, wide,
             std::string(run.uneven ? " --uneven" : "") + (run.only_slowness ? " --only-slowness" : ""),
             run.peers > 0 ? fmt::format(" --peers {}", run.peers) : "",
             run.storms != RunOptions().storms ? fmt::format(" --storms {}", run.storms) : "");
  std::fflush(stdout);
}

void print_totals(uint64_t seeds, size_t failures, const RunTotals& totals) {
  fmt::print(
      "{} seeds, {} failed; {} simulated seconds, {} datagrams\nwrites: {} acknowledged, {} busy; reads: {} complete, "
      "{} partial, {} busy; words: {} split, {} merged, {} striped\npostings of removed images sought: {}\n",
      seeds, failures, totals.simulated_seconds, totals.datagrams, totals.writes_acknowledged, totals.writes_busy,
      totals.reads_complete, totals.reads_partial, totals.reads_busy, totals.splits, totals.merges, totals.stripes,
      totals.postings_removed);
  for (size_t kind = 0; kind < kFaultNames.size(); ++kind) {
    fmt::print("{}{} {}", kind == 0 ? "faults: " : ", ", totals.faults.by_kind[kind], kFaultNames[kind]);
  }
  fmt::print("\n");
}

bool run_seed(uint64_t seed, const RunOptions& run, RunTotals& totals) {
  const RunResult result = random_run(seed, run);
  totals = result.totals;
  if (result.violation) {
    print_failure(seed, run, *result.violation);
  }
  return !result.violation;
}

// Each seed gets a process, so that a failed check, a sanitizer's report or an endless loop still names its seed.
bool run_campaign(const Campaign& campaign) {
  struct Job {
    uint64_t seed;
    RunTotals* totals;
  };
  void* shared =
      mmap(nullptr, campaign.jobs * sizeof(RunTotals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check(shared != MAP_FAILED, "memory for the jobs' totals is mapped");
  std::vector<RunTotals*> free_slots;
  for (RunTotals& slot : std::span(static_cast<RunTotals*>(shared), campaign.jobs)) {
    free_slots.push_back(&slot);
  }
  std::map<pid_t, Job> jobs;
  RunTotals totals;
  size_t failures = 0;
  uint64_t seed = campaign.first_seed;
  const auto start = std::chrono::steady_clock::now();
  const auto has_time = [&] {
    return !campaign.minutes || std::chrono::steady_clock::now() - start < *campaign.minutes * std::chrono::minutes(1);
  };
  while (true) {
    for (; seed <= campaign.last_seed && failures < campaign.max_failures && !free_slots.empty() && has_time();
         ++seed) {
      const Job job{.seed = seed, .totals = free_slots.back()};
      free_slots.pop_back();
      const pid_t child = fork();
      check(child >= 0, "a process starts for each seed");
      if (child == 0) {
        const rlimit limit{.rlim_cur = campaign.cpu_seconds_for_seed, .rlim_max = RLIM_INFINITY};
        setrlimit(RLIMIT_CPU, &limit);
        std::exit(run_seed(seed, campaign.run, *job.totals) ? 0 : kViolationStatus);
      }
      jobs[child] = job;
    }
    if (jobs.empty()) {
      break;
    }
    int status = 0;
    const Job job = jobs.extract(wait(&status)).mapped();
    totals.add(std::exchange(*job.totals, {}));
    free_slots.push_back(job.totals);
    failures += status != 0 ? 1 : 0;
    if (status != 0 && WEXITSTATUS(status) != kViolationStatus) {
      print_failure(job.seed, campaign.run,
                    WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "it stopped with an error");
    }
  }
  print_totals(seed - campaign.first_seed, failures, totals);
  return failures == 0;
}

int run(int argc, char** argv) {
  Campaign campaign;
  std::optional<uint64_t> seed;
  CLI::App app("Runs whole Mosaic networks under random faults, and checks every answer against the promises.");
  CLI::Option* one_seed = app.add_option("--seed", seed, "Run one seed, in this process");
  app.add_option_function<std::string>(
         "--seeds",
         [&](const std::string& range) {
           const size_t dots = range.find("..");
           if (dots == std::string::npos || !CLI::detail::lexical_cast(range.substr(0, dots), campaign.first_seed) ||
               !CLI::detail::lexical_cast(range.substr(dots + 2), campaign.last_seed) ||
               campaign.first_seed > campaign.last_seed) {
             throw CLI::ValidationError("--seeds", "give a range such as 1..1000");
           }
         },
         "Run the seeds FIRST..LAST")
      ->excludes(one_seed);
  app.add_option("--jobs", campaign.jobs, "Seeds to run at once")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", campaign.max_failures, "Start no more seeds after this many have failed")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--minutes", campaign.minutes, "Start no more seeds after this long")->check(CLI::PositiveNumber);
  app.add_option("--cpu-limit", campaign.cpu_seconds_for_seed, "Seconds after which a seed counts as stuck")
      ->capture_default_str();
  app.add_option("--peers", campaign.run.peers, "Peers at the start; by default 3 to 16, and 100 for every 40th seed")
      ->check(CLI::Range(3, 100'000));
  app.add_option("--storms", campaign.run.storms, "Spells of faults in each run")->capture_default_str();
  app.add_flag("--only-slowness", campaign.run.only_slowness, "Give every storm one slow peer or machine, and no more");
  app.add_flag("--uneven", campaign.run.uneven, "Put those peers on one machine, and add a few small and distant ones");
  const std::map<std::string, Widening> widenings(kWidenings.begin(), kWidenings.end());
  std::vector<std::string> wide;
  const CLI::Option* is_wide = app.add_option("--wide", wide, "Add these kinds of request and fault, or all of them")
                                   ->expected(0, -1)
                                   ->check(CLI::IsMember(widenings));
  app.add_flag("-v,--verbose", campaign.run.verbose, "Print faults, requests and peers' logs with simulated times");
  CLI11_PARSE(app, argc, argv);
  std::erase(wide, "");
  for (const auto& [name, widening] : widenings) {
    if (is_wide->count() > 0 && (wide.empty() || std::ranges::count(wide, name) > 0)) {
      campaign.run.wide.insert(widening);
    }
  }
  if (!seed) {
    return run_campaign(campaign) ? 0 : 1;
  }
  RunTotals totals;
  const bool passed = run_seed(*seed, campaign.run, totals);
  print_totals(1, passed ? 0 : 1, totals);
  return passed ? 0 : 1;
}

}  // namespace
}  // namespace mosaic::simulator

int main(int argc, char** argv) { return mosaic::simulator::run(argc, argv); }  // NOLINT(bugprone-exception-escape)
