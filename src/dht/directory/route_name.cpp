#include "dht/directory/route_name.h"

#include <fmt/core.h>

#include <charconv>

namespace mosaic::dht {

std::optional<RouteName> RouteName::parse(std::string_view text) {
  const auto number_after = [text](size_t place, int base) {
    uint64_t number = 0;
    std::from_chars(text.data() + place, text.data() + text.size(), number, base);
    return number;
  };
  const auto depth = static_cast<uint8_t>(std::min<uint64_t>(number_after(text.find('/') + 1, 10), Range::kMaxDepth));
  const RouteName name{Range::around(Key{number_after(0, 16)}, depth),
                       static_cast<Epoch>(number_after(text.find('@') + 1, 10))};
  return name.text() == text ? std::optional(name) : std::nullopt;
}

std::string RouteName::text() const { return fmt::format("{}@{}", range.text(), epoch); }

}  // namespace mosaic::dht
