#include "members/card.h"

#include <sodium.h>

#include <algorithm>

#include "runtime/bytes.h"

namespace mosaic::members {
namespace {

std::string signed_part(const Card& card) {
  return "mosaic card 1" + std::string(bytes_of(card).substr(0, offsetof(Card, signature)));
}

}  // namespace

std::array<uint8_t, 16> hash_of(std::string_view bytes) {
  std::array<uint8_t, 16> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(), nullptr,
                     0);
  return hash;
}

std::string_view name_of(Role role) { return kRoleNames.at(static_cast<size_t>(std::min(role, Role::search))); }

std::optional<Role> parse_role(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  return found != kRoleNames.end() ? std::optional(static_cast<Role>(found - kRoleNames.begin())) : std::nullopt;
}

MemberId Card::member() const { return MemberId::of(bytes_of(key)); }

InviteId Card::invite() const {
  return sponsor == MemberId() ? kStandingInvite
                               : InviteId::of(std::string(bytes_of(sponsor)).append(bytes_of(ticket_number)));
}

CardId Card::id() const { return CardId::of(signed_part(*this)); }

Card Card::signed_by(const SigningKey& signer) const {
  Card card = *this;
  signer.sign(signed_part(card)).copy(card.signature.data(), card.signature.size());
  return card;
}

bool Card::is_signed_by(const PublicKey& signer) const {
  return role <= Role::search && search::is_signed_by(signer, signed_part(*this), bytes_of(signature));
}

SigningKey root_key_of(const Secret& network_secret) {
  Seed seed{};
  crypto_kdf_derive_from_key(seed.data(), seed.size(), 0, "root key", network_secret.data());
  return SigningKey(seed);
}

transport::Incarnation incarnation_of(const Card& card, uint64_t run_number) {
  const auto hash = hash_of(std::string(bytes_of(card.key)).append(bytes_of(run_number)));
  const uint64_t drawn = std::max<uint64_t>(ByteReader(bytes_of(hash)).read<uint64_t>() >> 2, 1);
  return transport::Incarnation{(drawn << 2) | static_cast<uint8_t>(card.role)};
}

}  // namespace mosaic::members
