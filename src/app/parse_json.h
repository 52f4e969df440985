// For all JSON that comes over the network.
#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

namespace mosaic::app {

// Throws std::runtime_error, with the reason, unless it is JSON of a modest depth whose objects have a modest width.
// Copying a deeper value would exhaust the stack, and an object takes time by the square of its fields.
nlohmann::ordered_json parse_json(std::string_view text);
// The same, but null in place of the error.
nlohmann::ordered_json parse_json_or_null(std::string_view text);

}  // namespace mosaic::app
