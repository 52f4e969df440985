#include "dht/consensus/lineage.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr std::string_view kNote = "lineage";
// With these, a statement fits a datagram.
constexpr int kMarksKept = 256;
constexpr int kInvitationsKept = 4;
constexpr size_t kOthersKept = 16;
// Of one range's members, by docs/guarantees.md.
constexpr size_t kMostOldDisks = 2;
constexpr Duration kRefusalRemembered = 60s;
constexpr Duration kWarningInterval = 10min;
constexpr Duration kRelativesRemembered = 10min;

bool is_blank(const wire::Lineage& lineage) { return lineage.root() == 0 && lineage.length() == 0; }

bool is_invited_to(const wire::Lineage& lineage, uint64_t root) {
  return std::ranges::count(lineage.invitations(), root) > 0;
}

// False if `earlier` ends too long ago to tell.
bool continues(const wire::Lineage& later, const wire::Lineage& earlier) {
  if (later.root() != earlier.root() || later.length() <= earlier.length()) {
    return false;
  }
  const int64_t shared = int64_t{later.marks_size()} - (later.length() - earlier.length());
  return earlier.marks().empty() ||
         (shared > 0 && later.marks(static_cast<int>(shared) - 1) == *earlier.marks().rbegin());
}

uint32_t digest_of(const wire::Lineage& lineage) {
  const uint32_t last = lineage.marks().empty() ? 0 : *lineage.marks().rbegin();
  return is_blank(lineage) ? 0 : static_cast<uint32_t>(hash64(bytes_of(last), lineage.root()));
}

wire::Lineage noted_in(const Store& store) {
  wire::Lineage lineage;
  if (const auto note = store.notes().find(kNote); note != store.notes().end()) {
    lineage.ParseFromString(note->second);
  }
  return lineage;
}

bool names(const Replica& replica, PeerId peer) {
  return std::ranges::count(replica.config().members, peer, [](const Member& member) { return member.peer.id; }) > 0;
}

// As many of the voters as keep their disks in a restart of all that must work, but no more than three.
size_t voters_to_uphold(const Config& config) {
  if (config.unanimous || config.voter_count() < kMinCopies) {
    return 1;
  }
  return config.voter_count() <= kHolders ? 2 : 3;
}

template <typename Number>
void add_within(int most, google::protobuf::RepeatedField<Number>& numbers, Number number) {
  if (numbers.size() >= most) {
    numbers.erase(numbers.begin());
  }
  numbers.Add(number);
}

}  // namespace

Lineage::Lineage(Context& context, const std::map<Key, Replica>& replicas)
    : context_(context),
      replicas_(replicas),
      own_(noted_in(context.store)),
      digest_(digest_of(own_)),
      started_(context.now()),
      recovery_awaited_until_(started_ + kTimeToMeetKin) {
  context_.rpc.check_lineage(this);
}

uint64_t Lineage::past_in(const Store& store) {
  const wire::Lineage lineage = noted_in(store);
  return ((uint64_t{lineage.length()} + 1) << 32) | digest_of(lineage);
}

void Lineage::save() {
  if (std::exchange(digest_, digest_of(own_)) != digest_of(own_)) {
    chosen_at_.reset();
    awaited_at_.reset();
  }
  context_.store.put_note(kNote, own_.SerializeAsString());
  // A client or a spare has no other cause to sync.
  std::ignore = context_.store.sync();
}

void Lineage::found(uint64_t root) {
  if (is_blank(own_)) {
    own_.set_root(root);
    save();
  }
}

wire::Mark Lineage::draw_mark() {
  wire::Mark mark;
  mark.set_place(own_.length() + 1);
  mark.set_value(static_cast<uint32_t>(context_.runtime.random()));
  return mark;
}

void Lineage::add(const wire::Mark& mark) {
  if (mark.place() == own_.length() + 1) {
    own_.set_length(mark.place());
    add_within(kMarksKept, *own_.mutable_marks(), mark.value());
    save();
  }
}

