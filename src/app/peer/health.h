// Whether the network works and its data is safe, as far as this peer can tell. See docs/monitoring.md.
#pragma once

#include <array>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "dht/directory/copy_counter.h"
#include "search/node.h"

namespace mosaic::app {

struct Health {
  enum class State : uint8_t { healthy, degraded, unavailable };
  static constexpr std::array<std::string_view, 3> kStateNames = {"healthy", "degraded", "unavailable"};

  std::string_view state_name() const { return kStateNames.at(static_cast<size_t>(state)); }
  // The gravest state is the one that counts, so add the gravest reasons first.
  void add(State at_least, std::string reason);

  State state = State::healthy;
  // Sentences that say what to do.
  std::vector<std::string> reasons;
  // The live copies of the range that has the fewest. Nothing if this peer cannot tell.
  std::optional<size_t> copies;
  size_t ranges_short_of_copies = 0;
  dht::SomePeers slow;
  dht::SomePeers full;
  // Only those whose copies are still lacking.
  dht::SomePeers gone;
};

// Judges from what the peer knows anyway, and logs each change.
class HealthWatch {
 public:
  enum class Request : uint8_t { search, publish };

  HealthWatch(Runtime& runtime, search::Node& node, dht::Options options);

  // Nothing once the peer is ready. Until then, what it is doing.
  std::optional<std::string> why_not_ready(const dht::Status& status) const;
  void note_answer(Request request, bool was_busy);
  // What the operator must do before strangers can reach this peer, or nothing if they can.
  void set_reach_advice(std::optional<std::string> advice) { reach_advice_ = std::move(advice); }
  Health assess();
  const dht::CopyCounter& copy_counter() const { return counter_; }

 private:
  struct Answers {
    uint64_t served = 0;
    uint64_t busy = 0;
  };

  Task<> keep_watching();
  Answers recent_answers(Request request) const;
  dht::SomePeers gone_that_matter(const dht::CopyCounter::Count& count, const dht::Status& status);
  void judge_copies(Health& health, const dht::CopyCounter::Count& count, const dht::Status& status);
  void judge_answers(Health& health) const;

  Runtime& runtime_;
  search::Node& node_;
  dht::Options options_;
  dht::CopyCounter counter_;
  std::optional<std::string> reach_advice_;
  // When no range was last seen to lack a copy.
  Time whole_at_;
  // Since each recent look, oldest first, and by Request.
  std::deque<std::array<Answers, 2>> answers_{1};
  TaskScope tasks_;
};

}  // namespace mosaic::app
