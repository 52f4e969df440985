#pragma once

#include <set>

#include "dht/peer_info.h"
#include "members/ledger.h"

namespace mosaic::members {

// A holder whose card an expulsion has ended.
struct Dismissed {
  Standing standing;
  dht::PeerId peer{};

  auto operator<=>(const Dismissed&) const = default;
};

// Whom one traffic key is kept from. Only a holder that knows these expulsions ever has the key.
struct Bans {
  std::set<OrderId> expulsions;
  // They get it all the same, since the network cannot do without them yet.
  std::set<Dismissed> spared;
  // They do not, but ranges may still count on them.
  std::set<Dismissed> cut;

  // Leaves out the expulsions that the ledger lacks.
  static Bans of(const wire::Key& key, const Ledger& ledger);
  void write_to(wire::Key& key) const;

  std::set<dht::PeerId> dismissed_peers() const;
  bool spares(const MemberId& member) const;
  bool shuts_out(const Dismissed& holder, const Ledger& ledger) const;
  // Whether it carries out every expulsion of the ledger.
  bool is_complete(const Ledger& ledger) const;
  // Whether it shuts out all whom the other does.
  bool covers(const Bans& other, const Ledger& ledger) const;
  // The least that covers both.
  Bans joined_with(const Bans& other, const Ledger& ledger) const;
};

}  // namespace mosaic::members
