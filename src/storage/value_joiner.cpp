#include "storage/value_joiner.h"

#include <algorithm>
#include <numeric>

namespace mosaic::storage {
namespace {

using Uses = std::vector<ValueTable::FileUse>;

// A joined file is as large as this many logs.
constexpr uint64_t kLogsInAFile = 8;
// A file is emptied once one part in this many is superseded or dropped.
constexpr uint64_t kWasteShare = 5;
// Files below this share of a log are tiny, and so is waste.
constexpr uint64_t kTinyShare = 16;
constexpr size_t kMaxTinyFiles = 8;
// A join keeps its entries' names in memory, so each counts as this much more.
constexpr uint64_t kWeightOfAnEntry = 256;
// A fraction of a millisecond's work.
constexpr size_t kMovedAtOnce = 256;

uint64_t weight_of(const ValueTable::FileUse& use) { return use.live_bytes + (use.live_entries * kWeightOfAnEntry); }

uint64_t waste_of(const ValueTable::FileUse& use) {
  const uint64_t waste = use.all_bytes - use.live_bytes;
  return waste * kWasteShare > use.all_bytes ? waste : 0;
}

template <typename Predicate>
Uses those_of(Uses uses, Predicate is_wanted) {
  std::erase_if(uses, std::not_fn(is_wanted));
  return uses;
}

uint64_t total(const Uses& uses, uint64_t (*measure)(const ValueTable::FileUse&)) {
  return std::transform_reduce(uses.begin(), uses.end(), uint64_t{0}, std::plus(), measure);
}

}  // namespace

std::vector<std::shared_ptr<const StoredFile>> ValueJoiner::choose(const Conditions& conditions) const {
  const uint64_t most_weight = std::min(kLogsInAFile * options_.log_file_bytes, conditions.max_file_bytes);
  const uint64_t tiny_bytes = options_.log_file_bytes / kTinyShare;
  Uses all = table_.stored_files();
  std::ranges::sort(all, {}, [](const auto& use) { return std::pair(weight_of(use), use.file->number); });
  const Uses suspect = those_of(all, [](const auto& use) { return use.suspect; });
  const Uses wasteful = those_of(all, [](const auto& use) { return waste_of(use) > 0; });
  const Uses small = those_of(all, [&](const auto& use) { return 2 * weight_of(use) <= most_weight; });
  const Uses tiny = those_of(small, [&](const auto& use) { return use.live_bytes < tiny_bytes; });
  Uses due;
  if (!suspect.empty()) {
    due = suspect;
  } else if (total(wasteful, waste_of) > tiny_bytes) {
    due = wasteful;
  } else if (tiny.size() > kMaxTinyFiles) {
    due = tiny;
  } else if (!conditions.only_to_shrink && total(small, weight_of) > most_weight) {
    due = small;
  }

  std::vector<std::shared_ptr<const StoredFile>> chosen;
  uint64_t weight = 0;
  uint64_t bytes = 0;
  for (const ValueTable::FileUse& use : due) {
    weight += weight_of(use);
    bytes += use.live_bytes;
    if ((!chosen.empty() && weight > most_weight) || 2 * bytes > conditions.free_bytes) {
      break;
    }
    chosen.push_back(use.file);
  }
  std::ranges::sort(chosen, {}, &StoredFile::number);
  return chosen;
}

Task<bool> ValueJoiner::join_some(Conditions conditions) {
  table_.forget_emptied_files();
  const auto join = std::make_shared<ValueJoin>(ValueJoin{.inputs = choose(conditions)});
  if (join->inputs.empty()) {
    co_return false;
  }
  const uint64_t drops = table_.drops();
  for (std::optional<ValueTable::Cursor> cursor(std::in_place); cursor; cursor = table_.list_some(*cursor, *join)) {
    co_await Sleep(clock_, Duration::zero());
  }
  const std::shared_ptr<const StoredFile> joined = co_await writer_.write_values(join);
  // The next start could take dropped entries in the new file for later ones.
  if (!joined || table_.drops() != drops) {
    co_return false;
  }
  table_.add_file(joined, join->expected_bytes());
  for (size_t moved = 0; const ValueJoin::Value& value : join->values) {
    table_.move(value);
    if (++moved % kMovedAtOnce == 0) {
      co_await Sleep(clock_, Duration::zero());
    }
  }
  // The worker may hold the join a moment longer, and must not keep files from being removed.
  join->inputs.clear();
  table_.forget_emptied_files();
  co_return true;
}

}  // namespace mosaic::storage
