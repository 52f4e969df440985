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

  // See DiskStore for these.
  bool would_fetch_aside();
  void look_up(std::span<const Lookup> lookups, std::span<Nearest> answers);
  Task<> look_up_aside(std::vector<Lookup> lookups, std::vector<Nearest>* answers);

  uint64_t postings_scanned() const { return postings_scanned_; }

 private:
  // Null if the word has no list.
  PostingList* prepare(dht::Key word);
  void search(std::span<const Lookup> lookups, std::span<Nearest> answers);
  Task<> search_aside(std::vector<Lookup> lookups, std::vector<Nearest>* answers);
  // A search aside that waited for the disk would hold up the next write, and with it the peer's thread.
  Task<> fetch_and_search(std::vector<Lookup> lookups, std::vector<Nearest>* answers);

  SpareCores& spare_cores_;
  Contents& contents_;
  uint64_t postings_scanned_ = 0;
  // The latest lookups have met pages that were not cached.
  bool is_cold_ = false;
};

}  // namespace mosaic::storage