void Lineage::accept_invitation(uint64_t root) {
  if (own_.is_recovered() && root <= own_.root()) {
    return;
  }
  recovery_awaited_until_ = context_.now() + kInvitationsLast;
  if (!is_invited_to(own_, root)) {
    add_within(kInvitationsKept, *own_.mutable_invitations(), root);
    save();
  }
}

bool Lineage::may_decline() const { return is_invited() && context_.now() >= recovery_awaited_until_; }

void Lineage::decline_invitations() {
  own_.clear_invitations();
  save();
}

uint64_t Lineage::highest_recovery_root() const {
  return std::max(own_.is_recovered() ? own_.root() : 0, is_invited() ? std::ranges::max(own_.invitations()) : 0);
}

bool Lineage::take_root(uint64_t root) {
  if (!is_invited_to(own_, root)) {
    return false;
  }
  wire::Lineage next = own_;
  next.set_root(root);
  next.set_is_recovered(true);
  follow(next);
  return true;
}

void Lineage::follow(const wire::Lineage& other) {
  if (other.root() != own_.root()) {
    // So two recoveries at once end with one root.
    auto& invitations = *own_.mutable_invitations();
    invitations.erase(std::ranges::remove_if(invitations, [&](uint64_t root) { return root <= other.root(); }).begin(),
                      invitations.end());
  }
  own_.set_root(other.root());
  own_.set_is_recovered(other.is_recovered());
  own_.set_length(other.length());
  *own_.mutable_marks() = other.marks();
  save();
  if (const auto upheld = others_upheld_at_.extract(digest_)) {
    upheld_at_ = upheld.mapped();
  }
  if (last_refusal_ && last_refusal_->cause == Refusal::not_upheld) {
    last_refusal_.reset();
  }
}

bool Lineage::has_joined() const {
  return !context_.options.client_only && (!replicas_.empty() || context_.directory.has_routes());
}

std::string Lineage::statement() const {
  wire::LineageStatement statement;
  statement.set_peer(static_cast<uint64_t>(context_.self.id));
  *statement.mutable_lineage() = own_;
  statement.set_holds_nothing(std::ranges::none_of(replicas_ | std::views::values, &Replica::holds));
  statement.set_has_joined(has_joined());
  const auto ms_since = [this](std::optional<Time> time) { return time ? ((context_.now() - *time) / 1ms) + 1 : 0; };
  statement.set_upheld_ms_ago(ms_since(upheld_at()));
  statement.set_chosen_ms_ago(ms_since(chosen_at_));
  statement.mutable_awaited_voters()->Add(awaited_voters_.begin(), awaited_voters_.end());
  statement.set_awaited_ms_ago(ms_since(awaited_at_));
  return statement.SerializeAsString();
}

void Lineage::note_survey(const Config& config, std::span<const PeerInfo> answered, Time began) {
  if (!config.range.contains(kAnchor)) {
    return;
  }
  std::vector<uint64_t> missing;
  for (const Member& member : config.members) {
    if (member.votes && std::ranges::count(answered, member.peer.id, &PeerInfo::id) == 0) {
      missing.push_back(static_cast<uint64_t>(member.peer.id));
    }
  }
  const size_t voters = config.voter_count() - missing.size();
  if (voters >= voters_to_uphold(config)) {
    upheld_at_ = std::max(upheld_at_, std::optional(began));
  }
  const bool may_be_old_disks = missing.size() <= kMostOldDisks && voters > 1;
  awaited_voters_ = may_be_old_disks ? std::move(missing) : std::vector<uint64_t>();
  awaited_at_ = began;
}

std::optional<Time> Lineage::upheld_at() const {
  std::optional<Time> latest = upheld_at_;
  for (const Replica& replica : replicas_ | std::views::values) {
    if (replica.lease_until() != Time{}) {
      latest = std::max(latest, std::optional(replica.lease_until() - kTrustedLease));
    }
  }
  return latest;
}

// Its proposer may have been the only one to learn of it before all stopped.
bool Lineage::has_accepted_last_mark(const wire::Lineage& other) const {
  const auto anchor = replicas_.find(kAnchor);
  const std::optional<wire::Successors> value = anchor == replicas_.end() ? std::nullopt : anchor->second.accepted();
  return value && !other.marks().empty() && value->mark().place() == other.length() &&
         value->mark().value() == *other.marks().rbegin();
}

