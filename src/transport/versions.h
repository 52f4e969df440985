#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "runtime/runtime.h"
#include "transport/cipher.h"

namespace mosaic::transport {

// What another peer calls its release, as far as it is fit for a log or a terminal.
std::string release_name_in(std::string_view bytes);

// For all that may pass between peers before they share a traffic key. It never changes, and does not give away the
// secret.
NetworkSecret door_key_of(const NetworkSecret& secret);

// Tells a peer of another wire version from a dead one, by notices whose format no version may change
// (docs/formats/datagrams.md). Only the echo of a fresh challenge is believed, and no datagram draws more than one in
// return, nor a longer one.
class Versions {
 public:
  struct Version {
    uint32_t wire = kWireVersion;
    // For people. A notice carries 32 bytes of it.
    std::string release;
  };

  static constexpr Duration kMemory = 15s;

  Versions(const Runtime& runtime, const NetworkSecret& door_key, Version own);

  // For a peer that leaves a call unanswered. Repeats are paced.
  void ask(Network& network, Address silent);
  // Takes a datagram that is not of this wire version. False if it is none of its business either.
  bool receive(Network& network, Address source, std::string_view datagram);
  // The peer has spoken this wire version.
  void note_same(Address peer) { others_.erase(peer); }

  // Sentences about the peers that were asked and have lately named another version. Those that only call are merely
  // logged, since a stray client says nothing of the network.
  std::optional<std::string> mismatch() const;

 private:
  // Opaque to the other side.
  struct Challenge {
    uint64_t run = 0;
    uint64_t address = 0;
    uint32_t issued_ms = 0;
    uint32_t was_asked = 0;

    bool operator==(const Challenge&) const = default;
  };
  struct Notice;
  struct Other {
    Version version;
    Time heard_at;
  };

  bool take_turn(const Network& network, Address to);
  Challenge challenge_for(Address peer, bool was_asked) const;
  // False unless the challenge is this run's, and fresh.
  bool believe(const Challenge& echoed, const Version& version);
  std::string describe(Address peer, const Version& version, size_t more) const;

  void send_notice(Network& network, Address to, const Challenge& challenge, const Challenge& echo);

  const Clock& clock_;
  Random& random_;
  Log& log_;
  const Version own_;
  const uint64_t run_;
  const NetworkSecret key_;
  std::map<Address, Other> others_;
  std::set<std::pair<const Network*, Address>> asked_;
  Time next_turn_{};
  Time next_warning_{};
};

}  // namespace mosaic::transport
