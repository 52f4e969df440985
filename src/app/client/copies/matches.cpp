#include "app/client/copies/matches.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

namespace mosaic::app::client::copies {
namespace {

using Key = std::array<std::string_view, 3>;

Key key_of(const Json& listing) {
  const auto text = [&](const char* field) -> std::string_view { return listing[field].get_ref<const std::string&>(); };
  return {text("name"), text("id"), text("publisher")};
}

std::pair<Key, Key> keys_of(const Match& match) { return {key_of(match.listing), key_of(match.copy)}; }

void number_groups(std::vector<Match>& matches) {
  std::map<Key, size_t> places;
  const auto place_of = [&](const Json& listing) {
    return places.emplace(key_of(listing), places.size()).first->second;
  };
  boost::disjoint_sets_with_storage<> sets(2 * matches.size());
  for (const Match& match : matches) {
    if (match.is_duplicate()) {
      sets.union_set(place_of(match.listing), place_of(match.copy));
    }
  }
  std::map<size_t, size_t> numbers;
  for (Match& match : matches) {
    if (match.is_duplicate()) {
      match.group = numbers.emplace(sets.find_set(place_of(match.listing)), numbers.size() + 1).first->second;
    }
  }
}

}  // namespace

void add_matches(const Json& listing, const Json& answer, std::vector<Match>& matches) {
  for (const Json& result : answer["results"]) {
    for (const Json& found : result["listings"]) {
      Match match{.listing = listing,
                  .copy = {{"id", result["id"]}},
                  .verdict = result["match"],
                  .score = result["score"],
                  .mirrored = result.value("mirrored", false)};
      match.copy.update(found);
      if (match.is_duplicate() && key_of(match.copy) < key_of(match.listing)) {
        std::swap(match.listing, match.copy);
      }
      if (key_of(match.copy) != key_of(match.listing)) {
        matches.push_back(std::move(match));
      }
    }
  }
}

void arrange(std::vector<Match>& matches) {
  std::ranges::sort(matches, {}, [](const Match& match) { return std::pair(keys_of(match), -match.score); });
  const auto is_same_pair = [](const Match& one, const Match& other) { return keys_of(one) == keys_of(other); };
  matches.erase(std::unique(matches.begin(), matches.end(), is_same_pair), matches.end());
  std::ranges::sort(matches, {}, [](const Match& match) {
    return std::tuple(key_of(match.listing), match.copy.value("published_at", ""), key_of(match.copy));
  });
  number_groups(matches);
}

std::vector<Json> groups_in(const std::vector<Match>& matches) {
  std::map<std::pair<size_t, Key>, const Json*> members;
  for (const Match& match : matches) {
    if (match.is_duplicate()) {
      members[{match.group, key_of(match.listing)}] = &match.listing;
      members[{match.group, key_of(match.copy)}] = &match.copy;
    }
  }
  std::vector<Json> groups;
  for (const auto& [place, listing] : members) {
    groups.resize(place.first);
    groups.back().push_back(*listing);
  }
  return groups;
}

}  // namespace mosaic::app::client::copies
