// The DHT as the layers above see it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "dht/entry.h"
#include "dht/flow/admission.h"
#include "dht/makeup.h"
#include "dht/peer_info.h"
#include "dht/release.h"
#include "dht/store.h"
#include "runtime/runtime.h"
#include "runtime/stopwatch.h"
#include "transport/rpc.h"

namespace mosaic::dht {

class Directory;
class Gate;
class Gossip;
class Lineage;
class OverruledCopies;
class Reads;

struct Options {
  std::string machine;
  std::string region;
  // Its number, or zero. It is the region of a peer without a label, but says nothing of distance.
  uint32_t provider = 0;
  // Where to knock when joining, and when no remembered peer answers.
  std::vector<Address> contacts;
  // Above zero, this run founds the network once that many peers (3 or more, itself included) have joined.
  size_t founding_peers = 0;
  // A client reads and writes, but never holds or votes.
  bool client_only = false;
  // Whether this peer's machine is often asleep or off, and so sets no floor. It is asked every second.
  std::function<bool()> is_part_time = [] { return false; };
  // Whether it is also part-time if it has often been away for hours.
  bool counts_absences = true;
  // Lifts the floor of the ranges in which this run has a seat. See Config::needs_two_machines.
  bool allow_one_machine = false;
  // This peer's fair share of the load, relative to an ordinary peer's.
  double capacity = 1;
  // Whether ranges move from busy peers to idle ones, and hot ranges gain holders.
  bool balance = true;
  // What this peer may send for others' repairs. Moves for balance get a quarter of it, and so does a leaver's
  // while searches queue here. Comparing copies reads at the same rates, unless under 3 holders serve.
  uint64_t repair_bytes_per_second = uint64_t{32} << 20;
  // In a smaller network, hubs would save little and make a publish slower.
  size_t hubs_from_peers = 350;
  Release release{};
};

struct WriteOptions {
  Time deadline = Time::max();
  // Saves the write in this epoch or not at all. Use it for a version whose order matters. It travels as one message,
  // so the guards judge all of it together. Over kMaxUncutBatchBytes it fails at once. REQUIRES: one key.
  std::optional<Epoch> only_in_epoch;
  // Yields to publishes, as copying and clean-up should.
  bool background = false;
  // Many peers may be writing to these keys at once. If so, the write waits somewhat longer to share a sync.
  bool crowded = false;
  // However wide the write is, it waits only briefly to share a sync.
  bool urgent = false;
  // It may wait about a second to travel through hubs with other peers' writes, which saves most of its messages.
  // A hub may go on trying for some seconds after it has ceased to be wanted.
  // REQUIRES: neither `only_in_epoch` nor `past_guards`, and guards that judge each entry by itself.
  bool through_hubs = false;
  // For entries that the first holder has already accepted or made. They too travel as one message, within that limit.
  bool past_guards = false;
  // For guards that answer questions. Each refusal then comes from a copy with every write that was saved before.
  bool confirms_refusals = false;
  // Asked before each try. Once it is false, the write ends as at its deadline.
  std::function<bool()> is_wanted = nullptr;
  // Notes when the shares end that go through hubs.
  Stopwatch stopwatch{};
};

struct Refusal {
  Key key;
  std::string reason;
};

// What first holders say that a write has changed.
using Receipts = std::map<Key, std::string>;

struct WriteResult {
  enum class Status : uint8_t {
    // Every entry whose key was not refused is durable at every holder of its range, and those are at least three.
    saved,
    // `only_in_epoch` is over. Take a new version and write again.
    epoch_over,
    // The deadline passed, or the write was too large. Any of the entries may still take effect.
    busy,
  };

