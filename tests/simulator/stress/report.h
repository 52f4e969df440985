#pragma once

#include <fmt/format.h>

#include <map>
#include <string>

namespace mosaic::simulator {

// A trial's figures, some of which have limits. A figure that is not a number misses its limit.
class Report {
 public:
  void note(std::string_view name, double value) { add(name, value, "", true); }
  void at_least(std::string_view name, double value, double limit) {
    add(name, value, fmt::format("at least {:.4g}", limit), value >= limit);
  }
  void at_most(std::string_view name, double value, double limit) {
    add(name, value, fmt::format("at most {:.4g}", limit), value <= limit);
  }

  bool passed() const { return missed_.empty(); }
  // The figures that missed their limits, by name.
  const std::multimap<std::string, double>& missed() const { return missed_; }
  const std::string& text() const { return text_; }

 private:
  void add(std::string_view name, double value, std::string_view limit, bool met) {
    text_ += fmt::format("  {:<52}{:>10.2f}  {}{}\n", name, value, limit, met ? "" : "  MISSED");
    if (!met) {
      missed_.emplace(name, value);
    }
  }

  std::string text_;
  std::multimap<std::string, double> missed_;
};

}  // namespace mosaic::simulator
