// A write whose client has given up never overrides a later one, wherever its coordinator was held up.
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kLate = RecordNetwork::kOurs;
constexpr Duration kDelay = 10ms;

class AbandonedWrites : public testing::Test {
 protected:
  AbandonedWrites() { world.fabric().set_all_links({.delay = kDelay}); }

  // Cuts the coordinator off after each step of its write in turn. Its client then gives up, and `later` runs.
  template <typename Begin>
  void at_every_step(Begin begin, const std::function<void()>& later, const std::function<void()>& verify) {
    for (bool ended = false; !ended; wait_ += kDelay) {
      SCOPED_TRACE(wait_ / 1ms);
      image = made_up_image(wait_ / kDelay, 4);
      name = std::to_string(wait_ / kDelay);
      ASSERT_TRUE(network.publish(0, image, {.name = name, .title = "first"}));
      bool awaited = true;
      bool returned = false;
      TaskScope scope;
      scope.spawn([](auto write, bool* done) -> Task<> {
        co_await write;
        *done = true;
      }(begin(WriteLimit(network.in(60s, kLate), [&] { return awaited; })), &returned));
      world.run_for(wait_);
      ended = returned;
      for (size_t holder = 0; holder < RecordNetwork::kHolders; ++holder) {
        world.fabric().block(world.host(kLate).address(), world.host(holder).address());
      }
      awaited = false;
      later();
      world.fabric().heal();
      ASSERT_TRUE(world.run_until([&] { return returned; }));
      verify();
    }
  }

  template <typename Begin>
  void expect_later_publish_to_stay(Begin begin) {
    at_every_step(
        begin, [&] { ASSERT_TRUE(network.publish(0, image, {.name = name, .title = "last"})); },
        [&] {
          const Record record = network.read(id_of(image));
          ASSERT_TRUE(record.live());
          EXPECT_EQ(record.listings[0].label.title, "last");
        });
  }

  Publisher& late() { return network.node(kLate).publisher(); }

  RecordNetwork network;
  simulated::World& world = network.world;
  vision::Features image;
  std::string name;

 private:
  Duration wait_{};
};

TEST_F(AbandonedWrites, APublishDoesNotUndoALaterRemoval) {
  at_every_step([&](WriteLimit limit) { return late().publish(image, {.name = name}, std::move(limit)); },
                [&] { ASSERT_TRUE(world.run(network.node(0).publisher().remove_named(name, network.in(10s, 0)))); },
                [&] { EXPECT_FALSE(network.read(id_of(image)).live()); });
}

TEST_F(AbandonedWrites, AnEditDoesNotUndoALaterPublish) {
  expect_later_publish_to_stay(
      [&](WriteLimit limit) { return late().amend(id_of(image), {.name = name, .title = "late"}, std::move(limit)); });
}

TEST_F(AbandonedWrites, ARemovalDoesNotUndoALaterPublish) {
  expect_later_publish_to_stay([&](WriteLimit limit) { return late().remove(id_of(image), {}, std::move(limit)); });
}

TEST_F(AbandonedWrites, ARemovalByNameDoesNotUndoALaterPublish) {
  expect_later_publish_to_stay([&](WriteLimit limit) { return late().remove_named(name, std::move(limit)); });
}

TEST_F(AbandonedWrites, AReplacementDoesNotUndoALaterPublish) {
  expect_later_publish_to_stay(
      [&](WriteLimit limit) { return late().replace(made_up_image(1000, 4), {.name = name}, std::move(limit)); });
}

TEST_F(AbandonedWrites, AReplacementEndsNothingOnceItsImageIsRemoved) {
  vision::Features rescan;
  uint32_t rescans = 1000;
  bool was_listed = false;
  at_every_step(
      [&](WriteLimit limit) {
        rescan = made_up_image(++rescans, 4);
        return late().replace(rescan, {.name = name}, std::move(limit));
      },
      [&] {
        ASSERT_TRUE(network.remove(0, id_of(rescan)));
        was_listed = network.read(id_of(image)).live();
      },
      [&] { EXPECT_EQ(network.read(id_of(image)).live(), was_listed); });
}

}  // namespace
}  // namespace mosaic::search
