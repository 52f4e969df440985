#include "index/postings/ending.h"

#include <utility>

namespace mosaic::index {
namespace {

std::vector<Word> words_with_ending(storage::DiskStore& store, bool retired) {
  std::vector<Word> words;
  const dht::Range ring;
  store.scan_names(storage::kEndingName.front(), ring.first, ring.last(), [&](const dht::Entry& entry) {
    if ((entry.version == dht::Version::final) == retired) {
      words.push_back(entry.key);
    }
    return true;
  });
  return words;
}

}  // namespace

std::optional<Ending> Ending::parse(std::string_view bytes) {
  ByteReader reader(bytes);
  std::optional<Plan> plan = Plan::read(reader);
  const auto phase = reader.read<Phase>();
  const auto copied_below = reader.read<dht::Key>();
  if (!plan || !reader.ok() || phase > Phase::retired) {
    return std::nullopt;
  }
  return Ending{std::move(*plan), phase, copied_below};
}

std::string Ending::bytes() const {
  std::string out = plan.bytes();
  append(out, phase);
  // Several holders may write the final entry, and entries of one version must agree.
  append(out, phase == Phase::retired ? dht::Key{} : copied_below);
  return out;
}

dht::Batch Ending::as_entry(dht::Version version) const {
  dht::Batch batch;
  batch.add({plan.word(), storage::kEndingName, phase == Phase::retired ? dht::Version::final : version, bytes()});
  return batch;
}

std::optional<Ending> stored_ending(storage::DiskStore& store, Word word) {
  const std::optional<storage::StoredValue> stored = store.get(word, storage::kEndingName);
  return stored ? Ending::parse(stored->value) : std::nullopt;
}

bool has_retired(storage::DiskStore& store, Word word) {
  return store.version_of(word, storage::kEndingName) == dht::Version::final;
}

std::vector<Word> ending_words(storage::DiskStore& store) { return words_with_ending(store, false); }

std::vector<Word> retired_words(storage::DiskStore& store) { return words_with_ending(store, true); }

dht::Batch as_rival_entry(const Plan& plan) {
  dht::Batch batch;
  batch.add(
      {plan.word(), std::string(1, kRivalKind).append(bytes_of(plan.fingerprint())), dht::Version{1}, plan.bytes()});
  return batch;
}

std::vector<Plan> stored_rivals(storage::DiskStore& store) {
  std::vector<std::pair<Word, std::string>> entries;
  const dht::Range ring;
  store.scan_names(kRivalKind, ring.first, ring.last(), [&entries](const dht::Entry& entry) {
    entries.emplace_back(entry.key, entry.name);
    return true;
  });
  std::vector<Plan> plans;
  for (const auto& [word, name] : entries) {
    if (std::optional<Plan> plan = Plan::parse(store.get(word, name).value_or(storage::StoredValue()).value)) {
      plans.push_back(std::move(*plan));
    }
  }
  return plans;
}

}  // namespace mosaic::index
