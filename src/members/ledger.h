#pragma once

#include <map>
#include <vector>

#include "dht/directory/route_name.h"
#include "members/order.h"
#include "search/blocks.h"

namespace mosaic::members {

bool names(const wire::Order::Expulsion& expulsion, const MemberId& member, const InviteId& invite);

// The stewards' orders that a peer knows, and what follows from them. They are a set, so orders that were given on two
// sides of a partition all count. Only the changes of stewards form a chain.
class Ledger {
 public:
  enum class Verdict : uint8_t {
    added,
    known,
    lacks_signatures,
    // Its stewards are unknown here, or were replaced by an order that does not uphold it.
    lacks_mandate,
  };
  struct Entry {
    // Of its stewards in their chain. Twice that, and one more for the order that ends their term.
    size_t place = 0;
    uint64_t serial = 0;
    OrderId id;
    std::string bytes;

    auto operator<=>(const Entry&) const = default;
  };

  explicit Ledger(const PublicKey& root);

  Verdict add(const Order& order);
  bool has(const OrderId& id) const { return std::ranges::count(entries_, id, &Entry::id) > 0; }
  // Returns their bytes.
  std::vector<std::string> remove_all_but_the_first();

  // Peers with the same orders have them in the same sequence, in which each comes after those that it rests on.
  const std::vector<Entry>& entries() const { return entries_; }
  // Of the first `count` entries. REQUIRES: there are as many.
  uint64_t digest_of(size_t count) const;
  uint64_t digest() const { return digest_; }
  // Puts an order into a digest, or takes it out again.
  static uint64_t digest_with(uint64_t digest, const OrderId& id);
  // About as much memory as the orders and the blocks in force take.
  size_t bytes() const { return bytes_; }

  const PublicKey& root() const { return root_; }
  // Until the first order there are none, and the root key stands in for them.
  bool has_stewards() const { return terms_.size() > 1; }
  const wire::Order::Stewards& stewards() const { return terms_.back().stewards; }
  OrderId mandate() const { return terms_.back().mandate; }
  // An order without a subject, which follows all that are known.
  wire::Order next_order() const;
  // The set of the present stewards' orders.
  std::string orders_of_this_term() const;

  const search::Blocks& blocks() const { return blocks_; }
  // Whether each of its subjects is blocked, or for a lifting, none.
  bool fulfils(const wire::Order::Block& block) const;

  const std::vector<dht::RouteName>& revoked_routes() const { return revoked_routes_; }

  bool is_closed() const { return !expulsions_.empty(); }
  const std::map<OrderId, wire::Order>& expulsions() const { return expulsions_; }
  // One that names the member or its invite, or null.
  const wire::Order* expulsion_of(const MemberId& member, const InviteId& invite) const;
  // Whether that member's signature is enough for a card.
  bool may_sponsor(const MemberId& sponsor) const;
  // Null unless it has ever been one.
  const Card* sponsor(const MemberId& id) const;
  bool keeps(const CardId& card) const;
  // Whether it ends that sponsor's right, or with zero the standing invite.
  bool ends_sponsor(const wire::Order::Expulsion& expulsion, const MemberId& sponsor) const;
  // Whether it ends any that still counts, and so all of that one's members whom it does not keep.
  bool ends_any_sponsor(const wire::Order::Expulsion& expulsion) const;
  bool is_ended_by(const wire::Order::Expulsion& expulsion, const Standing& standing) const;
  bool has_ended(const Standing& standing) const;
  // Checks its signature too.
  bool admits(const Card& card) const;

 private:
  struct Term {
    OrderId mandate;
    wire::Order::Stewards stewards;
  };

  void apply(const Order& order);
  void apply_all_again();

  const PublicKey root_;
  std::vector<Entry> entries_;
  // The rest follows from those.
  std::vector<Term> terms_;
  uint64_t digest_ = 0;
  size_t bytes_ = 0;
  std::map<MemberId, Card> sponsors_;
  std::map<OrderId, wire::Order> expulsions_;
  search::Blocks blocks_;
  std::vector<dht::RouteName> revoked_routes_;
};

}  // namespace mosaic::members
