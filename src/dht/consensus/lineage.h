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
// lease, by so many of the anchor's voters that the others can be old disks, or by the operator's recovery.
class Lineage final : public transport::LineageCheck {
 public:
  // The voters of this key's range decide the marks.
  static constexpr Key kAnchor{};
  // At least, unless the peer restarts.
  static constexpr Duration kInvitationsLast = 20s;
  // By then a peer that has started has knocked at the addresses that it knows. It keeps an invitation so long.
  static constexpr Duration kTimeToMeetKin = 5s;

  // A peer that may have data, and whose lineage continues this one or is continued by it.
  struct Relative {
    Address address;
    uint32_t length = 0;
    Time heard_at;
  };

  Lineage(Context& context, const std::map<Key, Replica>& replicas);
  Lineage(const Lineage&) = delete;
  Lineage& operator=(const Lineage&) = delete;
  ~Lineage() override { context_.rpc.check_lineage(nullptr); }

  // For copies: the digest, and in the upper half the length plus one.
  static uint64_t past_in(const Store& store);

  // Does nothing if this peer has a lineage.
  void found(uint64_t root);
  // One for the anchor's voters to decide.
  wire::Mark draw_mark();
  // REQUIRES: it is decided.
  void add(const wire::Mark& mark);
  // This peer will take that root as soon as it meets it, or a higher one that it was invited to. Does nothing if a
  // recovery has already given it one as high. A repeated invitation lasts anew.
  void accept_invitation(uint64_t root);
  // Meanwhile it neither votes nor takes part in a write. So the past that it may leave never comes to rely on it.
  bool is_invited() const { return !own_.invitations().empty(); }
  // Whether it is invited, and has given the recovery time to come: kInvitationsLast, or after a start, enough to
  // knock.
  bool may_decline() const;
  // Durable before any later vote or write is.
  void decline_invitations();
  // Of those that recoveries have given or offered to this peer. Zero if there is none.
  uint64_t highest_recovery_root() const;
  uint64_t root() const { return own_.root(); }
  // False unless the invitation still stands.
  bool take_root(uint64_t root);

  // Call it with those that answered a survey of any range.
  void note_survey(const Config& config, std::span<const PeerInfo> answered, Time began);
  // The operator has chosen this past, so older disks may follow it, even those that have never heard of this peer.
  void uphold() { upheld_at_ = chosen_at_ = context_.now(); }
  // Those heard in the last minutes, even if they have the same lineage by now.
  const std::map<PeerId, Relative>& relatives() const { return relatives_; }
  uint32_t length() const { return own_.length(); }
  // It is no client, and has a range or a route.
  bool has_joined() const;

  // Call it when the lineage is known to have its mark for the last restart of all.
  void confirm() { is_confirmed_ = true; }
  // Until then nothing may be acknowledged, since a folder from an abandoned past could still undo it.
  bool is_confirmed() const override { return is_confirmed_; }

  // For the operator, if peers that this one called have lately turned it away.
  std::optional<std::string> why_refused() const;
  // A working network has done so, and this run has never met a peer of its own lineage.
  bool is_outcast() const;
  // One of the invite's peers has done so in this run.
  bool is_refused_by_a_contact() const { return is_refused_by_a_contact_; }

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
  // Its invite names only itself, as the founder's does, or peers that have given it no lineage.
  bool has_nobody_to_ask() const;
  // Whether what another peer says has happened so long ago lies within this run. Zero stands for never.
  bool is_in_this_run(uint64_t ms_ago) const;
  bool is_awaited_by(const wire::LineageStatement& other) const;
  bool should_follow(const wire::LineageStatement& other, const Heard& heard) const;
  // The last time at which this lineage is known to have been upheld.
  std::optional<Time> upheld_at() const;
  // Whether it has been upheld since this run began, which is after a restore has stopped the others.
  bool is_upheld(const wire::LineageStatement& other, const Heard& heard) const;
  bool has_accepted_last_mark(const wire::Lineage& other) const;
  void follow(const wire::Lineage& other);
  void note_relative(const wire::LineageStatement& other, Address address);
  void note_stranger(const Heard& heard, const wire::Lineage& other);
  void note_unsupported(Address peer);
  void save();

  Context& context_;
  const std::map<Key, Replica>& replicas_;
  wire::Lineage own_;
  uint32_t digest_ = 0;
  bool is_confirmed_ = false;

  // The peer from which this run took its folder's first lineage, if that had answered a recovery's muster by then. It
  // stands in for the invitation that this peer came too late for, and for no longer.
  std::optional<PeerId> sponsor_;
  Time sponsored_until_{};
  std::optional<Time> upheld_at_;
  // When this very lineage was last upheld here by a recovery.
  std::optional<Time> chosen_at_;
  // The anchor's voters that the last survey lacked, if they are few enough to be old disks, and when it began.
  std::vector<uint64_t> awaited_voters_;
  std::optional<Time> awaited_at_;
  // By their digests, the lineages of others that were lately said to be upheld, and when they were.
  std::map<uint32_t, Time> others_upheld_at_;
  std::map<PeerId, Relative> relatives_;

  Time started_;
  Time recovery_awaited_until_;
  bool has_met_kin_ = false;
  bool is_refused_by_a_contact_ = false;
  std::optional<Refusal> last_refusal_;
  // Only a few, and only confirmed ones.
  std::set<Address> refused_by_;
  Time next_warning_{};
};

}  // namespace mosaic::dht
