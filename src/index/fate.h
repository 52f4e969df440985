// A word's fate is the entry, beside its postings, that says how the word ends and how far that has got.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "index/plan.h"
#include "index/store/disk_store.h"

namespace mosaic::index {

enum class Phase : uint8_t {
  // Stored, but perhaps not at every holder, so a later first holder may yet choose another plan.
  proposed,
  // Saved at every holder. The plan can no longer change, and the list takes no more postings.
  frozen,
  // Every posting is saved at its successor. The fate is at Version::final, which deletes the list.
  retired,
};

struct Fate {
  Plan plan;
  Phase phase = Phase::proposed;
  // While frozen: the postings of all images below this key are saved at their successors.
  dht::Key copied_below{};

  static std::optional<Fate> parse(std::string_view bytes);
  std::string bytes() const;
  // The entry that stores it. A retired fate ignores `version`.
  dht::Batch as_entry(dht::Version version = {}) const;
};

// Nothing while the word is live, as far as this store knows.
std::optional<Fate> stored_fate(DiskStore& store, Word word);
// As far as this store knows. It costs less than reading the fate.
bool has_retired(DiskStore& store, Word word);
// The words whose stored fates are short of retirement, and the others.
std::vector<Word> ending_words(DiskStore& store);
std::vector<Word> retired_words(DiskStore& store);

}  // namespace mosaic::index
