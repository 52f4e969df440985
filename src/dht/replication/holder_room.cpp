#include "dht/replication/holder_room.h"

namespace mosaic::dht {
namespace {

// More than can be under way to one holder.
constexpr uint64_t kAmpleBytes = uint64_t{256} << 20;
// An entry takes twice its size until its log is removed, and other first holders count on the same room.
constexpr uint64_t kRoomPerByte = 4;
constexpr Duration kAskAgainAfter = 500ms;
constexpr Duration kAskTimeout = 2s;
constexpr Duration kForgetAfter = 1h;

}  // namespace

void HolderRoom::note(Incarnation holder, uint64_t bytes_until_full) {
  if (bytes_until_full >= kAmpleBytes) {
    scarce_.erase(holder);
  } else if (scarce_.insert_or_assign(holder, Scarce{bytes_until_full, context_.now()}).second) {
    std::erase_if(scarce_,
                  [this](const auto& known) { return context_.now() - known.second.checked_at > kForgetAfter; });
  }
}

bool HolderRoom::try_to_take(const Config& config, const Batch& batch) {
  std::vector<std::pair<PeerInfo, Scarce*>> needed;
  for (const Member& member : config.members) {
    if (const auto known = scarce_.find(member.peer.incarnation);
        known != scarce_.end() && (config.cannot_spare(member) || context_.fills_as_last_elsewhere(config, member))) {
      needed.emplace_back(member.peer, &known->second);
    }
  }
  if (needed.empty() || !context_.store.needs_room(batch)) {
    return true;
  }
  for (const auto& [holder, room] : needed) {
    if (room->bytes == 0) {
      if (context_.now() - room->checked_at >= kAskAgainAfter) {
        room->checked_at = context_.now();
        asking_.spawn(ask_again(holder));
      }
      return false;
    }
  }
  for (const auto& [holder, room] : needed) {
    room->bytes -= std::min(room->bytes, kRoomPerByte * batch.bytes().size());
  }
  return true;
}

Task<> HolderRoom::ask_again(PeerInfo holder) {
  if (const auto reply = co_await context_.rpc.ask<wire::ForwardReply>(holder.contact(), method::kForward,
                                                                       wire::Forward(), kAskTimeout)) {
    note(holder.incarnation, reply->bytes_until_full());
  }
}

}  // namespace mosaic::dht
