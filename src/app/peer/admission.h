#pragma once

#include "app/peer/membership.h"
#include "runtime/real/process.h"

namespace mosaic::app {

// The network has no place for this peer.
class ShutOut : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Whether the folder had this invite's card before its present one.
bool was_replaced(const Invite& invite, const Membership& membership);

// Exchanges an invite that runs out for a card, unless the folder has that one, and saves the membership. False if the
// process was stopped first. Throws ShutOut if it is refused, and std::runtime_error if nobody answers.
bool obtain_card(real::Process& process, Membership& membership, const std::filesystem::path& data);

}  // namespace mosaic::app
