// When the command's requests to web servers are sent, and sent again.
#pragma once

#include "app/client/remote/web_request.h"

namespace mosaic::app::client {

// `ask`, for a few of the program's threads at a time, and again after a failure that may pass. Throws Rejected if the
// server wants to be left alone for longer than a command waits. Until then it is not asked for anything else.
WebAnswer ask_in_turn(const Destination& to, const WebRequest& request);

}  // namespace mosaic::app::client
