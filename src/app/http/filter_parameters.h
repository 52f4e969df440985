// The parameters that choose publishers and listings. A wrong one fails the call's `parameters`.
#pragma once

#include <optional>
#include <set>

#include "app/http/routes.h"

namespace mosaic::app {

std::optional<search::PublisherId> read_publisher(Parameters& parameters, std::string_view name);
// Those of `publisher`, separated by commas.
std::set<search::PublisherId> read_publishers(Parameters& parameters, size_t most);
// It passes nothing that the call's port does not show.
search::ListingFilter read_filter(Call& call);
// Fails the call if its port does not show that publisher.
void require_shown(Call& call, const search::PublisherId& publisher);

}  // namespace mosaic::app
