#include "runtime/simulated/world.h"

#include <fmt/format.h>

namespace mosaic::simulated {

Address World::new_address() {
  constexpr uint32_t kPrivateNetwork = uint32_t{10} << 24;
  return {.host = kPrivateNetwork + ++addresses_used_, .port = 7100};
}

Host& World::add_host(Machine& machine) {
  return hosts_.emplace_back(timeline_, fabric_, machine, new_address(), random_(),
                             [this](Address host, bool warning, std::string_view line) {
                               if (log_observer_) {
                                 log_observer_();
                               }
                               if (verbose_) {
                                 note(host.text(), fmt::format("{}{}", warning ? "warning: " : "", line));
                               }
                             });
}

void World::note(std::string_view source, std::string_view line) const {
  if (verbose_) {
    fmt::print(stderr, "{:11.6f} {:<15} {}\n", std::chrono::duration<double>(now().time_since_epoch()).count(), source,
               line);
  }
}

void World::run_for(Duration length) {
  const Time end = now() + length;
  while (timeline_.step(end)) {
  }
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Time end = now() + limit;
  while (!done()) {
    if (!timeline_.step(end)) {
      return done();
    }
  }
  return true;
}

}  // namespace mosaic::simulated
