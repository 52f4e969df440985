#include "members/order.h"

#include <fmt/core.h>

#include "dht/directory/route_name.h"
#include "members/packed.h"
#include "search/hex.h"
#include "search/image_id.h"

namespace mosaic::members {
namespace {

template <typename T>
void add_each(std::vector<std::string>& lines, std::string_view opening, std::string_view set) {
  for (const T& value : list_in<T>(set)) {
    if constexpr (std::same_as<T, search::ImageId>) {
      lines.push_back(fmt::format("{} {}.", opening, value.text()));
    } else {
      lines.push_back(fmt::format("{} {}.", opening, search::to_hex(bytes_of(value))));
    }
  }
}

}  // namespace

std::optional<Order> Order::parse(std::string_view signed_order) {
  Order order;
  wire::SignedOrder given;
  if (signed_order.size() > kMaxOrderBytes ||
      !given.ParseFromArray(signed_order.data(), static_cast<int>(signed_order.size())) ||
      !order.text_.ParseFromString(given.order())) {
    return std::nullopt;
  }
  // Without unknown fields, which nobody has signed.
  order.signed_.mutable_order()->swap(*given.mutable_order());
  order.signed_.mutable_signatures()->Swap(given.mutable_signatures());
  return order.is_well_formed() ? std::optional(std::move(order)) : std::nullopt;
}

std::optional<Order> Order::draft(const wire::Order& text) {
  wire::SignedOrder order;
  order.set_order(text.SerializeAsString());
  return parse(order.SerializeAsString());
}

// One with no known subject is a later version's. It is kept and passed on.
bool Order::is_well_formed() const {
  constexpr size_t kSignatureBytes = 2 + sizeof(PublicKey) + 2 + sizeof(Card::signature);
  const wire::Order::Stewards& stewards = text_.stewards();
  const size_t count = stewards.keys().size() / sizeof(PublicKey);
  const bool needs_majority = stewards.need() <= count && stewards.need() > count / 2;
  return text_.mandate().size() == sizeof(OrderId) && text_.reason().size() <= kMaxReasonBytes &&
         std::cmp_less_equal(signed_.signatures_size(), 2 * kMaxStewards) &&
         std::ranges::all_of(signed_.signatures(),
                             [](const auto& signature) { return signature.ByteSizeLong() == kSignatureBytes; }) &&
         (!text_.has_stewards() || (count <= kMaxStewards && needs_majority)) &&
         (!text_.has_sponsor() || text_.sponsor().size() == sizeof(Card)) && is_set<PublicKey>(stewards.keys()) &&
         is_set<OrderId>(stewards.upheld()) && is_set<MemberId>(text_.expulsion().members()) &&
         is_set<InviteId>(text_.expulsion().invites()) && is_set<CardId>(text_.expulsion().kept()) &&
         is_set<search::ImageId>(text_.block().images()) && is_set<PublicKey>(text_.block().publishers()) &&
         std::ranges::all_of(text_.revocation().routes(),
                             [](const auto& name) { return dht::RouteName::parse(name).has_value(); });
}

OrderId Order::mandate() const { return *unpack<OrderId>(text_.mandate()); }

std::vector<std::string> Order::in_words() const {
  std::vector<std::string> lines;
  if (text_.has_stewards()) {
    lines.push_back(fmt::format("Replace the stewards. An order then needs {} of these.", text_.stewards().need()));
    add_each<PublicKey>(lines, "A steward has the key", text_.stewards().keys());
    lines.push_back(fmt::format("Uphold {} of the present stewards' orders, and revoke any other.",
                                text_.stewards().upheld().size() / sizeof(OrderId)));
    if (text_.stewards().drops_unknown()) {
      lines.emplace_back("Do so even if holders that do not answer may have others.");
    }
  } else if (text_.has_sponsor()) {
    add_each<MemberId>(lines, "Allow invites by the member", bytes_of(unpack<Card>(text_.sponsor())->member()));
  } else if (text_.has_expulsion()) {
    add_each<MemberId>(lines, "Expel the member", text_.expulsion().members());
    add_each<InviteId>(lines, "Expel all who came by the invite", text_.expulsion().invites());
    lines.push_back(fmt::format("Close the network, and keep {} members whose invites end with this order.",
                                text_.expulsion().kept().size() / sizeof(CardId)));
    if (text_.expulsion().at_once()) {
      lines.emplace_back("Do so at once, even if data is lost.");
    }
    if (text_.expulsion().drops_unknown()) {
      lines.emplace_back("Also shut out any member of those invites that the holders who answer do not know.");
    }
  } else if (text_.has_block()) {
    const std::string verb = text_.block().lifts() ? "Unblock" : "Block";
    add_each<search::ImageId>(lines, verb + " the image", text_.block().images());
    add_each<PublicKey>(lines, verb + " the publisher", text_.block().publishers());
  } else if (text_.has_revocation()) {
    for (const std::string& route : text_.revocation().routes()) {
      lines.push_back(fmt::format("Revoke the route {}.", route));
    }
  } else {
    lines.emplace_back("Do something that this version of Mosaic cannot read.");
  }
  if (!text_.reason().empty()) {
    lines.push_back("Reason: " + text_.reason());
  }
  return lines;
}

void Order::sign(const SigningKey& signer) {
  auto& all = *signed_.mutable_signatures();
  const auto earlier = std::ranges::find(all, bytes_of(signer.id()), &wire::SignedOrder::Signature::signer);
  wire::SignedOrder::Signature& signature = earlier != all.end() ? *earlier : *all.Add();
  signature.set_signer(std::string(bytes_of(signer.id())));
  signature.set_signature(signer.sign(signed_part()));
}

size_t Order::count_signers(std::string_view set_of_keys) const {
  const std::string message = signed_part();
  return std::ranges::count_if(list_in<PublicKey>(set_of_keys), [&](const PublicKey& key) {
    const auto own = std::ranges::find(signed_.signatures(), bytes_of(key), &wire::SignedOrder::Signature::signer);
    return own != signed_.signatures().end() && search::is_signed_by(key, message, own->signature());
  });
}

OrderId mandate_of(const PublicKey& root) { return OrderId::of(bytes_of(root)); }

Order first_order(const SigningKey& root, const SigningKey& steward) {
  wire::Order text;
  text.set_mandate(std::string(bytes_of(mandate_of(root.id()))));
  text.mutable_stewards()->set_keys(std::string(bytes_of(steward.id())));
  text.mutable_stewards()->set_need(1);
  Order order = *Order::draft(text);
  order.sign(root);
  order.sign(steward);
  return order;
}

}  // namespace mosaic::members
