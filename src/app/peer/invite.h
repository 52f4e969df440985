#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "dht/peer_info.h"
#include "members/card.h"
#include "runtime/ipv6.h"
#include "runtime/network.h"

namespace mosaic::app {

// All that a new peer needs to join. Whoever has it is trusted, so it is a secret. See docs/formats/peer-files.md.
struct Invite {
  // `text` leaves out any more.
  static constexpr size_t kMaxContacts = 8;

  // A standing invite has it.
  transport::NetworkSecret secret{};
  std::vector<Address> contacts;
  // One that runs out has this instead, and its sponsor is the first contact.
  std::optional<members::Ticket> ticket{};
  // By which the other contacts find the sponsor. Invites of 0.6.0 lack it.
  std::optional<dht::PeerId> sponsor{};

  // Of the contacts that are relays and have one.
  std::map<Address, Ipv6Host> ipv6_hosts{};

  std::optional<Ipv6Host> ipv6_host_of(Address contact) const;
  // The same for all invites to one network.
  transport::NetworkSecret door_key() const;

  // Nothing if the text is mistyped or cut short.
  static std::optional<Invite> parse(std::string_view text);
  std::string text() const;
};

// Takes an invite, or the path of a file that holds one. Throws std::runtime_error, naming the command line's `option`.
Invite require_invite(std::string_view option, std::string_view text);

}  // namespace mosaic::app
