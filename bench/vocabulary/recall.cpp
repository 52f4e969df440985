// Recall and cost of searches in a network of any size, with the product's own word policy, pruning, votes and
// verdicts, in one process. Words are as many as the peers would have, however few the images. See
// journal/one-look.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <iostream>
#include <map>
#include <numeric>
#include <unordered_set>

#include "bench/vocabulary/whole_index.h"
#include "dht/config.h"
#include "search/query/pruning.h"
#include "search/query/shortlist.h"
#include "search/query/verdicts.h"
#include "search/records/filing_choice.h"
#include "tools/load/seed_vocabulary.h"

namespace mosaic::bench {
namespace {

using tools::load::Edit;

constexpr size_t kMostSeedImages = 40'000;
constexpr size_t kBatches = 100;
constexpr size_t kTrafficQueries = 6000;
constexpr size_t kLeastTrafficSample = 64;
constexpr uint8_t kHits = 4;

struct Options {
  tools::load::CorpusOptions corpus{.preloaded = 50'000};
  size_t peers = 60'000;
  bool grow = false;
  bool adapt = false;
  bool own_words = false;
  size_t half = 0;
  size_t queries = 4000;
  search::SearchOptions search;
  size_t threads = std::thread::hardware_concurrency();
};

// Sums over searches.
struct Tally {
  double found = 0;
  double false_copies = 0;
  double words = 0;
  double teams = 0;
  double lookups = 0;
  double records = 0;
  double planning_us = 0;
};

double mean_of(std::span<const Tally> tallies, double Tally::* field) {
  return std::transform_reduce(tallies.begin(), tallies.end(), 0.0, std::plus(), std::mem_fn(field)) /
         static_cast<double>(tallies.size());
}

Codes codes_of(const vision::Features& features) {
  Codes codes(features.descriptors.size());
  std::ranges::transform(features.descriptors, codes.begin(), vision::encode);
  return codes;
}

double thread_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (static_cast<double>(time.tv_sec) * 1e6) + (static_cast<double>(time.tv_nsec) / 1e3);
}

class Trial {
 public:
  explicit Trial(const Options& options)
      : options_(options),
        corpus_(options.corpus),
        hard_(copies(Edit::hard, options.queries)),
        easy_(copies(Edit::easy, options.queries / 8)),
        originals_(originals_of(hard_)),
        index_(options.grow ? index::Vocabulary() : seed(), options.threads) {
    publish_all();
    while (options.adapt && split_hot_words()) {
    }
  }

  void report() const {
    const auto lengths = index_.lengths();
    double postings = 0;
    size_t longest = 0;
    for (const auto& [word, length] : lengths) {
      postings += static_cast<double>(length);
      longest = std::max(longest, length);
    }
    fmt::print("{} words; the longest has {:.2f} of a team's postings\n", index_.vocabulary().word_count(),
               static_cast<double>(longest) * teams() / postings);
    report("hard", hard_);
    report("easy", easy_);
    std::vector<tools::load::EditedCopy> unrelated(options_.queries / 4);
    for (size_t i = 0; i < unrelated.size(); ++i) {
      unrelated[i] = {corpus_.unrelated((2 * i) + options_.half, i * 7919 % corpus_.preloaded()), UINT64_MAX};
    }
    report("unrelated", unrelated);
    report_lone_descriptors();
  }

 private:
  double teams() const { return static_cast<double>(options_.peers) / dht::kHolders; }

  // A founding deals each team one stretch of the ring.
  uint64_t team_of(index::Word word) const {
    return static_cast<uint64_t>(std::ldexp(static_cast<double>(word), -64) * teams());
  }

  // Evenly spread over every other one.
  std::vector<tools::load::EditedCopy> copies(Edit edit, size_t wanted) const {
    const size_t in_half = corpus_.copies(edit) / 2;
    std::vector<tools::load::EditedCopy> copies(options_.corpus.copy_set.empty() ? wanted : std::min(wanted, in_half));
    in_parallel(options_.threads, copies.size(), [&](size_t i) {
      const size_t number = (2 * (i * in_half / copies.size())) + options_.half;
      copies[i] = corpus_.copy(edit, number, i, number);
    });
    return copies;
  }

