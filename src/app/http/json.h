#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "app/http/message.h"
#include "dht/peer_info.h"

namespace mosaic::app {

using Json = nlohmann::ordered_json;

// Text that is not UTF-8, which only another peer could have supplied, is mended rather than refused.
inline HttpResponse json_response(const Json& body) {
  return {.body = body.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n'};
}

// Acknowledges a write. A proxy's own answer may have the status 200 and an id, so clients trust only this field.
inline HttpResponse saved_response(Json body = Json::object()) {
  body["saved"] = true;
  return json_response(body);
}

// JSON's numbers cannot hold 64 bits.
template <typename Number>
std::string hex_number(Number number) {
  return fmt::format("{:016x}", static_cast<uint64_t>(number));
}

inline Json addresses_of(const std::vector<dht::PeerInfo>& peers) {
  Json addresses = Json::array();
  for (const dht::PeerInfo& peer : peers) {
    addresses.push_back(peer.address.text());
  }
  return addresses;
}

}  // namespace mosaic::app
