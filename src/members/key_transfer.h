// How a member gets the traffic key from a holder. Each shows its card, and the key travels in a box between the two.
#pragma once

#include "members/lobby.h"
#include "members/papers.h"

namespace mosaic::members {

// About 0.2 ms of public-key work.
wire::KeyReply grant_key(const Papers& papers, const wire::KeyRequest& request, Runtime& runtime);

enum class KeyAnswer : uint8_t {
  // Or none that can be believed.
  none,
  // The papers have considered it.
  granted,
  refused,
};
Task<KeyAnswer> fetch_key(Lobby* lobby, Papers* papers, Address from);

}  // namespace mosaic::members
