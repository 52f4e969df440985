#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "dht/consensus/replica.h"
#include "dht/context.h"

namespace mosaic::dht {

// Which past this folder's data belongs to. Epochs, routes and words can be compared only within one past, so peers
// of different lineages exchange nothing else. See docs/formats/replication.md#lineage.
//
// A lineage is a root, which a founding or a sweeping recovery draws, and a mark for each time that all peers may have
// restarted. A restore looks like such a restart, and so it draws another mark than the past that it gives up.
//
// A longer lineage may be that of a few folders that a restore has missed. So it is taken only once it is upheld: by a
// lease, or by so many of the anchor's voters that the others can be old disks.
class Lineage final : public transport::LineageCheck {
 public:
  // The voters of this key's range decide the marks.
  static constexpr Key kAnchor{};

  Lineage(Context& context, const std::map<Key, Replica>& replicas);
  Lineage(const Lineage&) = delete;
  Lineage& operator=(const Lineage&) = delete;
  ~Lineage() override { context_.rpc.check_lineage(nullptr); }

  // Does nothing if this peer has a lineage.
  void found(uint64_t root);
  // One for the anchor's voters to decide.
  wire::Mark draw_mark();
  // REQUIRES: it is decided.
  void add(const wire::Mark& mark);
  // This peer will take that root as soon as it meets it, or a higher one that it was invited to. The invitation ends
  // once half a minute has passed and all this peer's ranges work.
  void accept_invitation(uint64_t root);
  // Zero if there is none.
  uint64_t highest_invitation() const;
  uint64_t root() const { return own_.root(); }
  // Does nothing unless the invitation still stands.
  void take_root(uint64_t root);

  // Call it with those that answered a survey of any range.
  void note_survey(const Config& config, std::span<const PeerInfo> answered, Time began);

  // Call it when the lineage is known to have its mark for the last restart of all.
  void confirm() { is_confirmed_ = true; }
  // Until then nothing may be acknowledged, since a folder from an abandoned past could still undo it.
  bool is_confirmed() const override { return is_confirmed_; }

  // For the operator, if peers that this one called have lately turned it away.
  std::optional<std::string> why_refused() const;
  // A working network has done so, and this run has never met a peer of its own lineage.
  bool is_outcast() const;

  uint32_t digest() const override { return digest_; }
  std::string statement() const override;
  void note_kin(bool is_confirmed) override;
  void hear(const Heard& heard) override;

 private:
  struct Refusal {
    Time at;
    Address by;
    enum Cause : uint8_t { other_root, other_mark, not_upheld } cause = other_root;
  };

  // From any time, however long ago.
  bool knows(PeerId peer) const;
  // Whether the peer is in a range with this one. For a peer in none, whether it knows the other.
  bool works_with(PeerId peer) const;
  // Its invite names only itself, as the founder's does, or peers that do not answer.
  bool has_nobody_to_ask() const;
  bool should_follow(const wire::LineageStatement& other, const Heard& heard) const;
  // The last time at which this lineage is known to have been upheld.
  std::optional<Time> upheld_at() const;
  // Whether it has been upheld since this run began, which is after a restore has stopped the others.
  bool is_upheld(const wire::LineageStatement& other, const Heard& heard) const;
  bool has_accepted_last_mark(const wire::Lineage& other) const;
  void follow(const wire::Lineage& other);
  void note_stranger(const Heard& heard, const wire::Lineage& other);
  void note_unsupported(Address peer);
  void end_invitations_after(Duration delay);
  void save();

  Context& context_;
  const std::map<Key, Replica>& replicas_;
  wire::Lineage own_;
  uint32_t digest_ = 0;
  bool is_confirmed_ = false;

  // The peer from which this run took its folder's first lineage.
  std::optional<PeerId> sponsor_;
  std::optional<Time> upheld_at_;
  // By their digests, the lineages of others that were lately said to be upheld, and when they were.
  std::map<uint32_t, Time> others_upheld_at_;

  Timer invitations_end_;

  Time started_;
  bool has_met_kin_ = false;
  std::optional<Refusal> last_refusal_;
  // Only a few, and only confirmed ones.
  std::set<Address> refused_by_;
  Time next_warning_{};
};

}  // namespace mosaic::dht
