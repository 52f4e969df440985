#include "tools/load/commands.h"

#include <fmt/core.h>

#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>

#include "app/client/token.h"
#include "app/open_files.h"
#include "app/peer/addresses.h"
#include "index/vocabulary/vocabulary_file.h"
#include "tools/load/open_loop.h"
#include "tools/load/passes.h"
#include "tools/load/seed_vocabulary.h"
#include "tools/load/summary.h"

namespace mosaic::tools::load {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr uint64_t kMostExportedCopies = 1000;
// Lets the threads start before the first request is due.
constexpr double kSetUpS = 0.1;

struct Arguments {
  TargetOptions targets;
  CorpusOptions corpus;
  DriverOptions driver;
  OpenLoopOptions open_loop{.run = 0};
  PassOptions pass;
  std::pair<unsigned, unsigned> shard{0, 1};
  std::optional<double> start_at;
  bool may_start_late = false;
  bool verify_afterwards = false;
  uint64_t copies = 0;
  SeedOptions seed;

  bool as_json = false;
  bool with_timeline = false;
  fs::path output;
  std::vector<fs::path> paths;
};

void finish(const Report& report, const Arguments& arguments) {
  const json summary = summarize(report);
  if (arguments.as_json) {
    fmt::print("{}\n", summary.dump(-1, ' ', false, json::error_handler_t::replace));
  } else {
    fmt::print("{}{}", arguments.with_timeline ? timeline_text(summary) : "", summary_text(summary));
  }
  if (!arguments.output.empty()) {
    write_file(arguments.output, report.text());
  }
  if (!report.passed() || asked_to_stop()) {
    throw CLI::RuntimeError(1);
  }
}

void load_network(Arguments& arguments, const std::function<Report(LoadContext)>& work) {
  std::tie(arguments.driver.shard, arguments.driver.shards) = arguments.shard;
  if (arguments.driver.shard >= arguments.driver.shards) {
    throw std::runtime_error("--shard I/N counts I from 0 to N - 1");
  }
  if (arguments.targets.clusters.empty() && arguments.targets.urls.empty()) {
    const std::optional<std::string> peer = app::environment_value("MOSAIC_PEER");
    if (!peer) {
      throw std::runtime_error("say where the network is, with --dir or --peer");
    }
    arguments.targets.urls = {*peer};
  }
  if (arguments.targets.clusters.empty()) {
    arguments.targets.token = app::users_token(std::ranges::all_of(
        arguments.targets.urls, [](const std::string& url) { return app::is_this_machine(app::resolve_url(url)); }));
  }
  // Each request in flight takes a connection.
  app::allow_many_files();
  const Corpus corpus(arguments.corpus);
  Targets targets(arguments.targets);
  finish(work({corpus, targets, arguments.driver, app::SteadyClock::now()}), arguments);
}

Report verified(Report run, const Arguments& arguments, LoadContext context) {
  if (arguments.verify_afterwards && !asked_to_stop()) {
    context.start = app::SteadyClock::now();
    run.merge_checks(verify_run(context, arguments.pass, run));
  }
  return run;
}

Report run_mix(Arguments& arguments, LoadContext context) {
  OpenLoopOptions& options = arguments.open_loop;
  const double now_s = Seconds(std::chrono::system_clock::now().time_since_epoch()).count();
  const double begin_s = arguments.start_at.value_or(now_s + kSetUpS);
  if (begin_s < now_s && !arguments.may_start_late) {
    throw std::runtime_error(fmt::format("--start-at passed {:.1f} s ago", now_s - begin_s));
  }
  if (options.run == 0) {
    options.run = 1 + (static_cast<uint64_t>(begin_s * 10) % OpenLoopOptions::kMaxRun);
  }
  context.start = after(app::SteadyClock::now(), std::max(begin_s - now_s, kSetUpS) + options.warm_up_s);
  catch_stop_signals();
  Progress progress(arguments.output);
  return verified(run_open_loop(context, options, progress), arguments, context);
}

Report merge_files(const std::vector<fs::path>& files) {
  Report merged;
  for (const fs::path& file : files) {
    try {
      merged.merge(Report::from_json(json::parse(std::ifstream(file))));
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("{} is no report from --out: {}", file.string(), error.what()));
    }
  }
  return merged;
}

void export_copy_set(const CorpusOptions& options, const fs::path& folder) {
  const Corpus corpus({.preloaded = options.preloaded, .synthetic = options.synthetic, .sharing = options.sharing});
  fs::create_directories(folder);
  CopySetFile::write(folder / "collection", options.preloaded, [&](uint64_t number) { return corpus.image(number); });
  for (const Edit edit : {Edit::easy, Edit::hard}) {
    CopySetFile::write(folder / name_of(edit), std::min(options.preloaded, kMostExportedCopies),
                       [&](uint64_t number) { return corpus.copy(edit, number, 0, number).features; });
  }
}

