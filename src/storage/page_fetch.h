#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "storage/list_search.h"

namespace mosaic::storage {

// Makes lookups in their lists' segments only to bring the pages into the cache, so that the real ones need not wait
// for the disk. It decides nothing, so it needs no lock, and the lists may change meanwhile.
class PageFetch {
 public:
  // On the peer's thread.
  void add(const Lookup& lookup, const PostingList& list);
  // On any thread. Returns whether pages were missing, by spot checks.
  bool run() const;

 private:
  struct Segments {
    std::vector<std::shared_ptr<Segment>> owned;
    std::vector<Run*> runs;
    std::shared_ptr<const CellTree> tree;
    uint64_t list_length = 0;
  };

  std::map<dht::Key, Segments> lists_;
  std::vector<Lookup> searches_;
  std::vector<Lookup> rolls_;
};

}  // namespace mosaic::storage
