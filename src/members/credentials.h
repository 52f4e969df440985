#pragma once

#include <string>

#include "members/card.h"

namespace mosaic::members {

// What a peer brings along to be let in. It has the standing invite's secret, an admission, or both.
struct Credentials {
  // Of its own key.
  Seed seed{};
  // Lets it ask for orders and keys, and nothing else. Every invite has it.
  Secret door_key{};
  std::optional<Secret> network_secret;
  std::optional<Admission> admission;
  // It has asked to hold nothing.
  bool is_client = false;
  // Empty, except at the founder.
  std::string first_order;
  // In a network without stewards, either lets this peer take the order that names the first.
  bool is_founder = false;
  std::optional<PublicKey> first_steward;
};

}  // namespace mosaic::members
