#pragma once

#include <list>

#include "members/card.h"
#include "runtime/runtime.h"
#include "transport/cipher.h"

namespace mosaic::members {

// The secret that a guest's run shares with all holders.
Secret guest_secret(const Secret& of_holders, transport::Incarnation guest);

// Seals and opens a member's datagrams while one key gives way to the next. All peers change over at about the same
// moment, counted from when the new key was made, so no datagram is lost to the change.
class TrafficKeys {
 public:
  // Until a key is this old, it only opens. Meanwhile it spreads.
  static constexpr Duration kSealsAfter = 3600ms;
  // From then on, the keys before it open nothing.
  static constexpr Duration kStandsAloneAfter = 4s;

  TrafficKeys(Runtime& runtime, Role role);

  // A member's first key seals at once.
  void add(const Secret& secret, Time made);

  void seal(const transport::Envelope& envelope, std::string_view head, std::string_view tail, std::string& out);
  std::optional<transport::Cipher::Opened> open(std::string_view datagram);

 private:
  struct Key {
    Key(const Secret& given, Time when) : secret(given), made(when), cipher(given) {}

    Secret secret;
    Time made;
    transport::Cipher cipher;
    // For the latest guest, since the datagrams of a burst come together.
    std::optional<transport::Cipher> guests_cipher;
    transport::Incarnation guest = transport::Incarnation::unknown;
  };

  transport::Cipher& cipher_for(Key& key, transport::Incarnation other) const;
  void advance();

  Clock& clock_;
  const bool is_guest_;
  bool has_key_ = false;
  // Oldest first, and never empty.
  std::list<Key> keys_;
  Key* sealing_;
  Timer timer_;
};

}  // namespace mosaic::members