bool Lineage::is_upheld(const wire::LineageStatement& other, const Heard& heard) const {
  const wire::Lineage& theirs = other.lineage();
  // A spare may be the only peer that a newcomer's invite names.
  const bool is_best_word = replicas_.empty() && other.holds_nothing() && heard.is_confirmed;
  return theirs.length() == 0 || is_best_word || has_accepted_last_mark(theirs) ||
         others_upheld_at_.contains(digest_of(theirs));
}

void Lineage::note_kin(bool is_confirmed) {
  has_met_kin_ = true;
  is_confirmed_ |= is_confirmed;
}

bool Lineage::knows(PeerId peer) const {
  return context_.directory.peer(peer) ||
         std::ranges::any_of(replicas_ | std::views::values, [&](const Replica& one) { return names(one, peer); });
}

bool Lineage::works_with(PeerId peer) const {
  auto seats = replicas_ | std::views::values | std::views::filter([this](const Replica& one) {
                 return !one.outdated() && names(one, context_.self.id);
               });
  return seats.empty() ? knows(peer) : std::ranges::any_of(seats, [&](const Replica& one) { return names(one, peer); });
}

bool Lineage::has_nobody_to_ask() const {
  return context_.options.contacts.empty() || context_.now() - started_ >= kTimeToMeetKin;
}

bool Lineage::is_in_this_run(uint64_t ms_ago) const {
  return ms_ago > 0 && std::cmp_less_equal(ms_ago, (context_.now() - started_) / 1ms);
}

bool Lineage::is_awaited_by(const wire::LineageStatement& other) const {
  return is_in_this_run(other.awaited_ms_ago()) &&
         std::ranges::count(other.awaited_voters(), static_cast<uint64_t>(context_.self.id)) > 0;
}

bool Lineage::should_follow(const wire::LineageStatement& other, const Heard& heard) const {
  const wire::Lineage& theirs = other.lineage();
  const bool is_empty = replicas_.empty() && !context_.directory.has_routes();
  if (is_blank(own_)) {
    // After a restart of all, a small network is confirmed only once this peer has voted. A working one calls sooner.
    const bool is_network =
        heard.is_confirmed || (is_in_this_run(other.upheld_ms_ago()) && context_.now() - started_ >= kTimeToMeetKin);
    // Data without a lineage may be of any network, and only its peers' ids tell which. It missed any recovery.
    return is_empty ? heard.was_asked || knows(PeerId{other.peer()}) || (is_network && has_nobody_to_ask())
                    : !theirs.is_recovered() && knows(PeerId{other.peer()});
  }
  // It joined while a recovery was under way, too late for the muster.
  if (theirs.is_recovered() && theirs.root() != own_.root() && replicas_.empty() && sponsor_ == PeerId{other.peer()} &&
      context_.now() < sponsored_until_) {
    return true;
  }
  // A stranger may have joined after the backup that this folder has just been restored from, even at an address that
  // this peer calls. But then no working network has confirmed it, no operator has chosen it since, and it lacks more
  // voters than can be old disks.
  return continues(theirs, own_) &&
         (is_awaited_by(other) || has_accepted_last_mark(theirs) || is_in_this_run(other.chosen_ms_ago()) ||
          works_with(PeerId{other.peer()}) || (heard.is_confirmed && knows(PeerId{other.peer()})) ||
          (heard.was_asked && (heard.is_confirmed || is_empty)));
}

