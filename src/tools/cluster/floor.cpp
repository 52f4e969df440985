#include "tools/cluster/floor.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <map>
#include <random>
#include <system_error>
#include <thread>
#include <utility>

#include "app/peer/addresses.h"

namespace mosaic::tools::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::system_clock;
using Seconds = std::chrono::duration<double>;
using Instant = std::chrono::time_point<Clock, Seconds>;

constexpr auto kLostAfter = 2s;

Instant start_of(const FloorOptions& options) { return Instant(Seconds(options.start_at)); }
Instant end_of(const FloorOptions& options) { return start_of(options) + Seconds(options.seconds); }

// About the mean size of a peer's datagrams.
struct Datagram {
  // Zero for chatter.
  uint32_t search = 0;
  bool is_reply = false;
  std::array<char, 290> padding{};
};

void require(bool succeeded, const char* doing) {
  if (!succeeded) {
    throw std::system_error(errno, std::generic_category(), doing);
  }
}

void print_wait(std::string_view kind, Instant since) {
  fmt::print("{} {:.3f}\n", kind, 1000 * Seconds(Clock::now() - since).count());
}

class Process {
 public:
  Process(const FloorOptions& options, unsigned index) : options_(options) {
    const Address own = options.hosts[options.host_index].address;
    const sockaddr_in local{.sin_family = AF_INET,
                            .sin_port = htons(own.port + index),
                            .sin_addr = {htonl(app::is_loopback(own) ? own.host : app::kAnyHost)}};
    require(bind(socket_, reinterpret_cast<const sockaddr*>(&local), sizeof local) == 0, "bind");
  }

  void run() {
    const double searches_each = options_.searches / options_.processes;
    Instant next_search = after(start_of(options_), searches_each);
    Instant next_chatter = after(start_of(options_), options_.chatter);
    const Instant last_reply = end_of(options_) + kLostAfter;
    while (Clock::now() < last_reply) {
      receive_until(std::min({next_search, next_chatter, last_reply}));
      if (next_search <= Clock::now()) {
        searches_[++last_search_] = {next_search, options_.fan_out};
        for (unsigned i = 0; i < options_.fan_out; ++i) {
          send({.search = last_search_}, random_process());
        }
        next_search = after(next_search, searches_each);
      }
      if (next_chatter <= Clock::now()) {
        send({}, random_process());
        next_chatter = after(next_chatter, options_.chatter);
      }
    }
    for (size_t i = 0; i < searches_.size(); ++i) {
      fmt::print("lost\n");
    }
  }

 private:
  struct Search {
    Instant due;
    unsigned awaited = 0;
  };

  Instant after(Instant last, double per_second) {
    if (per_second <= 0) {
      return Instant::max();
    }
    const Instant next = last + Seconds(std::exponential_distribution<>(per_second)(random_));
    return next < end_of(options_) ? next : Instant::max();
  }

  sockaddr_in random_process() {
    const Address host = options_.hosts[random_() % options_.hosts.size()].address;
    return {.sin_family = AF_INET,
            .sin_port = htons(host.port + (random_() % options_.processes)),
            .sin_addr = {htonl(host.host)}};
  }

  void send(const Datagram& datagram, const sockaddr_in& to) const {
    sendto(socket_, &datagram, sizeof datagram, 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  }

  void receive_until(Instant limit) {
    const int64_t wait_ns = std::max<int64_t>(0, static_cast<int64_t>(1e9 * Seconds(limit - Clock::now()).count()));
    const timespec wait{.tv_sec = wait_ns / 1'000'000'000, .tv_nsec = wait_ns % 1'000'000'000};
    pollfd readable{.fd = socket_, .events = POLLIN};
    Datagram datagram;
    sockaddr_in from{};
    socklen_t size = sizeof from;
    if (ppoll(&readable, 1, &wait, nullptr) <= 0 ||
        recvfrom(socket_, &datagram, sizeof datagram, 0, reinterpret_cast<sockaddr*>(&from), &size) <= 0) {
      return;
    }
    if (!std::exchange(datagram.is_reply, true)) {
      send(datagram, from);
    } else if (const auto search = searches_.find(datagram.search);
               search != searches_.end() && --search->second.awaited == 0) {
      print_wait("search", search->second.due);
      searches_.erase(search);
    }
  }

  const FloorOptions& options_;
  const int socket_ = socket(AF_INET, SOCK_DGRAM, 0);
  std::mt19937_64 random_{std::random_device()()};
  uint32_t last_search_ = 0;
  std::map<uint32_t, Search> searches_;
};

void time_syncs(const FloorOptions& options) {
  const int file = open(options.sync_file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND, S_IRUSR | S_IWUSR);
  if (file < 0) {
    throw std::system_error(errno, std::generic_category(), options.sync_file);
  }
  unlink(options.sync_file.c_str());
  const Datagram record;
  for (std::this_thread::sleep_until(start_of(options)); Clock::now() < end_of(options);
       std::this_thread::sleep_for(100ms)) {
    const Instant began = Clock::now();
    require(write(file, record.padding.data(), record.padding.size()) > 0 && fdatasync(file) == 0, "sync");
    print_wait("sync", began);
  }
  close(file);
}

}  // namespace

void measure_floor(const FloorOptions& options) {
  // Whole lines, since all the processes share the output.
  setlinebuf(stdout);
  for (unsigned index = 0; index < options.processes; ++index) {
    const pid_t child = fork();
    require(child >= 0, "fork");
    if (child == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      Process(options, index).run();
      _exit(0);
    }
  }
  time_syncs(options);
  bool failed = false;
  for (int status = 0; wait(&status) > 0;) {
    failed |= status != 0;
  }
  if (failed) {
    throw std::runtime_error("a bare process failed");
  }
}

}  // namespace mosaic::tools::cluster
