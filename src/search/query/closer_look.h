// Searches by a picture and by its views, and joins the answers. Each view is an ordinary search.
#pragma once

#include "search/query/searcher.h"

namespace mosaic::search {

// Fails only as the search by the picture itself does. A view that fails makes the answer partial.
Task<Outcome<SearchAnswer>> search_with_views(Clock* clock, Searcher* searcher, Query query);

}  // namespace mosaic::search
