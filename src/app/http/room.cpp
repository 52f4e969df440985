#include "app/http/room.h"

#include <algorithm>
#include <utility>

namespace mosaic::app {

Room::Part* Room::part_that_gives_way(const std::string& asker, size_t wanted) const {
  const Client* own = nullptr;
  const Client* heaviest = nullptr;
  for (const auto& [name, client] : clients_) {
    // A pool of connections that a burst has grown stays open, and nobody can show the token before it is let in.
    const bool may_lose = !name.empty() || (stale_after_ && client.held > limit_ * 3 / 4);
    if (name == asker) {
      own = &client;
    } else if (may_lose && !client.awaited.empty() && (client.parts > 1 || asker.empty()) &&
               (heaviest == nullptr || client.held > heaviest->held)) {
      heaviest = &client;
    }
  }
  if (heaviest != nullptr && (asker.empty() || heaviest->held > (own != nullptr ? 2 * own->held : 0) + wanted)) {
    return heaviest->awaited.begin()->second;
  }
  const bool has_a_stale_one = stale_after_ && !asker.empty() && own != nullptr && !own->awaited.empty() &&
                               own->awaited.begin()->first + *stale_after_ <= clock_.now();
  return has_a_stale_one ? own->awaited.begin()->second : nullptr;
}

bool Room::Part::hold(const std::string& client, size_t amount, std::optional<Time> awaited_since, const void* thing) {
  release();
  const size_t for_large = room_.limit_ - (room_.limit_ / 8);
  const size_t most = amount <= room_.small_ ? room_.limit_ : for_large;
  amount = std::min(amount, for_large);
  if (amount == 0) {
    return true;
  }
  if (!room_.things_.contains(thing)) {
    while (room_.held_ + amount > most) {
      Part* loser = room_.part_that_gives_way(client, amount);
      if (loser == nullptr) {
        return false;
      }
      loser->release();
      loser->on_loss_();
    }
    room_.held_ += amount;
  }
  client_ = client;
  held_ = amount;
  thing_ = thing;
  if (thing != nullptr) {
    room_.things_.insert(thing);
  }
  Client& holder = room_.clients_[client];
  holder.held += amount;
  ++holder.parts;
  if (awaited_since) {
    awaited_since_ = *awaited_since;
    holder.awaited.emplace(awaited_since_, this);
  }
  return true;
}

void Room::Part::release() {
  const size_t held = std::exchange(held_, 0);
  if (held == 0) {
    return;
  }
  room_.things_.extract(thing_);
  room_.held_ -= room_.things_.contains(thing_) ? 0 : held;
  Client& holder = room_.clients_.at(client_);
  holder.held -= held;
  holder.awaited.erase({awaited_since_, this});
  if (--holder.parts == 0) {
    room_.clients_.erase(client_);
  }
}

}  // namespace mosaic::app