  static std::unordered_set<uint64_t> originals_of(std::span<const tools::load::EditedCopy> copies) {
    std::unordered_set<uint64_t> originals;
    for (const tools::load::EditedCopy& copy : copies) {
      originals.insert(copy.original);
    }
    return originals;
  }

  // Words are far shorter here than in a real network, so an original would pull their centres towards itself.
  bool may_train(uint64_t image) const { return !originals_.contains(image); }

  index::Vocabulary seed() const {
    Codes codes;
    const size_t images = std::min<size_t>(corpus_.preloaded(), kMostSeedImages);
    for (size_t i = 0; i < images; ++i) {
      if (const uint64_t image = i * corpus_.preloaded() / images; may_train(image)) {
        std::ranges::copy(codes_of(corpus_.image(image)), std::back_inserter(codes));
      }
    }
    return tools::load::train_seed_vocabulary(std::move(codes), {.peers = options_.peers});
  }

  std::vector<WholeIndex::Posting> postings_of(uint32_t image) const {
    const Codes codes = codes_of(corpus_.image(image));
    const index::Filing filing =
        options_.own_words ? index::Filing() : search::choose_filing(codes, index_.vocabulary());
    std::vector<WholeIndex::Posting> postings(codes.size());
    for (size_t i = 0; i < codes.size(); ++i) {
      postings[i] = {index_.vocabulary().word_for(codes[i], {}, filing.word_of(i)), image, static_cast<uint16_t>(i),
                     codes[i]};
    }
    return postings;
  }

  void publish_all() {
    std::vector<uint32_t> order(corpus_.preloaded());
    std::iota(order.begin(), order.end(), 0);
    // Synthetic images drift with their numbers, whereas a copy set merely has its photographs first.
    if (!options_.corpus.copy_set.empty()) {
      std::ranges::shuffle(order, std::mt19937_64(order.size()));
    }
    const size_t in_batch = (order.size() / kBatches) + 1;
    for (size_t first = 0; first < order.size(); first += in_batch) {
      std::vector<std::vector<WholeIndex::Posting>> batch(std::min(in_batch, order.size() - first));
      in_parallel(options_.threads, batch.size(), [&](size_t i) { batch[i] = postings_of(order[first + i]); });
      index_.add(batch);
      for (const std::vector<WholeIndex::Posting>& postings : batch) {
        lone_.push_back({postings[lone_.size() % postings.size()], index_.vocabulary().retirements().size()});
      }
      while (split_long_words()) {
      }
    }
  }

  // Peers join as fast as images come, so the limit stays the same. Returns whether any word split.
  bool split_long_words() {
    const index::Limits limits = tools::load::SeedOptions{.peers = options_.peers}.limits_for(
        corpus_.preloaded() * options_.corpus.synthetic.descriptors_per_image);
    std::vector<std::pair<index::Word, size_t>> long_words;
    std::ranges::copy_if(index_.lengths(), std::back_inserter(long_words),
                         [&](const auto& list) { return static_cast<double>(list.second) >= limits.lasting_postings; });
    std::vector<std::optional<index::Plan>> plans(long_words.size());
    in_parallel(options_.threads, plans.size(), [&](size_t i) {
      const auto [word, length] = long_words[i];
      const size_t fanout = index::fanout_for(length, limits);
      const Codes sample =
          index_.sample(word, index::sample_size_for(fanout), [this](uint32_t image) { return may_train(image); });
      if (!sample.empty()) {
        plans[i] = index::plan_for_length(word, length, fanout, sample, 1);
      }
    });
    return carry_out(plans);
  }

