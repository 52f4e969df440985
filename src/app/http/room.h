// A limit that a server's clients share, such as its connections. One that is short of room takes it from a client
// that has far more, so no client without the token can shut out the others.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "runtime/clock.h"

namespace mosaic::app {

class Room {
 public:
  // A client's name is empty if it has shown the token. It may take any other's room, and loses only idle connections
  // beyond three quarters of all.
  class Part;

  // The last eighth is kept for parts up to `small`. Nothing tells a proxy's clients apart until they speak, so a
  // part that has been awaited for `stale_after` also gives way to its own client.
  Room(const Clock& clock, size_t limit, size_t small, std::optional<Duration> stale_after = std::nullopt)
      : clock_(clock), limit_(limit), small_(small), stale_after_(stale_after) {}

 private:
  struct Client {
    size_t held = 0;
    size_t parts = 0;
    std::set<std::pair<Time, Part*>> awaited;
  };

  Part* part_that_gives_way(const std::string& asker, size_t wanted) const;

  const Clock& clock_;
  const size_t limit_;
  const size_t small_;
  const std::optional<Duration> stale_after_;
  size_t held_ = 0;
  std::map<std::string, Client> clients_;
  std::multiset<const void*> things_;
};

class Room::Part {
 public:
  // `on_loss` runs once another has taken its room, and must end what used it.
  Part(Room& room, std::function<void()> on_loss) : room_(room), on_loss_(std::move(on_loss)) {}
  Part(const Part&) = delete;
  Part& operator=(const Part&) = delete;
  ~Part() { release(); }

  // In place of what it held. There is always room for one part, whatever its size. It can be lost only if the peer is
  // awaiting its client. Parts of the same `thing` count once.
  bool hold(const std::string& client, size_t amount, std::optional<Time> awaited_since, const void* thing = nullptr);
  void release();

 private:
  Room& room_;
  const std::function<void()> on_loss_;
  std::string client_;
  size_t held_ = 0;
  Time awaited_since_;
  const void* thing_ = nullptr;
};

}  // namespace mosaic::app
