// Preloaded into peers of any version, this delays their datagrams as if they lay in several regions. The kernel's own
// delays need privileges, and a peer's `--impair-delay` is the same for all paths. bench/regions.py uses it.
//
// MOSAIC_DISTANCE is "FIRST_PORT REGIONS NEAR FAR", with round trips in microseconds. Peer i has the port
// FIRST_PORT + 2i, and lies in region i mod REGIONS. Inside a region each pair has its own round trip, of 1 to 1.5
// NEAR. A round trip for each pair of regions may follow, row by row, and then takes the place of NEAR and FAR.
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <cstdlib>
#include <iterator>
#include <map>
#include <mutex>
#include <span>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

class Geography {
 public:
  explicit Geography(const char* text) {
    std::istringstream numbers(text != nullptr ? text : "");
    numbers >> first_port_ >> regions_ >> near_us_ >> far_us_;
    table_us_.assign(std::istream_iterator<int64_t>(numbers), {});
  }

  std::chrono::microseconds one_way(const sockaddr_in& from, const sockaddr_in& to) const {
    const int64_t low = std::min(peer_at(from), peer_at(to));
    const int64_t high = std::max(peer_at(from), peer_at(to));
    const int64_t near_us = near_us_ + (near_us_ * (((low * 7919) + (high * 104729)) % 500) / 1000);
    const int64_t usual_us = low % regions_ == high % regions_ ? near_us : far_us_;
    const int64_t round_trip_us =
        table_us_.empty() ? usual_us : table_us_.at(((low % regions_) * regions_) + (high % regions_));
    return std::chrono::microseconds(low == high ? 0 : round_trip_us / 2);
  }

 private:
  int64_t peer_at(const sockaddr_in& address) const { return (ntohs(address.sin_port) - first_port_) / 2; }

  int64_t first_port_ = 0;
  int64_t regions_ = 1;
  int64_t near_us_ = 0;
  int64_t far_us_ = 0;
  std::vector<int64_t> table_us_;
};

class Packet {
 public:
  Packet(int socket, const msghdr& message) : socket_(socket), to_(*static_cast<sockaddr_in*>(message.msg_name)) {
    control_.append(static_cast<char*>(message.msg_control), message.msg_controllen);
    for (const iovec& part : std::span(message.msg_iov, message.msg_iovlen)) {
      bytes_.append(static_cast<char*>(part.iov_base), part.iov_len);
    }
  }

  const sockaddr_in& to() const { return to_; }
  size_t size() const { return bytes_.size(); }
  void send() {
    iovec bytes{bytes_.data(), bytes_.size()};
    const msghdr message{&to_, sizeof to_, &bytes, 1, control_.data(), control_.size(), 0};
    sendmsg(socket_, &message, MSG_DONTWAIT);
  }

 private:
  int socket_;
  sockaddr_in to_;
  std::string bytes_;
  std::string control_;
};

class Line {
 public:
  Line() {
    std::thread([this] { run(); }).detach();
  }

  void send_at(Clock::time_point due, Packet packet) {
    const std::lock_guard lock(mutex_);
    if (const auto place = waiting_.emplace(due, std::move(packet)); place == waiting_.begin()) {
      changed_.notify_one();
    }
  }

 private:
  [[noreturn]] void run() {
    // By this name its CPU is told from the peer's.
    prctl(PR_SET_NAME, "distance");
    for (std::unique_lock lock(mutex_);;) {
      if (waiting_.empty()) {
        changed_.wait(lock);
      } else if (const Clock::time_point next = waiting_.begin()->first; Clock::now() < next) {
        changed_.wait_until(lock, next);
      } else {
        Packet packet = std::move(waiting_.extract(waiting_.begin()).mapped());
        lock.unlock();
        packet.send();
        lock.lock();
      }
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<Clock::time_point, Packet> waiting_;
};

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int sendmmsg(int socket, mmsghdr* messages, unsigned count, int /*flags*/) {
  static const Geography geography(std::getenv("MOSAIC_DISTANCE"));
  // Its thread runs until the process ends.
  static Line& line = *new Line;
  sockaddr_in own{};
  socklen_t size = sizeof own;
  getsockname(socket, reinterpret_cast<sockaddr*>(&own), &size);
  const Clock::time_point now = Clock::now();
  for (mmsghdr& message : std::span(messages, count)) {
    Packet packet(socket, message.msg_hdr);
    message.msg_len = packet.size();
    const Clock::time_point due = now + geography.one_way(own, packet.to());
    line.send_at(due, std::move(packet));
  }
  return static_cast<int>(count);
}
