// Joins the answers to a picture and to its views. Each view is an ordinary search.
#pragma once

#include "search/outcome.h"
#include "search/query/query.h"

namespace mosaic::search {

// Restates results in terms of the whole picture, of which `area` was searched by.
void place(std::vector<SearchResult>& results, const Region& area);
// A view that has failed makes the answer partial.
void add_view(const vision::View& view, Outcome<SearchAnswer> found, SearchAnswer& answer);
// Sorts them, and leaves those that the options ask for.
void keep_best(std::vector<SearchResult>& results, const SearchOptions& options);

}  // namespace mosaic::search
