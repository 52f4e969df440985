#include "members/expulsion_draft.h"

#include <fmt/core.h>

#include "dht/config.h"
#include "members/packed.h"

namespace mosaic::members {
namespace {

using search::bad_request;
using search::Failure;

search::Outcome<MemberId> member_with(dht::PeerId peer, std::span<const Sighting> roll) {
  std::set<MemberId> found;
  for (const Sighting& seen : roll) {
    if (seen.peer == peer) {
      found.insert(seen.standing.member);
    }
  }
  if (found.size() == 1) {
    return *found.begin();
  }
  return Failure{found.empty() ? Failure::Kind::not_found : Failure::Kind::bad_request,
                 fmt::format("{} the id {:016x}; `mosaic members` lists each one's id and key, and either will do",
                             found.empty() ? "no member has" : "several members have", static_cast<uint64_t>(peer))};
}

bool are_all_known(const Expellees& wanted, std::span<const Sighting> roll) {
  const auto standings = roll | std::views::transform(&Sighting::standing);
  return std::ranges::all_of(
             wanted.members,
             [&](const MemberId& id) { return std::ranges::count(standings, id, &Standing::member) > 0; }) &&
         std::ranges::all_of(wanted.invites, [&](const InviteId& id) {
           return wanted.is_own_invite(id) || std::ranges::count(standings, id, &Standing::invite) > 0;
         });
}

// It could be neither kept nor spared.
std::optional<dht::PeerId> find_unknown_holder(std::span<const Sighting> roll, const dht::Directory& directory) {
  std::vector<dht::PeerId> known(roll.size());
  std::ranges::transform(roll, known.begin(), &Sighting::peer);
  std::ranges::sort(known);
  std::optional<dht::PeerId> unknown;
  directory.routes().rows().ascend({}, [&](const dht::RouteRow& row) {
    for (const dht::PeerId holder : directory.routes().holders(row)) {
      unknown = std::ranges::binary_search(known, holder) ? unknown : holder;
    }
    return !unknown;
  });
  return unknown;
}

}  // namespace

search::Outcome<wire::Order::Expulsion> draft_expulsion(Expellees wanted, std::span<const Sighting> roll,
                                                        const Ledger& ledger, const dht::Directory& directory) {
  for (const dht::PeerId peer : wanted.peers) {
    const search::Outcome<MemberId> member = member_with(peer, roll);
    if (!member) {
      return member.failure();
    }
    wanted.members.push_back(*member);
  }
  wire::Order::Expulsion expulsion;
  expulsion.set_members(pack_set(wanted.members));
  expulsion.set_invites(pack_set(wanted.invites));
  expulsion.set_at_once(wanted.at_once);

  std::vector<CardId> kept;
  size_t holders_left = 0;
  for (const Sighting& seen : roll) {
    if (ledger.ends_sponsor(expulsion, seen.standing.sponsor) && !ledger.has_ended(seen.standing) &&
        !ledger.keeps(seen.standing.card)) {
      kept.push_back(seen.standing.card);
    }
  }
  expulsion.set_kept(pack_set(std::move(kept)));
  for (const Sighting& seen : roll) {
    const dht::PeerRow* row = directory.peers().find(seen.peer);
    const bool stays = !ledger.has_ended(seen.standing) && !ledger.is_ended_by(expulsion, seen.standing);
    holders_left += seen.holds != 0 && row != nullptr && row->alive() && stays ? 1 : 0;
  }

  if (wanted.at_once) {
    return expulsion;
  }
  if (!are_all_known(wanted, roll)) {
    return Failure{Failure::Kind::not_found,
                   "no member that has run lately has this key or invite. If it is not mistyped, give --now"};
  }
  if (holders_left < dht::kMinCopies) {
    return bad_request(fmt::format("fewer than {} running holders would be left; add one first", dht::kMinCopies));
  }
  if (const std::optional<dht::PeerId> unknown = find_unknown_holder(roll, directory)) {
    return Failure{Failure::Kind::busy,
                   fmt::format("the key of the holder {:016x} is unknown, so it might be shut out with its data. Start "
                               "it, wait until it has been replaced, or give --now",
                               static_cast<uint64_t>(*unknown))};
  }
  return expulsion;
}

}  // namespace mosaic::members
