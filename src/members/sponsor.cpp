#include "members/sponsor.h"

#include <fmt/core.h>

#include "members/boxes.h"
#include "members/packed.h"

namespace mosaic::members {
namespace {

using search::Failure;

constexpr int kMaxTickets = 10'000;
// To tell a latecomer why.
constexpr std::chrono::seconds kKeepExpired = 24h * 30;
constexpr Duration kSaveTime = 3s;
// With the time to catch up, these fit kRedeemTime.
constexpr Duration kTimeToReadUses = 1500ms;
constexpr Duration kWaitForSavedUses = 500ms;
constexpr Duration kTimeToSaveUses = 10min;

bool has_used(const wire::TicketsFile::Ticket& ticket, const MemberId& member) {
  return std::ranges::count(list_in<MemberId>(ticket.members()), member) > 0;
}

}  // namespace

Sponsor::Sponsor(Lobby& lobby, const Papers& papers)
    : runtime_(lobby.runtime),
      papers_(papers),
      file_(runtime_, "tickets", [this] { return tickets_.SerializeAsString(); }) {
  tickets_.ParseFromString(file_.read());
  lobby.rpc.serve(Lobby::kRedeem, [this](transport::Request request) { answering_.spawn(answer(std::move(request))); });
}

Task<search::Outcome<Ticket>> Sponsor::make_ticket(Terms terms, Time deadline) {
  if (!papers_.ledger().may_sponsor(papers_.card().member())) {
    co_return Failure{Failure::Kind::forbidden,
                      "this peer may not invite. Ask at a sponsor, or make it one: that takes a steward's key, as "
                      "`mosaic invite --steward-key FILE` or `mosaic steward sponsor`"};
  }
  auto& all = *tickets_.mutable_tickets();
  const int64_t long_ago = (runtime_.clock.calendar_time() - kKeepExpired).time_since_epoch().count();
  all.erase(std::remove_if(all.begin(), all.end(), [=](const auto& one) { return one.expires() < long_ago; }),
            all.end());
  if (all.size() >= kMaxTickets) {
    co_return Failure{Failure::Kind::too_large, fmt::format("a peer keeps at most {} invites", kMaxTickets)};
  }
  const auto secret = draw<Secret>(runtime_.random);
  wire::TicketsFile::Ticket& kept = *all.Add();
  kept.set_number(std::string(bytes_of(runtime_.random())));
  kept.set_secret(std::string(bytes_of(secret)));
  kept.set_role(static_cast<uint8_t>(terms.role));
  kept.set_uses(terms.uses);
  kept.set_expires(terms.expires.time_since_epoch().count());
  const Ticket ticket{papers_.credentials().door_key, card_of(kept).invite(), secret, terms.role};
  file_.save_after(0s);
  if (!co_await file_.is_saved_by(deadline)) {
    co_return Failure{Failure::Kind::busy, "this peer cannot save the invite; is its disk full?"};
  }
  co_return ticket;
}

int Sponsor::place_of(const InviteId& invite) const {
  const auto& all = tickets_.tickets();
  return std::ranges::find(all, invite, [this](const auto& ticket) { return card_of(ticket).invite(); }) - all.begin();
}

Card Sponsor::card_of(const wire::TicketsFile::Ticket& ticket, const PublicKey& key) const {
  return {key, papers_.card().member(), ByteReader(ticket.number()).read<decltype(Card::ticket_number)>(),
          static_cast<Role>(ticket.role())};
}

wire::Welcome::Refusal Sponsor::refusal_of(const wire::TicketsFile::Ticket& ticket, const MemberId& joiner) const {
  const Ledger& ledger = papers_.ledger();
  const auto members = list_in<MemberId>(ticket.members());
  // Whoever is expelled still has the invite, and could come back under a new key.
  const auto is_expelled = [&, invite = card_of(ticket).invite()](const MemberId& member) {
    return ledger.expulsion_of(member, invite) != nullptr;
  };
  if (!ledger.may_sponsor(papers_.card().member()) || is_expelled(joiner) ||
      std::ranges::any_of(members, is_expelled)) {
    return wire::Welcome::ENDED;
  }
  if (has_used(ticket, joiner)) {
    return wire::Welcome::NONE;
  }
  if (runtime_.clock.calendar_time().time_since_epoch().count() >= ticket.expires()) {
    return wire::Welcome::EXPIRED;
  }
  return members.size() >= ticket.uses() ? wire::Welcome::USED_UP : wire::Welcome::NONE;
}

Task<> Sponsor::answer(transport::Request request) {
  wire::RedeemRequest asked;
  asked.ParseFromString(request.body);
  auto& all = *tickets_.mutable_tickets();
  const auto invite = ByteReader(asked.invite()).read<InviteId>();
  auto ticket = all.begin() + place_of(invite);
  const Secret secret = ticket != all.end() ? ByteReader(ticket->secret()).read<Secret>() : Secret();
  const std::optional<PublicKey> key = unpack<PublicKey>(open_under(secret, asked.member_key()).value_or(""));
  if (ticket == all.end() || !key) {
    request.reply({});
    co_return;
  }
  bool knows_all_orders = true;
  std::optional<InviteUses> saved = InviteUses();
  if (catch_up_) {
    knows_all_orders = co_await catch_up_();
    saved = co_await book_->read(invite, runtime_.clock.now() + kTimeToReadUses);
  }
  // Tickets may have come and gone meanwhile.
  ticket = all.begin() + place_of(invite);
  if (ticket == all.end()) {
    co_return;
  }
  const bool is_current = knows_all_orders && saved;
  const InviteUses uses = std::move(saved).value_or(InviteUses());
  const auto own = list_in<MemberId>(ticket->members());
  std::vector<MemberId> members(own.begin(), own.end());
  members.insert(members.end(), uses.members.begin(), uses.members.end());
  ticket->set_members(pack_set(std::move(members)));
  const Card card = card_of(*ticket, *key);
  wire::Welcome welcome;
  welcome.set_refusal(uses.has_ended ? wire::Welcome::ENDED : refusal_of(*ticket, card.member()));
  if (welcome.refusal() == wire::Welcome::NONE) {
    if (!has_used(*ticket, card.member())) {
      // An earlier user may have been expelled. A first use is safe, and lets a last survivor find company.
      if (!is_current && !ticket->members().empty()) {
        co_return;
      }
      append(*ticket->mutable_members(), card.member());
      file_.save_after(0s);
    }
    std::vector<MemberId> unsaved;
    std::ranges::copy_if(list_in<MemberId>(ticket->members()), std::back_inserter(unsaved),
                         [&](const MemberId& member) { return !uses.members.contains(member); });
    if (book_ != nullptr) {
      co_await have_uses_saved(invite, std::move(unsaved));
    }
    // A restart must not forget a use.
    if (!co_await file_.is_saved_by(runtime_.clock.now() + kSaveTime)) {
      co_return;
    }
    welcome.set_card(std::string(bytes_of(card.signed_by(papers_.signing_key()))));
    welcome.set_root(std::string(bytes_of(papers_.ledger().root())));
    welcome.set_mandate(std::string(bytes_of(papers_.ledger().mandate())));
  }
  request.reply(seal_under(secret, welcome.SerializeAsString(), runtime_.random));
}

Future<> Sponsor::have_uses_saved(InviteId invite, std::vector<MemberId> members) {
  Clock& clock = runtime_.clock;
  const Promise<> done(clock);
  const auto save = [](Clock* clock, Task<bool> saving, Promise<> done) -> Task<> {
    Timer patience(*clock);
    patience.set(clock->now() + kWaitForSavedUses, [done] { done.set(); });
    co_await saving;
    done.set();
  };
  answering_.spawn(save(&clock, book_->save_uses(invite, std::move(members), clock.now() + kTimeToSaveUses), done));
  return done.future();
}

}  // namespace mosaic::members
