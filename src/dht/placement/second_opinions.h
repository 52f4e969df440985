#pragma once

#include <map>

#include "dht/context.h"

namespace mosaic::dht {

// Only a range's first holder calls its witnesses and suspended members. Before it takes their silence for a death, it
// has other holders try them, so that one broken path costs nobody a vote.
class SecondOpinions {
 public:
  explicit SecondOpinions(Context& context);

  // Call it about once a second while the run is silent. It is paced for each run.
  void ask(const PeerInfo& silent, const std::vector<PeerInfo>& holders);
  // When this very run last answered a holder that was asked.
  Time last_reached(Incarnation run) const;

 private:
  struct Asked {
    Time at = Time::min();
    Time reached_at = Time::min();
  };

  Task<bool> reaches(PeerInfo silent, PeerInfo through);
  Task<> ask_holder(PeerInfo silent, PeerInfo holder);
  Task<> answer(transport::Request request);

  Context& context_;
  std::map<Incarnation, Asked> asked_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