  Status status = Status::busy;
  std::vector<Refusal> refusals;
  // For `take_version`.
  Version version = Version::none;
  // Hubs and holders of 0.5.0 give none.
  Receipts receipts;
};

struct Recovery {
  std::vector<Range> rebuilt;
  // For the operator. Without it, every stuck range is among `rebuilt`, and all who answered have followed.
  std::optional<std::string> failure;
  // If anything was rebuilt: the peers that took part, and the addresses that were called in vain.
  size_t answered = 0;
  std::vector<Address> absent{};
};

// Of the newest configuration that a peer knows for a key, whatever its part in it.
struct Holding {
  Range range;
  Epoch epoch = 0;
  // See Config::rebuild.
  uint64_t rebuild = 0;
};

// Runs at the first holder before it stores an entry. A reason refuses all of that write's entries under the key.
using WriteGuard = std::function<std::optional<std::string>(const Entry&)>;
using GuestGuard = std::function<std::optional<std::string>(const Entry&, const Batch& whole_write)>;
// Runs there once the guards have let the entry pass, just before it is stored. It gives the key's receipt, if any.
using WriteReporter = std::function<std::optional<std::string>(const Entry&)>;

// What a peer holds and does, counted over all its ranges.
struct Load {
  double bytes = 0;
  double reads_per_second = 0;
};

struct RangeStatus {
  Range range;
  Epoch epoch = 0;
  // This peer's part: "serving", "filling", "suspended", "witness", or "restarted" until it is readmitted.
  std::string role;
  std::vector<PeerInfo> serving;
  std::vector<PeerInfo> filling;
  // The suspended members are among them.
  std::vector<PeerInfo> witnesses;
  std::vector<PeerInfo> suspended;
  Load load;
  // It is serving, and has a lease.
  bool answers_reads = false;
  // This is only a part of the range that the epoch had. That has split since, and the part's news has yet to come.
  bool outdated = false;
  // See Config::unanimous.
  bool unanimous = false;
  // By the SharedClock: what its answers state, and Config::Times::fence.
  Duration lease_end{};
  Duration fence{};
};

// A holder of one of this peer's ranges, or this peer itself, that is not doing its part.
struct Trouble {
  enum class Kind : uint8_t {
    // Writes no longer wait for it, and it answers no reads.
    suspended,
    // It has answered no heartbeat for a lease.
    silent,
    full,
  };

  PeerInfo peer;
  Kind kind = Kind::suspended;
  // As far as this run has seen.
  Duration lasted{};
};

// Since the start. A share is the part of a write that one hub is asked to carry.
struct HubCounters {
  uint64_t shares_saved = 0;
  // Some of their entries had to be written directly.
  uint64_t shares_unsaved = 0;
  // Their hub was late, so they were also sent to its reserve.
  uint64_t shares_repeated = 0;
  // That this peer passed on as a hub.
  uint64_t collections = 0;
};

struct Status {
  // Routes are known for the whole ring, the lineage is confirmed, and this peer has been readmitted and serves where
  // it is needed. It stays true.
  bool ready = false;
  // Ranges of this peer that lack holders, are being filled, or are about to lose a dead voter.
  size_t repairs_in_progress = 0;
  uint64_t epochs_decided = 0;
  uint64_t tellings = 0;
  // See Fences::is_told.
  Duration told{};
  uint64_t repair_bytes_received = 0;
  // Kept in memory for holders that may have missed them.
  size_t recent_write_bytes = 0;
  std::vector<RangeStatus> ranges;
  // One of its ranges has for some seconds been unable to take writes.
  bool stalled = false;
  // The members that such a range is waiting for.
  std::vector<PeerInfo> awaited;
  // Holders that are silent here, but that other holders hear.
  std::vector<PeerInfo> behind_broken_paths;
  // At most one of each kind for a peer.
  std::vector<Trouble> troubles;
  // Nothing if this peer has a part in no range, and has had no need or no luck in asking.
  std::optional<Makeup> makeup;
};

class Dht {
 public:
  // Starts at once. Register guards, read services and gossip topics before returning to the event loop.
  // Throws TooOld if the store has been used at a later level.
  Dht(Runtime& runtime, transport::Rpc& rpc, Store& store, Options options);
  ~Dht();

