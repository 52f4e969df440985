#include "bench/density/slice.h"

#include <algorithm>
#include <fstream>
#include <random>

#include "bench/density/lookalikes.h"
#include "index/vocabulary/vocabulary_file.h"
#include "index/vocabulary/word_guesses.h"
#include "tools/load/copy_set_file.h"

namespace mosaic::bench {
namespace {

constexpr size_t kCodesOfAnImage = 300;
// So few that a search asks them all.
constexpr size_t kCodesOfAQuery = 60;
constexpr size_t kMostQueries = 2000;
// As many as a search for a synthetic copy meets in whole lists.
constexpr size_t kHardSurvivors = 10;
constexpr size_t kEasySurvivors = 40;

// Lookalikes that publishers leave in the word.
void add_residents(const Setting& setting, const WordSample& sample, size_t count, Codes& residents) {
  constexpr size_t kAtOnce = 1'000'000;
  constexpr float kLeastChance = 0.04F;
  for (const size_t end = residents.size() + count; residents.size() < end;) {
    Codes codes = lookalikes_of(sample.members(), kAtOnce, residents.size());
    std::erase_if(codes, [&](const auto& code) { return setting.vocabulary.word_for(code, {}) != sample.word; });
    const index::WordGuesses guesses(setting.vocabulary, codes, std::vector(codes.size(), kLeastChance));
    for (size_t i = 0; i < codes.size() && residents.size() < end; ++i) {
      if (guesses.of(i).front().own) {
        residents.push_back(codes[i]);
      }
    }
  }
}

vision::Descriptor descriptor_of(const vision::Code& code, const Probe& moved_like = {}) {
  vision::Descriptor descriptor{};
  for (size_t i = 0; i < descriptor.size(); ++i) {
    const int moved = level_of(code, i) + level_of(moved_like.code, i) - level_of(moved_like.truth, i);
    const int level = std::clamp<int>(moved, 0, vision::kMaxLevel);
    descriptor[i] = static_cast<uint8_t>(level * level);
  }
  return descriptor;
}

}  // namespace

void write_slice(const Setting& setting, std::span<const WordSample> samples, std::span<const size_t> lengths,
                 std::span<const Probe> probes, const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  std::ofstream(folder / "seed.words", std::ios::binary) << index::export_vocabulary(setting.vocabulary);

  Codes codes;
  for (size_t i = 0; i < samples.size(); ++i) {
    add_residents(setting, samples[i], lengths[i], codes);
  }
  std::mt19937_64 random(codes.size());
  std::ranges::shuffle(codes, random);
  const size_t images = codes.size() / kCodesOfAnImage;
  tools::load::CopySetFile::write(folder / "collection", images, [&](uint64_t image) {
    vision::Features features;
    for (const vision::Code& code : std::span(codes).subspan(image * kCodesOfAnImage, kCodesOfAnImage)) {
      features.descriptors.push_back(descriptor_of(code));
    }
    return features;
  });

  std::vector<Probe> pairs;
  std::ranges::copy_if(probes, std::back_inserter(pairs), &Probe::has_truth);
  Codes added;
  for (const WordSample& sample : samples) {
    std::ranges::copy(lookalikes_of(sample.members(), kMostQueries * kCodesOfAQuery, random()),
                      std::back_inserter(added));
  }
  for (const auto& [name, survivors] : {std::pair("hard", kHardSurvivors), std::pair("easy", kEasySurvivors)}) {
    tools::load::CopySetFile::write(folder / name, std::min(images, kMostQueries), [&](uint64_t image) {
      vision::Features features;
      for (const vision::Code& code : std::span(codes).subspan(image * kCodesOfAnImage, survivors)) {
        features.descriptors.push_back(descriptor_of(code, pairs[random() % pairs.size()]));
      }
      while (features.descriptors.size() < kCodesOfAQuery) {
        features.descriptors.push_back(descriptor_of(added[random() % added.size()]));
      }
      return features;
    });
  }
}

}  // namespace mosaic::bench
