#pragma once

#include "tests/simulator/cluster.h"
#include "vision/synthetic/generator.h"

namespace mosaic::simulator {

struct Request {
  enum class Kind : uint8_t { search, publish };

  Kind kind;
  size_t peer;
  Time began;
  // Nothing unless it was acknowledged, or answered completely.
  std::optional<Duration> took;
  // At the door.
  bool was_refused = false;
};

// Steady searches and publishes of full-sized images at random peers, which do not wait for each other. Unlike those of
// `Users`, its checks are cheap enough for hundreds of peers: a complete search has its image on top, the only failure
// is `busy`, and one posting of each acknowledged publish is in three stores.
class Traffic {
 public:
  struct Rates {
    double searches = 0;
    double publishes = 0;

    Rates operator*(double factor) const { return {.searches = searches * factor, .publishes = publishes * factor}; }
  };

  Traffic(simulated::World& world, Cluster& cluster);

  // Gives a settled network about that many words, and has each peer publish and search. Its vocabulary must be frozen.
  void seed(size_t words);
  // For each second, over the whole network.
  void set_rates(Rates rates);

  // An image whose publish was acknowledged.
  search::ImageId any_image() { return queries_.at(random_.below(queries_.size())).original; }

  const std::deque<Request>& requests() const { return requests_; }
  const std::vector<std::string>& wrong_answers() const { return wrong_answers_; }

 private:
  struct Query {
    vision::Features copy;
    search::ImageId original;
  };

  std::vector<index::Plan> plan_words(size_t words) const;
  void repeat(Request::Kind kind, Timer& timer, Time slot, Duration gap);
  void submit(Request::Kind kind, Peer& peer);
  Task<> publish(Peer* peer, Request* request);
  Task<> search(Peer* peer, Request* request);
  void check_copies(Peer& coordinator, const vision::Features& image);
  void check_busy(const search::Failure& failure, Request& request);
  // A peer's thread may be ahead of the world, by the work that it has just done.
  Duration age_of(const Request& request, Peer& peer) const;

  simulated::World& world_;
  Cluster& cluster_;
  simulated::SeededRandom random_;
  vision::synthetic::Generator generator_;
  uint64_t next_image_ = 0;
  std::vector<Query> queries_;
  std::deque<Request> requests_;
  std::vector<std::string> wrong_answers_;
  Timer next_search_;
  Timer next_publish_;
};

}  // namespace mosaic::simulator
