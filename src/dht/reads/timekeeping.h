// Reads the keepers' clocks through a tree of relays, and serves as a relay or a keeper for whoever asks. A relay asks
// once for all the polls that are waiting, so no peer's work grows with the network. See docs/proofs.md.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "dht/peer_info.h"
#include "dht/reads/keeper_time.h"
#include "runtime/runtime.h"

namespace mosaic::dht {

class Directory;

class Timekeeping {
 public:
  // A poll of level 0 goes to a keeper. One of level 1 goes to a relay that polls the keepers, and so on.
  using Level = uint8_t;

  Timekeeping(Runtime& runtime, transport::Rpc& rpc, const Directory& directory);

  // As far as the directory tells.
  static std::optional<PeerInfo> keeper(const Directory& directory, size_t which);
  // Those among which the directory's peer chooses.
  static std::vector<PeerInfo> relays(const Directory& directory, Level level);

  // Further calls do nothing.
  void begin_polling();
  TimeNote note(std::optional<Time> leased_at = std::nullopt) const;
  // Whether an asker would probably accept a lease that was asked for then.
  bool can_prove(Time leased_at) const;

 private:
  static constexpr Level kDeepestLevel = 2;

  struct Readings {
    static std::optional<Readings> parse(std::string_view bytes);
    // For a poll that had waited so long when they were asked for.
    std::string bytes(Duration waited) const;

    std::array<KeeperTime::Reading, kKeepers> by_keeper{};
    // Those below one relay poll together, so that it asks once for all.
    Duration next_poll_in{};
  };
  struct Heard {
    Time at;
    KeeperId keeper = KeeperId::none;
    Duration time{};
  };
  struct Poll {
    Time came_at;
    std::function<void(std::string)> reply;
  };

  Task<> poll_forever();
  void on_poll(transport::Request request);
  Task<> relay(Level level);
  Task<Readings> ask_keepers();
  Task<Heard> ask_keeper(size_t which);
  Task<Readings> ask_relay(Level level);
  // This peer itself, if it knows none that serves well.
  PeerInfo choose_relay(Level level);
  Duration wait_for_keeper() const;

  Runtime& runtime_;
  Clock& clock_ = runtime_.clock;
  transport::Rpc& rpc_;
  const Directory& directory_;
  std::array<KeeperTime, kKeepers> times_;
  std::array<std::vector<Poll>, kDeepestLevel + 1> waiting_;
  // When each relay last gave no reply, if that was lately.
  std::map<PeerId, Time> failed_at_;
  TaskScope polling_;
  TaskScope relaying_;
};

}  // namespace mosaic::dht
