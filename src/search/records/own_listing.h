// A publisher's own listing in transit, as a read or an objection hands it over. The label travels beside it.
#pragma once

#include "search/records/record.h"
#include "search/records/records.pb.h"

namespace mosaic::search {

wire::OwnListing encode_own_listing(const OwnListing& listing);
OwnListing parse_own_listing(const wire::OwnListing& encoded, Label label);

}  // namespace mosaic::search
