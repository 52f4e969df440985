// Removing listings, coordinated by whichever peer was asked.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>

#include "dht/dht.h"
#include "search/records/names.h"
#include "search/records/record_reader.h"
#include "search/records/write_limit.h"

namespace mosaic::search {

struct Removal {
  // This publisher's listings that were live just before.
  size_t removed = 0;
  // The image's listings that are left.
  size_t other_listings = 0;
  // False if a removal by name found no listing and no unfinished publish, and so wrote nothing.
  bool wrote = true;
};

// Each image's tombstone takes a new version, and is saved in that version's epoch. So it outranks every edit that an
// earlier first holder took, and the present one objects if it has taken a later edit.
class Remover {
 public:
  Remover(Clock& clock, dht::Dht& dht, RecordReader& records, Names& names, const PublisherKey& key)
      : clock_(clock), dht_(dht), records_(records), names_(names), key_(key) {}

  Task<Outcome<Removal>> remove(ImageId id, std::optional<std::string> name, WriteLimit limit);
  Task<Outcome<Removal>> remove_named(std::string name, WriteLimit limit);

 private:
  using Removals = std::map<ImageId, Removal>;

  // Whether no text of a listing that was removed can live on, among these images or beyond them.
  Task<bool> has_begun_afresh(std::string name, Namesakes namesakes, Time deadline);
  Task<std::optional<Failure>> remove_from_all(Namesakes namesakes, std::string name, WriteLimit limit,
                                               Removals* removals);
  Task<Outcome<Removal>> remove_from(ImageId id, std::optional<std::string> name, WriteLimit limit);
  Task<Outcome<dht::Version>> save_tombstone(ImageId id, std::optional<std::string> name, WriteLimit limit);

  Clock& clock_;
  dht::Dht& dht_;
  RecordReader& records_;
  Names& names_;
  const PublisherKey& key_;
};

}  // namespace mosaic::search
