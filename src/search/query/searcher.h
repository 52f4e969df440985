// Coordinates searches: prunes, looks up, counts votes and checks the best candidates against their records.
#pragma once

#include <functional>
#include <span>

#include "runtime/runtime.h"
#include "search/outcome.h"
#include "search/query/query.h"

namespace mosaic::dht {
class Reads;
}  // namespace mosaic::dht

namespace mosaic::index {
class Index;
}  // namespace mosaic::index

namespace mosaic::search {

class RecordReader;

class Searcher {
 public:
  // Told of an image that has no live listing although a search met its postings. It must not wait.
  using DeadImageHandler = std::function<void(dht::Key image)>;

  Searcher(Runtime& runtime, dht::Reads& reads, index::Index& index, RecordReader& records,
           DeadImageHandler on_dead_image);

  // Passes the door itself. Fails with `busy` if it is refused there or if every lookup fails, `not_found` for an id
  // that is not published, `no_features` for a region without descriptors, and `bad_request` for bad options.
  Task<Outcome<SearchAnswer>> search(Query query);

 private:
  Runtime& runtime_;
  dht::Reads& reads_;
  index::Index& index_;
  RecordReader& records_;
  DeadImageHandler on_dead_image_;
};

}  // namespace mosaic::search
