#pragma once

#include <deque>
#include <functional>
#include <string>

#include "dht/context.h"

namespace mosaic::dht {

// Tells writers that wait on a silent first holder who follows it, the moment that this peer knows. In a large network
// gossip takes seconds to do that, and asking again and again costs more than the stalled writes themselves.
class Succession {
 public:
  // A question that has had no answer by then gets none.
  static constexpr Duration kLongestWait = 6s;

  explicit Succession(Context& context);

  void epoch_changed();

 private:
  struct Question {
    Key key;
    PeerId silent;
    Time until;
    std::function<void(std::string)> reply;
  };

  // False if the silent peer is still the first holder.
  bool answer(const Question& question) const;

  Context& context_;
  // Oldest first.
  std::deque<Question> waiting_;
};

}  // namespace mosaic::dht
