// Publishing and removing, coordinated by whichever peer was asked.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "dht/dht.h"
#include "index/index.h"
#include "search/outcome.h"
#include "search/records/catalogue.h"
#include "search/records/new_record.h"
#include "search/records/record_reader.h"

namespace mosaic::search {

struct Removal {
  // This publisher's listings that were live just before.
  size_t removed = 0;
  // The image's listings that are left.
  size_t other_listings = 0;
  // False if a removal by name found no listing and no unfinished publish, and so wrote nothing.
  bool wrote = true;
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
  Task<Outcome<ImageId>> publish(vision::Features features, Label label, Time deadline);
  // Removes this publisher's listing of that name, or without a name all of them.
  Task<Outcome<Removal>> remove(ImageId id, std::optional<std::string> name, Time deadline);
  // Removes this publisher's listings of that name from every image but `keep`, also those that an earlier publish
  // which failed with `busy` may yet bring. After a publish, this replaces earlier scans.
  Task<Outcome<Removal>> remove_named(std::string name, std::optional<ImageId> keep, Time deadline);

 private:
  Task<Outcome<dht::Version>> save_record(NewRecord* draft, Label label, Time deadline);
  Task<Outcome<Removal>> remove_listings(ImageId id, std::optional<std::string> name, Time deadline);
  Task<bool> save(dht::Batch batch, dht::WriteOptions options);
  void mark_done(ImageId id, layout::Slot slot, dht::Version version);
  Task<> send_done_marks();

  Runtime& runtime_;
  dht::Dht& dht_;
  index::Index& index_;
  RecordReader& records_;
  CatalogueReader& catalogues_;
  PublisherKey key_;
  // Tell the records' first holders that these publishes need no finishing. They travel late and together.
  dht::Batch done_marks_;
  TaskScope tasks_;
};

}  // namespace mosaic::search
