// The changes that a late holder causes. Each is a pure function of the configuration, so one small message proposes or
// announces it for all of a team's ranges. None changes the voters. See journal/fences.md.
#pragma once

#include <optional>

#include "dht/config.h"

namespace mosaic::dht {

// The next epoch. Nothing if the range needs more than this edit, such as a new member or a holder that retires.
std::optional<Config> edited(const Config& current, const wire::Edit& edit);

}  // namespace mosaic::dht
