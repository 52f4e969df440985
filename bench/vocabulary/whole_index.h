// A whole network's vocabulary and lists in one process. Lists are scanned whole, so it leaves out what cells lose.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <random>
#include <thread>
#include <unordered_map>
#include <vector>

#include "index/upkeep/word_policy.h"
#include "storage/lookup.h"

namespace mosaic::bench {

using Codes = std::vector<vision::Code>;

// Calls `work` with each number below `count`.
inline void in_parallel(size_t threads, size_t count, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> workers(threads);
  for (std::jthread& worker : workers) {
    worker = std::jthread([&] {
      for (size_t number = next++; number < count; number = next++) {
        work(number);
      }
    });
  }
}

class WholeIndex {
 public:
  struct Posting {
    index::Word word{};
    // The image's number is its key.
    uint32_t image = 0;
    uint16_t ordinal = 0;
    vision::Code code{};
  };

  WholeIndex(index::Vocabulary vocabulary, size_t threads) : vocabulary_(std::move(vocabulary)), shards_(threads) {}

  const index::Vocabulary& vocabulary() const { return vocabulary_; }

  void add(std::span<const std::vector<Posting>> images) {
    in_parallel(shards_.size(), shards_.size(), [&](size_t shard) {
      for (const std::vector<Posting>& image : images) {
        for (const Posting& posting : image) {
          if (shard_of(posting.word) == shard) {
            shards_[shard][posting.word].add(posting.code, {posting.image, posting.ordinal});
          }
        }
      }
    });
  }

  std::unordered_map<index::Word, size_t> lengths() const {
    std::unordered_map<index::Word, size_t> lengths;
    for (const auto& shard : shards_) {
      for (const auto& [word, list] : shard) {
        lengths.emplace(word, list.codes.size());
      }
    }
    return lengths;
  }

  // Up to `count` of the word's codes, of the images that `is_fit`.
  Codes sample(index::Word word, size_t count, const std::function<bool(uint32_t)>& is_fit) const {
    const List& list = shards_[shard_of(word)].at(word);
    Codes fit;
    for (size_t i = 0; i < list.codes.size(); ++i) {
      if (is_fit(list.owners[i].image)) {
        fit.push_back(list.codes[i]);
      }
    }
    std::ranges::shuffle(fit, std::mt19937_64(fit.size()));
    fit.resize(std::min(fit.size(), count));
    return fit;
  }

  // Moves the postings as a handover does.
  void split(const index::Plan& plan) {
    vocabulary_.add(plan);
    const List list = std::move(shards_[shard_of(plan.word())][plan.word()]);
    shards_[shard_of(plan.word())].erase(plan.word());
    for (size_t i = 0; i < list.codes.size(); ++i) {
      const index::Word word = plan.successor_for(list.codes[i], {});
      shards_[shard_of(word)][word].add(list.codes[i], list.owners[i]);
    }
  }

  storage::Nearest look_up(const storage::Lookup& lookup) const {
    storage::Nearest nearest;
    const auto& shard = shards_[shard_of(lookup.word)];
    const auto found = shard.find(lookup.word);
    if (found == shard.end()) {
      return nearest;
    }
    const List& list = found->second;
    std::vector<uint16_t> distances(list.codes.size());
    vision::distances(lookup.code, list.codes, distances);
    std::vector<storage::Hit> hits;
    uint64_t sum = 0;
    for (size_t i = 0; i < distances.size(); ++i) {
      sum += distances[i];
      if (hits.size() < lookup.wanted_hits || distances[i] < hits.back().distance) {
        const Owner owner = list.owners[i];
        keep({.image = dht::Key{owner.image}, .ordinal = owner.ordinal, .distance = distances[i]}, hits);
        hits.resize(std::min<size_t>(hits.size(), lookup.wanted_hits));
      }
    }
    nearest.background = static_cast<uint16_t>(sum / distances.size());
    nearest.hit_count = static_cast<uint8_t>(hits.size());
    std::ranges::copy(hits, nearest.hit_slots.begin());
    return nearest;
  }

 private:
  struct Owner {
    uint32_t image = 0;
    uint16_t ordinal = 0;
  };

  struct List {
    Codes codes;
    std::vector<Owner> owners;

    void add(const vision::Code& code, Owner owner) {
      codes.push_back(code);
      owners.push_back(owner);
    }
  };

  // `hits` stay nearest first, with one for each image.
  static void keep(const storage::Hit& hit, std::vector<storage::Hit>& hits) {
    std::erase_if(hits,
                  [&](const storage::Hit& kept) { return kept.image == hit.image && kept.distance > hit.distance; });
    if (std::ranges::find(hits, hit.image, &storage::Hit::image) == hits.end()) {
      hits.insert(std::ranges::upper_bound(hits, hit.distance, {}, &storage::Hit::distance), hit);
    }
  }

  size_t shard_of(index::Word word) const { return (static_cast<uint64_t>(word) >> 32) % shards_.size(); }

  index::Vocabulary vocabulary_;
  // One for each thread.
  std::vector<std::unordered_map<index::Word, List>> shards_;
};

}  // namespace mosaic::bench
