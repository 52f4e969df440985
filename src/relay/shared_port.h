#pragma once

#include "runtime/relayed.h"

namespace mosaic::relay {

// A node's network, on a port at which relayed datagrams arrive too.
class SharedPort : public Network {
 public:
  explicit SharedPort(Network& port) : port_(port) {
    port.set_receiver([this](Address from, std::string_view datagram) {
      if (!datagram.starts_with(kRelayedMark)) {
        deliver(from, datagram);
      } else if (relayed_receiver_) {
        relayed_receiver_(from, datagram);
      }
    });
  }
  SharedPort(const SharedPort&) = delete;
  SharedPort& operator=(const SharedPort&) = delete;
  ~SharedPort() override { port_.set_receiver({}); }

  void set_relayed_receiver(Receiver receiver) { relayed_receiver_ = std::move(receiver); }

  void send(Address to, std::string_view datagrams) override { port_.send(to, datagrams); }
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Duration waited() const override { return port_.waited(); }
  void hold_sends() override { port_.hold_sends(); }
  void release_sends() override { port_.release_sends(); }

 protected:
  void deliver(Address from, std::string_view datagram) const {
    if (receiver_) {
      receiver_(from, datagram);
    }
  }

 private:
  Network& port_;
  Receiver receiver_;
  Receiver relayed_receiver_;
};

}  // namespace mosaic::relay
