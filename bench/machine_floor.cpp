// The least that Mosaic's traffic can cost on a set of machines: bare datagrams and syncs, with no work behind them.
// Give every machine the same command. Each process echoes what it gets, chatters with random others, and now and then
// "searches": it asks many at once and waits for the last reply. Each wait is printed as a line, `search MS` or
// `sync MS`. Nothing is sent twice, so a search with a lost datagram prints `lost`.

#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <chrono>
#include <iostream>
#include <map>
#include <random>
#include <system_error>
#include <thread>
#include <utility>

#include "tools/cluster/hosts.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::system_clock;
using Seconds = std::chrono::duration<double>;
using Instant = std::chrono::time_point<Clock, Seconds>;

constexpr auto kLostAfter = 2s;

struct Options {
  std::vector<mosaic::tools::cluster::Host> hosts;
  uint16_t base_port = 9100;
  unsigned processes = 60;
  unsigned fan_out = 80;
  double searches = 5;
  double chatter = 25;
  double start_at = 0;
  double seconds = 30;
  std::string sync_file;

  Instant start() const { return Instant(Seconds(start_at)); }
  Instant end() const { return start() + Seconds(seconds); }
};

// About the mean size of a peer's datagrams.
struct Datagram {
  // Zero for chatter.
  uint32_t search = 0;
  bool is_reply = false;
  std::array<char, 290> padding{};
};

void check(bool succeeded, const char* doing) {
  if (!succeeded) {
    throw std::system_error(errno, std::generic_category(), doing);
  }
}

void print_wait(std::string_view kind, Instant since) {
  fmt::print("{} {:.3f}\n", kind, 1000 * Seconds(Clock::now() - since).count());
}

class Process {
 public:
  Process(const Options& options, unsigned index) : options_(options) {
    const sockaddr_in local{.sin_family = AF_INET, .sin_port = htons(options.base_port + index)};
    check(bind(socket_, reinterpret_cast<const sockaddr*>(&local), sizeof local) == 0, "bind");
  }

  void run() {
    const double searches_each = options_.searches / options_.processes;
    Instant next_search = after(options_.start(), searches_each);
    Instant next_chatter = after(options_.start(), options_.chatter);
    const Instant last_reply = options_.end() + kLostAfter;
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
    return next < options_.end() ? next : Instant::max();
  }

  sockaddr_in random_process() {
    return {.sin_family = AF_INET,
            .sin_port = htons(options_.base_port + (random_() % options_.processes)),
            .sin_addr = {htonl(options_.hosts[random_() % options_.hosts.size()].address.host)}};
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

  const Options& options_;
  const int socket_ = socket(AF_INET, SOCK_DGRAM, 0);
  std::mt19937_64 random_{std::random_device()()};
  uint32_t last_search_ = 0;
  std::map<uint32_t, Search> searches_;
};

void time_syncs(const Options& options) {
  const int file = open(options.sync_file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND, S_IRUSR | S_IWUSR);
  if (file < 0) {
    throw std::system_error(errno, std::generic_category(), options.sync_file);
  }
  const Datagram record;
  for (std::this_thread::sleep_until(options.start()); Clock::now() < options.end();
       std::this_thread::sleep_for(100ms)) {
    const Instant began = Clock::now();
    check(write(file, record.padding.data(), record.padding.size()) > 0 && fdatasync(file) == 0, "sync");
    print_wait("sync", began);
  }
  unlink(options.sync_file.c_str());
}

int run(int count, char** words) {
  Options options;
  std::string hosts_file;
  CLI::App program("Time bare datagrams and syncs among machines");
  program.option_defaults()->always_capture_default();
  program.add_option("--hosts", hosts_file, "One HOST a line")->required();
  program.add_option("--start-at", options.start_at, "Unix time at which to begin")->required();
  program.add_option("--sync-file", options.sync_file, "A new file on the disk to time")->required();
  program.add_option("--base-port", options.base_port, "Process i takes UDP port P + i");
  program.add_option("--processes", options.processes, "On each machine")->check(CLI::PositiveNumber);
  program.add_option("--searches", options.searches, "A second, from each machine");
  program.add_option("--fan-out", options.fan_out, "Requests of a search")->check(CLI::PositiveNumber);
  program.add_option("--chatter", options.chatter, "Other requests a second, from each process");
  program.add_option("--seconds", options.seconds);
  CLI11_PARSE(program, count, words);
  options.hosts = mosaic::tools::cluster::read_hosts(hosts_file, options.base_port);

  // Whole lines, since all the processes share the output.
  setlinebuf(stdout);
  for (unsigned index = 0; index < options.processes; ++index) {
    const pid_t child = fork();
    check(child >= 0, "fork");
    if (child == 0) {
      Process(options, index).run();
      return 0;
    }
  }
  time_syncs(options);
  bool failed = false;
  for (int status = 0; wait(&status) > 0;) {
    failed |= status != 0;
  }
  return failed ? 1 : 0;
}

}  // namespace

int main(int count, char** words) {
  try {
    return run(count, words);
  } catch (const std::exception& error) {
    std::cerr << "machine_floor: " << error.what() << '\n';
    return 1;
  }
}