void add_network_options(CLI::App& load, Arguments& arguments) {
  load.option_defaults()->group("The network");
  load.add_option("--dir", arguments.targets.clusters, "A cluster's folder or cluster.json; may be repeated")
      ->allow_extra_args(false);
  load.add_option("--only", arguments.targets.only, "Send only to these of its peers, as in peer0,peer3")
      ->delimiter(',')
      ->allow_extra_args(false);
  load.add_option("--peer", arguments.targets.urls, "A peer's URL; may be repeated (default: MOSAIC_PEER)")
      ->delimiter(',')
      ->allow_extra_args(false);
  load.add_option("--spread-readings", arguments.targets.reading_s, "Seconds over which to read the peers' metrics")
      ->check(CLI::Range(0.0, 3600.0).description(""));
  load.add_flag("--no-readings", arguments.targets.skips_readings, "Read no metrics, and report no costs");
  DriverOptions& driver = arguments.driver;
  load.add_option("--threads", driver.threads, "Of this generator")->check(CLI::Range(1, 256));
  load.add_option("--shard", arguments.shard, "This generator's place among several, from 0")
      ->delimiter('/')
      ->type_name("I/N")
      ->default_str("0/1");
  load.add_option("--timeout", driver.timeout_s, "Seconds after which a request is unanswered")
      ->check(CLI::PositiveNumber);
  load.add_option("-k", driver.results_per_search, "Results a search")->check(CLI::PositiveNumber);
  load.add_option("--search-parameters", driver.search_parameters, "Such as exhaustive=true&deadline_ms=200");
}

void add_corpus_options(CLI::App& load, CorpusOptions& corpus) {
  load.option_defaults()->group("The images (give every command the same)");
  load.add_option("--images", corpus.preloaded, "The size of the preload");
  load.add_option("--copy-set", corpus.copy_set, "Take the preload and its copies from this folder")
      ->check(CLI::ExistingDirectory);
  load.add_option("--seed", corpus.synthetic.seed, "Chooses the synthetic images");
  load.add_option("--sharing", corpus.sharing, "The share of them that carry a common part, such as a logo")
      ->check(CLI::Range(0.0, 1.0).description(""));
  load.add_option("--images-per-era", corpus.synthetic.images_per_era, "New clusters appear this often")
      ->check(CLI::PositiveNumber);
}

void add_mix_options(CLI::App& load, Arguments& arguments) {
  load.option_defaults()->group("The mix");
  OpenLoopOptions& mix = arguments.open_loop;
  for (CLI::Option* option : {
           load.add_option("--searches", mix.searches, "A second, from this generator"),
           load.add_option("--publishes", mix.publishes, "A second, of new images"),
           load.add_option("--removals", mix.removals, "A second, of images that this run published"),
           load.add_option("--famous", mix.famous, "Further searches a second, for the picture of `load crowd`"),
           load.add_option("--warm-up", mix.warm_up_s, "Seconds before counting begins"),
           load.add_option("--zipf", mix.zipf_exponent, "The skew of popularity; 0 is uniform"),
           load.add_option("--hot-change", mix.hot_change_s, "Seconds after which other things are hot; 0 is never"),
       }) {
    option->check(CLI::Range(0.0, 1e9).description(""));
  }
  load.add_option("--first-hot-set", mix.first_hot_set, "What is hot at the start; the preload has set 0");
  load.add_option("--duration", mix.duration_s, "Seconds")->check(CLI::PositiveNumber);
  load.add_option("--start-at", arguments.start_at, "Unix time at which to begin, so that generators run together");
  load.add_flag("--may-start-late", arguments.may_start_late, "If that time has passed, begin at once");
  load.add_option("--run", mix.run, "Chooses the schedule and new images; 0 takes it from the start time")
      ->check(CLI::Range(0U, OpenLoopOptions::kMaxRun));
  load.add_flag("--verify", arguments.verify_afterwards, "Afterwards, verify all that this run published or removed");
}

void add_pass_and_output_options(CLI::App& load, Arguments& arguments) {
  load.option_defaults()->group("For preload, crowd, takedown, verify and recall");
  PassOptions& pass = arguments.pass;
  load.add_option("--concurrency", pass.concurrency, "Requests in flight")->check(CLI::Range(1, 2000));
  load.add_option("--rate", pass.rate, "At most this many images a second; 0 is no limit")
      ->check(CLI::NonNegativeNumber);
  load.add_option("--patience", pass.patience_s, "Seconds for which one request is tried again");
  load.add_option("--from", pass.from, "The first image, as when extending a preload");
  load.add_option("--sample", pass.sample, "Only about this many images, evenly spread; 0 is all");

  load.option_defaults()->group("Output");
  load.add_flag("--json", arguments.as_json, "Print the summary as JSON");
  load.add_flag("--timeline", arguments.with_timeline, "Print a line for each second too");
  load.add_option("--out", arguments.output, "Keep the full report here, for `load merge`");
}

}  // namespace

