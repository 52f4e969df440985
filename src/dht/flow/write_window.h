#pragma once

#include <cstddef>
#include <cstdint>

#include "transport/pressure.h"

namespace mosaic::dht {

// How many publishes may run at one peer. Most of a publish's work comes a second or two after it began, and waits for
// disks are no queue that the transport sees. So the window opens only as publishes end, and narrows if they were slow.
class WriteWindow {
 public:
  WriteWindow(const Clock& clock, const transport::Pressure& pressure) : clock_(clock), pressure_(pressure) {}

  // For a line that may be thin, and shows that only after a second or two.
  void begin_small();
  bool has_room(size_t running, Duration waited_in_calm) const;
  // `running` includes the one that ends.
  void note_end(Time admitted_at, size_t running, size_t waiting);
  // Roughly, of late.
  size_t ended_in_a_second() const { return static_cast<size_t>(fading_ends()); }

 private:
  double fading_ends() const;
  double first_size() const;

  const Clock& clock_;
  const transport::Pressure& pressure_;
  size_t most_at_first_ = SIZE_MAX;
  // Beyond the first size.
  double opened_by_ = 0;
  // It holds for a while after slow publishes.
  double limit_ = 0;
  Time limited_at_ = Time::min();
  Time rests_until_ = Time::min();
  double ends_ = 0;
  Time last_end_{};
};

}  // namespace mosaic::dht
