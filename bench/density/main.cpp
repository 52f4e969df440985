// Recall among more images than anyone here has. It streams strangers past the queries, builds some words' lists at
// their full length, and draws whole searches from both. journal/density.md has the method and its checks.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>
#include <numeric>

#include "bench/density/dense_search.h"
#include "bench/density/slice.h"
#include "bench/vocabulary/whole_index.h"
#include "tools/load/seed_vocabulary.h"

namespace mosaic::bench {
namespace {

constexpr size_t kSampledWords = 400;
// Their lookups in those words are the probes.
constexpr size_t kProbingCopies = 30'000;

struct Options {
  std::filesystem::path work;
  std::filesystem::path photographs;
  std::filesystem::path slice;
  std::optional<size_t> slice_length;
  std::string name = "outcomes";
  double images = kFullImages;
  size_t peers = 60'000;
  size_t half = 1;
  size_t queries = 3000;
  size_t strangers = 100'000;
  size_t lists = 100;
  Density::Assumptions assumptions;
  search::SearchOptions search;
  size_t threads = 4;
};

template <typename T>
void save(const std::filesystem::path& path, const std::vector<T>& items) {
  std::ofstream file(path, std::ios::binary);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file.write(reinterpret_cast<const char*>(items.data()), items.size() * sizeof(T));
}

// What `make` returns, or returned in an earlier run.
template <typename T, typename Make>
std::vector<T> kept(const std::filesystem::path& path, Make make) {
  if (!std::filesystem::exists(path)) {
    const std::clock_t began = std::clock();
    save<T>(path, make());
    fmt::print(stderr, "made {} in {} s of CPU\n", path.string(), (std::clock() - began) / CLOCKS_PER_SEC);
  }
  std::vector<T> items(std::filesystem::file_size(path) / sizeof(T));
  std::ifstream(path, std::ios::binary).read(reinterpret_cast<char*>(items.data()), items.size() * sizeof(T));
  return items;
}

index::Vocabulary seed_for(const Collection& collection, const Options& options) {
  const std::vector<char> bytes = kept<char>(options.work / "vocabulary", [&] {
    const auto trained = tools::load::train_seed_vocabulary(collection.training_codes(), {.peers = options.peers});
    std::string plans;
    for (const index::Plan& plan : trained.retirements()) {
      plan.append_to(plans);
    }
    return std::vector(plans.begin(), plans.end());
  });
  index::Vocabulary vocabulary;
  for (ByteReader reader({bytes.data(), bytes.size()}); const auto plan = index::Plan::read(reader);) {
    vocabulary.add(*plan);
  }
  return vocabulary;
}

template <typename T, typename Field>
double mean_of(const std::vector<T>& all, Field field) {
  return std::transform_reduce(all.begin(), all.end(), 0.0, std::plus(),
                               [&](const T& one) { return static_cast<double>(std::invoke(field, one)); }) /
         static_cast<double>(all.size());
}

class Trial {
 public:
  explicit Trial(const Options& options)
      : options_(options),
        collection_(options.photographs.empty() ? Collection::synthetic(options.half)
                                                : Collection::photographs(options.photographs, options.half)),
        vocabulary_(seed_for(*collection_, options)),
        setting_{*collection_, vocabulary_, options.threads},
        streamed_(std::min(options.strangers, collection_->strangers() - collection_->companions())),
        probes_(kept<Probe>(file("probes"), [&] { return choose_probes(setting_, kProbingCopies, kSampledWords); })) {
    add_copies(Edit::hard, options.queries);
    add_copies(Edit::easy, options.queries / 3);
    stream();
  }

  void report() const {
    fmt::print("{} words. Measured among {} images, with lists scanned whole:\n", vocabulary_.word_count(),
               collection_->companions() + streamed_);
    report_searches(nullptr);
    if (options_.lists == 0) {
      return;
    }

    Density::Assumptions assumptions = options_.assumptions;
    assumptions.growth = growth();
    const auto outcomes = kept<Outcome>(file(fmt::format("{}-{}", options_.name, options_.images)), [&] {
      return probe_full_lists(setting_, chosen_samples(), growth(), probes_);
    });
    report_lists(outcomes);
    fmt::print("EXTRAPOLATED {:.0f}-fold, to {:.0f} images:\n", assumptions.growth, options_.images);
    const Density density(outcomes, assumptions);
    report_searches(&density);
  }

  void write_slice() const {
    std::vector<size_t> lengths;
    for (const WordSample& sample : chosen_samples()) {
      lengths.push_back(options_.slice_length.value_or(std::lround(growth() * static_cast<double>(sample.postings))));
    }
    bench::write_slice(setting_, chosen_samples(), lengths, probes_, options_.slice);
  }

 private:
  double growth() const { return options_.images / static_cast<double>(streamed_); }

  std::span<const WordSample> chosen_samples() const {
    return std::span(samples_).first(std::min(options_.lists, samples_.size()));
  }

  std::filesystem::path file(std::string_view name) const {
    return options_.work / fmt::format("{}-{}", name, options_.half);
  }

  void add_copies(Edit edit, size_t wanted) {
    for (size_t i = 0; i < std::min(wanted, collection_->copies(edit)); ++i) {
      edits_.push_back(edit);
      starts_.push_back(starts_.back() + copies_.emplace_back(collection_->copy(edit, i)).query.body.codes.size());
    }
  }

