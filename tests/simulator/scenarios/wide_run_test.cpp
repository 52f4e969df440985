// Each check that only wide runs use is shown to fail.
#include <gtest/gtest.h>

#include "tests/simulator/random_run.h"
#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

class EditCheck : public ::testing::Test {
 protected:
  EditCheck() : simulation(1, {.peers = 3}), image(simulation.users.new_image()) {
    image.story_listing = {.name = "a"};
    simulation.require_settling();
    EXPECT_EQ(simulation.world.run(simulation.users.publish(simulation.cluster.peer(0), image)), Answer::complete);
  }

  Answer edit(std::string title) {
    return simulation.world.run(simulation.users.edit(simulation.cluster.peer(0), image, std::move(title)));
  }
  bool has_failed_on_an_edit() const { return simulation.checker.violation().value_or("").starts_with("edit"); }

  Simulation simulation;
  Image& image;
};

TEST_F(EditCheck, FailsOnceTheTitleIsLost) {
  ASSERT_EQ(edit("kept"), Answer::complete);
  image.edited_title = "kept";
  simulation.require_full_recovery();
  ASSERT_FALSE(simulation.failed());
  ASSERT_EQ(edit("another"), Answer::complete);
  simulation.require_full_recovery();
  EXPECT_TRUE(has_failed_on_an_edit());
}

TEST_F(EditCheck, FailsIfARemovedListingIsEdited) {
  const Span span{simulation.users.next_moment(), simulation.users.next_moment()};
  image.history.end(image.history.begin({Write::Kind::remove_all, {}, span}), span.ended, true);
  edit("title");
  EXPECT_TRUE(has_failed_on_an_edit());
}

TEST_F(EditCheck, FailsIfASavedListingIsNotFound) {
  Peer& peer = simulation.cluster.peer(0);
  ASSERT_TRUE(simulation.world.run(
      peer.node->publisher().remove(image.picture.id, std::nullopt, peer.host.clock().now() + kWriteTime)));
  edit("title");
  EXPECT_TRUE(has_failed_on_an_edit());
}

TEST(WideRun, ReplaysExactlyAndDoesWhatItIsAskedTo) {
  const RunOptions options{.peers = 4, .storms = 2, .wide = {Widening::edits, Widening::abandoning, Widening::restore}};
  const RunTotals first = random_run(1, options).totals;
  for (const Fault fault : {Fault::racing_edit, Fault::abandoned_write, Fault::restore}) {
    EXPECT_GT(first.faults.by_kind.at(static_cast<size_t>(fault)), 0);
  }
  EXPECT_TRUE(random_run(1, options).totals == first);
}

}  // namespace
}  // namespace mosaic::simulator
