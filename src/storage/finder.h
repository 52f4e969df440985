// Runs lookups over the store's lists, on the peer's thread or on a spare core.
#pragma once

#include <span>
#include <vector>

#include "storage/contents.h"
#include "storage/lookup.h"

namespace mosaic::storage {

class Finder {
 public:
  Finder(SpareCores& spare_cores, Contents& contents) : spare_cores_(spare_cores), contents_(contents) {}

  // See DiskStore for both.
  void look_up(std::span<const Lookup> lookups, std::span<Nearest> answers);
  Task<> look_up_aside(std::vector<Lookup> lookups, std::vector<Nearest>* answers);

  uint64_t postings_scanned() const { return postings_scanned_; }

 private:
  // Null if the word has no list.
  PostingList* prepare(dht::Key word);

  SpareCores& spare_cores_;
  Contents& contents_;
  uint64_t postings_scanned_ = 0;
};

}  // namespace mosaic::storage
