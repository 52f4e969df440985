#pragma once

#include <vector>

#include "runtime/on_network.h"
#include "transport/keyring.h"
#include "transport/versions.h"

namespace mosaic::app {

// Stands before each datagram of a knock. No wire version gets that high.
inline constexpr char kKnockMark = 0x7f;

// Shares a port between a node and the knocks that test it. It begins shut, and while it is, the node neither sends nor
// receives there. So nobody lists the peer, and its router learns of no host to let in.
class Door {
 public:
  Door(Network& port, transport::Versions& versions);
  ~Door() { port_.set_receiver({}); }

  Network& for_node() { return for_node_; }
  // For single datagrams that are shorter than kMaxDatagramBytes.
  Network& for_knocks() { return for_knocks_; }

  void open() { is_open_ = true; }
  bool is_open() const { return is_open_; }
  // The keyring must live for as long as datagrams arrive.
  void recognise_callers(transport::Keyring& keyring) { keyring_ = &keyring; }
  // The latest few of those that found it shut.
  const std::vector<Address>& callers() const { return callers_; }

 private:
  struct Side final : Network {
    explicit Side(Door& of) : door(of) {}
    void send(Address to, std::string_view datagrams) override;
    void set_receiver(Receiver given) override { receiver = std::move(given); }
    Duration waited() const override { return door.port_.waited(); }
    void hold_sends() override { door.port_.hold_sends(); }
    void release_sends() override { door.port_.release_sends(); }
    void deliver(Address from, std::string_view datagram) const;

    Door& door;
    Receiver receiver;
  };

  void receive(Address from, std::string_view datagram);
  void note_caller(std::string_view datagram);

  Network& port_;
  transport::Versions& versions_;
  transport::Keyring* keyring_ = nullptr;
  Side for_node_{*this};
  Side for_knocks_{*this};
  bool is_open_ = false;
  std::vector<Address> callers_;
};

}  // namespace mosaic::app
