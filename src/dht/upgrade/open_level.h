#pragma once

#include <algorithm>

#include "dht/release.h"
#include "dht/store.h"
#include "dht/upgrade/level_claims.h"
#include "runtime/runtime.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// The network's level. It only rises, every frame spreads it, and the store keeps it.
class OpenLevel final : public transport::LevelCheck {
 public:
  // Throws TooOld if the store has been used at a level that this release does not know.
  OpenLevel(Runtime& runtime, transport::Rpc& rpc, Store& store, Release release);
  OpenLevel(const OpenLevel&) = delete;
  OpenLevel& operator=(const OpenLevel&) = delete;
  ~OpenLevel() override { rpc_.check_levels(nullptr); }

  // Call it before returning to the event loop.
  void consult(const Directory& directory) { claims_.emplace(runtime_.clock, directory); }

  // The latest level whose formats this peer may write and send. It is durable.
  Level get() const { return durable_; }
  // `get` follows once the disk has taken it. REQUIRES: this release speaks the level.
  void raise_to(Level level);
  // For the operator, once the network has left this release behind. That is final.
  const std::optional<std::string>& why_too_old() const { return why_too_old_; }

  transport::LevelStamp stamp() const override {
    return {std::max(durable_, heard_), release_.lowest, release_.highest};
  }
  std::string_view release() const override { return release_.name; }
  bool admits(transport::Contact from, transport::LevelStamp other) override;
  void hear_refusal(transport::Contact from, transport::LevelStamp other, std::string_view release) override;
  std::optional<std::string> mismatch() const override;

 private:
  Task<> make_durable();
  // Whether the other peer's open level is known here, or is to be believed.
  bool believes(transport::Contact from, transport::LevelStamp other);
  Level open_beside(transport::LevelStamp other) const { return std::max({kFirstLevel, noted_, other.open}); }
  // `example` is a release that speaks the level, or empty.
  std::string describe_own_need(Level open, std::string_view example) const;

  Runtime& runtime_;
  transport::Rpc& rpc_;
  Store& store_;
  const Release release_;
  // Even the first level is noted, since that turns earlier releases away.
  Level noted_ = 0;
  Level durable_ = kFirstLevel;
  // It is durable at another peer. Frames tell it at once, since they may pass on what that peer wrote.
  Level heard_ = kFirstLevel;
  std::optional<LevelClaims> claims_;
  std::optional<std::string> why_too_old_;
  std::string last_refusal_;
  Time refusal_counts_until_ = Time::min();
  Time next_warning_ = Time::min();
  TaskScope syncing_;
};

}  // namespace mosaic::dht
