#pragma once

#include <array>
#include <cstdint>

#include "dht/gossip/budget.h"
#include "dht/gossip/fact_store.h"
#include "dht/routing.pb.h"

namespace mosaic::dht {

// One end of the flow of news along a link: how far each end has followed the other's logs, and what may be sent.
class Feed {
 public:
  // Forgets what was heard from any other run.
  void meet(transport::Incarnation run);
  bool has_heard() const { return heard_[0] != 0; }
  bool has_told() const { return told_[0] != 0; }
  uint64_t told(size_t topic) const { return told_.at(topic); }

  bool has_news(FactStore& facts) const;
  // Whether the next news of some topic makes a table larger that is being filled.
  bool has_filling_news(FactStore& facts) const;
  // Adds as much news as one message and the other end's allowance have room for. Returns whether it was the message
  // that had no more. An urgent topic may save up its allowance for `urgent_savings`.
  bool tell(FactStore& facts, Time now, Duration urgent_savings, wire::News& news);
  // Says only where both ends stand.
  void withhold(wire::News& news) const;
  // Returns the topics in which news was missed.
  Topics hear(FactStore& facts, Address from, const wire::News& news);
  // Goes on from where the other end says that it stands.
  void resume(const wire::News& news);
  void start_again() { told_ = {}; }

 private:
  transport::Incarnation run_{};
  // Zero is nowhere.
  std::array<uint64_t, kTopicCount> heard_{};
  std::array<uint64_t, kTopicCount> told_{};
  // In bytes a second. Zero is no limit.
  uint32_t allowance_ = 0;
  std::array<Budget, kTopicCount> budgets_;
  // These had news left after the last message, and share the allowance.
  Topics behind_;
};

}  // namespace mosaic::dht
