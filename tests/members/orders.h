#pragma once

#include "members/ledger.h"
#include "members/packed.h"

namespace mosaic::members {

inline constexpr Secret kSecret{7};

inline SigningKey key_number(uint8_t number) { return SigningKey({number, 1}); }

inline Order signed_by(const wire::Order& text, const std::vector<SigningKey>& signers) {
  Order order = Order::draft(text).value();
  std::ranges::for_each(signers, std::bind_front(&Order::sign, &order));
  return order;
}

inline wire::Order naming_stewards(const Ledger& ledger, const SigningKey& only) {
  wire::Order order = ledger.next_order();
  order.mutable_stewards()->set_keys(std::string(bytes_of(only.id())));
  order.mutable_stewards()->set_need(1);
  order.mutable_stewards()->set_upheld(ledger.orders_of_this_term());
  return order;
}

inline wire::Order blocking(const Ledger& ledger, std::vector<search::ImageId> images, bool lifts = false) {
  wire::Order order = ledger.next_order();
  order.mutable_block()->set_images(pack_set(std::move(images)));
  order.mutable_block()->set_lifts(lifts);
  return order;
}

}  // namespace mosaic::members
