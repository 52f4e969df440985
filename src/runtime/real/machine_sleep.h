#pragma once

namespace mosaic::real {

// The part of the time since its boot that this machine has spent suspended, from 0 to 1.
double share_of_time_asleep();

}  // namespace mosaic::real
