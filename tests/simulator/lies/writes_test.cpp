#include "dht/common_wire.h"
#include "dht/context.h"
#include "dht/entry_wire.h"
#include "search/records/layout.h"
#include "tests/open_bug.h"
#include "tests/simulator/lies/one_liar.h"

namespace mosaic::simulator {
namespace {

class FalseWrite : public OneLiar {
 protected:
  FalseWrite() {
    cluster.holders_of(key).at(0)->node->store().scan_prefix(
        key, std::string(1, search::layout::kListingKind), [this](const dht::Entry& listing) {
          erasure.add({key, listing.name, dht::Version{static_cast<uint64_t>(listing.version) + 2}, {}});
          return false;
        });
  }

  void expect_listing_to_stay() {
    simulation.run_for(5s);
    const dht::Entry entry = *erasure.begin();
    ASSERT_EQ(std::ranges::count_if(
                  cluster.holders_of(key),
                  [&](Peer* holder) { return holder->node->store().version_of(key, entry.name) == entry.version; }),
              0);
    expect_no_lasting_harm();
  }

  dht::Key key = foreign_key();
  // Of a signed listing.
  dht::Batch erasure;
};

INSTANTIATE_TEST_SUITE_P(Peers, FalseWrite, ::testing::Values(16));

TEST_P(FalseWrite, PastTheGuardsErasesNoListing) {
  simulation.world.run(
      liar.node->dht().write(erasure, {.deadline = liar.host.clock().now() + 5s, .past_guards = true}));
  expect_listing_to_stay();
}

TEST_P(FalseWrite, ThatAStrangerForwardsErasesNoListing) {
  dht::wire::Forward forward;
  dht::wire::Forward::Part& part = *forward.add_parts();
  *part.mutable_at() = range_epoch(dht::Config{.range = range_of(key).range, .epoch = range_of(key).epoch});
  part.set_entries(to_wire(erasure));
  tell_all(dht::method::kForward, forward.SerializeAsString());
  expect_listing_to_stay();
}

TEST_P(FalseWrite, ErasesNoPostingOfALiveImage) {
  const Picture& picture = simulation.images.front().picture;
  const index::Filing filing = stored_filing(honest(), picture.id);
  ASSERT_TRUE(simulation.world.run(
      liar.node->index().erase(picture.id.key, dht::Version{uint64_t{1} << 62}, picture.codes, filing, {})));
  simulation.require_every_posting();
  expect_open_bug("what-one-holder-can-still-do", !simulation.failed());
}

}  // namespace
}  // namespace mosaic::simulator
