// Dates as text.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "search/records/rank.h"

namespace mosaic::app {

// As 2024-05-17T09:30:00Z, so that such texts sort.
std::string date_text(search::Stamp date);
// A day as 2024-05-17, or a time of RFC 3339, whose seconds may be left out. Without a zone it is in UTC.
std::optional<search::Stamp> parse_date(std::string_view text);

}  // namespace mosaic::app
