// A first holder that dies leaves writes at only some holders. They must compare soon, whatever comes in between.
#include "dht/entry_wire.h"
#include "tests/simulator/scenarios/puppet_stage.h"

namespace mosaic::dht {
namespace {

class Comparison : public PuppetStage {
 protected:
  Comparison() {
    for (Puppet& puppet : puppets) {
      script<wire::DifferenceRequest>(puppet, method::kDifference, [this, &puppet](const wire::DifferenceRequest&) {
        wire::DifferenceReply reply;
        *reply.mutable_source() = to_wire(puppet.info);
        reply.set_verdict(supplying ? wire::GRANTED : wire::REFUSED);
        reply.set_entries(to_wire(value_at_key()));
        return reply;
      });
    }
    const Config before = config(1, 2);
    announce(before);
    world.run_for(2s);
    after_crash = successor_without(before, before.first_holder()->peer);
    announce(after_crash);
  }

  bool supplying = true;
  Config after_crash;
};

TEST_F(Comparison, FollowsTheLossOfTheFirstHolder) {
  world.run_for(1min);
  EXPECT_TRUE(stores_value());
}

TEST_F(Comparison, OutlivesASplit) {
  Config half = after_crash;
  ++half.epoch;
  half.range = kRange.lower_half();
  announce(half);
  world.run_for(1min);
  EXPECT_TRUE(stores_value());
}

TEST_F(Comparison, IsRepeatedIfItFails) {
  supplying = false;
  world.run_for(1min);
  ASSERT_FALSE(stores_value());
  supplying = true;
  world.run_for(1min);
  EXPECT_TRUE(stores_value());
}

}  // namespace
}  // namespace mosaic::dht
