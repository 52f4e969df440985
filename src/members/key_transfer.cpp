#include "members/key_transfer.h"

#include "dht/wire_time.h"
#include "members/boxes.h"
#include "members/packed.h"

namespace mosaic::members {
namespace {

constexpr Duration kTimeout = 2s;

}  // namespace

wire::KeyReply grant_key(const Papers& papers, const wire::KeyRequest& request, Runtime& runtime) {
  const std::optional<Card> card = unpack<Card>(request.card());
  if (!card || !papers.key() || papers.card().role != Role::hold) {
    return {};
  }
  const Bans bans = papers.bans();
  wire::KeyGrant grant;
  grant.set_run_number(request.run_number());
  if (papers.ledger().admits(*card) || (card->role == Role::hold && bans.spares(card->member()))) {
    wire::Key& key = *grant.mutable_key() = *papers.key();
    bans.write_to(key);
    if (card->role != Role::hold) {
      const Secret own = guest_secret(*unpack<Secret>(key.secret()), incarnation_of(*card, request.run_number()));
      key.set_secret(std::string(bytes_of(own)));
    }
    grant.set_age_ms(
        dht::to_wire_ms(std::min(runtime.clock.now() - papers.key_made(), TrafficKeys::kStandsAloneAfter)));
  } else if (!bans.is_complete(papers.ledger())) {
    return {};  // It may yet be spared.
  }
  wire::KeyReply reply;
  reply.set_card(std::string(bytes_of(papers.card())));
  reply.set_grant(
      seal_for(card->key, papers.credentials().seed, grant.SerializeAsString(), runtime.random).value_or(""));
  return reply;
}

Task<KeyAnswer> fetch_key(Lobby* lobby, Papers* papers, Address from) {
  wire::KeyRequest request;
  request.set_card(std::string(bytes_of(papers->card())));
  request.set_run_number(papers->run_number());
  const auto reply = co_await lobby->rpc.ask<wire::KeyReply>({from}, Lobby::kKey, request, kTimeout);
  const std::optional<Card> giver = reply ? unpack<Card>(reply->card()) : std::nullopt;
  if (!giver || giver->role != Role::hold || !papers->ledger().admits(*giver)) {
    co_return KeyAnswer::none;
  }
  const std::optional<std::string> opened = open_from(giver->key, papers->credentials().seed, reply->grant());
  wire::KeyGrant grant;
  if (!opened || !grant.ParseFromString(*opened) || grant.run_number() != papers->run_number()) {
    co_return KeyAnswer::none;
  }
  if (!grant.has_key()) {
    // The giver may lack an order that lets this peer in.
    co_return papers->ledger().admits(papers->card()) ? KeyAnswer::none : KeyAnswer::refused;
  }
  papers->consider(grant.key(), (grant.age_ms() * 1ms) + (lobby->rpc.round_trip(from).value_or(0s) / 2));
  co_return KeyAnswer::granted;
}

}  // namespace mosaic::members
