// A voter's side of hearings and tellings. See tests/models/juries.pml.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "dht/config.h"
#include "dht/juries/summons.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// What a juror may ask about its peer's ranges.
class JurySeats {
 public:
  // Of the newest configuration that the peer knows.
  struct Seat {
    Range range;
    Epoch epoch = 0;
    uint64_t rebuild = 0;
    // See Config::Times.
    Duration told{};
    Duration seated{};
    std::vector<JuryVoter> voters;
    // This very run is one of them, and no later voters can have been told without some of these.
    bool may_be_heard = false;
    // And it has accepted no successor, so its vote will hand on what it is told.
    bool may_be_told = false;
  };

  virtual ~JurySeats() = default;

  virtual std::optional<Seat> seat_at(Key key) const = 0;
  // True once the peer's later runs, on this disk, will vote with that time or a later one.
  virtual Task<bool> remember(Duration time) = 0;
};

class Juror {
 public:
  Juror(transport::Rpc& rpc, JurySeats& seats);

  // The latest time that this run has taken, for any jury. Its votes state it.
  Duration told() const { return told_; }

 private:
  Task<> take_telling(Summons summons, std::function<void(std::string)> reply);
  void note_drop(Drop drop);
  Duration last_drop_of(Incarnation holder) const;
  Testimony testify(const Summons& summons, bool JurySeats::Seat::* counts) const;

  transport::SharedClock& time_;
  JurySeats& seats_;
  Duration told_{};
  // The latest that were named, and a time that stands for all others.
  std::deque<Drop> drops_;
  Duration any_dropped_at_{};
  TaskScope tasks_;
};

}  // namespace mosaic::dht
