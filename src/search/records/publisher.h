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
#include "search/records/done_marks.h"
#include "search/records/listing_writer.h"
#include "search/records/names.h"
#include "search/records/record_reader.h"
#include "search/records/remover.h"
#include "search/records/turns.h"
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
  const PhaseTimes& phase_times() const { return phase_times_; }

  // Succeeds once the record, every posting and the catalogue's entry are saved.
  Task<Outcome<ImageId>> publish(vision::Features features, ListingEdit edit, WriteLimit limit);
  // Publishes, and then ends this publisher's listings of that name on other images. Text that is left out is taken
  // over from them. Of replacements that race, exactly one remains. With `only`, it spares all other images.
  // `moves_from` are the picture's former ids under which the caller has seen the name listed. It fails with
  // `not_found` if those listings have ended since, and the present id has none.
  // REQUIRES: a name.
  Task<Outcome<Published>> replace(vision::Features features, ListingEdit edit, WriteLimit limit,
                                   std::optional<std::set<ImageId>> only = std::nullopt,
                                   std::set<ImageId> moves_from = {});
  // Publishes an image again from its stored record. Fails with `not_found` unless that listing is live.
  Task<Outcome<Published>> amend(ImageId id, ListingEdit edit, WriteLimit limit);
  // Removes this publisher's listing of that name, or without a name all of them.
  Task<Outcome<Removal>> remove(ImageId id, std::optional<std::string> name, WriteLimit limit);
  // Ends that listing as a replacement would. Fails with `not_found` if it is live at another rank than `version`. One
  // that was removed still counts as removed. Without a successor, a restore can bring it back as if it had been
  // removed.
  Task<Outcome<Removal>> supersede(ImageId id, std::string name, Rank version, WriteLimit limit,
                                   bool without_successor = false);
  // Removes this publisher's listings of that name from every image, also those that an earlier publish which failed
  // with `busy` may yet bring.
  Task<Outcome<Removal>> remove_named(std::string name, WriteLimit limit);
  // The record with this publisher's `own` state, whether or not the image is live.
  Task<Outcome<Record>> read_own(ImageId id, std::optional<std::string> name, Time deadline);

 private:
  Task<Outcome<Published>> draft_and_save(vision::Features features, PublishJob job);
  Task<Outcome<Published>> save_all(PublishJob* job);
  // Unless the job is then superseded.
  Task<Outcome<dht::Version>> save_record(PublishJob* job);
  // REQUIRES: the job's intent is saved, so that any later removal of the name finds it.
  Task<std::optional<Failure>> refuse_if_nothing_to_move(const PublishJob* job);
  Task<Outcome<Published>> give_way(const PublishJob* job);
  Task<bool> save_postings_and_catalogue_entry(const PublishJob* job, dht::Version version);
  // False if a tombstone would have missed a write to its listing.
  Task<Outcome<bool>> end_replaced(PublishJob* job);
  // Whether the ranges of its postings and its catalogue entry all take writes.
  Task<bool> try_ranges(const PublishJob* job);
  Task<bool> save(dht::Batch batch, dht::WriteOptions options);

  Runtime& runtime_;
  dht::Dht& dht_;
  index::Index& index_;
  RecordReader& records_;
  PhaseTimes phase_times_;
  PublisherKey key_;
  Names names_;
  ListingWriter writer_;
  Turns turns_;
  Remover remover_;
  DoneMarks done_marks_;
};

}  // namespace mosaic::search
