#include "bench/density/full_lists.h"

#include <cmath>
#include <numeric>
#include <ranges>

#include "bench/density/lookalikes.h"
#include "bench/vocabulary/whole_index.h"
#include "storage/cell_training.h"
#include "storage/merge_policy.h"
#include "tests/storage/list_in_memory.h"

namespace mosaic::bench {
namespace {

// Probes without a truth abound, so these copies have enough of them.
constexpr size_t kCopiesWithAllProbes = 2000;
constexpr size_t kMostProbesOfAKind = 40;
// A tree is trained again when its list has doubled, so on average it has seen this much.
constexpr double kTrainedShare = 0.7;
constexpr size_t kPostingsInASegment = size_t{2} << 20;

dht::Key key_of(uint64_t number, bool is_original) { return dht::Key{hash64(bytes_of(number), is_original ? 1 : 0)}; }

storage::PostingList list_of(const Codes& strangers, std::span<const Probe> probes) {
  std::shared_ptr<const storage::CellTree> tree = storage::CellTree::untrained();
  const auto trained = static_cast<size_t>(kTrainedShare * static_cast<double>(strangers.size()));
  if (trained >= storage::kLeastTrainedLength) {
    std::vector<const vision::Code*> sample(storage::tree_sample_size(trained));
    std::iota(sample.begin(), sample.end(), strangers.data());
    tree = std::make_shared<storage::CellTree>(storage::train_tree(std::move(sample), trained, 1), nullptr);
  }
  storage::PostingList list(probes.front().word, tree);
  const auto add = [&](storage::PostingId id, const vision::Code& code) {
    list.merge({id, dht::Version{1}, storage::PostingValue{.code = code}}, 0);
  };
  for (uint16_t ordinal = 0; const Probe& probe : probes) {
    if (probe.has_truth) {
      add({key_of(probe.subject, true), ordinal++}, probe.truth);
    }
  }
  for (size_t i = 0; i < strangers.size(); ++i) {
    // Keys that rise evenly spare the flush its random reads.
    const uint64_t key = (i % kPostingsInASegment * (UINT64_MAX / kPostingsInASegment)) + (i / kPostingsInASegment);
    add({dht::Key{key}, 0}, strangers[i]);
    if ((i + 1) % kPostingsInASegment == 0 || i + 1 == strangers.size()) {
      storage::testing::carry_out(list.plan_flush().value(), list);
    }
  }
  return list;
}

using NearestDistances = std::array<uint16_t, Outcome::kScaleRank>;

// A stretch of the list at a time, so that all probes find it in the processor's cache.
std::vector<NearestDistances> scan_whole(const Codes& strangers, std::span<const Probe> probes) {
  std::vector<NearestDistances> nearest(probes.size());
  std::ranges::for_each(nearest, [](NearestDistances& distances) { distances.fill(vision::kMaxDistance); });
  std::array<uint16_t, 512> buffer{};
  for (size_t first = 0; first < strangers.size(); first += buffer.size()) {
    const auto distances = std::span(buffer).first(std::min(buffer.size(), strangers.size() - first));
    for (size_t i = 0; i < probes.size(); ++i) {
      vision::distances(probes[i].code, std::span(strangers).subspan(first, distances.size()), distances);
      NearestDistances& kept = nearest[i];
      const auto is_nearer = [&kept](uint16_t distance) { return distance < kept.back(); };
      // Counting is far quicker than searching, and there is seldom any.
      if (std::ranges::count_if(distances, is_nearer) == 0) {
        continue;
      }
      for (const uint16_t distance : distances | std::views::filter(is_nearer)) {
        kept.back() = distance;
        std::ranges::sort(kept);
      }
    }
  }
  return nearest;
}

Outcome::Answer look_up(const storage::PostingList& list, const storage::Lookup& lookup, dht::Key original) {
  storage::Nearest nearest;
  Outcome::Answer answer{.signatures = storage::testing::search(list, lookup, nearest)};
  answer.background = nearest.background;
  for (const storage::Hit& hit : nearest.hits()) {
    if (hit.image == original) {
      answer.has_truth = true;
    } else {
      answer.strangers[answer.stranger_count++] = hit.distance;
    }
  }
  return answer;
}

std::vector<Outcome> probe_list(const Codes& strangers, std::span<const Probe> probes, uint32_t words) {
  const storage::PostingList list = list_of(strangers, probes);
  const std::vector<NearestDistances> nearest = scan_whole(strangers, probes);
  std::vector<Outcome> outcomes;
  for (const Probe& probe : probes) {
    const NearestDistances& distances = nearest[outcomes.size()];
    const auto truth_distance = static_cast<uint16_t>(vision::distance(probe.code, probe.truth));
    Outcome outcome{.list_length = static_cast<uint32_t>(strangers.size()),
                    .scale = std::max<float>(distances.back(), 1),
                    .has_truth = probe.has_truth,
                    .truth_distance = truth_distance,
                    .is_reachable = probe.has_truth && truth_distance < distances[kHits - 2]};
    for (const uint16_t distance : distances) {
      outcome.slope += std::log(outcome.scale / std::max<float>(distance, 1)) / (Outcome::kScaleRank - 1);
    }
    std::ranges::transform(kEfforts, outcome.answers.begin(), [&](uint8_t effort) {
      storage::Lookup lookup{.word = probe.word, .code = probe.code, .wanted_hits = kHits, .effort = effort};
      lookup.vocabulary_words = words;
      return look_up(list, lookup, key_of(probe.subject, true));
    });
    outcomes.push_back(outcome);
  }
  return outcomes;
}

std::vector<Probe> probes_of(const Setting& setting, size_t number) {
  const Copy copy = setting.collection.copy(Edit::hard, number);
  std::vector<Probe> probes;
  for (const Question& question : questions_of(copy, {}, setting.vocabulary)) {
    for (const auto& [word, truth] : question.lookups) {
      if (truth || number < kCopiesWithAllProbes) {
        probes.push_back({word, copy.query.body.codes[question.position], truth.has_value(),
                          truth ? copy.original.body.codes[truth->ordinal] : vision::Code{}, copy.query.subject});
      }
    }
  }
  return probes;
}

}  // namespace

std::vector<Probe> choose_probes(const Setting& setting, size_t copies, size_t words) {
  std::vector<std::vector<Probe>> by_copy(std::min(copies, setting.collection.copies(Edit::hard)));
  in_parallel(setting.threads, by_copy.size(), [&](size_t i) { by_copy[i] = probes_of(setting, i); });
  std::unordered_map<index::Word, std::vector<Probe>> by_word;
  std::vector<index::Word> lots;
  for (const Probe& probe : by_copy | std::views::join) {
    by_word[probe.word].push_back(probe);
    if (probe.has_truth) {
      lots.push_back(probe.word);
    }
  }
  std::ranges::shuffle(lots, std::mt19937_64(lots.size()));

  std::vector<Probe> chosen;
  for (auto lot = lots.begin(); lot != lots.end() && words > 0; ++lot) {
    words -= by_word[*lot].empty() ? 0 : 1;
    for (std::array<size_t, 2> taken{}; const Probe& probe : std::exchange(by_word[*lot], {})) {
      if (taken[probe.has_truth ? 1 : 0]++ < kMostProbesOfAKind) {
        chosen.push_back(probe);
      }
    }
  }
  return chosen;
}

std::vector<Outcome> probe_full_lists(const Setting& setting, std::span<const WordSample> samples, double growth,
                                      std::span<const Probe> probes) {
  std::vector<std::vector<Outcome>> by_word(samples.size());
  in_parallel(setting.threads, samples.size(), [&](size_t i) {
    std::vector<Probe> of_word;
    std::ranges::copy_if(probes, std::back_inserter(of_word),
                         [&](const Probe& probe) { return probe.word == samples[i].word; });
    // A longer one would have been split.
    constexpr double kLongestList = 10e6;
    const auto length = static_cast<size_t>(std::min(growth * static_cast<double>(samples[i].postings), kLongestList));
    if (length > 0) {
      by_word[i] = probe_list(lookalikes_of(samples[i].members(), length, i), of_word,
                              static_cast<uint32_t>(setting.vocabulary.rough_word_count()));
    }
  });
  std::vector<Outcome> outcomes;
  std::ranges::copy(by_word | std::views::join, std::back_inserter(outcomes));
  return outcomes;
}

}  // namespace mosaic::bench
