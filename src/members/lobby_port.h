#pragma once

#include "runtime/network.h"

namespace mosaic::members {

// The first byte of the lobby's datagrams. No wire version gets that high.
inline constexpr char kLobbyMark = 0x7e;

// The lobby's share of a peer's port.
class LobbyPort final : public Network {
 public:
  explicit LobbyPort(Network& port) : port_(port) {}

  // For each datagram that arrives at the port. False unless it is the lobby's.
  bool take(Address from, std::string_view datagram) const;

  void send(Address to, std::string_view datagrams) override;
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Duration waited() const override { return port_.waited(); }

 private:
  Network& port_;
  Receiver receiver_;
};

}  // namespace mosaic::members
