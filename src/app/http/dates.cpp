#include "app/http/dates.h"

#include <fmt/format.h>

#include <chrono>
#include <regex>

namespace mosaic::app {

namespace chrono = std::chrono;

std::string date_text(search::Stamp date) {
  constexpr uint64_t kEndOf9999 = 253'402'300'799;
  const chrono::sys_seconds time{chrono::seconds(std::min(static_cast<uint64_t>(date) / 1000, kEndOf9999))};
  const auto midnight = floor<chrono::days>(time);
  const chrono::year_month_day day(midnight);
  const chrono::hh_mm_ss clock(time - midnight);
  return fmt::format("{}-{:02}-{:02}T{:02}:{:02}:{:02}Z", int{day.year()}, unsigned{day.month()}, unsigned{day.day()},
                     clock.hours().count(), clock.minutes().count(), clock.seconds().count());
}

std::optional<search::Stamp> parse_date(std::string_view text) {
  // A plus that was not escaped in a URL arrives as a space.
  static const std::regex kDate(
      R"((\d{4})-(\d\d)-(\d\d)(?:[Tt ]([01]\d|2[0-3]):([0-5]\d)(?::([0-5]\d)(?:\.(\d{1,9}))?)?)"
      R"((?:[Zz]|([-+ ])([01]\d|2[0-3]):?([0-5]\d))?)?)");
  std::match_results<std::string_view::const_iterator> parts;
  if (!std::regex_match(text.begin(), text.end(), parts, kDate)) {
    return std::nullopt;
  }
  const auto number = [&](size_t part) { return parts[part].matched ? std::stoi(parts[part]) : 0; };
  const chrono::year_month_day day = chrono::year(number(1)) / number(2) / number(3);
  if (!day.ok()) {
    return std::nullopt;
  }
  const chrono::minutes zone = (chrono::hours(number(9)) + chrono::minutes(number(10))) * (parts[8] == "-" ? -1 : 1);
  const chrono::milliseconds time = chrono::sys_days(day).time_since_epoch() + chrono::hours(number(4)) +
                                    chrono::minutes(number(5)) + chrono::seconds(number(6)) +
                                    chrono::milliseconds(std::stoi((parts[7].str() + "000").substr(0, 3))) - zone;
  return search::Stamp{static_cast<uint64_t>(std::max<int64_t>(time.count(), 0))};
}

}  // namespace mosaic::app
