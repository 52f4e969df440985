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

  // Notes in the papers which lineage their orders hold in, which a recovery changes.
  void follow_the_dht();
  // Of the lineage whose orders this peer follows. Zero if it has none yet.
  uint64_t lineage_root();
  // Whether to take orders and keys from a peer of that lineage. One that has yet to join any may change sides here.
  bool heeds(Address peer, uint64_t its_root);
  // It has just joined one lineage with the orders of another, and needs to hear from any peer of the first.
  bool is_astray() const;
  // A peer of its invite is of another lineage. If their keys differ, the DHT cannot tell.
  bool is_parted_from_a_contact() const { return is_parted_from_a_contact_; }
  // Call it once this peer has the orders and the key of one that it heeds.
  void note_caught_up();
  // `handler` runs if it has brought expulsions from another lineage. Those wait for `judge_expulsions`.
  void on_expulsions_to_judge(std::function<void()> handler) { on_expulsions_to_judge_ = std::move(handler); }
  void judge_expulsions(const std::vector<Standing>& all_holders) { bring_along(&all_holders); }

  // These two are for an order that names the first stewards: whether it may be given at this peer,
  bool may_begin_with(const Order& first) const;
  // and whether to take it, now that the peer at `voucher` has shown it.
  bool believes(const Order& first, Address voucher);
  // A few of the peers whose word would count towards that.
  std::vector<Address> possible_vouchers();

 private:
  Task<> await_joining();
  // True if some orders have to wait until the holders are known.
  bool bring_along(const std::vector<Standing>* holders);
  bool is_contact(Address peer) const { return std::ranges::count(contacts_, peer) > 0; }
  bool is_named_by_operator(const Order& first) const;
  bool do_most_vouch_for(const OrderId& first) const;

  Runtime& runtime_;
  dht::Dht& dht_;
  Papers& papers_;
  const std::vector<Address> contacts_;
  const Time started_;
  // Its orders are those of the DHT's lineage, and go with that through a recovery.
  bool has_joined_;
  bool has_met_kin_ = false;
  bool is_parted_from_a_contact_ = false;
  std::map<Address, OrderId> vouchers_;
  std::function<void()> on_expulsions_to_judge_ = [] {};
  TaskScope joining_;
};

}  // namespace mosaic::members
