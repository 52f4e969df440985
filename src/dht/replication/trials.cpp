#include "dht/replication/trials.h"

#include "dht/common_wire.h"
#include "transport/frame.h"

namespace mosaic::dht {
namespace {

constexpr size_t kMostBytes = size_t{128} * 1024;

// It doubles with each second on time, so a thin line that others share is never overfilled for long.
size_t allowance(Duration on_time) { return on_time < 2s ? 0 : kMostBytes >> std::max<int64_t>(7 - (on_time / 1s), 0); }

// A batch that is left out, or lost on the way, is fetched when the member returns.
void add_missed(Replica& replica, size_t member, size_t allowed, wire::Forward& trial) {
  size_t bytes = trial.ByteSizeLong();
  for (const RecentWrites::Write& write : replica.recent_writes().all()) {
    if (write.stored_at > replica.tried_through(member) && write.batch.bytes().size() < kMostBytes) {
      if (bytes + write.batch.bytes().size() > allowed) {
        return;
      }
      wire::Forward::Part& part = *trial.add_parts();
      *part.mutable_at() = range_epoch(replica.config());
      part.set_entries(write.batch.bytes());
      bytes += part.ByteSizeLong();
      replica.note_tried(member, write.stored_at);
    }
  }
}

}  // namespace

void send_trials(Replicas& replicas, Lateness& lateness) {
  std::map<std::pair<Address, Incarnation>, wire::Forward> trials;
  for (auto& [first, replica] : replicas.all()) {
    for (size_t place = 0; place < replica.config().members.size() && replica.leads(); ++place) {
      if (const Member& out = replica.config().members[place]; out.suspended) {
        add_missed(replica, place, allowance(lateness.on_time_for(out.peer.incarnation).value_or(0s)),
                   trials[{out.peer.address, out.peer.incarnation}]);
      }
    }
  }
  for (auto& [to, trial] : trials) {
    trial.set_trial(true);
    trial.mutable_padding()->resize(transport::kFragmentBytes);
    const size_t excess = trial.ByteSizeLong() - transport::kFragmentBytes;
    trial.mutable_padding()->resize(transport::kFragmentBytes - std::min(excess, transport::kFragmentBytes));
    lateness.try_out({to.first, to.second}, trial.SerializeAsString());
  }
}

}  // namespace mosaic::dht
