// A few whole peers in a simulated world.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "runtime/simulated/world.h"
#include "search/node.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

// Image `number`, without keypoints.
vision::Features made_up_image(uint32_t number, size_t descriptors = 20);
vision::Features with_keypoints(vision::Features features);
inline ImageId id_of(const vision::Features& features) { return ImageId::of(features.descriptors); }

// For listings that a test makes by hand. A first holder takes it however late they arrive.
inline constexpr Stamp kDateToCome{uint64_t{1} << 42};

// Every peer publishes under kOurKey, except the last, which has kTheirKey. The last two are clients, so that a test
// can crash or cut off a coordinator without touching a range.
class RecordNetwork {
 public:
  static constexpr size_t kHolders = 7;
  static constexpr size_t kOurs = kHolders;
  static constexpr size_t kTheirs = kHolders + 1;
  static constexpr PublisherSeed kOurKey{1};
  static constexpr PublisherSeed kTheirKey{2};
  // Longer than the finisher ever waits.
  static constexpr Duration kTidyTime = 40s;

  // Any `more_holders` come after the clients.
  explicit RecordNetwork(uint64_t seed = 1, size_t more_holders = 0, index::IndexOptions index_options = {});

  Node& node(size_t peer) { return *nodes_.at(peer); }
  Time in(Duration time, size_t peer) { return world.host(peer).clock().now() + time; }
  void crash(size_t peer);
  void start(size_t peer, size_t founding_peers = 0);

  // Begins a request that goes on while the test does other things.
  template <typename T>
  static Task<> keep_result(Task<T> request, std::optional<T>* result) {
    *result = co_await request;
  }

  Outcome<ImageId> publish(size_t peer, vision::Features image, ListingEdit edit = {}, Duration limit = 10s);
  Outcome<Published> replace(size_t peer, vision::Features image, ListingEdit edit);
  Outcome<Removal> remove(size_t peer, ImageId id, std::optional<std::string> name = {}, Duration limit = 10s);
  Record read(ImageId id, RecordQuery::Extra extra = RecordQuery::Extra::none);
  std::vector<ImageId> search(vision::Features image);
  // Every page of the catalogue of the peer's publisher.
  std::vector<CatalogueItem> list(size_t peer, size_t page_size = CatalogueQuery::kMaxItems);
  size_t fewest_copies(ImageId id);

  // The first holder comes first.
  std::vector<size_t> holders_of(ImageId id);
  StoredRecord stored_at(size_t peer, ImageId id) { return StoredRecord::read(node(peer).store(), id); }
  // Over all running peers.
  uint64_t postings_stored();
  uint64_t images_stored();

  simulated::World world;
  // Every peer heeds them.
  Blocks blocks;

 private:
  index::IndexOptions index_options_;
  std::deque<std::unique_ptr<Node>> nodes_;
};

}  // namespace mosaic::search
