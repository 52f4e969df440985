#include "members/member.h"

#include "members/guest_rights.h"

namespace mosaic::members {
namespace {

// A peer that nobody has answered for so long may have been asleep or cut off. Gossip is answered every 4 s.
constexpr Duration kLongSilence = 8s;

}  // namespace

Member::Member(Runtime& runtime, Papers& papers)
    : papers_(papers),
      lobby_(runtime, papers.credentials().door_key),
      exchange_(lobby_, papers_),
      sponsor_(lobby_, papers_),
      started_(runtime.clock.now()) {}

bool Member::is_informed() const {
  // The last survivor of a network has nobody to hear from.
  constexpr Duration kAloneAfter = 2s;
  if (papers_.is_borrowing()) {
    return false;
  }
  return exchange_.has_compared() ||
         lobby_.runtime.clock.now() >= (last_answer_ ? *last_answer_ + kLongSilence : started_ + kAloneAfter);
}

transport::Incarnation Member::incarnation() const { return incarnation_of(papers_.card(), papers_.run_number()); }

void Member::seal(const transport::Envelope& envelope, std::string_view head, std::string_view tail, std::string& out) {
  papers_.traffic_keys().seal(envelope, head, tail, out);
}

std::optional<transport::Cipher::Opened> Member::open(std::string_view datagram) {
  return papers_.traffic_keys().open(datagram);
}

bool Member::lets_pass(transport::Incarnation guest, uint8_t method, std::string& body) const {
  return may_ask(role_of(guest), method, body);
}

void Member::note_answer(Address callee, bool has_same_digest) {
  const Time now = lobby_.runtime.clock.now();
  if (now >= std::exchange(last_answer_, now).value_or(now) + kLongSilence) {
    exchange_.suspect_a_gap();
  }
  if (!has_same_digest || exchange_.needs_comparing()) {
    exchange_.compare_with(callee);
  }
}

}  // namespace mosaic::members
