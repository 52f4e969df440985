#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "dht/dht.h"

namespace mosaic::search {

// Tells the holders of a range that it may lack what only a copy from another past took, and keeps what others tell.
// A notice lapses unless it is renewed, so a peer that dies in the middle of its hand-in leaves no range mending for
// ever.
//
// Any search can miss an image whose record is owed, whichever ranges it asks. So that goes into the directory too.
class HandInNotices {
 public:
  static constexpr transport::Method kNotice{60, transport::Priority::control};

  HandInNotices(Clock& clock, Log& log, transport::Rpc& rpc, dht::Dht& dht);

  // Whether some peer has yet to hand in for any of the keys, this one included.
  bool is_awaited(dht::Range keys) const;
  // `handler` runs at each notice from another peer.
  void on_notice(std::function<void()> handler) { on_notice_ = std::move(handler); }
  // Replaces this peer's notice, which is renewed from then on.
  void announce(std::set<dht::Range> owed, bool owes_records);

 private:
  struct Notice {
    dht::Incarnation run{};
    uint64_t number = 0;
    std::vector<dht::Range> ranges;
    bool needs_spokesman = false;
    Time lapses_at;
  };

  void take(const transport::Request& request);
  // Forgets the notices that have lapsed, and brings this peer's row in the directory up to date.
  void declare();
  Task<> renew_while_owing();
  void send();
  Task<> send_to(transport::Contact holder, std::string notice);

  Clock& clock_;
  Log& log_;
  transport::Rpc& rpc_;
  dht::Dht& dht_;
  std::map<Address, Notice> taken_;
  std::set<dht::Range> owed_;
  bool owes_records_ = false;
  // They have had a notice, and are told of its end too.
  std::set<dht::PeerId> told_;
  uint64_t sent_ = 0;
  std::function<void()> on_notice_ = [] {};
  Timer next_declaration_{clock_};
  TaskScope sending_;
  TaskScope renewing_;
};

}  // namespace mosaic::search
