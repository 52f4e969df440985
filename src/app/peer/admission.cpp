#include "app/peer/admission.h"

#include "app/peer/dialer.h"
#include "app/peer/run_to_end.h"
#include "members/redeem.h"
#include "runtime/on_network.h"
#include "search/hex.h"

namespace mosaic::app {

bool was_replaced(const Invite& invite, const Membership& membership) {
  return invite.ticket && membership.admission && membership.admission->card.invite() != invite.ticket->invite &&
         membership.former_invites.contains(search::to_hex(bytes_of(invite.ticket->invite)));
}

bool obtain_card(real::Process& process, Membership& membership, const std::filesystem::path& data) {
  const Invite& invite = membership.invite;
  if (!invite.ticket || (membership.admission && membership.admission->card.invite() == invite.ticket->invite)) {
    return true;
  }
  // A key that was lost in a crash would cost a use. The invite by which it joined stays until the new one has worked.
  Membership meanwhile = membership;
  meanwhile.invite = membership.earlier_invite.value_or(invite);
  meanwhile.save(data);
  Dialer dialer(process.runtime().clock, process.io(), process.runtime().network,
                std::bind_front(&Invite::ipv6_host_of, &invite));
  Runtime runtime = on_network(process.runtime(), dialer);
  const auto admission = run_to_end(
      process, members::redeem(&runtime, *invite.ticket, membership.member_seed, {invite.contacts, invite.sponsor}));
  if (admission && *admission) {
    if (membership.admission) {
      membership.former_invites.insert(search::to_hex(bytes_of(membership.admission->card.invite())));
    }
    membership.admission = **admission;
    membership.save(data);
  } else if (admission && admission->failure().kind == search::Failure::Kind::forbidden) {
    throw ShutOut(admission->failure().message);
  } else if (admission) {
    throw std::runtime_error(admission->failure().message);
  }
  return admission.has_value();
}

}  // namespace mosaic::app
