#include "app/load/seed_vocabulary.h"

#include <algorithm>
#include <random>
#include <span>
#include <vector>

#include "dht/config.h"

namespace mosaic::app::load {
namespace {

// REQUIRES: `codes` are in random order.
void divide(index::Vocabulary& vocabulary, index::Word word, std::vector<vision::Code> codes,
            const index::Limits& limits) {
  if (static_cast<double>(codes.size()) < limits.lasting_postings) {
    return;
  }
  const size_t fanout = index::fanout_for(codes.size(), limits);
  const auto sample = std::span(codes).first(std::min(codes.size(), index::sample_size_for(fanout)));
  const index::Plan plan = index::plan_for_length(word, codes.size(), fanout, sample, 1);
  if (plan.rule() != index::Rule::split) {
    return;
  }
  vocabulary.add(plan);
  std::vector<std::vector<vision::Code>> parts(plan.fanout());
  for (const vision::Code& code : std::exchange(codes, {})) {
    parts[plan.centres().nearest(code).index].push_back(code);
  }
  for (size_t part = 0; part < parts.size(); ++part) {
    divide(vocabulary, plan.successor(part), std::move(parts[part]), limits);
  }
}

}  // namespace

index::Limits SeedOptions::limits_for(size_t postings) const {
  const double mean = static_cast<double>(dht::kHolders * postings) / static_cast<double>(peers);
  index::Limits limits = index::Limits::from({.postings = mean}, {}, peers, {.split_at = split_at});
  limits.lasting_postings = std::max(limits.lasting_postings, kLeastSplit);
  return limits;
}

index::Vocabulary train_seed_vocabulary(std::vector<vision::Code> codes, const SeedOptions& options) {
  const index::Limits limits = options.limits_for(codes.size());
  std::ranges::shuffle(codes, std::mt19937_64(codes.size()));
  index::Vocabulary vocabulary;
  divide(vocabulary, index::kFirstWord, std::move(codes), limits);
  return vocabulary;
}

index::Vocabulary train_seed_vocabulary(const Corpus& corpus, const SeedOptions& options) {
  std::vector<vision::Code> codes;
  for (uint64_t number = 0; number < corpus.preloaded(); ++number) {
    std::ranges::transform(corpus.image(number).descriptors, std::back_inserter(codes), &vision::encode);
  }
  return train_seed_vocabulary(std::move(codes), options);
}

}  // namespace mosaic::app::load
