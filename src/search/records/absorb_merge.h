// Which statements stand when two copies of a record meet. tests/models/absorbing.py shows why each rule is needed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "search/records/statement.h"

namespace mosaic::search {

// A listing or a tombstone, apart from any network's versions.
struct LooseStatement {
  // `lineage` is the one in which it has the version `stored_at`, as in a CopiedItem.
  LooseStatement(const wire::Statement& stored, dht::Version stored_at, uint64_t lineage);

  bool is_listing() const { return !statement.removed(); }
  Rank rank() const { return rank_of(statement, dht::Version::none); }
  // What counts between a listing and a tombstone. An edit does not raise it.
  Rank rank_of_fate() const { return published_rank_of(statement, dht::Version::none); }
  bool is_withdrawn() const;
  void withdraw();
  // Takes it if it lacks its thumbnail, and this is the one.
  void offer_thumbnail(std::string_view offered);
  bool operator==(const LooseStatement& other) const;
  bool differs_only_in_part_stamps(LooseStatement other) const;

  wire::Statement statement;
  std::string thumbnail;
};

// One record's tombstones and live listings, by the names of their entries.
using LooseStatements = std::map<std::string, LooseStatement, std::less<>>;

// The name of the tombstone that covers all listings of this entry's publisher.
std::string_view wide_name_of(std::string_view entry_name);

struct Merged {
  LooseStatements statements;
  // Listings whose fate nothing tells. They are as in `kept`.
  size_t undecided = 0;
};

Merged merge(const LooseStatements& kept, const LooseStatements& offered);

}  // namespace mosaic::search
