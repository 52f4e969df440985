// Who a member is, and how it came in. docs/formats/members.md has the bytes.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "search/publisher_key.h"
#include "transport/messages.h"

namespace mosaic::members {

// Members and stewards have Ed25519 keys, as publishers do.
using PublicKey = search::PublisherId;
using Seed = search::PublisherSeed;
using SigningKey = search::PublisherKey;
using Secret = transport::NetworkSecret;

// BLAKE2b-128.
std::array<uint8_t, 16> hash_of(std::string_view bytes);

template <typename Kind, size_t kBytes = 16>
struct Id {
  std::array<uint8_t, kBytes> bytes{};

  static Id of(std::string_view hashed) {
    Id id;
    std::copy_n(hash_of(hashed).begin(), kBytes, id.bytes.begin());
    return id;
  }
  auto operator<=>(const Id&) const = default;
};

using MemberId = Id<struct MemberKind>;
using CardId = Id<struct CardKind>;
using OrderId = Id<struct OrderKind>;
using InviteId = Id<struct InviteKind, 8>;

// The invite that holds the network's secret. It neither expires nor counts its uses, and ends when the network closes.
inline constexpr InviteId kStandingInvite{};

// Each may do less than the one before. Members that may not hold are guests.
enum class Role : uint8_t { hold, publish, search };
inline constexpr std::array<std::string_view, 3> kRoleNames{"hold", "publish", "search"};
std::string_view name_of(Role role);
std::optional<Role> parse_role(std::string_view name);

// All of a card that orders refer to.
struct Standing {
  MemberId member;
  CardId card;
  MemberId sponsor;
  InviteId invite;

  auto operator<=>(const Standing&) const = default;
};

struct Card {
  PublicKey key{};
  // Both are zero on the standing invite, whose cards the root key signs.
  MemberId sponsor;
  std::array<uint8_t, 8> ticket_number{};
  Role role = Role::hold;
  std::array<char, 64> signature{};

  MemberId member() const;
  InviteId invite() const;
  // It covers all but the signature.
  CardId id() const;
  Standing standing() const { return {member(), id(), sponsor, invite()}; }
  Card signed_by(const SigningKey& signer) const;
  bool is_signed_by(const PublicKey& signer) const;
};

// Whoever has the standing invite has this key. It names the first stewards, and signs that invite's cards.
SigningKey root_key_of(const Secret& network_secret);

// A guest's key derives from its incarnation, so that cannot be another member's, nor show another role.
transport::Incarnation incarnation_of(const Card& card, uint64_t run_number);
inline Role role_of(transport::Incarnation run) { return static_cast<Role>(static_cast<uint64_t>(run) & 3); }

// What an invite that runs out holds in place of the network's secret.
struct Ticket {
  Secret door_key{};
  InviteId invite;
  // Known to the sponsor too.
  Secret secret{};
  // Tells the joiner what to expect. The sponsor goes by its own record.
  Role role = Role::hold;
};

// What a ticket is exchanged for.
struct Admission {
  Card card;
  PublicKey root{};
};

}  // namespace mosaic::members
