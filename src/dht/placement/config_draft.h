#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "dht/placement/floor.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {

// A peer that is willing to vote.
struct Candidate {
  PeerInfo peer;
  // Only the order matters: the lowest is chosen, other things being equal.
  double load = 0;
  bool can_hold = true;
  // It has lately been slow, so it holds only what no other peer can.
  bool slow = false;
  // If only for a smaller range.
  bool has_room = can_hold;
};

// The next epoch's configuration while it is being worked out. It knows nothing of time or the network.
// Members are named by their place in the current configuration.
class ConfigDraft {
 public:
  // Why a member is dismissed. Where nobody can replace them, those that come first here keep their votes longest.
  enum class Absence : uint8_t {
    // It may stay suspended, and keeps its vote while fewer than five would remain.
    brief,
    // It keeps its vote while fewer than four would remain.
    lasting,
    leaving,
    for_good,
  };

  // `network` is that of all the live peers. See Situation::peers.
  explicit ConfigDraft(const Config& current, Landscape network = {}, size_t peers = kVoters);
  // The first configuration of a range, in which every holder serves because there is nothing to fill.
  static Config found(Range range, std::span<const Candidate> candidates, const Landscape& network);

  // Brings the members' areas up to date.
  void locate(const PeerTable& peers);
  // The member has restarted, or `run` has taken over its address. A holder must fill again.
  void readmit(size_t member, const PeerInfo& run);
  // A holder has lost data.
  void refill(size_t member);
  void promote(size_t member);
  // Writes no longer wait for the holder. It keeps its vote, and its place unless fewer than three holders are left.
  // Even then it stays suspended while it is awaited and wanted back.
  void suspend(size_t member, bool is_relapse);
  // Whether the member is suspended, and the range lacks a holder or would gain a machine or region by it.
  bool wants_back(size_t member) const;
  // If so, it becomes a holder again, and must fill.
  void take_back(size_t member);
  // The same, but if the range has all its holders, the holder that was recruited last retires to make room, unless
  // that would cost a machine or a region.
  void take_back_for_newcomer(size_t member);
  // The same, if the range could save no write without it.
  void take_back_if_needed(size_t member);
  // A witness becomes a holder, whatever its room, if the range has fewer than three.
  void make_up_three_with(size_t member);
  // A suspended member's place is no longer kept for it.
  void give_up_on(size_t member) { slots_[member].awaited = false; }
  void note_present(size_t member) { slots_[member].absence.reset(); }
  // These take what is known of the floor, and then what each member says. See Config::needs_two_machines.
  void start_from(FloorEvidence floor) { floor_ = std::move(floor); }
  void hear_of_floor(size_t member, const wire::SurveyReply& reply);
  // The member has not answered just now, so the next epoch must have a quorum without it.
  void note_silent(size_t member) { slots_[member].answers = false; }
  // The member stops holding and is replaced as a voter. Three voters always remain.
  void dismiss(size_t member, Absence absence);
  // The holder is to be replaced, and serves until then.
  void retire(size_t member, bool retiring);
  // A retiring holder lets go, and stays on as a witness if one is needed.
  void release(size_t member) { slots_[member].release(); }
  // These peers are to be the holders, and the others serve until they do.
  void hand_over(const std::vector<PeerInfo>& team);
  // Any surplus retires.
  void set_extra_holders(size_t count);

  // Whether `recruit` could improve the draft.
  bool lacks_members() const;
  // Whether one region or area of three or more would have the majority, whichever of the members that stay were to
  // vote.
  bool leans_on_a_region() const;
  bool has_surplus() const { return staying_holders() > wanted_holders(); }
  // Adds holders and witnesses, on different machines and in different regions as far as the candidates allow. One
  // holder may retire for a candidate that improves their Spread.
  void recruit(std::span<const Candidate> candidates);
  // If all holders are on one machine, adds one on another, whatever its room. It may never finish filling, but a full
  // store takes removals, and those are what makes room.
  void recruit_second_machine(std::vector<Candidate> candidates);
  // Holders that are not retiring.
  size_t staying_holders() const;
  // Retiring and filling ones included.
  size_t holder_count() const;
  // Whether the holders that stay are all on one machine, in a network that must be able to lose it.
  bool is_confined() const { return are_confined(staying()); }
  // The same for regions and areas.
  bool is_in_one_region() const { return are_in_one_region(staying()); }
  // Whether the holders would be confined without this one, and are not with it. No filling one makes up for a serving
  // one.
  bool is_last_elsewhere(size_t member) const;
  // Whether it has a serving holder, and enough holders on enough machines to save a write.
  bool is_writable() const;
  size_t wanted_holders() const { return kHolders + extra_holders_; }
  size_t serving_besides(size_t member, bool count_retiring) const;
  bool any_filling() const;
  // The same, apart from the last holder outside one machine, which may have no room to finish.
  bool awaits_fill() const;

