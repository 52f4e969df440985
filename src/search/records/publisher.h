// Publishing and removing, coordinated by whichever peer was asked.
#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <string>

#include "dht/dht.h"
#include "index/index.h"
#include "search/outcome.h"
#include "search/records/catalogue.h"
#include "search/records/names.h"
#include "search/records/new_record.h"
#include "search/records/record_reader.h"
#include "search/records/remover.h"
#include "search/records/write_limit.h"

namespace mosaic::search {

struct Published {
  ImageId id;
  Label label;
  // Listings of other images that it ended.
  size_t replaced = 0;
};

// A call that fails with `busy` may still take effect, but never overrides a later one that succeeded. Any other
// failure changed nothing.
class Publisher {
 public:
  // The longest deadline that callers should give. Some time after it, others take the publish for abandoned.
  static constexpr Duration kTimeLimit = 10s;

  Publisher(Runtime& runtime, dht::Dht& dht, index::Index& index, RecordReader& records, CatalogueReader& catalogues,
            const PublisherSeed& seed);

  const PublisherId& id() const { return key_.id(); }

  // Succeeds once the record, every posting and the catalogue's entry are saved.
  Task<Outcome<ImageId>> publish(vision::Features features, ListingEdit edit, WriteLimit limit);
  // Publishes, and then ends this publisher's listings of that name on other images. Text that is left out is taken
  // over from them. Of replacements that race, exactly one remains. With `only`, it spares all other images.
  // REQUIRES: a name.
  Task<Outcome<Published>> replace(vision::Features features, ListingEdit edit, WriteLimit limit,
                                   std::optional<std::set<ImageId>> only = std::nullopt);
  // Publishes an image again from its stored record. Fails with `not_found` unless that listing is live.
  Task<Outcome<Published>> amend(ImageId id, ListingEdit edit, WriteLimit limit);
  // Removes this publisher's listing of that name, or without a name all of them.
  Task<Outcome<Removal>> remove(ImageId id, std::optional<std::string> name, WriteLimit limit);
  // Removes this publisher's listings of that name from every image, also those that an earlier publish which failed
  // with `busy` may yet bring.
  Task<Outcome<Removal>> remove_named(std::string name, WriteLimit limit);
  // The record with this publisher's `own` state, whether or not the image is live.
  Task<Outcome<Record>> read_own(ImageId id, std::optional<std::string> name, Time deadline);

 private:
  enum class Purpose : uint8_t { add, replace, amend };
  struct Job;

  Task<Outcome<Published>> draft_and_save(vision::Features features, Job job);
  Task<Outcome<Published>> save_all(Job* job);
  Task<Outcome<dht::Version>> save_record(Job* job);
  // These return a version under which the listing may be sent, unless the job is then superseded.
  Task<Outcome<dht::Version>> announce(Job* job);
  Task<Outcome<dht::Version>> announce_replacement(Job* job);
  // Until `winner_due`, it waits for a winner to appear.
  Task<bool> is_superseded(const Job* job, dht::Version claim, Time winner_due);
  // Gives up the job's ticket, so no further try may follow. REQUIRES: every listing that it sent was refused.
  Task<bool> was_ended_by_winner(Job* job);
  Task<dht::WriteResult> send_record(const Job* job, dht::Version version);
  Task<bool> may_correct_geometry(const Job* job);
  // Whether the ranges of its postings and its catalogue entry all take writes.
  Task<bool> try_ranges(const Job* job);
  // For the listing to carry, in case this peer fails.
  dht::Batch tombstones_of(const Job& job) const;
  Task<bool> save(dht::Batch batch, dht::WriteOptions options);
  void mark_done(ImageId id, layout::Slot slot, dht::Version version, bool at_once);
  Task<> send_done_marks_soon();
  Task<> save_done_marks(dht::Batch marks, bool through_hubs);

  Runtime& runtime_;
  dht::Dht& dht_;
  index::Index& index_;
  RecordReader& records_;
  PublisherKey key_;
  Names names_;
  Remover remover_;
  // Tell the records' first holders that these publishes need no finishing. They travel late and together.
  dht::Batch done_marks_;
  // The marks that their holders may not have yet.
  std::set<std::pair<dht::Key, dht::Version>> unsaved_marks_;
  TaskScope tasks_;
};

}  // namespace mosaic::search
