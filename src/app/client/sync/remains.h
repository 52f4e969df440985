// Gathers what the plan of a folder's removal needs, while the folder's pictures are being removed.
#pragma once

#include <future>

#include "app/client/sync/looks.h"
#include "app/client/sync/removal_plan.h"
#include "app/client/sync/survey.h"

namespace mosaic::app::client::sync {

class RemainsFinder {
 public:
  // The files must have their places before the first call, and outlive it.
  RemainsFinder(const std::vector<RemovedFile>& files, Workers& workers, Looks& looks);

  // For each file that has images, once they are removed. Whether it is done, whatever the others hold. Thread-safe.
  bool leaves_nothing(PeerClient& peer, const RemovedFile& file);
  // After all of those.
  std::vector<Remains> find_remains();
  std::string name_of(Key listing) const { return survey_.at(listing).live->name; }

 private:
  void read_catalogue();

  const std::vector<RemovedFile>& files_;
  Workers& workers_;
  Looks& looks_;
  Survey survey_;
  // It is read by the first thread that asks, and sets those below.
  std::shared_future<void> catalogue_;
  std::map<Place, std::vector<Key>> noted_at_;
  // The files' collections have listings from other paths.
  bool has_other_places_ = false;
  bool has_unnoted_ = false;
};

}  // namespace mosaic::app::client::sync
