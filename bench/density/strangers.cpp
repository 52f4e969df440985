#include "bench/density/strangers.h"

#include <cmath>
#include <mutex>
#include <numeric>
#include <unordered_map>

#include "bench/vocabulary/whole_index.h"
#include "index/vocabulary/word_guesses.h"

namespace mosaic::bench {
namespace {

constexpr size_t kWordsOfADescriptor = 10;
constexpr float kLeastChance = 0.02F;
constexpr size_t kImagesAtOnce = 20'000;

void keep(Neighbours& kept, const Neighbour& found) {
  auto* place = std::find_if(kept.begin(), kept.end() - 1,
                             [&](const Neighbour& one) { return one.exists() && one.family == found.family; });
  if (found.distance < place->distance) {
    for (; place != kept.begin() && place[-1].distance > found.distance; --place) {
      *place = place[-1];
    }
    *place = found;
  }
}

class Stream {
 public:
  Stream(const Setting& setting, std::span<const Copy> copies) : setting_(setting) {
    for (const Copy& copy : copies) {
      const Codes& codes = copy.query.body.codes;
      const index::WordGuesses guesses(setting.vocabulary, codes, std::vector(codes.size(), kLeastChance));
      for (size_t position = 0; position < codes.size(); ++position) {
        std::vector<index::WordGuess> words(guesses.of(position).begin(), guesses.of(position).end());
        std::ranges::sort(words, std::greater(), [](const auto& guess) { return std::pair(guess.own, guess.weight); });
        words.resize(std::min(words.size(), kWordsOfADescriptor));
        for (const index::WordGuess& guess : words) {
          lists_[guess.word].askers.push_back(descriptors_.size());
        }
        descriptors_.push_back({&codes[position], copy.query.subject});
      }
    }
    neighbours_.resize(descriptors_.size());
  }

  void pass(size_t first, size_t end, std::span<WordSample> samples) {
    std::vector<Picture> pictures(end - first);
    std::vector<std::vector<index::Word>> words(pictures.size());
    in_parallel(setting_.threads, pictures.size(), [&](size_t i) {
      pictures[i] = setting_.collection.stranger(first + i);
      words[i] = filed_words(pictures[i].body.codes, setting_.vocabulary);
    });
    for (size_t i = 0; i < pictures.size(); ++i) {
      const auto family = static_cast<uint32_t>((2 * pictures[i].subject) + (pictures[i].is_negative ? 1 : 0));
      for (uint16_t ordinal = 0; const index::Word word : words[i]) {
        List& list = lists_[word];
        list.codes.push_back(pictures[i].body.codes[ordinal]);
        list.owners.push_back({word, static_cast<uint32_t>(first + i), family, ordinal++});
      }
    }
    for (WordSample& sample : samples) {
      for (const vision::Code& code : lists_[sample.word].codes) {
        sample.codes[sample.postings++ % sample.codes.size()] = code;
      }
    }
    std::vector<List*> lists;
    std::ranges::transform(lists_, std::back_inserter(lists), [](auto& listed) { return &listed.second; });
    in_parallel(setting_.threads, lists.size(), [&](size_t i) { compare_and_clear(*lists[i]); });
  }

  std::vector<Neighbours> neighbours() && { return std::move(neighbours_); }

 private:
  struct Descriptor {
    const vision::Code* code = nullptr;
    uint64_t subject = 0;
  };
  struct List {
    std::vector<uint32_t> askers;
    Codes codes;
    std::vector<Neighbour> owners;
  };

  void compare_and_clear(List& list) {
    std::vector<uint16_t> distances(list.codes.size());
    for (const uint32_t asker : list.askers) {
      vision::distances(*descriptors_[asker].code, list.codes, distances);
      const std::scoped_lock lock(locks_[asker % locks_.size()]);
      Neighbours& kept = neighbours_[asker];
      for (size_t i = 0; i < distances.size(); ++i) {
        if (distances[i] < kept.back().distance && list.owners[i].family / 2 != descriptors_[asker].subject) {
          Neighbour found = list.owners[i];
          found.distance = distances[i];
          keep(kept, found);
        }
      }
    }
    list.codes.clear();
    list.owners.clear();
  }

  const Setting& setting_;
  std::unordered_map<index::Word, List> lists_;
  std::vector<Descriptor> descriptors_;
  std::vector<Neighbours> neighbours_;
  std::array<std::mutex, 1024> locks_;
};

Falloff falloff_of(const Neighbours& neighbours) {
  // The geometric mean of the ranks from kFirstAnchoring on is about kAnchorRank.
  constexpr size_t kFirstAnchoring = 10;
  constexpr size_t kSloping = 24;
  constexpr Falloff kOfALoner{.anchor = 7, .slope = 0.1F};
  if (!neighbours.back().exists()) {
    return kOfALoner;
  }
  const auto log_at = [&](size_t rank) { return std::log(std::max<float>(neighbours[rank].distance, 1)); };
  Falloff falloff;
  for (size_t rank = 0; rank < neighbours.size(); ++rank) {
    falloff.anchor += rank >= kFirstAnchoring ? log_at(rank) / (std::tuple_size_v<Neighbours> - kFirstAnchoring) : 0;
    falloff.slope += rank < kSloping ? (log_at(kSloping) - log_at(rank)) / kSloping : 0;
  }
  return falloff;
}

// One slope is noisy, so each is drawn towards their mean, as far as chance explains how they differ.
void steady_slopes(std::span<Falloff*> alike) {
  constexpr double kChanceVariance = 1.0 / 25;
  double mean = 0;
  double square = 0;
  for (const Falloff* one : alike) {
    mean += one->slope / static_cast<double>(alike.size());
    square += one->slope * one->slope / static_cast<double>(alike.size());
  }
  const double trust = std::clamp(1 - (square * kChanceVariance / (square - (mean * mean) + 1e-12)), 0.0, 1.0);
  for (Falloff* one : alike) {
    one->slope = static_cast<float>(std::lerp(mean, one->slope, trust));
  }
}

}  // namespace

std::vector<Neighbours> stream_strangers(const Setting& setting, std::span<const Copy> copies, size_t first, size_t end,
                                         std::span<WordSample> samples) {
  Stream stream(setting, copies);
  for (; first < end; first += kImagesAtOnce) {
    stream.pass(first, std::min(first + kImagesAtOnce, end), samples);
  }
  return std::move(stream).neighbours();
}

double Falloff::log_distance(double rank, double bend) const {
  const double steps = std::log(kAnchorRank / rank);
  return anchor - (bend > 0 && steps > 0 ? std::log1p(bend * slope * steps) / bend : slope * steps);
}

std::vector<Falloff> falloffs_of(std::span<const Neighbours> neighbours) {
  constexpr size_t kGroups = 100;
  std::vector<Falloff> falloffs(neighbours.size());
  std::ranges::transform(neighbours, falloffs.begin(), falloff_of);
  std::vector<Falloff*> by_anchor(falloffs.size());
  std::iota(by_anchor.begin(), by_anchor.end(), falloffs.data());
  std::ranges::sort(by_anchor, {}, &Falloff::anchor);
  const auto start_of = [&](size_t group) { return group * by_anchor.size() / kGroups; };
  for (size_t group = 0; group < kGroups; ++group) {
    steady_slopes(std::span(by_anchor).subspan(start_of(group), start_of(group + 1) - start_of(group)));
  }
  return falloffs;
}

}  // namespace mosaic::bench
