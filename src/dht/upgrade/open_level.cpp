#include "dht/upgrade/open_level.h"

#include <fmt/core.h>

#include "runtime/bytes.h"
#include "transport/versions.h"

namespace mosaic::dht {
namespace {

// The level, and then the name of the release that noted it. No release may change this format.
constexpr std::string_view kNote = "level";
constexpr Duration kRetryDelay = 1s;
constexpr Duration kWarningInterval = 1min;

std::string_view fault_of(transport::LevelStamp stamp, Level open) { return stamp.highest < open ? "old" : "new"; }

}  // namespace

OpenLevel::OpenLevel(Runtime& runtime, transport::Rpc& rpc, Store& store, Release release)
    : runtime_(runtime), rpc_(rpc), store_(store), release_(std::move(release)) {
  if (const auto note = store.notes().find(kNote); note != store.notes().end()) {
    ByteReader reader(note->second);
    noted_ = reader.read<Level>();
    durable_ = std::max(noted_, kFirstLevel);
    if (durable_ > release_.highest) {
      throw TooOld(describe_own_need(durable_, reader.rest()));
    }
  }
  rpc.check_levels(this);
}

// The store keeps its changes in order, so no entry that a frame of the new level brings can outlive the note.
void OpenLevel::raise_to(Level level) {
  if (level <= noted_) {
    return;
  }
  store_.put_note(kNote, std::string(bytes_of(level)) + release_.name);
  if (std::exchange(noted_, level) <= durable_) {
    syncing_.spawn(make_durable());
  }
}

Task<> OpenLevel::make_durable() {
  while (durable_ < noted_) {
    const Level level = noted_;
    if (co_await store_.sync()) {
      durable_ = level;
      runtime_.log.info(fmt::format("the network is now at level {}", level));
    } else {
      co_await Sleep(runtime_.clock, kRetryDelay);
    }
  }
}

bool OpenLevel::believes(transport::Contact from, transport::LevelStamp other) {
  if (other.open > std::max(kFirstLevel, noted_)) {
    return claims_->hear_claim(from, other.open, stamp().speaks(other.open));
  }
  // Guests have no say.
  if (other.open != 0) {
    claims_->hear_denial(from);
  }
  return true;
}

bool OpenLevel::admits(transport::Contact from, transport::LevelStamp other) {
  const Level open = open_beside(other);
  if (!believes(from, other) || !stamp().speaks(open)) {
    return false;
  }
  heard_ = std::max(heard_, other.open);
  raise_to(open);
  return other.speaks(open);
}

void OpenLevel::hear_refusal(transport::Contact from, transport::LevelStamp other, std::string_view release) {
  // The other peer may only have had to hear of the level.
  if (admits(from, other)) {
    return;
  }
  const Level open = open_beside(other);
  const bool is_believed = believes(from, other);
  if (!is_believed) {
    last_refusal_ = fmt::format(
        "The peer at {} runs Mosaic {}, and says that the network is at level {}, which others do not confirm. Either "
        "that peer is broken, or this one needs a version that speaks that level.",
        from.address.text(), release, open);
  } else if (stamp().speaks(open)) {
    last_refusal_ = fmt::format(
        "The peer at {} runs Mosaic {}, which is too {} for this network. It needs a version that speaks level {}, "
        "such as {}.",
        from.address.text(), release, fault_of(other, open), open, release_.name);
  } else {
    last_refusal_ = describe_own_need(open, other.speaks(open) ? release : "");
  }
  const Time now = runtime_.clock.now();
  refusal_counts_until_ = now + transport::Versions::kMemory;
  if (is_believed && open > release_.highest) {
    why_too_old_ = last_refusal_;
  } else if (now >= next_warning_) {
    next_warning_ = now + kWarningInterval;
    runtime_.log.warn(last_refusal_);
  }
}

std::optional<std::string> OpenLevel::mismatch() const {
  return runtime_.clock.now() < refusal_counts_until_ ? std::optional(last_refusal_) : std::nullopt;
}

std::string OpenLevel::describe_own_need(Level open, std::string_view example) const {
  return fmt::format(
      "This version of Mosaic, {}, is too {} for its network. It needs one that speaks level {}{}{}. {}", release_.name,
      fault_of(stamp(), open), open, example.empty() ? "" : ", such as ", example,
      open > release_.highest
          ? "Install that, and start the peer again on the same folder."
          : fmt::format("Otherwise the peer waits until the network has opened level {}.", release_.lowest));
}

}  // namespace mosaic::dht
