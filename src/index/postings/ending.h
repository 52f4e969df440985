// A word's ending is the entry, beside its postings, that says how the word ends and how far that has got.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "index/vocabulary/plan.h"
#include "storage/disk_store.h"

namespace mosaic::index {

// Of the entries that `as_rival_entry` makes.
inline constexpr char kRivalKind = 'y';

enum class Phase : uint8_t {
  // Stored, but perhaps not at every holder, so a later first holder may yet choose another plan.
  proposed,
  // Saved at every holder. The plan can no longer change, and the list takes no more postings.
  frozen,
  // Every posting is saved at its successor. The ending is at Version::final, which deletes the list.
  retired,
};

struct Ending {
  Plan plan;
  Phase phase = Phase::proposed;
  // While frozen: the postings of all images below this key are saved at their successors.
  dht::Key copied_below{};

  static std::optional<Ending> parse(std::string_view bytes);
  std::string bytes() const;
  // The entry that stores it. A retired ending ignores `version`.
  dht::Batch as_entry(dht::Version version = {}) const;
};

// Nothing while the word is live, as far as this store knows.
std::optional<Ending> stored_ending(storage::DiskStore& store, Word word);
// As far as this store knows. It costs less than reading the ending.
bool has_retired(storage::DiskStore& store, Word word);
// The words whose stored endings are short of retirement, and the others.
std::vector<Word> ending_words(storage::DiskStore& store);
std::vector<Word> retired_words(storage::DiskStore& store);

// An ending has room for one plan. So each plan of a word that has rivals is also stored in an entry of its own.
dht::Batch as_rival_entry(const Plan& plan);
std::vector<Plan> stored_rivals(storage::DiskStore& store);

}  // namespace mosaic::index
