// Postings that have outlived their records do no harm, but take room.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "dht/dht.h"
#include "dht/reads/reads.h"
#include "index/index.h"

namespace mosaic::search {

inline constexpr Duration kLeftoverSweepDelay = 5min;

// Gives the version below which all of an image's postings are dead.
using DeadBelow = std::function<dht::Version(dht::Key image)>;

// Goes through the postings that some images have in one of this peer's lists, a few at a time.
class WordSweep {
 public:
  WordSweep(Clock& clock, storage::DiskStore& store, index::Index& index, index::Word word, dht::Range images)
      : clock_(clock), store_(store), index_(index), word_(word), images_(images), next_({images.first, 0}) {}

  bool has_ended() const { return !next_; }
  void skip_to(dht::Key image) { next_ = {image, 0}; }
  // Reads the next few, and keeps those below the version. Returns their images.
  std::set<dht::Key> read_on(dht::Version below, size_t most_images = SIZE_MAX);
  // Erases the dead among those at every holder. False if there are none.
  Task<bool> erase(DeadBelow dead_below);

 private:
  Clock& clock_;
  storage::DiskStore& store_;
  index::Index& index_;
  index::Word word_;
  dht::Range images_;
  std::optional<storage::PostingId> next_;
  std::vector<storage::Posting> kept_;
};

// Asks a holder of each image's record. Leaves out the images for which none gave a version.
Task<std::map<dht::Key, dht::Version>> ask_dead_below(dht::Reads* reads, dht::ServiceId service,
                                                      std::set<dht::Key> images, Time deadline);

// A disk that is older than postings' tombstones last has postings that nothing contradicts any more. In the smallest
// network every peer has every record. So once after a start, it erases the postings whose image has been cleaned up.
Task<> sweep_leftovers(Clock* clock, dht::Dht* dht, storage::DiskStore* store, index::Index* index);

}  // namespace mosaic::search