  // Splits each word that alone has a team's share of the lookups. Returns whether there was one.
  bool split_hot_words() {
    std::vector<search::Body> queries(kTrafficQueries);
    std::vector<std::vector<search::PlacedDescriptor>> chosen(queries.size());
    in_parallel(options_.threads, queries.size(), [&](size_t i) {
      queries[i].codes = codes_of(corpus_.unrelated(UINT32_MAX + i, i * 7919 % corpus_.preloaded()));
      chosen[i] = plan(queries[i]);
    });
    std::unordered_map<index::Word, Codes> asked;
    double lookups = 0;
    for (size_t i = 0; i < queries.size(); ++i) {
      for (const search::PlacedDescriptor& descriptor : chosen[i]) {
        for (const index::Word word : descriptor.words) {
          asked[word].push_back(queries[i].codes[descriptor.position]);
          ++lookups;
        }
      }
    }
    std::vector<std::optional<index::Plan>> plans;
    double hottest = 0;
    for (const auto& [word, codes] : asked) {
      const double share = static_cast<double>(codes.size()) * teams() / lookups;
      hottest = std::max(hottest, share);
      if (share > 1 && codes.size() >= kLeastTrafficSample) {
        plans.push_back(index::plan_for_traffic(word, 0, share, codes, 1));
      }
    }
    fmt::print("{} words; the hottest has {:.2f} of a team's lookups\n", index_.vocabulary().word_count(), hottest);
    return carry_out(plans);
  }

  bool carry_out(std::vector<std::optional<index::Plan>>& plans) {
    std::erase_if(plans, [](const auto& plan) { return !plan || plan->rule() != index::Rule::split; });
    for (const std::optional<index::Plan>& plan : plans) {
      index_.split(plan.value());
    }
    return !plans.empty();
  }

  search::LookupBudget budget(const search::Body& query) const {
    return search::budget_for(query, options_.search, index_.vocabulary().rough_word_count());
  }

  std::vector<search::PlacedDescriptor> plan(const search::Body& query) const {
    search::LookupPlan plan = search::plan_lookups(query.codes, budget(query), index_.vocabulary());
    search::pack_by_team(plan, [this](index::Word word) { return team_of(word); });
    return search::descriptors_of(plan);
  }

  Tally search_for(const tools::load::EditedCopy& copy) const {
    const search::QueryImage query{.id = {dht::Key{UINT64_MAX}, 1}, .body = {.codes = codes_of(copy.features)}};
    const double began = thread_us();
    const std::vector<search::PlacedDescriptor> chosen = plan(query.body);
    Tally tally{.planning_us = thread_us() - began};

    std::vector<search::Findings> findings;
    std::unordered_set<index::Word> words;
    std::unordered_set<uint64_t> teams;
    for (const search::PlacedDescriptor& descriptor : chosen) {
      findings.push_back({.descriptor = descriptor.position, .wanted_hits = kHits});
      for (const index::Word word : descriptor.words) {
        const storage::Nearest nearest = index_.look_up({word, query.body.codes[descriptor.position], kHits});
        findings.back().add(nearest.hits(), nearest.background);
        words.insert(word);
        teams.insert(team_of(word));
        ++tally.lookups;
      }
    }
    tally.teams = static_cast<double>(teams.size());
    tally.words = static_cast<double>(words.size());

    const auto candidates = search::count_votes(findings, {}, search::Shortlist::kFaintVotes);
    search::Shortlist shortlist(options_.search.k, options_.search.exhaustive, budget(query.body).reads_widely);
    search::Verdicts verdicts(query);
    for (std::vector<dht::Key> next; !(next = shortlist.worth_reading(candidates, findings)).empty();) {
      for (const dht::Key image : next) {
        search::Record record{.id = {image, 0},
                              .body = {.codes = codes_of(corpus_.image(static_cast<uint64_t>(image)))}};
        record.descriptor_count = record.body.codes.size();
        shortlist.set_standing(image, verdicts.add(search::Verdicts::compare(query, std::move(record))));
        ++tally.records;
      }
    }
    for (const search::Candidate& candidate : candidates) {
      verdicts.set_distinct_votes(candidate.image, candidate.distinct_votes);
    }
    const std::vector<search::SearchResult> results = std::move(verdicts).results();
    const dht::Key original{copy.original};
    tally.found = !results.empty() && results.front().record.id.key == original ? 1 : 0;
    const auto is_false_copy = [&](const auto& one) {
      return one.match == search::Match::copy && one.record.id.key != original;
    };
    tally.false_copies = std::ranges::any_of(results, is_false_copy) ? 1 : 0;
    return tally;
  }

