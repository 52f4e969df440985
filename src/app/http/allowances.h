// How much each visitor of the public port may ask.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "app/http/message.h"

namespace mosaic::app {

class Allowances {
 public:
  enum class Kind : uint8_t { search, read };

  Allowances(Clock& clock, double searches_a_second);

  // The request counts as under way for as long as the result is held. The failure is `busy`.
  Outcome<std::shared_ptr<void>> admit(const HttpRequest& request, Kind kind);

 private:
  struct Visitor {
    // By when its requests so far would have been due, at the pace allowed.
    Time paid_until{};
    // Each search under way holds it too.
    std::shared_ptr<void> searches = std::make_shared<bool>();
  };

  void forget_rested(Time now);

  Clock& clock_;
  const Duration search_cost_;
  const long searches_at_once_;
  std::map<std::string, Visitor> visitors_;
  Time next_sweep_{};
};

}  // namespace mosaic::app
