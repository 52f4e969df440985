// What docs/http.md says that writes do when they come one after the other, as a judge of those that raced.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "search/records/record.h"

namespace mosaic::search::serial {

// Images and publishers go by small numbers. Without a name it stands for a removal of all names.
struct Slot {
  int publisher = 0;
  int image = 0;
  std::optional<std::string> name = std::nullopt;

  auto operator<=>(const Slot&) const = default;
};

struct Content {
  // Nothing once it has ended.
  std::optional<Label> label;
  std::string thumbnail;
  Rank rank;
};

using State = std::map<Slot, Content>;

struct Write {
  enum class Kind : uint8_t { publish, replace, edit, remove, remove_name };
  enum class Answer : uint8_t { saved, not_found, busy };

  Kind kind{};
  Slot slot;
  ListingEdit edit;
  std::string thumbnail;
  std::optional<std::set<int>> only_images;
  std::optional<Rank> only_at;

  Time began;
  Time ended;
  Answer answer{};
  // `removed` or `replaced`.
  size_t count = 0;
  std::string message;
};

// Whether some order that respects their times gives these answers, and the live listings of `after`.
bool some_order_explains(const State& before, const std::vector<Write>& writes, const State& after);
// Those that journal/bursts.md leaves open.
bool shows_a_known_bug(const State& before, const std::vector<Write>& writes, const State& after);
// Whether they count no more listings than have ended. Counts that span several images need fit no single order.
bool count_no_listing_twice(const State& before, const std::vector<Write>& writes, const State& after);

std::string describe(const State& before, const std::vector<Write>& writes, const State& after);

}  // namespace mosaic::search::serial
