#include "app/http/run_clock.h"

#include <fmt/format.h>

#include "app/http/parameters.h"
#include "app/http/text.h"

namespace mosaic::app {

namespace {

// As many as JavaScript counts exactly. They still fit a Time.
constexpr uint64_t kMaxMilliseconds = uint64_t{1} << 53;

}  // namespace

RunClock::RunClock(Runtime& runtime)
    : clock_(runtime.clock), run_(fmt::format("{:016x}", runtime.random())), started_(clock_.now()) {}

std::string RunClock::reading() const { return fmt::format("{}.{}", run_, (clock_.now() - started_) / 1ms); }

Outcome<Time> RunClock::parse_limit(std::string_view readings) const {
  if (readings.empty()) {
    return Time::max();
  }
  while (!readings.empty()) {
    std::string_view reading = trimmed(take_until(readings, ","));
    const std::string_view run = take_until(reading, ".");
    const std::optional<uint64_t> milliseconds = parse_integer(reading, 0, kMaxMilliseconds);
    if (run.size() != run_.size() || !milliseconds) {
      return bad_request("Mosaic-Not-After must have the form of the Mosaic-Clock in this answer, with a later time");
    }
    if (run == run_) {
      return started_ + std::chrono::milliseconds(*milliseconds);
    }
  }
  return Failure{Failure::Kind::busy,
                 "Mosaic-Not-After was made for another peer, or before this one restarted; nothing changed. Repeat "
                 "the request by the Mosaic-Clock in this answer"};
}

}  // namespace mosaic::app
