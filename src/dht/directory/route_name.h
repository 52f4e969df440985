#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "dht/key.h"

namespace mosaic::dht {

// Which route, as users see it and type it: "a000000000000000/3@300".
struct RouteName {
  static std::optional<RouteName> parse(std::string_view text);
  std::string text() const;
  auto operator<=>(const RouteName&) const = default;

  Range range;
  Epoch epoch = 0;
};

}  // namespace mosaic::dht
