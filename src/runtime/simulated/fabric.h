#pragma once

#include <functional>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "runtime/network.h"
#include "runtime/simulated/machine.h"
#include "runtime/simulated/seeded_random.h"

namespace mosaic::simulated {

// What happens to datagrams in one direction between two addresses.
struct Link {
  Duration delay = 100us;
  // Up to this much more, the same for everything sent on the link at one instant.
  Duration jitter = 50us;
  double loss = 0;
  double duplication = 0;
  // The share of datagrams held back by up to `straggler_delay`, so that others pass them. Duplicates always are.
  double stragglers = 0;
  Duration straggler_delay = 10ms;
};

// The network between simulated hosts. A datagram passes its sender's lines, a link, and its receiver's lines. What the
// link does to it is decided when it is sent.
class Fabric {
 public:
  // Sees each datagram as it is sent, and returns whether it may travel.
  using Filter = std::function<bool(Address from, Address to, std::string_view datagram)>;

  Fabric(Clock& timeline, uint64_t seed) : timeline_(timeline), seed_(seed), random_(seed) {}

  void set_all_links(Link link);
  void set_links(std::function<Link(Address from, Address to)> link_between) { links_ = std::move(link_between); }
  void set_filter(Filter filter) { filter_ = std::move(filter); }

  // One direction only.
  void block(Address from, Address to) { blocked_[from.packed()].insert(to.packed()); }
  void partition(const std::vector<Address>& one_side, const std::vector<Address>& other_side);
  void isolate(Address address) { isolated_.insert(address.packed()); }
  // Ends every block, partition and isolation.
  void heal();

  // As Network::send, leaving `after` from now.
  void send(Address from, Address to, std::string_view datagrams, Duration after = {});
  // A host's own line, and its machine's.
  struct Lines {
    Line* own = nullptr;
    Line* shared = nullptr;
  };
  void attach(Address address, Network::Receiver receiver, Lines lines) {
    ends_[address.packed()] = {.receiver = std::move(receiver), .lines = lines};
  }
  void attach(Address address, Network::Receiver receiver) { attach(address, std::move(receiver), {}); }
  void detach(Address address) { ends_.erase(address.packed()); }

  uint64_t datagrams_sent() const { return datagrams_sent_; }
  uint64_t bytes_sent() const { return bytes_sent_; }
  // Datagrams that their links and lines spoiled. Blocked and filtered ones are not among them.
  struct Mishaps {
    uint64_t lost = 0;
    uint64_t duplicated = 0;
    uint64_t late = 0;
  };
  const Mishaps& mishaps() const { return mishaps_; }

 private:
  struct InFlight {
    Address from;
    Address to;
    std::string bytes;
    bool past_lines = false;
  };
  struct End {
    Network::Receiver receiver;
    Lines lines;
  };

  bool connected(Address from, Address to) const;
  // Those that lie between `near` and the link to `far`.
  Lines lines_of(Address near, Address far) const;
  std::optional<Duration> carry(Lines lines, Line::Way way, size_t bytes, Duration after);
  void launch(Address from, Address to, std::string_view datagram, Time arrival);
  void land(size_t slot);

  Clock& timeline_;
  uint64_t seed_;
  SeededRandom random_;
  std::function<Link(Address, Address)> links_;
  Filter filter_;
  std::unordered_map<uint64_t, std::unordered_set<uint64_t>> blocked_;
  std::unordered_set<uint64_t> isolated_;
  std::unordered_map<uint64_t, End> ends_;
  // Slots are used again, so that a datagram costs no allocation.
  std::vector<InFlight> in_flight_;
  std::vector<size_t> free_slots_;
  InFlight landing_;
  uint64_t datagrams_sent_ = 0;
  uint64_t bytes_sent_ = 0;
  Mishaps mishaps_;
};

}  // namespace mosaic::simulated
