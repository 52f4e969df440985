#pragma once

#include <string>

#include "members/card.h"

namespace mosaic::members {

// Whether a holder handles this request of a guest's. From news, it takes out the facts. It marks a write as a guest's.
bool may_ask(Role guest, uint8_t method, std::string& body);

}  // namespace mosaic::members
