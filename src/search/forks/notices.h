#pragma once

#include <map>
#include <set>
#include <vector>

#include "dht/dht.h"

namespace mosaic::search {

// Tells the holders of a range that it may lack postings which only an overruled copy took, and keeps what others tell.
// A notice lapses unless it is renewed, so a peer that dies in the middle of its hand-in leaves no range mending for
// ever.
class HandInNotices {
 public:
  HandInNotices(Clock& clock, Log& log, transport::Rpc& rpc, dht::Dht& dht);

  // Whether some peer has yet to hand in for the key.
  bool is_awaited(dht::Key key) const;
  // Replaces this peer's notice, which is renewed from then on.
  void announce(std::set<dht::Range> owed);

 private:
  struct Notice {
    dht::Incarnation run{};
    uint64_t number = 0;
    std::vector<dht::Range> ranges;
    Time lapses_at;
  };

  void take(const transport::Request& request);
  Task<> renew_while_owing();
  void send();
  Task<> send_to(transport::Contact holder, std::string notice);

  Clock& clock_;
  Log& log_;
  transport::Rpc& rpc_;
  dht::Dht& dht_;
  std::map<Address, Notice> taken_;
  std::set<dht::Range> owed_;
  // They have had a notice, and are told of its end too.
  std::set<dht::PeerId> told_;
  uint64_t sent_ = 0;
  TaskScope sending_;
  TaskScope renewing_;
};

}  // namespace mosaic::search
