// Publishing and removing, coordinated by whichever peer was asked.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "dht/dht.h"
#include "index/index.h"
#include "search/outcome.h"
#include "search/records/catalogue.h"
#include "search/records/names.h"
#include "search/records/new_record.h"
#include "search/records/record_reader.h"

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
  Task<Outcome<ImageId>> publish(vision::Features features, ListingEdit edit, Time deadline);
  // Publishes, and then ends this publisher's listings of that name on other images. Text that is left out is taken
  // over from them. Of replacements that race, exactly one remains. REQUIRES: a name.
  Task<Outcome<Published>> replace(vision::Features features, ListingEdit edit, Time deadline);
  // Publishes an image again from its stored record. Fails with `not_found` unless that listing is live.
  Task<Outcome<Published>> amend(ImageId id, ListingEdit edit, Time deadline);
  // Removes this publisher's listing of that name, or without a name all of them.
  Task<Outcome<Removal>> remove(ImageId id, std::optional<std::string> name, Time deadline);
  // Removes this publisher's listings of that name from every image, also those that an earlier publish which failed
  // with `busy` may yet bring.
  Task<Outcome<Removal>> remove_named(std::string name, Time deadline);

 private:
  enum class Purpose : uint8_t { add, replace, amend };
  struct Job;

  Task<Outcome<Published>> draft_and_save(vision::Features features, ListingEdit edit, Purpose purpose, Time deadline);
  Task<Outcome<Published>> save_all(Job job);
  Task<Outcome<dht::Version>> save_record(Job* job);
  // Returns a version under which the listing may be sent, or nothing if the deadline passed.
  Task<std::optional<dht::Version>> announce(Job* job);
  Task<std::optional<dht::Version>> announce_replacement(Job* job);
  Task<bool> save(dht::Batch batch, dht::WriteOptions options);
  void mark_done(ImageId id, layout::Slot slot, dht::Version version);
  Task<> send_done_marks();

  Runtime& runtime_;
  dht::Dht& dht_;
  index::Index& index_;
  RecordReader& records_;
  PublisherKey key_;
  Names names_;
  // Tell the records' first holders that these publishes need no finishing. They travel late and together.
  dht::Batch done_marks_;
  TaskScope tasks_;
};

}  // namespace mosaic::search
