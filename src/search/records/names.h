// A publisher's listings of one name, whatever their images: finding them, ending them, and ordering replacements.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>

#include "dht/dht.h"
#include "search/records/catalogue.h"

namespace mosaic::search {

struct Removal {
  // This publisher's listings that were live just before.
  size_t removed = 0;
  // The image's listings that are left.
  size_t other_listings = 0;
  // False if a removal by name found no listing and no unfinished publish, and so wrote nothing.
  bool wrote = true;
};

// Every listing of a name that is live, or that a publish whose intent is saved may yet bring.
struct Namesakes {
  // The highest version that each image's listing can have.
  std::map<ImageId, dht::Version> versions;
  // Each part is that of the first listing which has it.
  Label label;
  // No older than any claim that was saved before one of these publishes took its version.
  dht::Version claim = dht::Version::none;
};

class Names {
 public:
  Names(dht::Dht& dht, CatalogueReader& catalogues, const PublisherKey& key)
      : dht_(dht), catalogues_(catalogues), key_(key) {}

  // Versions of different records cannot be compared, so a replacement first saves a claim at the name's own key. It
  // then saves its intent, and goes ahead only if `find` shows no later claim. Of two that go ahead, the later
  // claimant has therefore seen the other's intent, and the earlier has not. Nothing if the deadline passed.
  Task<std::optional<dht::Version>> claim(std::string name, Time deadline);
  Task<Outcome<Namesakes>> find(std::string name, Time deadline);
  // Ends these listings, and spares any that their images have been given since.
  Task<Outcome<Removal>> end(std::string name, Namesakes namesakes, Time deadline);
  // Those that `end` would send first: all of them, unless there are hundreds.
  dht::Batch first_tombstones(const std::string& name, const Namesakes& namesakes) const;

 private:
  // What the tombstones are about to end. Nothing if a record could not be read.
  Task<std::optional<Removal>> count(std::string name, dht::Batch tombstones, Time deadline);

  dht::Dht& dht_;
  CatalogueReader& catalogues_;
  const PublisherKey& key_;
};

// Saves tombstones of named listings, and then takes those out of their catalogue.
Task<bool> save_tombstones(dht::Dht* dht, dht::Batch tombstones, dht::WriteOptions options);

}  // namespace mosaic::search
