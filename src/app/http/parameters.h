#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "app/http/message.h"
#include "app/http/text.h"
#include "vision/region.h"

namespace mosaic::app {

// A request's named values, from its URL and its form. A reader that meets a wrong value returns nothing and keeps the
// first such failure, so a handler reads them all and then asks once.
class Parameters {
 public:
  // `known` lists the names that the route takes, separated by spaces. A misspelt name is an error, not a silent
  // default.
  Parameters(std::string_view query, std::string_view known);
  void add(const std::string& name, std::string_view value);

  std::optional<std::string> text(std::string_view name) const;
  std::optional<uint64_t> integer(std::string_view name, uint64_t least, uint64_t most);
  std::optional<double> fraction(std::string_view name);
  bool flag(std::string_view name);

  // `parse` returns an optional. `expected` ends the sentence "NAME must be".
  template <typename Parse>
  auto parsed(std::string_view name, std::string_view expected, Parse parse) -> decltype(parse(name)) {
    const auto found = values_.find(name);
    if (found == values_.end()) {
      return std::nullopt;
    }
    auto value = parse(found->second);
    if (!value) {
      fail(bad_request(std::string(name) + " must be " + std::string(expected)));
    }
    return value;
  }

  void fail(Failure failure);
  const std::optional<Failure>& failure() const { return failure_; }

 private:
  std::string_view known_;
  std::map<std::string, std::string, std::less<>> values_;
  std::optional<Failure> failure_;
};

std::optional<uint64_t> parse_integer(std::string_view text, uint64_t least, uint64_t most);
// A number from 0 to 1.
std::optional<double> parse_fraction(std::string_view text);
// From one to `most` items, separated by commas. `parse` returns an optional.
template <typename Parse>
auto parse_list(std::string_view text, size_t most, Parse parse) {
  using Items = std::set<typename decltype(parse(text))::value_type>;
  Items items;
  do {
    const auto item = parse(take_until(text, ","));
    if (!item || items.size() == most) {
      return std::optional<Items>();
    }
    items.insert(*item);
  } while (!text.empty());
  return std::optional(std::move(items));
}
// x,y,width,height. It may reach beyond the picture.
std::optional<vision::Region> parse_region(std::string_view text);

}  // namespace mosaic::app
