// Giving orders at a peer. Failures throw std::runtime_error.
#pragma once

#include <filesystem>

#include "app/client/peer_client.h"

namespace mosaic::app::client {

struct StewardOptions {
  // Empty for the default.
  std::filesystem::path key_file;
  // Where to write the order instead of giving it.
  std::filesystem::path out;
};

// The public key in hexadecimal. The key is made if there is none.
std::string own_steward_key(const StewardOptions& steward);

// `wish` is the body of POST /v1/orders/draft. Returns the answer of POST /v1/orders, or nothing with `out`.
// In a network that has no stewards yet, this key becomes the steward first, if the peer allows that.
std::optional<Json> give_order(PeerClient& peer, const StewardOptions& steward, const Json& wish);
// Needs no peer. Returns what the order says.
std::string sign_order(const StewardOptions& steward, const std::filesystem::path& file);
std::string describe_order(const std::filesystem::path& file);
Json submit_order(PeerClient& peer, const std::filesystem::path& file);

// The answer of POST /v1/invite. A peer that may not invite is made a sponsor first, if this key is enough for that.
Json request_invite(PeerClient& peer, const StewardOptions& steward, const std::vector<Parameter>& terms);

}  // namespace mosaic::app::client
