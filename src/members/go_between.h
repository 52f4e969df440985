#pragma once

#include "dht/directory/directory.h"
#include "members/lobby.h"
#include "members/members.pb.h"

namespace mosaic::members {

// Passes a joiner's request on to a sponsor, wherever the directory now has it, and the reply back. It can read
// neither.
class GoBetween {
 public:
  GoBetween(Lobby& lobby, const dht::Directory& directory);
  ~GoBetween();

 private:
  Task<> pass_on(transport::Request request, Address sponsor, std::string question);

  Lobby& lobby_;
  TaskScope passing_;
};

}  // namespace mosaic::members