  void report(std::string_view kind, std::span<const tools::load::EditedCopy> queries) const {
    std::vector<Tally> tallies(queries.size());
    in_parallel(options_.threads, queries.size(), [&](size_t i) { tallies[i] = search_for(queries[i]); });
    const auto mean = [&](double Tally::* field) { return mean_of(tallies, field); };
    fmt::print(
        "{} {}: recall@1 {:.4f}, false copies {:.4f}, {:.0f} teams, {:.0f} words, {:.0f} lookups, {:.1f} records, "
        "planned in {:.0f} us\n",
        queries.size(), kind, mean(&Tally::found), mean(&Tally::false_copies), mean(&Tally::teams), mean(&Tally::words),
        mean(&Tally::lookups), mean(&Tally::records), mean(&Tally::planning_us));
  }

  // Whether an exhaustive search by one exact descriptor asks the word in which its posting has come to lie.
  void report_lone_descriptors() const {
    const index::Vocabulary& vocabulary = index_.vocabulary();
    std::vector<Tally> tallies(lone_.size());
    in_parallel(options_.threads, lone_.size(), [&](size_t i) {
      const WholeIndex::Posting& posting = lone_[i].posting;
      const search::Body query{.codes = {posting.code}};
      const search::LookupPlan plan = search::plan_lookups(
          query.codes, search::budget_for(query, {.exhaustive = true}, vocabulary.rough_word_count()), vocabulary);
      const index::Word word = vocabulary.word_for(posting.code, {}, posting.word);
      tallies[i] = {.found = static_cast<double>(std::ranges::count(plan, word, &search::PlannedLookup::word)),
                    .lookups = static_cast<double>(plan.size())};
    });
    std::map<size_t, std::vector<Tally>> by_thousands;
    for (size_t i = 0; i < lone_.size(); ++i) {
      by_thousands[(vocabulary.retirements().size() - lone_[i].splits_before) / 1000].push_back(tallies[i]);
    }
    for (const auto& [thousands, some] : by_thousands) {
      fmt::print("{} exact descriptors, {} to {} splits after their filing: {:.2f}% missed, {:.0f} lookups\n",
                 some.size(), 1000 * thousands, (1000 * thousands) + 999, 100 * (1 - mean_of(some, &Tally::found)),
                 mean_of(some, &Tally::lookups));
    }
  }

  // One posting of each image.
  struct Lone {
    WholeIndex::Posting posting;
    size_t splits_before = 0;
  };

  const Options& options_;
  const tools::load::Corpus corpus_;
  const std::vector<tools::load::EditedCopy> hard_;
  const std::vector<tools::load::EditedCopy> easy_;
  const std::unordered_set<uint64_t> originals_;
  WholeIndex index_;
  std::vector<Lone> lone_;
};

}  // namespace
}  // namespace mosaic::bench

int main(int argc, char** argv) try {
  mosaic::bench::Options options;
  CLI::App app("Recall and cost of searches in a network of any size, in one process");
  app.option_defaults()->always_capture_default();
  app.add_option("--images", options.corpus.preloaded, "Each takes about 30 KB of memory");
  app.add_option("--copy-set", options.corpus.copy_set, "Instead of synthetic images");
  app.add_option("--peers", options.peers);
  app.add_flag("--grow", options.grow, "Split words as the images come, instead of seeding them");
  app.add_flag("--adapt", options.adapt, "Split hot words before searching");
  app.add_flag("--own-words", options.own_words, "Leave every posting in its own word, as 0.4.0 and earlier did");
  app.add_option("--half", options.half, "Which queries: tune on 0, and report 1")->check(CLI::Range(0, 1));
  app.add_option("--queries", options.queries, "The most hard ones");
  app.add_option("--max-words", options.search.max_words);
  app.add_flag("--exhaustive", options.search.exhaustive);
  app.add_option("--threads", options.threads);
  CLI11_PARSE(app, argc, argv);
  mosaic::bench::Trial(options).report();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
