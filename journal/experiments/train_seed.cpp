// Trains a seed vocabulary on a copy set's collection, top down with the peers' own rule. Built like border_merges.cpp.
//
//   ./train_seed COPY_SET/collection SPLIT_AT > seed.words
#include <algorithm>
#include <fstream>
#include <iostream>
#include <random>

#include "index/vocabulary_file.h"
#include "index/word_policy.h"

using namespace mosaic;
using namespace mosaic::index;

void divide(Vocabulary& vocabulary, Word word, std::vector<vision::Code> codes, size_t split_at) {
  if (codes.size() < split_at) return;
  const Plan plan = plan_for_length(word, codes.size(), 8, std::span(codes).first(std::min<size_t>(codes.size(), 2048)), 1);
  if (plan.rule() != Rule::split) return;
  vocabulary.add(plan);
  std::vector<std::vector<vision::Code>> parts(plan.fanout());
  for (const auto& code : codes) parts[plan.centres().nearest(code).index].push_back(code);
  codes = std::vector<vision::Code>();
  for (size_t part = 0; part < parts.size(); ++part) divide(vocabulary, plan.successor(part), std::move(parts[part]), split_at);
}

int main(int, char** argv) {
  std::ifstream in(argv[1], std::ios::binary);
  int32_t images = 0;
  in.read(reinterpret_cast<char*>(&images), 4).ignore(8L * images);
  std::vector<vision::Code> codes;
  for (vision::Descriptor d; in.read(reinterpret_cast<char*>(d.data()), 128);) codes.push_back(vision::encode(d));
  std::ranges::shuffle(codes, std::mt19937_64(1));
  Vocabulary vocabulary;
  divide(vocabulary, kFirstWord, std::move(codes), std::stoul(argv[2]));
  std::cerr << vocabulary.word_count() << " words\n";
  std::cout << export_vocabulary(vocabulary);
}
