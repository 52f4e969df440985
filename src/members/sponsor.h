#pragma once

#include "members/invite_book.h"
#include "members/lobby.h"
#include "members/papers.h"
#include "search/outcome.h"

namespace mosaic::members {

// For a sponsor's answer.
inline constexpr Duration kRedeemTime = 5s;

// Makes invites that run out, and exchanges them for cards. Only this peer counts their uses, in its file `tickets`.
class Sponsor {
 public:
  static constexpr uint64_t kMaxUses = 10'000;

  struct Terms {
    Role role = Role::hold;
    uint64_t uses = 1;
    std::chrono::sys_seconds expires;
  };

  // Throws UnreadableFile.
  Sponsor(Lobby& lobby, const Papers& papers);

  // Fails unless the stewards have made this peer a sponsor. The ticket is durable on return.
  Task<search::Outcome<Ticket>> make_ticket(Terms terms, Time deadline);
  bool has_made(const InviteId& invite) const { return place_of(invite) < tickets_.tickets_size(); }
  // `catch_up` fetches the orders that this peer has missed, and is false if no holder could tell. Setting it drops
  // the requests that are under way.
  void before_admitting(std::function<Task<bool>()> catch_up, InviteBook* book) {
    answering_.cancel_all();
    catch_up_ = std::move(catch_up);
    book_ = book;
  }

 private:
  // Past the last if there is no such ticket.
  int place_of(const InviteId& invite) const;
  Card card_of(const wire::TicketsFile::Ticket& ticket, const PublicKey& key = {}) const;
  wire::Welcome::Refusal refusal_of(const wire::TicketsFile::Ticket& ticket, const MemberId& joiner) const;
  Task<> answer(transport::Request request);
  // Waits a moment for the network to save them. One that lacks holders does so once they have joined.
  Future<> have_uses_saved(InviteId invite, std::vector<MemberId> members);

  Runtime& runtime_;
  const Papers& papers_;
  wire::TicketsFile tickets_;
  KeptFile file_;
  std::function<Task<bool>()> catch_up_;
  InviteBook* book_ = nullptr;
  TaskScope answering_;
};

}  // namespace mosaic::members
