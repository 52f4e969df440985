#pragma once

#include <list>
#include <vector>

#include "dht/juries/teller.h"

namespace mosaic::dht {

// Has the times told that this peer's writes wait for, by asking the tellers of their slots.
class Fences {
 public:
  Fences(Runtime& runtime, transport::Rpc& rpc, const Directory& directory);

  // If so, every hearing that begins from now on gets that time or a later one.
  bool is_told(Duration time) const { return time <= teller_.told(); }
  // True once it is. False at some moment after `give_up_at`.
  Future<bool> await(Duration time, Time give_up_at);

  Teller& teller() { return teller_; }
  const Teller& teller() const { return teller_; }

 private:
  struct Waiter {
    Duration time;
    Time give_up_at;
    Promise<bool> told;
  };

  struct Asked {
    PeerId teller;
    Time late_at;
    transport::Rpc::Call call;
  };

  void ask();
  std::optional<PeerInfo> teller_of(int64_t slot) const;
  void ask_again_after(Duration wait);
  void release_waiters();

  Clock& clock_;
  transport::Rpc& rpc_;
  const Directory& directory_;
  Teller teller_;
  std::vector<Waiter> waiters_;
  // The end of the last slot that was asked for, while any are waiting.
  Duration asked_for_{};
  Duration pause_;
  std::list<Asked> calls_;
  Timer again_;
};

}  // namespace mosaic::dht
