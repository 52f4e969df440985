// One try to save a listing in its record: taking a version, saving the intent, and sending it.
#pragma once

#include "dht/dht.h"
#include "search/records/publish_job.h"

namespace mosaic::search {

class ListingWriter {
 public:
  enum class Renewal : uint8_t { saved, not_live, failed };

  // Registers the guard that holds publishes back while their records await a hand-in.
  ListingWriter(Clock& clock, dht::Dht& dht, RecordReader& records, Names& names, const PublisherKey& key);

  const PublisherId& publisher() const { return key_.id(); }

  // A version under which the listing may be sent. The job learns of the live listing on the way.
  Task<Outcome<dht::Version>> announce(PublishJob* job);
  // Sends the listing and its record, and meets the objections that need no new version.
  Task<dht::WriteResult> send(PublishJob* job, dht::Version version);
  // Nothing if another try can meet the objection. A first holder may have been replaced without knowing, so a failure
  // that is final, or that ends a renewal, is given only once a confirmed read agrees.
  Task<std::optional<Failure>> meet(PublishJob* job, Objection objection);
  // Saves the live listing again, unchanged, so that every tombstone that the image `rival` carries for it is too low
  // for good. It needs no body, thumbnail or postings saved, so full stores take it unless its texts are long.
  Task<Renewal> renew(ImageId id, std::string name, ImageId rival, WriteLimit limit);

 private:
  Task<Outcome<dht::Version>> take_version(PublishJob* job);
  // Tells a replacement what it would take over now, before it has left any trace.
  Task<bool> preview_legacy(PublishJob* job);
  Task<> renew_thumbnail(const PublishJob* job, dht::Version version);
  Task<bool> save_intent(PublishJob* job, dht::Version version);
  // Tells the job what the catalogue knows beyond the record. False if either could not be read.
  Task<bool> recall_lost(PublishJob* job);
  // Sets the job's stamp and catalogue entry too. `overtaken_at` is the stamp of a statement with a higher version.
  dht::Batch sign(PublishJob& job, dht::Version version, std::optional<Stamp> overtaken_at) const;
  // For the listing to carry, in case this peer fails.
  dht::Batch tombstones_of(const PublishJob& job) const;

  Clock& clock_;
  dht::Dht& dht_;
  RecordReader& records_;
  Names& names_;
  const PublisherKey& key_;
};

}  // namespace mosaic::search
