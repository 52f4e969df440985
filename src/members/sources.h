#pragma once

#include <map>

#include "members/papers.h"

namespace mosaic::dht {
class Dht;
}

namespace mosaic::members {

// Whose word a peer takes where signatures do not settle it. Anyone with the standing invite can sign a first order,
// and an order is as well signed in a lineage that has parted from this one, whose expulsions keep other members.
class Sources {
 public:
  // `contacts` are those of the peer's invite.
  Sources(Runtime& runtime, dht::Dht& dht, Papers& papers, std::vector<Address> contacts);

  // Of the lineage whose orders this peer follows. Zero if it has none yet.
  uint64_t lineage_root() const;
  // Whether to take orders and keys from a peer of that lineage. One that rejoins changes sides here.
  bool heeds(Address peer, uint64_t its_root, bool has_same_key);
  // Call it once this peer has the orders and the key of one that it heeds.
  void note_caught_up();

  // These two are for an order that names the first stewards: whether it may be given at this peer,
  bool may_begin_with(const Order& first) const;
  // and whether to take it, now that the peer at `voucher` has shown it.
  bool believes(const Order& first, Address voucher);

 private:
  bool is_contact(Address peer) const { return std::ranges::count(contacts_, peer) > 0; }
  bool is_named_by_operator(const Order& first) const;
  bool do_most_vouch_for(const OrderId& first) const;

  Runtime& runtime_;
  dht::Dht& dht_;
  Papers& papers_;
  const std::vector<Address> contacts_;
  const Time started_;
  // The root that this run is rejoining, and the expulsions that it has brought along.
  std::optional<uint64_t> next_root_;
  std::vector<Order> brought_along_;
  std::map<Address, OrderId> vouchers_;
};

}  // namespace mosaic::members
