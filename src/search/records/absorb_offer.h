#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "search/records/absorb_item.h"
#include "search/records/absorb_merge.h"

namespace mosaic::search {

// What a copied item says of one record.
struct Offer {
  ImageId id;
  LooseStatements statements;
  // Of all listings that it has heard of, live or ended, by the names of their entries.
  std::map<std::string, layout::Slot> slots;
  std::set<layout::Tag> publishers;
  // Without a filing.
  std::optional<NewRecord> record;
  // A guest can write any date into an archive or into its catalogue.
  bool has_vouched_dates = false;

  // Nothing if it is of several records, or has a part that is malformed or not signed by its publisher.
  static std::optional<Offer> parse(const CopiedItem& item);
};

}  // namespace mosaic::search
