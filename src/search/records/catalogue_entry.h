// A catalogue's entry keeps the signed statement that decides its listing. That outlives the record's range, so a
// restore cannot undo a removal or an edit that only the catalogue still knows.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "dht/reads/reads.h"
#include "search/records/layout.h"
#include "search/records/rank.h"
#include "search/records/records.pb.h"

namespace mosaic::search {

// The question is the name of a catalogue's entry. The answer is its version and value, or empty.
inline constexpr dht::ServiceId kCatalogueEntryService{27};

// `statement` is an entry of the record: the slot's listing, or a tombstone that covers it. The version is the same.
void add_to_catalogue(dht::Batch& batch, layout::Slot slot, const dht::Entry& statement);

// A restore enters a listing whose record it lacks at such a version. It is below all that are handed out, so whatever
// the record says later wins, and it grows with the stamp, so the latest texts win in any order.
dht::Version version_without_record(Stamp stamp);
inline bool is_without_record(dht::Version version) { return dht::epoch_of(version) < dht::kFirstEpoch; }

// The encoded label. Nothing if the listing was removed.
std::optional<std::string> listed_label(std::string_view catalogue_value);
// The listing or its tombstone. Empty if the entry is from before stamps.
wire::Statement listed_statement(std::string_view catalogue_value);

// That one entry of the record, portable. Nothing if the catalogue's entry is from before stamps, or no tombstone ended
// its listing.
std::optional<dht::Batch> statement_in_catalogue(const dht::Entry& entry);

}  // namespace mosaic::search
