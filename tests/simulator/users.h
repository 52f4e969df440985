#pragma once

#include "tests/simulator/replica_checker.h"

namespace mosaic::simulator {

enum class Answer { complete, partial, busy };

inline constexpr Duration kWriteTime = search::Publisher::kTimeLimit;
inline constexpr size_t kSmallPicture = 16;

// A listing's name that no other image has.
inline std::string own_name_of(const Image& image) { return image.picture.id.text().substr(0, 12); }

inline size_t publisher_of_scans(const Image& scan) {
  return scan.scans.front()->picture.id.tail % Cluster::kPublishers;
}

struct Tally {
  uint64_t complete = 0;
  uint64_t partial = 0;
  uint64_t busy = 0;
};

// Makes requests at peers, records them, and has every answer checked. A request to a paused peer starts the moment
// that it resumes. The future of a request whose peer stops is `busy`.
class Users {
 public:
  Users(simulated::World& world, Checker& checker, ReplicaChecker& replicas, std::deque<Image>& images)
      : world_(world), checker_(checker), replicas_(replicas), images_(images), painter_(world.random()()) {}

  Image& new_image(size_t descriptors = kSmallPicture) { return images_.emplace_back(painter_.paint(descriptors)); }
  // Returns the first of a few images that are scans of one another.
  Image& new_scans(size_t descriptors = kSmallPicture);

  Future<Answer> publish(Peer& peer, Image& image, std::string name = "a", Duration time_limit = kWriteTime);
  // The only write for a scan: publishes it in place of the others.
  // REQUIRES: the peer is of publisher_of_scans(scan).
  Future<Answer> replace(Peer& peer, Image& scan, Duration time_limit = kWriteTime);
  // Without a name, all listings of the peer's publisher.
  Future<Answer> remove(Peer& peer, Image& image, std::optional<std::string> name = {},
                        Duration time_limit = kWriteTime);
  // Through the catalogue, and without saying which image it is: the listing named `own_name_of(image)`.
  Future<Answer> remove_by_name(Peer& peer, Image& image, Duration time_limit = kWriteTime);
  // Changes the title of the image's `story_listing`. It is `partial` if there is no such listing.
  Future<Answer> edit(Peer& peer, Image& image, std::string title, Duration time_limit = kWriteTime);
  // Any other write, for a caller that keeps the history itself.
  Future<Answer> write(Peer& peer, std::string description, std::function<Task<Answer>(Time deadline)> work) {
    return submit(peer, std::move(description), writes_, kWriteTime, std::move(work));
  }
  Future<Answer> search(Peer& peer, const Image& image);
  Future<Answer> search_for_copy(Peer& peer, const Image& image);
  Future<Answer> get(Peer& peer, const Image& image);
  // Looks up each of the image's postings, since a search still finds a picture that has lost half of them.
  Future<Answer> look_up(Peer& peer, const Image& image);

  Painter& painter() { return painter_; }
  Moment next_moment() { return ++moment_; }
  size_t requests_in_flight() const { return in_flight_; }
  const Tally& writes() const { return writes_; }
  const Tally& reads() const { return reads_; }

 private:
  class Request;

  Future<Answer> submit(Peer& peer, std::string description, Tally& tally, Duration time_limit,
                        std::function<Task<Answer>(Time deadline)> work);
  static Task<> run(std::shared_ptr<Request> request, std::function<Task<Answer>(Time deadline)> work);
  Task<Answer> run_write(Peer* peer, Image* image, Write write, Time deadline);
  Task<Answer> run_edit(Peer* peer, Image* image, std::string title, Time deadline);
  Task<Answer> run_search(Peer* peer, const Image* image, bool identical);
  Task<Answer> run_get(Peer* peer, const Image* image, Time deadline);
  Task<Answer> run_lookups(Peer* peer, const Image* image, Time deadline);

  simulated::World& world_;
  Checker& checker_;
  ReplicaChecker& replicas_;
  std::deque<Image>& images_;
  Painter painter_;
  Moment moment_ = 0;
  size_t in_flight_ = 0;
  Tally writes_;
  Tally reads_;
};

}  // namespace mosaic::simulator
