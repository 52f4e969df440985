// What stewards sign.
#pragma once

#include "members/card.h"
#include "members/members.pb.h"

namespace mosaic::members {

// Enough to keep 130,000 members when a network closes.
inline constexpr size_t kMaxOrderBytes = size_t{2} << 20;
inline constexpr size_t kMaxReasonBytes = 500;
inline constexpr size_t kMaxStewards = 15;

class Order {
 public:
  // Nothing unless it is well-formed. No signature is checked.
  static std::optional<Order> parse(std::string_view signed_order);
  // Nobody has signed it yet.
  static std::optional<Order> draft(const wire::Order& text);

  const wire::Order& text() const { return text_; }
  OrderId id() const { return OrderId::of(signed_.order()); }
  OrderId mandate() const;
  std::string bytes() const { return signed_.SerializeAsString(); }
  // All that a steward should know before signing, in lines. The reason is as its author wrote it.
  std::vector<std::string> in_words() const;

  // Replaces any earlier signature under that key.
  void sign(const SigningKey& signer);
  // How many of these keys have signed it.
  size_t count_signers(std::string_view set_of_keys) const;

 private:
  bool is_well_formed() const;
  std::string signed_part() const { return "mosaic order 1" + signed_.order(); }

  wire::SignedOrder signed_;
  wire::Order text_;
};

// The mandate of a network's first order.
OrderId mandate_of(const PublicKey& root);
// That order, which makes one key the steward.
Order first_order(const SigningKey& root, const SigningKey& steward);

}  // namespace mosaic::members
