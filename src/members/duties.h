#pragma once

#include "members/expulsion_draft.h"
#include "members/go_between.h"
#include "members/invite_book.h"
#include "members/member.h"
#include "members/seconders.h"
#include "members/thumbnail_eraser.h"
#include "members/warden.h"

namespace mosaic::members {

// Why a run must end.
struct Fate {
  enum class Kind : uint8_t {
    // It is to start again, with another card.
    new_role,
    // A new invite would let it in.
    not_admitted,
    expelled,
  };

  Kind kind{};
  // For the operator.
  std::string reason;
};

// What a running peer does about the stewards' orders.
class Duties {
 public:
  // So that orders stay a small part of a peer's memory. Beyond it, only blocks are refused.
  static constexpr size_t kMaxLedgerBytes = size_t{4} << 20;

  struct Peer {
    Runtime& runtime;
    transport::Rpc& rpc;
    dht::Dht& dht;
    storage::DiskStore& store;
    // Those of its invite.
    std::vector<Address> contacts;
    // Runs at most once.
    std::function<void(Fate)> end;
  };

  // Throws UnreadableFile.
  Duties(Member& member, Peer peer);
  ~Duties();

  Member& member() { return member_; }
  const Ledger& ledger() const { return papers_.ledger(); }
  Roll& roll() { return roll_; }
  const Sources& sources() const { return sources_; }

  // Fetches the orders that this peer has missed, for a few seconds at most. Call it before drafting one.
  Task<Support> catch_up();
  Task<search::Outcome<wire::Order::Expulsion>> draft(Expellees expellees);
  // Puts the order into force, or returns why not. It is safe to repeat. On success three holders have synced it, or
  // all of a smaller network, and those whom it expels are shut out unless `Bans` spares them. Other peers act on it as
  // it reaches them. After `busy` it may be in force or not.
  Task<std::optional<search::Failure>> submit(Order order, Time deadline);

 private:
  // By the ledger alone.
  std::optional<search::Failure> object_to(const Order& order) const;
  // For orders that do harm if this peer's view of the network is out of date.
  Task<std::optional<search::Failure>> ask_for_objections(const Order* order, Support support);
  Task<std::optional<search::Failure>> enforce(const Order* order, Time deadline);
  // Saves in the network that the invites of those whom it names admit nobody else.
  Task<bool> end_invites(const wire::Order::Expulsion* expulsion, Time deadline);
  Task<Support> seconders_by(Time deadline);
  Task<bool> knows_all_orders();
  Task<> judge_brought_expulsions();
  void note_change();
  void note_refusal();
  void review_standings();
  bool is_needed_after_the_cuts() const;
  Task<> hand_over();
  Task<> start_again();
  void end();

  Member& member_;
  Papers& papers_;
  Peer peer_;
  Sources sources_;
  Roll roll_;
  InviteBook invites_;
  GoBetween go_between_;
  Warden warden_;
  ThumbnailEraser eraser_;
  Timer last_moment_;
  TaskScope judging_;
  TaskScope ending_;
};

}  // namespace mosaic::members
