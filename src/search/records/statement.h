// Signed entries: listings and tombstones. A signature covers the entry's key, name and version too, so it cannot be
// moved to another image or replayed after a removal.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "dht/entry.h"
#include "search/records/record.h"

namespace mosaic::search {

void add_listing(dht::Batch& batch, const PublisherKey& key, ImageId id, dht::Version version, const Label& label);
// Covers the publisher's lower versions of the listing of that name, or without a name of all its listings.
void add_tombstone(dht::Batch& batch, const PublisherKey& key, ImageId id, dht::Version version,
                   const std::optional<std::string>& name);

// Whether the entry was made by one of the above, with the key of the publisher that its name gives.
bool is_genuine_statement(const dht::Entry& entry);
bool is_tombstone(const dht::Entry& entry);

}  // namespace mosaic::search
