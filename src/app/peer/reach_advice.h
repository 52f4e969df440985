#pragma once

#include <optional>
#include <string>

#include "app/peer/router.h"

namespace mosaic::app {

// What a peer knows about why strangers do not reach it.
struct Obstacle {
  Address listen;
  Address advertise;
  std::optional<Router::Hosts> router;
  bool may_ask_router = true;
  bool router_has_agreed = false;
  // Another peer of the network answers at the advertised address.
  bool is_taken = false;
};

// It says what to do. `effect` is a clause such as "so it holds no copies".
std::string advice_on(const Obstacle& obstacle, std::string_view effect);

}  // namespace mosaic::app
