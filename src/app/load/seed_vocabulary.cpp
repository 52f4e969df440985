#include "app/load/seed_vocabulary.h"

#include <algorithm>
#include <random>
#include <span>
#include <vector>

#include "index/upkeep/word_policy.h"

namespace mosaic::app::load {
namespace {

constexpr size_t kFanout = 8;
constexpr size_t kTrainingSample = 2048;

// REQUIRES: `codes` are in random order.
void divide(index::Vocabulary& vocabulary, index::Word word, std::vector<vision::Code> codes, uint64_t split_at) {
  if (codes.size() < split_at) {
    return;
  }
  const auto sample = std::span(codes).first(std::min(codes.size(), kTrainingSample));
  const index::Plan plan = index::plan_for_length(word, codes.size(), kFanout, sample, 1);
  if (plan.rule() != index::Rule::split) {
    return;
  }
  vocabulary.add(plan);
  std::vector<std::vector<vision::Code>> parts(plan.fanout());
  for (const vision::Code& code : std::exchange(codes, {})) {
    parts[plan.centres().nearest(code).index].push_back(code);
  }
  for (size_t part = 0; part < parts.size(); ++part) {
    divide(vocabulary, plan.successor(part), std::move(parts[part]), split_at);
  }
}

}  // namespace

index::Vocabulary train_seed_vocabulary(const Corpus& corpus, uint64_t split_at) {
  std::vector<vision::Code> codes;
  for (uint64_t number = 0; number < corpus.preloaded(); ++number) {
    std::ranges::transform(corpus.image(number).descriptors, std::back_inserter(codes), &vision::encode);
  }
  std::ranges::shuffle(codes, std::mt19937_64(codes.size()));
  index::Vocabulary vocabulary;
  divide(vocabulary, index::kFirstWord, std::move(codes), split_at);
  return vocabulary;
}

}  // namespace mosaic::app::load
