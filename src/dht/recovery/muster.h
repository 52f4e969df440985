#pragma once

#include <cmath>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// With so much of the ring stuck, the network may be living on out of reach. New epochs must never outrank its own.
inline constexpr double kShareForANewRoot = 0.5;
inline double share_of_ring(Range range) { return std::exp2(-range.depth); }

// Asks peers what they serve, which shows the ranges that are stuck. All further questions of a forced recovery go to
// those ranges' peers alone: of thousands, one is always falling silent. Also answers such questions.
class Muster {
  struct Round;

 public:
  static constexpr size_t kAskedAtOnce = 512;

  struct Known {
    Config config;
    // See Replica::outdated.
    bool outdated = false;
  };
  // The peers that have any data of a range, each with whether that is stale. See Replica::is_stale.
  using Copies = std::map<PeerId, bool>;
  struct Unreached {
    PeerInfo peer;
    Address heard_by;
  };
  struct Findings {
    // In ring order.
    std::vector<PeerInfo> present;
    // Those of them that know any of `unserved` or hear a peer that is absent, or all if a new root may be needed.
    std::vector<PeerInfo> concerned;
    // They did not answer, though a peer that did has heard from them since.
    std::vector<Unreached> unreached;
    // Every address that was called in vain.
    std::vector<Address> absent;
    // One of `concerned` that answered only at first. Nothing else is then complete.
    std::optional<Address> silent;
    // After a call for suspects: nearly all of a random sample of the other peers answered too.
    bool reaches_most = false;
    // Higher than any that a recovery has given or offered to them.
    uint64_t root = 0;
    // Of any range that any of them has ever heard of. What they store may carry versions of that era.
    Era highest_era = 0;
    // None of them has promised a lease beyond it, or knows of a later telling.
    Duration horizon{};
    // The parts of the ring of which none of them is the first holder, with a lease that proves a quorum.
    std::vector<Range> unserved;
    // Of those parts, each under the first key that it was found for. They are from before `known` was asked for.
    std::map<Key, Route> routes;
    // The newest that any of them knows of each range that overlaps those parts.
    std::map<Range, Known> known;
    // Under the ranges and rebuilds that the peers know them as.
    std::map<Range, std::map<uint64_t, Copies>> copies;
    // For going on with the same muster.
    std::shared_ptr<Round> round;

    // Those of its rebuild, or if there are none, those of any. The others are overruled, and so handed in.
    // REQUIRES: none of `known` is narrower.
    Copies copies_of(const Config& config) const;
  };

  Muster(Context& context, Replicas& replicas);

  // With no `suspects`, it calls every peer. Otherwise it looks only into those ranges, and calls their members and
  // neighbours. REQUIRES: they are disjoint, and in order.
  Task<Findings> call(std::vector<Range> suspects);
  // A running peer may stall. So these keep calling the absent, and return whether any has answered.
  // The first takes as long as one call.
  Task<bool> call_absent(std::shared_ptr<Round> round);
  // It ends once each peer that was listed as live has answered, or been silent for too long to have stalled.
  Task<bool> wait_for_the_live(std::shared_ptr<Round> round);
  // The findings with those that have answered late.
  Task<Findings> resume(std::shared_ptr<Round> round);
  // Calls the peers again, and returns one that stays silent. All others have the `invitation` on their disks, or that
  // root itself if this peer has taken it. Zero is no invitation.
  Task<std::optional<Address>> recall(std::vector<PeerInfo> peers, uint64_t invitation);
  // Likewise, but again after a round so slow that a peer may have restarted and dropped its invitation.
  Task<std::optional<Address>> invite(std::vector<PeerInfo> peers, uint64_t root);
  // Returns a member of one of these that stays silent. Otherwise all members have them on their disks.
  Task<std::optional<Address>> teach(std::vector<Config> rebuilt);

  // Call it about once a second. Routes are not stored, so this keeps their highest era for later runs.
  void note_highest_era();

 private:
  Task<bool> call_absent_while(Round* round, std::function<bool()> goes_on);
  wire::MusterReply answer(const wire::Muster& question);
  Task<> reply_once_durable(transport::Request request, std::string reply);
  // Of the peers that this one knows, or that the answers so far have named.
  std::vector<transport::Contact> not_yet_asked(const Round& round) const;
  Task<Findings> ask_for_unserved(Round* round);
  // Returns one that has not answered in full.
  Task<std::optional<Address>> ask_again(std::vector<PeerInfo> peers, Round* round);
  Task<> teach_members(Config config, std::optional<Address>* silent);
  Task<> ask_all(std::vector<transport::Contact> contacts, Round* round);
  Task<> ask(transport::Contact contact, Round* round);

  Context& context_;
  Replicas& replicas_;
  Era highest_era_ = 0;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
