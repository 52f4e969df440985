#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <memory>

#include "dht/directory/directory.h"
#include "relay/hop.h"
#include "relay/shared_port.h"

namespace mosaic::relay {

// Passes clients' datagrams to listed peers, and their replies back. Each client has a seat, with a port of its own, so
// the others see it as they would behind any router. Without clients it sets no timer and sends nothing.
// journal/relays.md
class Relay {
 public:
  static constexpr size_t kSeats = 64;
  static constexpr size_t kSeatsOfOneHost = 8;

  // Null if no port is to be had.
  using OpenPort = std::function<std::unique_ptr<Network>()>;
  struct Counters {
    uint64_t bytes = 0;
    // Datagrams that were dropped.
    uint64_t over_quota = 0;
    uint64_t unlisted = 0;
  };

  // `port` is that of `rpc`, whose keys decide who is a member. Clients find it once the directory declares it.
  Relay(Clock& clock, SharedPort& port, transport::Rpc& rpc, const dht::PeerTable& peers, OpenPort open_port);
  ~Relay() { port_.set_relayed_receiver({}); }

  size_t clients() const { return seats_.size(); }
  const Counters& counters() const { return counters_; }

 private:
  struct Seat {
    explicit Seat(Clock& clock) : next_send(clock), end(clock) {}
    // False for a number that was taken before, or is too old to tell.
    bool takes(uint32_t number);

    transport::Incarnation client{};
    HopKey key{};
    // Where its newest datagram came from, since a router may change that.
    Address address;
    uint32_t newest = 0;
    // Bit n stands for `newest - n`.
    std::bitset<256> taken = std::bitset<256>().set();
    Time paid_at{};
    std::unique_ptr<Network> port;
    // For the quota. The client's door sees the queue as that of a line, and sheds.
    std::deque<std::pair<Address, std::string>> waiting;
    size_t waiting_bytes = 0;
    Timer next_send;
    Timer end;
  };

  // These two return the seat's number, or 0.
  uint8_t give_seat(const transport::Request& request);
  uint8_t add_seat(transport::Contact client, const HopKey& key, uint32_t sent);
  void pass_on(Address from, std::string_view bytes);
  void pass_back(uint8_t number, Address from, std::string_view datagram);
  void send_due(Seat& seat);
  void charge(Seat& seat, size_t bytes);
  Time clear_at(const Seat& seat) const { return std::max(paid_at_, seat.paid_at); }
  // Counts those that are not.
  bool is_listed(Address address);

  Clock& clock_;
  SharedPort& port_;
  const transport::Rpc& rpc_;
  const dht::PeerTable& peers_;
  const OpenPort open_port_;
  std::map<uint8_t, Seat> seats_;
  // When all that has passed is paid for.
  Time paid_at_{};
  // Peers that are listed but not alive, sorted. One that is leaving still serves.
  std::vector<Address> missing_;
  Time missing_is_old_at_ = Time::min();
  Counters counters_;
};

}  // namespace mosaic::relay
