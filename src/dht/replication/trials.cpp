#include "dht/replication/trials.h"

#include "dht/common_wire.h"
#include "dht/entry_wire.h"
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
      part.set_entries(to_wire(write.batch));
      bytes += part.ByteSizeLong();
      replica.note_tried(member, write.stored_at);
    }
  }
}

// The entries without a value that the member has missed, as many as fit.
Batch take_deletions(Replica& replica, size_t member, size_t room) {
  RecentWrites::Place& next = replica.deletions_sent_to(member);
  Batch deletions;
  for (const RecentWrites::Write& write : replica.recent_writes().all()) {
    if (write.number < next.write || write.stored_at <= replica.tried_through(member)) {
      continue;
    }
    RecentWrites::Place place{.write = write.number};
    for (const Entry& entry : write.batch) {
      if (place >= next && entry.value.empty() && replica.config().range.contains(entry.key)) {
        Batch one;
        one.add(entry);
        if (deletions.bytes().size() + one.bytes().size() > room) {
          next = place;
          return deletions;
        }
        deletions.add(one);
      }
      ++place.entry;
    }
    next = {.write = write.number + 1};
  }
  return deletions;
}

// A member that is too slow for whole batches must still lose what users remove. On a bad line, that takes only the
// padding's room.
void add_deletions(Replica& replica, size_t member, size_t allowed, wire::Forward& trial) {
  // For the part around the entries, and for the trial's other fields.
  constexpr size_t kFraming = 40;
  const size_t room = std::max(allowed, transport::kFragmentBytes);
  const Batch deletions = take_deletions(replica, member, room - std::min(trial.ByteSizeLong() + kFraming, room));
  if (!deletions.empty()) {
    wire::Forward::Part& part = *trial.add_parts();
    *part.mutable_at() = range_epoch(replica.config());
    part.set_entries(to_wire(deletions));
  }
}

void note_whether_starved(Context& context, const Member& out) {
  // A cut or a sleep only loses replies, and a slight grade is then no reason to stay out.
  if (context.neighbours[out].queued_at > context.now() - kStarvedFor &&
      context.directory.grades().lag_of(out.peer) > 0us) {
    context.neighbours.edit(out.peer.incarnation, context.now()).starved_at = context.now();
  }
}

}  // namespace

void send_trials(Context& context, Replicas& replicas, Probes& probes) {
  std::map<std::pair<Address, Incarnation>, wire::Forward> trials;
  for (auto& [first, replica] : replicas.all()) {
    for (size_t place = 0; place < replica.config().members.size() && replica.leads(); ++place) {
      if (const Member& out = replica.config().members[place]; out.suspended) {
        note_whether_starved(context, out);
        wire::Forward& trial = trials[{out.peer.address, out.peer.incarnation}];
        const size_t allowed = allowance(context.neighbours[out].on_time_for(context.now()).value_or(0s));
        if (allowed > 0) {
          add_missed(replica, place, allowed, trial);
        } else {
          add_deletions(replica, place, allowance(context.neighbours[out].line_clear_for(context.now())), trial);
        }
      }
    }
  }
  for (auto& [to, trial] : trials) {
    trial.set_trial(true);
    trial.mutable_padding()->resize(transport::kFragmentBytes);
    const size_t excess = trial.ByteSizeLong() - transport::kFragmentBytes;
    trial.mutable_padding()->resize(transport::kFragmentBytes - std::min(excess, transport::kFragmentBytes));
    probes.try_out({to.first, to.second}, trial.SerializeAsString());
  }
}

}  // namespace mosaic::dht
