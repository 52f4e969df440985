#pragma once

#include <functional>
#include <utility>

#include "runtime/clock.h"

namespace mosaic::search {

// How long a write may go on. Its place among other writes is fixed by the versions that it takes or finds, so it asks
// `is_awaited` after that and before it sends anything under them. Whatever begins after its client gave up then
// outranks it, however late it arrives.
struct WriteLimit {
  // NOLINTNEXTLINE(google-explicit-constructor)
  WriteLimit(
      Time until, std::function<bool()> awaited = [] { return true; }, double share = 1)
      : deadline(until), is_awaited(std::move(awaited)), client_share(share) {}

  Time deadline;
  std::function<bool()> is_awaited;
  // See dht::Admission.
  double client_share;
};

}  // namespace mosaic::search
