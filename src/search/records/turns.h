// How replacements of one name take turns, and when one may count as having gone just before a rival.
#pragma once

#include "dht/dht.h"
#include "search/records/listing_writer.h"
#include "search/records/record_reader.h"

namespace mosaic::search {

class Turns {
 public:
  Turns(Runtime& runtime, dht::Dht& dht, RecordReader& records, Names& names, ListingWriter& writer)
      : runtime_(runtime), dht_(dht), records_(records), names_(names), writer_(writer) {}

  // Claims the name, and reads what the job takes over and ends. It returns a version under which the listing may be
  // sent, unless the job is then superseded.
  Task<Outcome<dht::Version>> take(PublishJob* job);
  // Gives up the job's ticket, so no further try may follow. REQUIRES: every listing that it sent was refused.
  Task<bool> was_ended_by_winner(PublishJob* job);
  // Gives up the job's ticket, and pauses. The pause grows until rivals no longer collide.
  Task<> back_off(PublishJob* job, Time began);

 private:
  Task<bool> read_legacy(PublishJob* job, Namesakes namesakes);
  // Until `winner_due`, it waits for a winner to appear.
  Task<bool> is_superseded(const PublishJob* job, dht::Version claim, Time winner_due);
  Task<bool> may_correct_geometry(const PublishJob* job);

  Runtime& runtime_;
  dht::Dht& dht_;
  RecordReader& records_;
  Names& names_;
  ListingWriter& writer_;
};

}  // namespace mosaic::search
