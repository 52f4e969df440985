#include "index/fate.h"

#include <utility>

namespace mosaic::index {
namespace {

std::vector<Word> words_with_fate(DiskStore& store, bool retired) {
  std::vector<Word> words;
  const dht::Range ring;
  store.scan_names(kFateName.front(), ring.first, ring.last(), [&](const dht::Entry& entry) {
    if ((entry.version == dht::Version::final) == retired) {
      words.push_back(entry.key);
    }
    return true;
  });
  return words;
}

}  // namespace

std::optional<Fate> Fate::parse(std::string_view bytes) {
  ByteReader reader(bytes);
  std::optional<Plan> plan = Plan::read(reader);
  const auto phase = reader.read<Phase>();
  const auto copied_below = reader.read<dht::Key>();
  if (!plan || !reader.ok() || phase > Phase::retired) {
    return std::nullopt;
  }
  return Fate{std::move(*plan), phase, copied_below};
}

std::string Fate::bytes() const {
  std::string out = plan.bytes();
  append(out, phase);
  // Several holders may write the final entry, and entries of one version must agree.
  append(out, phase == Phase::retired ? dht::Key{} : copied_below);
  return out;
}

dht::Batch Fate::as_entry(dht::Version version) const {
  dht::Batch batch;
  batch.add({plan.word(), kFateName, phase == Phase::retired ? dht::Version::final : version, bytes()});
  return batch;
}

std::optional<Fate> stored_fate(DiskStore& store, Word word) {
  const std::optional<StoredValue> stored = store.get(word, kFateName);
  return stored ? Fate::parse(stored->value) : std::nullopt;
}

bool has_retired(DiskStore& store, Word word) { return store.version_of(word, kFateName) == dht::Version::final; }

std::vector<Word> ending_words(DiskStore& store) { return words_with_fate(store, false); }

std::vector<Word> retired_words(DiskStore& store) { return words_with_fate(store, true); }

}  // namespace mosaic::index
