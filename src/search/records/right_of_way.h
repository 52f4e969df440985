// Lets a removal that quicker writers keep overtaking have those wait. It is only about fairness: a first holder keeps
// it in memory for a few seconds, and nothing is wrong if that forgets it.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "dht/dht.h"
#include "search/records/layout.h"

namespace mosaic::search {

// How often a write that must wait asks again.
inline constexpr Duration kRightOfWayPoll = 100ms;

class RightOfWay {
 public:
  // The key and the name of the probe that asks for it.
  using Road = std::pair<dht::Key, std::string>;
  // The publisher's publishes and edits of that image wait for their versions.
  static Road to_image(ImageId id, layout::Tag publisher);
  // The replacements of that name wait for their claims.
  static Road to_name(layout::Slot slot);

  // Registers the first holder's guard.
  RightOfWay(Clock& clock, dht::Dht& dht);

  // Neither waits for an answer. Taking it again prolongs it, and it lapses unless it is given up.
  void take(const Road& road) { tasks_.spawn(ask(road, true)); }
  void give_up(const Road& road) { tasks_.spawn(ask(road, false)); }

 private:
  Task<> ask(Road road, bool takes);
  bool must_wait(const dht::Entry& entry);

  Clock& clock_;
  dht::Dht& dht_;
  std::map<Road, Time> taken_until_;
  TaskScope tasks_;
};

}  // namespace mosaic::search
