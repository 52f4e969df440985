#pragma once

#include <deque>

#include "dht/directory/directory.h"
#include "dht/flow/admission.h"
#include "relay/client_port.h"
#include "relay/way.h"

namespace mosaic::relay {

// Keeps a client seated at a near relay for as long as it needs one. If none is to be had, it sends directly.
// journal/relays.md
class Finder {
 public:
  // A client that can call no more peers than this opens too few flows to harm a router.
  static constexpr size_t kFewPeers = 16;

  struct Client {
    Runtime& runtime;
    ClientPort& port;
    transport::Rpc& rpc;
    const dht::PeerTable& peers;
    dht::Admission& admission;
    std::vector<Address> contacts;
    // Whether a router stands between this machine and that public address.
    std::function<bool(Address)> has_router_towards;
    std::function<Way()> way = [] { return Way::udp; };
  };

  explicit Finder(Client client);
  ~Finder();

 private:
  using Seat = ClientPort::Seat;
  struct Race {
    std::optional<Seat> won;
    bool was_answered = false;
  };

  Task<> keep_seated();
  // Returns how soon to do it again.
  Task<Duration> review();
  // Whether the latest review might now come out otherwise.
  bool is_outdated() const;
  bool needs(Address relay) const;
  std::vector<dht::PeerInfo> draw_unshunned();
  // Any peer. Its refusal shows that the line works.
  std::optional<transport::Contact> draw_witness() const;
  Seat seat_to_ask_for(transport::Contact relay) const;
  // The first to give a seat wins, since it is the nearest.
  Task<Race> race(std::vector<Seat> wanted);
  void take(const Seat& seat);
  void do_without();

  Client client_;
  Clock& clock_;
  size_t peers_at_review_ = 0;
  Way way_at_review_ = Way::udp;
  // The relays that last fell silent, the latest first. They are asked again only if no other will do.
  std::deque<Address> shunned_;
  // The latest races in a row that nobody won.
  int failures_ = 0;
  Duration gap_between_looks_{};
  Time next_look_{};
  Promise<> due_{clock_};
  TaskScope tasks_;
};

}  // namespace mosaic::relay
