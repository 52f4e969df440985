// Every kind of write races on two names and three images, while holders crash. At rest, all that is stored agrees.
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr uint32_t kImages = 3;
constexpr size_t kDescriptors = 4;

class MixedRaces : public testing::TestWithParam<uint64_t> {
 protected:
  Task<bool> write_at_random(size_t peer) {
    auto& random = world.random();
    co_await Sleep(world.clock(), random.between({}, 3s));
    Publisher& publisher = network.node(peer).publisher();
    const vision::Features image = made_up_image(random.below(kImages), kDescriptors);
    ListingEdit edit{.name = random.chance(0.7) ? "a" : "b", .unless_removed = random.chance(0.1)};
    if (random.chance(0.5)) {
      edit.title = std::to_string(random());
    }
    const Time deadline = network.in(random.chance(0.3) ? random.between({}, 1s) : 10s, peer);
    switch (random.below(6)) {
      case 0:
        co_return static_cast<bool>(co_await publisher.publish(image, edit, deadline));
      case 1:
        co_return static_cast<bool>(co_await publisher.replace(image, edit, deadline));
      case 2:
        co_return static_cast<bool>(co_await publisher.amend(id_of(image), edit, deadline));
      case 3:
        co_return static_cast<bool>(co_await publisher.remove_named(edit.name, deadline));
      case 4:
        co_return static_cast<bool>(co_await publisher.remove(id_of(image), std::nullopt, deadline));
      default:
        co_return static_cast<bool>(co_await publisher.publish(with_keypoints(image), edit, deadline));
    }
  }

  Task<bool> restart_soon(size_t peer) {
    co_await Sleep(world.clock(), world.random().between({}, 3s));
    network.crash(peer);
    network.start(peer);
    co_return true;
  }

  void expect_agreement() {
    using Listed = std::set<std::tuple<ImageId, std::string, std::string>>;
    Listed in_records;
    size_t live = 0;
    for (uint32_t image = 0; image < kImages; ++image) {
      const Record record = network.read(id_of(made_up_image(image, kDescriptors)));
      live += record.live() ? 1 : 0;
      for (const Listing& listing : record.listings) {
        in_records.emplace(record.id, listing.label.name, listing.label.title);
      }
    }
    Listed in_catalogue;
    for (const CatalogueItem& item : network.list(RecordNetwork::kOurs)) {
      in_catalogue.emplace(item.id, item.label.name, item.label.title);
    }
    EXPECT_EQ(in_catalogue, in_records);
    EXPECT_EQ(network.images_stored(), 4 * live);
    EXPECT_EQ(network.postings_stored(), 4 * live * kDescriptors);
  }

  RecordNetwork network{GetParam()};
  simulated::World& world = network.world;
};

TEST_P(MixedRaces, LeaveRecordsCataloguesAndPostingsInAgreement) {
  world.fabric().set_all_links({.delay = 5ms, .jitter = 40ms});
  for (int round = 0; round < 6 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    const size_t victim = network.holders_of(id_of(made_up_image(round % kImages, kDescriptors))).front();
    std::vector<Task<bool>> racers;
    for (size_t i = 0; i < 32; ++i) {
      if (const size_t peer = i % (RecordNetwork::kOurs + 1); peer != victim) {
        racers.push_back(write_at_random(peer));
      }
    }
    if (round % 2 == 1) {
      racers.push_back(restart_soon(victim));
    }
    world.run(when_all(world.clock(), std::move(racers)));
    world.run_for(2 * RecordNetwork::kTidyTime);
    expect_agreement();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MixedRaces, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace mosaic::search
