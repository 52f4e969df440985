// A returning holder learns the age of its copy from its admission alone.
#include "tests/simulator/scenarios/puppet_stage.h"

namespace mosaic::dht {
namespace {

using StaleCopy = PuppetStage;

// Its note is of a release that forgot deletions after an hour.
TEST_F(StaleCopy, IsErasedByAnAdmissionThatWasPlannedAnHourAfterItsDate) {
  wire::ReplicaNote note;
  *note.mutable_config() = to_wire(config(1, 0));
  note.set_copy_current_at(1);
  note.set_wide_epochs(true);
  node->store().put_note("seat/0000000000000000", note.SerializeAsString());
  Batch batch;
  batch.add({Key{1}, "v", Version{1}, "old"});
  ASSERT_TRUE(node->store().apply(batch));
  ASSERT_TRUE(world.run(node->store().sync()));

  Epoch epoch = 1;
  const auto is_kept_after = [&](Duration absence) {
    restart_after_power_cut();
    Config admission = config(++epoch, kMinCopies, kMinCopies, 1);
    admission.members[kMinCopies].admitted = epoch;
    admission.planned_at = absence / 1s;
    announce(admission);
    return node->store().version_of(Key{1}, "v").has_value();
  };
  EXPECT_TRUE(is_kept_after(30min));
  EXPECT_FALSE(is_kept_after(1h));
}

}  // namespace
}  // namespace mosaic::dht