  // Retries what is unsaved, through crashes and stale routes, until the deadline. So give a long one rather than
  // calling again. The batch may have any size and any keys.
  Task<WriteResult> write(Batch batch, WriteOptions options);
  // A version for the key. A write that carries it, saved with `only_in_epoch`, outranks every write to the key that
  // was saved before this call began. Nothing if the deadline passed.
  Task<std::optional<Version>> take_version(Key key, Time deadline);
  // The same, unless a guard refuses the probe, which is never stored. REQUIRES: one key.
  Task<WriteResult> take_version_unless_refused(Batch probe, Time deadline);
  Reads& reads();
  Admission& admission();

  // A range has one first holder in each epoch, and all its writes pass through that peer. Its store holds every
  // write that is, or ever will be, acknowledged in an earlier epoch. It may have been replaced without knowing.
  void add_write_guard(WriteGuard guard);
  // Runs after those, and not for `background` writes, whose writers acknowledge nothing to a client.
  void add_foreground_write_guard(WriteGuard guard);
  // Runs for a guest's entries under the keys that no other guard has refused.
  void set_guest_guard(GuestGuard guard);
  // From now on, another peer's write `past_guards` stays unsaved unless it passes this test.
  void let_past_guards(std::function<bool(const Batch&)> is_self_evident);
  // A write that is bound to an epoch gets the same receipts however often it arrives.
  void set_write_reporter(WriteReporter reporter);
  // The epoch in which this peer is the key's first holder, if it is.
  std::optional<Epoch> leads(Key key) const;
  std::optional<Holding> holding(Key key) const;
  // Whether this peer's copy of the key is whole, and has a lease. It may yet lack the last seconds' writes.
  bool is_current(Key key) const;
  // Whether it has all that were acknowledged before this call, as the voters say. That holds whatever the clock did.
  Task<bool> confirm(Key key);
  // Serving or filling, as far as this peer has a part in the key's range.
  size_t holder_count(Key key) const;
  // Higher than every version that this peer has handed out for the key. REQUIRES: leads(key).
  Version next_version(Key key);
  // Stores the entries before returning, past the guards, so that a check of the store and this write are one step.
  // True once saved at every holder in the present epoch, and false at once over kMaxUncutBatchBytes.
  // REQUIRES: all entries have one key, and leads(key).
  Future<bool> write_as_first_holder(const Batch& batch);

  const PeerInfo& self() const;
  Directory& directory();
  Gossip& gossip();
  Lineage& lineage();
  // The latest level whose formats this peer may write and send.
  Level level() const;
  Gate& gate();
  // Whether the network is large enough for teams, or has been and is not far below.
  bool has_teams();
  // The mean over a sample of the network's peers.
  Load mean_load() const;
  // Takes a larger sample at once. The usual one is up to a minute and a half old.
  Task<> refresh_mean_load();
  // The mean over the key's holders, or nearly this peer's own if readers favour it, for a capacity of 1. Zero unless
  // this peer is one of them.
  double holders_reads_per_second(Key key) const;
  Status status() const;
  const HubCounters& hub_counters() const;

  // Hands over every range and seat. Returns the reason if it cannot, and then the peer carries on.
  Task<std::optional<std::string>> leave(Time deadline);
  // Prepares for the end of this run, so that the next is trusted with its copies. The peer then stores and
  // answers nothing. It waits for the disk, and may be abandoned at any time.
  Task<> stop();
  // While `owes` is true, the peer has data that the network has yet to take, and `leave` waits.
  // It refuses while `obstacle` tells of data that waiting would not bring to the network.
  void stay_while(std::function<bool()> owes, std::function<std::optional<std::string>()> obstacle);
  // The operator's override: rebuilds every range that has lost its quorum or its data, from the disks that still
  // answer. If that is half of the ring or more, the peers that answer go on as a lineage of their own. It fails
  // at a client.
  Task<Recovery> force_recovery();
  OverruledCopies& overruled_copies();
  // Deletes an overruled copy, or a part of one, so that this peer may hold the range again. False if the disk failed.
  // REQUIRES: no other call is under way.
  Task<bool> drop_overruled(Range range);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace mosaic::dht
