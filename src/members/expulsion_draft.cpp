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

std::optional<Failure> object_to_census(const wire::Order::Expulsion& expulsion, const Census& census,
                                        const Ledger& ledger) {
  const bool risks_members = ledger.ends_any_sponsor(expulsion) && !expulsion.drops_unknown();
  if (!census.knows_all_holders() && (risks_members || !expulsion.at_once())) {
    const std::string cause =
        census.is_current
            ? fmt::format(
                  "the key of the holder {:016x} is unknown, so it might be shut out with its data. Start it, "
                  "wait until it has been replaced",
                  static_cast<uint64_t>(*census.unknown_holder))
            : "some ranges do not answer this peer, so holders that it does not know might be shut out with their "
              "data. Ask at another peer, start those that are off";
    return Failure{Failure::Kind::busy,
                   fmt::format("{}, or accept that with --now{}", cause, risks_members ? " --drop-unknown" : "")};
  }
  if (risks_members && census.may_lack_members) {
    return Failure{Failure::Kind::busy,
                   "some members may be known only to holders that do not answer, and would be shut out. Start those "
                   "holders, or accept that with --drop-unknown"};
  }
  return std::nullopt;
}

}  // namespace

std::optional<Failure> object_to_expulsion(const wire::Order::Expulsion& expulsion, const Census& census,
                                           const Ledger& ledger, const dht::Directory& directory) {
  if (std::optional<Failure> objection = object_to_census(expulsion, census, ledger)) {
    return objection;
  }
  std::set<dht::PeerId> holders_left;
  bool ends_a_publishing_client = false;
  for (const Sighting& seen : census.roll) {
    if (ledger.has_ended(seen.standing)) {
      continue;
    }
    const dht::PeerRow* row = directory.peers().find(seen.peer);
    if (!ledger.is_ended_by(expulsion, seen.standing)) {
      if (seen.holds != 0 && row != nullptr && row->alive()) {
        holders_left.insert(seen.peer);
      }
    } else if (names(expulsion, seen.standing.member, seen.standing.invite)) {
      ends_a_publishing_client |= seen.holds == 0 && seen.role != Role::search;
    } else {
      return bad_request(
          fmt::format("this order would shut out members that it does not name, such as {:016x}, who were not known "
                      "when it was drafted; draft it again",
                      static_cast<uint64_t>(seen.peer)));
    }
  }
  if (expulsion.at_once()) {
    return std::nullopt;
  }
  if (holders_left.size() < dht::kMinCopies) {
    return bad_request(fmt::format("fewer than {} running holders would be left; add one first", dht::kMinCopies));
  }
  std::erase_if(holders_left, [&](dht::PeerId id) { return !census.answered.contains(id); });
  if (holders_left.size() < dht::kMinCopies) {
    return Failure{Failure::Kind::busy,
                   fmt::format("fewer than {} of the holders that would be left answer", dht::kMinCopies)};
  }
  // Only a holder can be spared, and the directory does not say which client a hand-in is from.
  if (ends_a_publishing_client && !directory.peers().owing_records().empty()) {
    return Failure{Failure::Kind::busy,
                   "records are being handed in, perhaps by a client that this order expels. Wait until `mosaic "
                   "status` says healthy, or accept their loss with --now"};
  }
  return std::nullopt;
}

search::Outcome<wire::Order::Expulsion> draft_expulsion(Expellees wanted, const Census& census, const Ledger& ledger,
                                                        const dht::Directory& directory) {
  const std::span<const Sighting> roll = census.roll;
  for (const dht::PeerId peer : wanted.peers) {
    const search::Outcome<MemberId> member = member_with(peer, roll);
    if (!member) {
      return census.is_current ? member.failure()
                               : Failure{Failure::Kind::busy,
                                         "some holders do not answer, and among the rest " + member.failure().message};
    }
    wanted.members.push_back(*member);
  }
  wire::Order::Expulsion expulsion;
  expulsion.set_members(pack_set(wanted.members));
  expulsion.set_invites(pack_set(wanted.invites));
  expulsion.set_at_once(wanted.at_once);
  expulsion.set_drops_unknown(wanted.drops_unknown);

  std::vector<CardId> kept;
  for (const Sighting& seen : roll) {
    if (ledger.ends_sponsor(expulsion, seen.standing.sponsor) && !ledger.has_ended(seen.standing) &&
        !ledger.keeps(seen.standing.card)) {
      kept.push_back(seen.standing.card);
    }
  }
  expulsion.set_kept(pack_set(std::move(kept)));
  if (std::optional<Failure> objection = object_to_expulsion(expulsion, census, ledger, directory)) {
    return *objection;
  }
  if (!wanted.at_once && !are_all_known(wanted, roll)) {
    return Failure{Failure::Kind::not_found,
                   "no member that has run lately has this key or invite. If it is not mistyped, give --now"};
  }
  return expulsion;
}

}  // namespace mosaic::members
