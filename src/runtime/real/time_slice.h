#pragma once

namespace mosaic::real {

// Tells Linux 6.12 or later that the calling thread works in short turns. When it wakes on a busy core it then goes
// ahead of threads that have the usual slice of 3 ms, but gets no larger share. Its children do not inherit this.
void ask_for_short_time_slices();

}  // namespace mosaic::real
