#include "app/parse_json.h"

#include <fmt/core.h>

#include <stdexcept>
#include <vector>

namespace mosaic::app {
namespace {

constexpr size_t kMostLevels = 100;
constexpr size_t kMostFields = 1000;

// Exact as far as the text is JSON, and the parser goes no further. The parser's own callback would take quadratic time
// over a list of objects.
void require_modest_shape(std::string_view text) {
  std::vector<size_t> fields_by_level;
  bool is_in_string = false;
  for (size_t place = 0; place < text.size(); ++place) {
    const char letter = text[place];
    if (letter == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      place += letter == '\\' ? 1 : 0;
    } else if (letter == '[' || letter == '{') {
      if (fields_by_level.size() == kMostLevels) {
        throw std::runtime_error(fmt::format("the JSON is nested over {} levels deep", kMostLevels));
      }
      fields_by_level.push_back(0);
    } else if (fields_by_level.empty()) {
      continue;
    } else if (letter == ']' || letter == '}') {
      fields_by_level.pop_back();
    } else if (letter == ':' && ++fields_by_level.back() > kMostFields) {
      throw std::runtime_error(fmt::format("an object in the JSON has over {} fields", kMostFields));
    }
  }
}

}  // namespace

nlohmann::ordered_json parse_json(std::string_view text) {
  require_modest_shape(text);
  try {
    return nlohmann::ordered_json::parse(text);
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{:.300}", error.what()));
  }
}

nlohmann::ordered_json parse_json_or_null(std::string_view text) {
  try {
    return parse_json(text);
  } catch (const std::runtime_error&) {
    return nullptr;
  }
}

}  // namespace mosaic::app
