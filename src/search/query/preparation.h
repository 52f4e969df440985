// What a search computes before it asks anybody.
#pragma once

#include <variant>

#include "index/index.h"
#include "search/outcome.h"
#include "search/query/pruning.h"
#include "search/query/verdicts.h"

namespace mosaic::search {

struct PreparedQuery {
  QueryImage image;
  LookupBudget budget;
  LookupPlan plan;
};

// Describes the features, crops to the options' region and chooses the lookups, on a spare core if that helps.
// Nothing if that is not done by the deadline.
Task<std::optional<Outcome<PreparedQuery>>> prepare_query(Runtime& runtime, const index::Index& index,
                                                          std::variant<vision::Features, QueryImage> source,
                                                          const SearchOptions& options, Time deadline);

}  // namespace mosaic::search
