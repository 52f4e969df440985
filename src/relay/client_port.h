#pragma once

#include <deque>
#include <vector>

#include "relay/hop.h"
#include "relay/shared_port.h"

namespace mosaic::relay {

// A client's network. It sends directly, or through a relay, or keeps datagrams back while one is sought. The node
// above sees only round trips that are longer by the hop.
class ClientPort final : public SharedPort {
 public:
  struct Seat {
    transport::Contact relay;
    HopKey key{};
    uint8_t number = 0;
    Duration round_trip{};
  };

  // Both run inside `send`, or a timer, and must send nothing.
  struct Guide {
    // While it sends directly, before each send: whether to wait from now on.
    std::function<bool()> must_wait;
    // Nothing comes back through the relay, so it has given up the seat and waits.
    std::function<void(Address relay)> on_silence;
  };

  ClientPort(Clock& clock, Network& port);

  void set_guide(Guide guide) { guide_ = std::move(guide); }
  // These two first send what has waited.
  void use(Seat seat);
  void send_directly();
  // Datagrams to these peers neither wait nor go through a relay. It replaces the last call's.
  void exempt(std::vector<Address> peers) { exempt_ = std::move(peers); }

  const std::optional<Seat>& seat() const { return seat_; }
  uint32_t relayed_datagrams() const { return relayed_datagrams_; }
  bool is_waiting() const { return is_waiting_; }

  void send(Address to, std::string_view datagrams) override;

 private:
  struct Sent {
    Time at;
    Address to;
    std::string datagrams;
  };

  void note_unanswered(Address to, std::string_view datagrams);
  void stop_waiting();
  void receive(std::string_view bytes);

  Clock& clock_;
  Guide guide_;
  std::optional<Seat> seat_;
  // Replies may still come through it.
  std::optional<HopKey> former_key_;
  uint32_t relayed_datagrams_ = 0;
  bool is_waiting_ = false;
  std::vector<Address> exempt_;
  // What was sent since the relay last passed anything back, or has waited.
  std::deque<Sent> unanswered_;
  size_t unanswered_bytes_ = 0;
  Timer silence_{clock_};
};

}  // namespace mosaic::relay
