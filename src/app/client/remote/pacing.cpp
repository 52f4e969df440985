#include "app/client/remote/pacing.h"

#include <fmt/core.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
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
constexpr long kTooManyRequests = 429;
constexpr std::array kPassingFailures = {408L, kTooManyRequests, 500L, 502L, 503L, 504L};

// Locking it gives one of the rights to have a request under way.
class Turns {
 public:
  void lock() {
    std::unique_lock guard(mutex_);
    turn_ended_.wait(guard, [&] { return taken_ < kRequestsAtOnce; });
    ++taken_;
  }

  void unlock() {
    const std::lock_guard guard(mutex_);
    --taken_;
    turn_ended_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable turn_ended_;
  size_t taken_ = 0;
};

class Server {
 public:
  static Server& at(const Destination& to) {
    static std::mutex mutex;
    static std::map<std::pair<std::string, std::string>, Server> servers;
    const std::lock_guard lock(mutex);
    return servers[{to.host, to.port}];
  }

  // A request that waits keeps its turn at this server, so the others do not spend their tries on the same outage.
  WebAnswer ask_patiently(const Destination& to, const WebRequest& request) {
    const std::lock_guard turn(turns_);
    // Each URL is still asked for, since the server may hang only on some.
    const bool seems_hung = timeouts_in_a_row_ >= kRequestsAtOnce;
    size_t served_before = served_;
    for (int tries = 1;;) {
      WebAnswer answer = ask_once(to, request);
      timeouts_in_a_row_ = answer.has_timed_out ? timeouts_in_a_row_ + 1 : 0;
      const bool is_busy = answer.has_timed_out || std::ranges::count(kPassingFailures, answer.status) > 0;
      served_ += is_busy ? 0 : 1;
      note(is_busy, answer.retry_after, tries == kMostTries);
      if (is_busy) {
        require_present();
      }
      // A limit on the rate that lets others through will let this one through too.
      const size_t served = served_;
      const bool has_only_lost_its_turn =
          std::exchange(served_before, served) != served && answer.status == kTooManyRequests;
      if (!is_busy || (seems_hung && answer.has_timed_out) || (tries == kMostTries && !has_only_lost_its_turn)) {
        return answer;
      }
      std::this_thread::sleep_for(std::max(answer.retry_after, seconds(tries)));
      tries += has_only_lost_its_turn ? 0 : 1;
    }
  }

 private:
  WebAnswer ask_once(const Destination& to, const WebRequest& request) {
    static Turns of_all_servers;
    const std::lock_guard turn(of_all_servers);
    require_present();
    return ask(to, request);
  }

  void note(bool is_busy, seconds retry_after, bool is_last_try) {
    const std::lock_guard lock(mutex_);
    const auto now = SteadyClock::now();
    busy_since_ = is_busy ? std::min(busy_since_, now) : SteadyClock::time_point::max();
    if (is_busy && (retry_after > kLongestWait || (is_last_try && now - busy_since_ > kLongestWait))) {
      back_at_ = std::max(back_at_, now + std::min(retry_after, kLongestAbsence));
    }
  }

  void require_present() {
    const std::lock_guard lock(mutex_);
    if (const auto now = SteadyClock::now(); back_at_ > now) {
      throw Rejected("not_found", fmt::format("it cannot be fetched: its server asks you to come back in {} s",
                                              std::chrono::ceil<seconds>(back_at_ - now).count()));
    }
  }

  Turns turns_;
  std::atomic<size_t> served_ = 0;
  std::atomic<size_t> timeouts_in_a_row_ = 0;
  std::mutex mutex_;
  SteadyClock::time_point busy_since_ = SteadyClock::time_point::max();
  SteadyClock::time_point back_at_;
};

}  // namespace

WebAnswer ask_in_turn(const Destination& to, const WebRequest& request) {
  return Server::at(to).ask_patiently(to, request);
}

}  // namespace mosaic::app::client
