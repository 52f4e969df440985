#include "app/client/peer_clocks.h"

#include <fmt/core.h>

#include <charconv>

namespace mosaic::app::client {
namespace {

constexpr std::chrono::seconds kFreshFor(30);
// Each of two clocks may be off by 2%.
constexpr double kSlowestRate = 0.96;

}  // namespace

void PeerClocks::note(std::string_view header, SteadyClock::time_point received) {
  Reading reading{.run = std::string(run_of(header)), .received = received};
  if (reading.run.size() == header.size() ||
      std::from_chars(header.data() + reading.run.size() + 1, header.data() + header.size(), reading.milliseconds).ec !=
          std::errc()) {
    return;
  }
  fresh_until_ = received + kFreshFor;
  std::erase_if(readings_, [&](const Reading& earlier) { return earlier.run == reading.run; });
  readings_.push_back(std::move(reading));
  if (readings_.size() > kMostRuns) {
    readings_.pop_front();
  }
}

void PeerClocks::note_none(SteadyClock::time_point received) { fresh_until_ = received + kFreshFor; }

bool PeerClocks::is_stale(SteadyClock::time_point now) const { return now > fresh_until_; }

std::string PeerClocks::not_after(SteadyClock::time_point limit) const {
  std::string header;
  for (const Reading& reading : readings_) {
    const std::chrono::duration<double, std::milli> left = limit - reading.received;
    header += fmt::format("{}{}.{}", header.empty() ? "" : ",", reading.run,
                          reading.milliseconds + static_cast<int64_t>(kSlowestRate * left.count()));
  }
  return header;
}

}  // namespace mosaic::app::client
