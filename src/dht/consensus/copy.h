#pragma once

#include <optional>
#include <variant>

#include "dht/peer_info.h"

namespace mosaic::dht {

// What this run knows of the data that its store has for one range, whether or not it is a holder just now.
class Copy {
 public:
  Copy() = default;
  // As the run before this one left it at a clean stop, with nothing lost.
  explicit Copy(Incarnation left_by) : state_(Inherited{left_by}) {}

  // That run, until the copy has been damaged, given up or whole.
  Incarnation left_by() const {
    const Inherited* inherited = std::get_if<Inherited>(&state_);
    return inherited == nullptr ? Incarnation::unknown : inherited->from;
  }
  // The last epoch whose acknowledged writes it is known to have.
  std::optional<Epoch> whole_through() const {
    const Whole* whole = std::get_if<Whole>(&state_);
    return whole == nullptr ? std::nullopt : std::optional(whole->through);
  }
  // The range has no more use for it, but a forced recovery may. Until it is deleted, nothing is filled into it.
  bool is_leftover() const { return std::holds_alternative<Leftover>(state_); }
  // It has lost nothing in this run, or has been whole since. A write that the store refused is no loss.
  bool is_intact() const { return is_intact_; }

  void note_whole(Epoch through) {
    state_ = Whole{through};
    is_intact_ = true;
  }
  void note_damage() {
    note_deletion();
    is_intact_ = false;
  }
  void note_deletion() {
    if (!is_leftover()) {
      state_ = Unproven{};
    }
  }
  void set_leftover(bool is_now) {
    if (is_now != is_leftover()) {
      state_ = is_now ? State(Leftover{}) : Unproven{};
    }
  }

 private:
  struct Unproven {};
  struct Inherited {
    Incarnation from;
  };
  struct Whole {
    Epoch through;
  };
  struct Leftover {};
  using State = std::variant<Unproven, Inherited, Whole, Leftover>;

  State state_;
  bool is_intact_ = true;
};

}  // namespace mosaic::dht
