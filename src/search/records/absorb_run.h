// One merge of an offer into a record, at that record's first holder.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "dht/dht.h"
#include "index/index.h"
#include "search/records/absorb_offer.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

// Others write to the record meanwhile. So before each of its writes, it reads the store and merges anew.
//
// What wins is stored at new versions. A wide tombstone ends listings by its version, so that is reserved first, the
// listings that it must spare are saved above it, and it is saved last.
class AbsorbRun {
 public:
  // What the catalogues have of the offer's slots, by the same names.
  using CatalogueEntries = std::map<std::string, storage::StoredValue>;

  AbsorbRun(Clock& clock, dht::Dht& dht, storage::DiskStore& store, index::Index& index, Offer offer, Time deadline);

  // Leaves postings and clean-up to the finisher. Nothing unless all is saved, in time and in the present epoch.
  Task<std::optional<Absorbed>> run(CatalogueEntries catalogue);
  // In place of that: what it would answer.
  std::optional<Absorbed> count(const CatalogueEntries& listed);

 private:
  struct Plan {
    StoredRecord record;
    LooseStatements wanted;
    // The names to store. Of the named ones, the lifted stay as they are but for their version and part stamps.
    std::vector<std::string> named;
    std::set<std::string> lifted;
    std::vector<std::string> wide;
    // The highest version that those must end.
    dht::Version to_end = dht::Version::none;
    // Empty entries for listings that a stored tombstone has ended, so that their catalogues show the removal.
    dht::Batch ended_slots;
    // What a listing is stored with.
    std::optional<NewRecord> parts;
    // A torn write can leave a live listing without one.
    bool has_body = false;
    bool brings_parts = false;
    // Listings that must wait until another image with this key is cleaned up.
    size_t waiting = 0;
    Absorbed counts;
  };

  void learn_from(const CatalogueEntries& catalogue);
  void heed_unsigned_entry(const std::string& name, std::string_view catalogue_value);
  dht::Batch missing_from(const CatalogueEntries& catalogue) const;

  Plan make_plan() const;
  LooseStatements read_stored(const StoredRecord& record) const;
  void choose_parts(Plan& plan) const;
  void plan_around_wide(const LooseStatements& stored, Plan& plan) const;
  dht::Version lowest_allowed(const Plan& plan, const std::string& name) const;
  // Returns the intents that new versions need.
  dht::Batch take_versions(const Plan& plan);
  dht::Batch next_write(const Plan& plan);
  void add_named(dht::Batch& batch, const Plan& plan, const std::string& name);
  Task<bool> save_in_catalogues(dht::Batch batch);

  Clock& clock_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  index::Index& index_;
  Offer offer_;
  Time deadline_;
  // The date of a listing that nobody vouches for.
  const Stamp present_ = stamp_after(Stamp::none, clock_);
  LooseStatements in_catalogues_;
  size_t undecided_by_catalogues_ = 0;
  dht::Version reserved_ = dht::Version::none;
  // A listing's has its intent by the time that it is used.
  std::map<std::string, dht::Version> versions_;
  std::set<std::string> taken_;
};

}  // namespace mosaic::search
