#pragma once

#include "dht/directory/directory.h"
#include "dht/upgrade/open_level.h"

namespace mosaic::dht {

// Opens the next level once the network can do without the holders that do not speak it. Each holder judges that from
// its own directory, and one is enough. See docs/upgrading.md.
class Gate {
 public:
  // From when most holders speak the next level. Until it is over, everyone can still go back.
  static constexpr Duration kGrace = 1h;
  // After that the others hand over, each at its own moment within this time.
  static constexpr Duration kHandoverSpread = 1h;

  // As Dht::leave. Null for a client, which opens nothing and has nothing to hand over.
  using Leave = std::function<Task<std::optional<std::string>>(Time deadline)>;

  Gate(Runtime& runtime, const Directory& directory, OpenLevel& level, Leave leave);

  Level next() const { return level_.get() + 1; }
  // The live holders that speak the next level.
  size_t ready_count() const { return directory_.peers().count_from(next()); }
  // As Directory::list_peers, of the holders that do not and have not left. None unless some do.
  std::vector<Directory::ListedPeer> behind(PeerId from, size_t count) const;
  Duration grace_left() const { return std::max(kGrace - most_ready_for(), 0us); }
  // For the operator: what keeps this peer from opening the next level, apart from the grace.
  Task<std::optional<std::string>> obstacle() const;
  // Skips the grace, but no obstacle. Returns the reason unless the level is open, and durable here.
  Task<std::optional<std::string>> open_now(Time deadline);

  // For the operator, once this peer must end for being too old.
  std::optional<std::string> why_ended() const { return why_handed_over_ ? why_handed_over_ : level_.why_too_old(); }

 private:
  Task<> watch();
  Duration most_ready_for() const;
  Task<> hand_over_in_turn();
  // A holder counts as gone from the start of its handover, which an open level would cut short.
  Task<bool> awaits_handover() const;
  // The first range with too few live holders that speak the level.
  Task<std::optional<Range>> find_short_range(Level level) const;

  Runtime& runtime_;
  const Directory& directory_;
  OpenLevel& level_;
  Leave leave_;
  // The level that most holders have spoken, at every look since then.
  std::optional<Level> most_speak_;
  Time most_speak_since_{};
  Time next_warning_ = Time::min();
  std::optional<std::string> why_handed_over_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
