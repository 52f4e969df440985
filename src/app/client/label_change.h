#pragma once

#include <array>
#include <optional>
#include <string>
#include <utility>

namespace mosaic::app::client {

// What a publish says about a listing. A text that is left out keeps its value, and an empty one is cleared.
struct LabelChange {
  std::string name;
  std::optional<std::string> title;
  std::optional<std::string> url;
  std::optional<std::string> rights;

  bool operator==(const LabelChange&) const = default;
};

// By their names in the HTTP interface.
inline constexpr std::array kLabelTexts{std::pair{"title", &LabelChange::title}, std::pair{"url", &LabelChange::url},
                                        std::pair{"rights", &LabelChange::rights}};

}  // namespace mosaic::app::client
