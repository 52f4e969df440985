#include "dht/reads/recent_quorum.h"

#include <utility>

namespace mosaic::dht {
namespace {

constexpr Duration kLookInterval = 1s;

}  // namespace

RecentQuorum::RecentQuorum(Clock& clock, const PeerTable& peers) : clock_(clock), peers_(peers) {
  watching_.spawn(watch_directory());
}

ClockQuorum RecentQuorum::get() const {
  ClockQuorum quorum(peers_);
  quorum.want_as_much_as(newer_);
  quorum.want_as_much_as(older_);
  return quorum;
}

Task<> RecentQuorum::watch_directory() {
  for (;; older_ = std::exchange(newer_, ClockQuorum(peers_))) {
    for (const Time end = clock_.now() + kKeptFor; clock_.now() < end;) {
      co_await Sleep(clock_, kLookInterval, kSlackOfChores);
      newer_.want_as_much_as(ClockQuorum(peers_));
    }
  }
}

}  // namespace mosaic::dht
