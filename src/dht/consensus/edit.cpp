#include "dht/consensus/edit.h"

#include <algorithm>

namespace mosaic::dht {
namespace {

// With fewer, a death could leave the range without a whole copy that is in use.
constexpr size_t kLeastServing = 2;

bool holders_differ_in(uint32_t PeerInfo::* label, const Config& config) {
  const Member& one = *std::ranges::find_if(config.members, &Member::holds);
  return std::ranges::any_of(
      config.members, [&](const Member& other) { return other.holds() && other.peer.*label != one.peer.*label; });
}

// Whether it can save writes, and has not shrunk to one machine or region.
bool can_follow(const Config& next, const Config& current) {
  const auto keeps_two = [&](uint32_t PeerInfo::* label) {
    return holders_differ_in(label, next) || !holders_differ_in(label, current);
  };
  return next.holder_count() >= kMinCopies && keeps_two(&PeerInfo::machine) && keeps_two(&PeerInfo::region) &&
         keeps_two(&PeerInfo::area);
}

// Whether there is a place for each suspended member, and nobody is moving out.
bool awaits_its_own(const Config& config) {
  const size_t team = std::ranges::count_if(config.members, &Member::is_of_team);
  return team <= kHolders + config.extra_holders && std::ranges::none_of(config.members, &Member::retiring);
}

void admit(Member& member, Epoch epoch) {
  member.role = Role::filling;
  member.admitted = epoch;
  member.suspended = false;
}

bool suspend(Member& late, Config& next, const Config& current, const wire::Edit& edit) {
  if (!late.holds()) {
    return false;
  }
  late.suspend(edit.is_relapse());
  if (next.count(Role::serving) < kLeastServing) {
    return false;
  }
  for (const uint64_t run : edit.stand_ins()) {
    const std::optional<size_t> place = next.place_of(Incarnation{run});
    if (can_follow(next, current) || !place || current.members[*place].holds() || current.members[*place].suspended) {
      continue;
    }
    Config helped = next;
    admit(helped.members[*place], next.epoch);
    helped.members[*place].stands_in = true;
    if (can_follow(helped, current)) {
      next.members[*place] = helped.members[*place];
    }
  }
  return can_follow(next, current);
}

bool take_back(Member& returner, Config& next) {
  const bool may_return = returner.suspended && returner.votes && awaits_its_own(next);
  admit(returner, next.epoch);
  return may_return;
}

bool promote(Member& filler, Config& next) {
  if (filler.role != Role::filling || filler.stands_in || !awaits_its_own(next)) {
    return false;
  }
  filler.role = Role::serving;
  Config relieved = next;
  for (Member& member : relieved.members) {
    if (member.stands_in) {
      member.release();
    }
  }
  if (next.count(Role::serving) >= kMinCopies && can_follow(relieved, next)) {
    next.members = std::move(relieved.members);
  }
  return true;
}

}  // namespace

std::optional<Config> edited(const Config& current, const wire::Edit& edit) {
  const std::optional<size_t> place = current.place_of(Incarnation{edit.holder()});
  if (!place || current.first_holder() == nullptr) {
    return std::nullopt;
  }
  Config next = current;
  ++next.epoch;
  next.planned_at = edit.planned_at();
  Member& member = next.members[*place];
  const bool applies = (edit.kind() == wire::Edit::SUSPEND && suspend(member, next, current, edit)) ||
                       (edit.kind() == wire::Edit::TAKE_BACK && take_back(member, next)) ||
                       (edit.kind() == wire::Edit::PROMOTE && promote(member, next));
  if (!applies) {
    return std::nullopt;
  }
  std::erase_if(next.members, [](const Member& one) { return !one.holds() && !one.votes && !one.suspended; });
  std::ranges::sort(next.members, {}, [&](const Member& one) {
    const auto named = std::ranges::find(edit.order(), static_cast<uint64_t>(one.peer.id));
    return std::tuple(one.role != Role::serving, !one.holds(), one.holds() ? named - edit.order().begin() : 0,
                      current.place_of(one.peer.incarnation));
  });
  next.record_holders();
  next.unname_earlier_runs();
  return next.takes_writes() ? std::optional(std::move(next)) : std::nullopt;
}

}  // namespace mosaic::dht