void Lineage::hear(const Heard& heard) {
  wire::LineageStatement other;
  if (!other.ParseFromArray(heard.statement.data(), static_cast<int>(heard.statement.size()))) {
    return;
  }
  const wire::Lineage& theirs = other.lineage();
  if (is_in_this_run(other.upheld_ms_ago())) {
    const Duration age = other.upheld_ms_ago() * 1ms;
    if (others_upheld_at_.size() >= kOthersKept) {
      others_upheld_at_.clear();
    }
    Time& upheld = others_upheld_at_[digest_of(theirs)];
    upheld = std::max(upheld, context_.now() - age);
  }
  note_relative(other, heard.from);
  const bool is_ahead = should_follow(other, heard);
  if (is_invited_to(own_, theirs.root()) || (is_ahead && is_upheld(other, heard))) {
    if (is_blank(own_) && replicas_.empty() && other.chosen_ms_ago() > 0) {
      sponsor_ = PeerId{other.peer()};
      sponsored_until_ = context_.now() - Duration(other.chosen_ms_ago() * 1ms) + kInvitationsLast;
    }
    follow(theirs);
  } else if (is_ahead || (heard.was_asked && !is_blank(own_) && continues(theirs, own_))) {
    note_unsupported(heard.from);
  } else if (!is_blank(theirs) && !continues(own_, theirs) && (is_blank(own_) || !continues(theirs, own_)) &&
             !is_invited_to(theirs, own_.root())) {
    note_stranger(heard, theirs);
  }
}

void Lineage::note_relative(const wire::LineageStatement& other, Address address) {
  const wire::Lineage& theirs = other.lineage();
  if (!other.has_joined() || !(continues(theirs, own_) || continues(own_, theirs))) {
    return;
  }
  const Time now = context_.now();
  std::erase_if(relatives_, [&](const auto& entry) { return now - entry.second.heard_at > kRelativesRemembered; });
  relatives_[PeerId{other.peer()}] = {.address = address, .length = theirs.length(), .heard_at = now};
}

void Lineage::note_unsupported(Address peer) {
  if (const Time now = context_.now(); now - started_ >= kTimeToMeetKin && !is_confirmed_) {
    last_refusal_ = {.at = now, .by = peer, .cause = Refusal::not_upheld};
    if (now >= next_warning_) {
      next_warning_ = now + kWarningInterval;
      context_.runtime.log.warn(*why_refused());
    }
  }
}

void Lineage::note_stranger(const Heard& heard, const wire::Lineage& other) {
  const Time now = context_.now();
  if (heard.was_asked) {
    last_refusal_ = {
        .at = now, .by = heard.from, .cause = other.root() == own_.root() ? Refusal::other_mark : Refusal::other_root};
    is_refused_by_a_contact_ |= std::ranges::count(context_.options.contacts, heard.from) > 0;
    if (heard.is_confirmed && refused_by_.size() < kMinCopies) {
      refused_by_.insert(heard.from);
    }
  } else if (is_blank(own_)) {
    return;  // This peer's own calls will tell.
  }
  if (now >= next_warning_) {
    next_warning_ = now + kWarningInterval;
    context_.runtime.log.warn(
        heard.was_asked && !has_met_kin_
            ? *why_refused()
            : fmt::format("ignoring the peer at {}, whose data is of another founding, restore or recovery",
                          heard.from.text()));
  }
}

std::optional<std::string> Lineage::why_refused() const {
  if (!last_refusal_ || context_.now() - last_refusal_->at > kRefusalRemembered ||
      (last_refusal_->cause == Refusal::not_upheld && is_confirmed_)) {
    return std::nullopt;
  }
  if (last_refusal_->cause == Refusal::not_upheld) {
    return fmt::format(
        "The peer at {} has a later past than this one, which the network may have given up. Nothing was changed on "
        "either side. After a restore, stop every peer that was not restored, and put its backup back, or start it "
        "with --rejoin "
        "once the others work. Otherwise start the missing peers, or run `mosaic recover` at that peer.",
        last_refusal_->by.text());
  }
  return fmt::format(
      "The peer at {} turns this one away, since their data has different pasts: {}. Nothing was changed on either "
      "side. To join that network and bring this folder's records along, start with --rejoin and --join with an invite "
      "from that peer.",
      last_refusal_->by.text(),
      last_refusal_->cause == Refusal::other_mark
          ? "one side was restored from a backup without the other"
          : "they are of different foundings, or `mosaic recover` was run on one side without the other");
}

bool Lineage::is_outcast() const {
  return !has_met_kin_ && refused_by_.size() >= kMinCopies && context_.now() - started_ >= kTimeToMeetKin &&
         why_refused();
}

}  // namespace mosaic::dht
