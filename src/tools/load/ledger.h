// What one thread knows of the images that it alone publishes and removes, and so what a search must show.
#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "app/client/http_loop.h"
#include "search/image_id.h"

namespace mosaic::tools::load {

enum class WriteOutcome : uint8_t {
  acknowledged,
  // It may still take effect, but never overrides a later acknowledged write.
  busy,
  // It may be waiting at the peer, and override anything.
  unanswered,
};

class Ledger {
 public:
  enum class State : uint8_t { being_written, published, removed, after_busy, after_no_answer };

  struct Image {
    // Whether it was in that state all through a search that was sent then and is answered now.
    bool stayed(State wanted, app::SteadyClock::time_point search_sent) const {
      return state == wanted && since < search_sent;
    }
    // Whether the outcome of another write would be certain.
    bool writable() const { return state != State::being_written && state != State::after_no_answer; }

    void begin_write() { state = State::being_written; }
    void end_write(WriteOutcome outcome, State if_acknowledged, app::SteadyClock::time_point now) {
      const State otherwise = outcome == WriteOutcome::busy ? State::after_busy : State::after_no_answer;
      state = outcome == WriteOutcome::acknowledged ? if_acknowledged : otherwise;
      since = now;
    }

    uint64_t number = 0;
    search::ImageId id;
    State state = State::being_written;
    app::SteadyClock::time_point since;
  };

  // References to images stay valid.
  Image& add(uint64_t number, search::ImageId id) {
    positions_[id] = images_.size();
    return images_.emplace_back(Image{.number = number, .id = id});
  }
  const Image* find(search::ImageId id) const {
    const auto found = positions_.find(id);
    return found == positions_.end() ? nullptr : &images_[found->second];
  }
  std::deque<Image>& images() { return images_; }

 private:
  std::deque<Image> images_;
  std::map<search::ImageId, size_t> positions_;
};

}  // namespace mosaic::tools::load