  void stream() {
    const size_t first = collection_->companions();
    const auto named = [&](std::string_view kind) {
      return file(fmt::format("{}-{}-{}", kind, copies_.size(), streamed_));
    };
    companions_ = first == 0 ? std::vector<Neighbours>(starts_.back()) : kept<Neighbours>(named("companions"), [&] {
      return stream_strangers(setting_, copies_, 0, first, {});
    });
    for (const Probe& probe : probes_) {
      if (samples_.empty() || samples_.back().word != probe.word) {
        samples_.push_back({.word = probe.word});
      }
    }
    strangers_ = kept<Neighbours>(
        named("strangers"), [&] { return stream_strangers(setting_, copies_, first, first + streamed_, samples_); });
    samples_ = kept<WordSample>(named("samples"), [&] { return samples_; });
    falloffs_ = falloffs_of(strangers_);
  }

  static void report_lists(const std::vector<Outcome>& outcomes) {
    std::vector<Outcome> reachable;
    std::ranges::copy_if(outcomes, std::back_inserter(reachable), &Outcome::is_reachable);
    fmt::print("Measured in the store's cells, among {:.0f} Gaussian strangers on average:\n",
               mean_of(reachable, &Outcome::list_length));
    for (size_t place = 0; place < kEfforts.size(); ++place) {
      fmt::print("  effort {:2}: {:5.0f} signatures, returns {:.3f} of the {} true matches among a list's best three\n",
                 kEfforts[place], mean_of(outcomes, [&](const Outcome& one) { return one.answers[place].signatures; }),
                 mean_of(reachable, [&](const Outcome& one) { return one.answers[place].has_truth; }),
                 reachable.size());
    }
  }

  void report_searches(const Density* density) const {
    for (const Edit edit : {Edit::hard, Edit::easy}) {
      if (!options_.photographs.empty()) {
        report_searches(density, edit, true);
      }
      report_searches(density, edit, false);
    }
  }

  void report_searches(const Density* density, Edit edit, bool with_keypoints) const {
    const size_t first = std::ranges::find(edits_, edit) - edits_.begin();
    std::vector<SearchTally> tallies(std::ranges::count(edits_, edit));
    in_parallel(options_.threads, tallies.size(), [&](size_t i) {
      Copy copy = copies_[first + i];
      if (!with_keypoints) {
        copy.query.body.keypoints.clear();
      }
      const size_t start = starts_[first + i];
      const Surroundings surroundings{std::span(companions_).subspan(start), std::span(strangers_).subspan(start),
                                      std::span(falloffs_).subspan(start)};
      tallies[i] = search_for(setting_, copy, options_.search, surroundings, density);
    });
    const auto mean = [&](double SearchTally::* field) { return mean_of(tallies, field); };
    fmt::print(
        "  {} {} {:8}: recall@1 {:.4f}, called a copy {:.4f}, found beside a copy {:.4f}, false copies {:.4f}, "
        "{:.1f} true hits, {:.0f} words, {:.0f} lookups, {:.0f} signatures, {:.2f} records\n",
        tallies.size(), edit == Edit::hard ? "hard" : "easy", with_keypoints ? "pictures" : "bare",
        mean(&SearchTally::found), mean(&SearchTally::called_copy), mean(&SearchTally::found_beside_a_copy),
        mean(&SearchTally::false_copies), mean(&SearchTally::true_hits), mean(&SearchTally::words),
        mean(&SearchTally::lookups), mean(&SearchTally::signatures), mean(&SearchTally::records));
  }

  const Options& options_;
  const std::unique_ptr<Collection> collection_;
  const index::Vocabulary vocabulary_;
  const Setting setting_;
  const size_t streamed_;
  const std::vector<Probe> probes_;
  std::vector<Copy> copies_;
  // For each copy: its edit, and where its descriptors start in the three vectors below.
  std::vector<Edit> edits_;
  std::vector<size_t> starts_{0};
  std::vector<Neighbours> companions_;
  std::vector<Neighbours> strangers_;
  std::vector<Falloff> falloffs_;
  std::vector<WordSample> samples_;
};

}  // namespace
}  // namespace mosaic::bench

int main(int argc, char** argv) try {
  mosaic::bench::Options options;
  CLI::App app("Recall at the density of a collection that is too large to load");
  app.option_defaults()->always_capture_default();
  app.add_option("work", options.work, "Keeps each stage's result for later runs: about 2 GB, of one kind of image")
      ->required();
  app.add_option("--photographs", options.photographs, "From make_features.py, instead of synthetic images");
  app.add_option("--name", options.name, "Of the lookups' kept outcomes. Give a new one when the store has changed");
  app.add_option("--images", options.images);
  app.add_option("--half", options.half, "Which queries: tune on 0, and report 1")->check(CLI::Range(0, 1));
  app.add_option("--queries", options.queries, "The most hard ones")->check(CLI::Range(3, 5000));
  app.add_option("--strangers", options.strangers, "The most that are streamed")->check(CLI::Range(10'000, 50'000'000));
  app.add_option("--lists", options.lists, "Built at full length. Each takes seconds, and 2 GB for each thread");
  app.add_option("--slice", options.slice, "Only write those lists to this folder, for slice.py. Take a few");
  app.add_option("--slice-length", options.slice_length, "Postings in each of them, instead of what --images gives");
  app.add_option("--bend", options.assumptions.bend, "0 assumes that strangers keep coming nearer as fast as so far");
  app.add_flag("--by-distance", options.assumptions.by_distance, "Pairs fare alike if they are as far apart");
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  std::filesystem::create_directories(options.work);
  const mosaic::bench::Trial trial(options);
  if (options.slice.empty()) {
    trial.report();
  } else {
    trial.write_slice();
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
