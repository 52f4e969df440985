// Carries the requests of rebuilt ranges to the first holders of all ranges.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "search/records/repair.pb.h"
#include "search/records/repair_marks.h"

namespace mosaic::search {

// A few survivors may lead hundreds of rebuilt ranges each. Those that ask for the same step at about the same time
// share one entry for each range that they ask, so the messages do not grow with the square of the ranges.
class RepairQuestions {
 public:
  // The index is that of the key.
  using OnDone = std::function<void(size_t, const wire::RepairReply&)>;

  RepairQuestions(Clock& clock, dht::Dht& dht) : clock_(clock), dht_(dht) {}

  // Asks at each key at most once, and reports the replies that say `done`.
  Task<> put(wire::RepairRequest request, std::vector<dht::Key> keys, OnDone on_done);

 private:
  struct Question {
    // Without its route.
    wire::RepairRequest request;
    std::string route;
    std::vector<dht::Key> keys;
    OnDone on_done;
    Promise<> ended;
  };
  struct Share {
    const Question* question;
    size_t index;
  };
  using Shares = std::map<dht::Key, std::vector<Share>>;

  Task<> put_waiting(RepairStep step);
  Task<> put_together(std::vector<Question> questions);
  // Of as many as fit.
  static std::string joint_request(std::span<const Share> shares, bool has_routes);
  static void report(std::span<const Share> shares, const std::string& joint_reply);

  Clock& clock_;
  dht::Dht& dht_;
  // A step is here for as long as a task serves it.
  std::map<RepairStep, std::vector<Question>> waiting_;
  size_t rounds_ = 0;
  TaskScope tasks_;
};

}  // namespace mosaic::search