void add_load_commands(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* load = program.add_subcommand("load", "Send a steady mix of requests to a network, and check every answer");
  load->require_subcommand(0, 1);
  load->option_defaults()->always_capture_default();
  add_network_options(*load, *arguments);
  add_corpus_options(*load, arguments->corpus);
  add_mix_options(*load, *arguments);
  add_pass_and_output_options(*load, *arguments);
  load->callback([arguments, load] {
    if (load->get_subcommands().empty()) {
      load_network(*arguments, [&](const LoadContext& context) { return run_mix(*arguments, context); });
    }
  });

  const auto add_step = [&](const char* name, const char* description) {
    return load->add_subcommand(name, description)->fallthrough()->footer("`mosaic load --help` lists the options.");
  };
  const auto require_images = [arguments] {
    if (arguments->corpus.preloaded == 0) {
      throw std::runtime_error("say how many images, with --images");
    }
  };
  const auto add_pass = [&](const char* name, const char* description, auto pass) {
    add_step(name, description)->callback([arguments, require_images, pass] {
      require_images();
      load_network(*arguments, [&](const LoadContext& context) { return pass(context, arguments->pass); });
    });
  };
  add_pass("preload", "Publish the first --images images, as fast as the network takes them", &preload);
  add_pass("recall", "Ask once for each edited copy, and for as many unrelated images", &measure_recall);

  const auto add_copies = [arguments](CLI::App* step, const char* description) {
    return step->add_option("--copies", arguments->copies, description)
        ->check(CLI::Range(uint64_t{1}, Corpus::kMostCopies).description(""));
  };
  CLI::App* crowd = add_step("crowd", "Publish one famous picture, and many edited copies of it");
  add_copies(crowd, "How many")->required();
  crowd->callback([arguments] {
    load_network(*arguments, [&](const LoadContext& context) {
      return publish_crowd(context, arguments->pass, arguments->copies);
    });
  });

  CLI::App* takedown =
      add_step("takedown", "Remove the preloaded images from --from on, as fast as the network lets it");
  add_copies(takedown, "Remove instead so many copies of the famous picture");
  takedown->callback([arguments, require_images] {
    if (arguments->copies == 0) {
      require_images();
    }
    load_network(*arguments, [&](const LoadContext& context) {
      return verified(take_down(context, arguments->pass, arguments->copies), *arguments, context);
    });
  });

  CLI::App* verify = add_step("verify", "Check that each preloaded image is found, and has three copies");
  verify->add_option("--of-run", arguments->paths, "Check instead what the run with this report published and removed")
      ->check(CLI::ExistingFile);
  verify->callback([arguments, require_images] {
    if (arguments->paths.empty()) {
      require_images();
    }
    load_network(*arguments, [&](const LoadContext& context) {
      return arguments->paths.empty() ? verify_preload(context, arguments->pass)
                                      : verify_run(context, arguments->pass, merge_files(arguments->paths));
    });
  });

  CLI::App* merge = add_step("merge", "Sum up the reports of generators that ran together");
  merge->add_option("reports", arguments->paths, "Files written by --out")->required()->check(CLI::ExistingFile);
  merge->callback([arguments] { finish(merge_files(arguments->paths), *arguments); });

  CLI::App* exporting = add_step("export", "Write --images synthetic images, and edits of the first, as a copy set");
  exporting->add_option("folder", arguments->output, "Where")->required();
  exporting->callback([arguments, require_images] {
    require_images();
    export_copy_set(arguments->corpus, arguments->output);
  });

  CLI::App* training = add_step("seed", "Train a vocabulary on --images images, for `mosaic words --import`");
  training->add_option("file", arguments->output, "Where")->required();
  CLI::App* size = training->add_option_group("The size of words");
  size->add_option("--for-peers", arguments->seed.peers, "As a network of so many peers would split them")
      ->check(CLI::Range(3, 1'000'000).description(""));
  size->add_option("--split-at", arguments->seed.split_at, "The most postings of those images that a word may have")
      ->check(CLI::Range(SeedOptions::kLeastSplit, 1e12).description(""));
  size->require_option();
  training->callback([arguments, require_images] {
    require_images();
    const index::Vocabulary seed = train_seed_vocabulary(Corpus(arguments->corpus), arguments->seed);
    write_file(arguments->output, index::export_vocabulary(seed));
    fmt::print("{} words\n", seed.word_count());
  });
}

}  // namespace mosaic::tools::load