  // Nothing if nothing has changed.
  std::optional<Config> finish() const;

 private:
  struct Slot : Member {
    std::optional<Absence> absence = std::nullopt;
    bool answers = true;
    // Suspended, with its place kept.
    bool awaited = suspended;

    bool stays_as_holder() const { return holds() && !retiring; }
    bool stays() const { return !absence && !retiring; }
  };

  // For each hazard, how many of some voters count, if only three do of those that it stops together.
  using Cover = std::array<size_t, kHazards.size()>;

  // The peers of the slots that pass the test.
  template <typename Test>
  std::vector<PeerInfo> peers_if(Test test) const;
  std::vector<PeerInfo> staying(const Slot* besides = nullptr) const;
  bool are_confined(const std::vector<PeerInfo>& holders) const;
  bool are_in_one_region(const std::vector<PeerInfo>& holders) const;
  bool lacks_holders() const;
  const Slot* slot_of(PeerId id) const;
  // Whether the peer is at another member's address. A seat of its own would leave nobody to answer for that one.
  bool takes_over_address(const PeerInfo& peer) const;
  size_t present_on(uint32_t machine, PeerId besides) const;
  size_t holders_on(uint32_t machine) const;
  size_t holders_in(uint32_t area) const;
  size_t present_count() const;
  bool has_crowded_machine() const;
  // Whether a part-time witness would have a vote, or part-time holders the majority.
  bool lacks_steady_witnesses() const;
  // Of the voters that would be chosen from the members that stay, and the `recruit`.
  Cover cover(const PeerInfo* recruit = nullptr) const;
  // Whether some hazard would stop most of those voters.
  bool is_exposed() const;
  const Candidate* best_holder(std::span<const Candidate> candidates) const;
  const Candidate* best_witness(std::span<const Candidate> candidates) const;
  // The peer's slot, made as a witness's if it has none.
  Slot& replica(const PeerInfo& peer);
  void add_holder(const PeerInfo& peer);
  // Those go that add least to the spread, and the latest among equals.
  void retire_surplus();
  // Whether the spread would grow with the peer as a holder, and any surplus retired.
  bool is_widened_by(const PeerInfo& peer) const;
  void spread_out(std::span<const Candidate> candidates);
  // A member that is absent in this way keeps its vote while the range has fewer voters.
  size_t least_voters(Absence absence) const;
  // Whether the range is of a network of three, in which only one disk may be old.
  bool is_of_three() const { return current_.voter_count() == kMinCopies && !current_.unanimous; }
  // Five instead of seven, if only so three machines can decide without the fourth.
  std::vector<bool> choose_voters(bool has_floor) const;
  // No hazard gets the majority while another member could vote instead.
  std::vector<bool> deal_votes(std::span<const Slot> slots, size_t count) const;
  std::vector<PeerInfo> voters_of(const std::vector<bool>& votes) const;
  // Silent members keep their votes for now, if the range would otherwise come to depend on one region or area.
  void keep_even(Hazard hazard, std::vector<bool>& votes) const;
  // Gives votes to members that answer, even to leaving ones, until those could decide the epoch after the next.
  void keep_quorum(std::vector<bool>& votes) const;
  bool must_be_unanimous(const std::vector<bool>& votes) const;
  void put_successors_first(std::vector<Member>& members) const;

  Config current_;
  Landscape network_;
  size_t peers_;
  Epoch epoch_;
  std::vector<Slot> slots_;
  size_t extra_holders_;
  FloorEvidence floor_;
};

}  // namespace mosaic::dht
