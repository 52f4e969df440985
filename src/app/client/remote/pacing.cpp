#include "app/client/remote/pacing.h"

#include <fmt/core.h>

#include <array>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "app/client/peer_client.h"

namespace mosaic::app::client {
namespace {

using std::chrono::seconds;

// As many as a browser would ask of a server.
constexpr size_t kRequestsAtOnce = 6;
constexpr int kMostTries = 3;
constexpr seconds kLongestWait{60};
// Keeps the clock from overflowing.
constexpr seconds kLongestAbsence = std::chrono::years(1);
constexpr std::array kPassingFailures = {408L, 429L, 500L, 502L, 503L, 504L};

class Servers {
 public:
  // The right to have a request under way.
  class Turn {
   public:
    explicit Turn(Servers& servers) : servers_(servers) {
      std::unique_lock lock(servers_.mutex_);
      servers_.turn_ended_.wait(lock, [&] { return servers_.turns_ < kRequestsAtOnce; });
      ++servers_.turns_;
    }
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() {
      const std::lock_guard lock(servers_.mutex_);
      --servers_.turns_;
      servers_.turn_ended_.notify_one();
    }

   private:
    Servers& servers_;
  };

  void note_absence(const Destination& server, seconds length) {
    const std::lock_guard lock(mutex_);
    back_at_[{server.host, server.port}] = SteadyClock::now() + std::min(length, kLongestAbsence);
  }

  void require_present(const Destination& server) {
    const std::lock_guard lock(mutex_);
    const auto found = back_at_.find({server.host, server.port});
    if (const auto now = SteadyClock::now(); found != back_at_.end() && found->second > now) {
      throw Rejected("not_found", fmt::format("it cannot be fetched: its server asks you to come back in {} s",
                                              std::chrono::ceil<seconds>(found->second - now).count()));
    }
  }

 private:
  std::mutex mutex_;
  std::condition_variable turn_ended_;
  size_t turns_ = 0;
  std::map<std::pair<std::string, std::string>, SteadyClock::time_point> back_at_;
};

}  // namespace

WebAnswer ask_in_turn(const Destination& to, const WebRequest& request) {
  static Servers servers;
  for (int tries = 1;; ++tries) {
    std::optional<Servers::Turn> turn(std::in_place, servers);
    servers.require_present(to);
    WebAnswer answer = ask(to, request);
    if (!answer.has_timed_out && std::ranges::count(kPassingFailures, answer.status) == 0) {
      return answer;
    }
    if (tries == kMostTries || answer.retry_after > kLongestWait) {
      if (answer.retry_after > seconds(0)) {
        servers.note_absence(to, answer.retry_after);
        servers.require_present(to);
      }
      return answer;
    }
    turn.reset();
    std::this_thread::sleep_for(std::max(answer.retry_after, seconds(tries)));
  }
}

}  // namespace mosaic::app::client
