#pragma once

#include <optional>
#include <variant>

#include "dht/key.h"

namespace mosaic::dht {

// What this run knows of the data that its store has for one range, whether or not it is a holder just now.
class Copy {
 public:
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
    end<Whole>();
    is_intact_ = false;
  }
  void note_deletion() { end<Whole>(); }
  void set_leftover(bool is_leftover) { is_leftover ? void(state_ = Leftover{}) : end<Leftover>(); }

 private:
  struct Unproven {};
  struct Whole {
    Epoch through;
  };
  struct Leftover {};

  template <typename State>
  void end() {
    if (std::holds_alternative<State>(state_)) {
      state_ = Unproven{};
    }
  }

  std::variant<Unproven, Whole, Leftover> state_;
  bool is_intact_ = true;
};

}  // namespace mosaic::dht
