// What a poll asks of a juror, and its reply. See docs/formats/routing.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dht/juries/jury.h"
#include "dht/peer_info.h"
#include "runtime/clock.h"

namespace mosaic::dht {

struct JuryVoter {
  PeerId id{};
  transport::Contact contact;
};

// It does not depend on their order.
uint32_t digest_of(std::span<const JuryVoter> voters);

struct Summons {
  struct Item {
    Jury jury = 0;
    // Of the voters that the sender knows.
    uint32_t digest = 0;
  };

  static std::optional<Summons> parse(std::string_view bytes);
  std::string bytes() const;

  // Zero in a hearing.
  Duration to_tell{};
  // The holder whose drop is told, or whose drops alone are heard.
  Incarnation about = Incarnation::unknown;
  std::vector<Item> items{};
};

// A recovery does not know whom it drops.
inline constexpr Incarnation kEveryHolder{UINT64_MAX};

struct Testimony {
  // For the next `juries` items of the summons, which are in one range.
  struct Item {
    uint8_t juries = 0;
    // The replier is a juror, and in a telling has taken the time.
    bool counts = false;
    Epoch epoch = 0;
    uint64_t rebuild = 0;
    uint8_t voter_count = 0;
    // Only if the sender of the summons knows others.
    std::vector<JuryVoter> voters;
  };

  static std::optional<Testimony> parse(std::string_view bytes);
  std::string bytes() const;

  // No time that the replier has to remember for those juries is later.
  Duration latest{};
  std::vector<Item> items;
};

}  // namespace mosaic::dht
