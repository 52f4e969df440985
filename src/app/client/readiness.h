// Asking a peer whether it is ready to serve.
#pragma once

#include "app/client/http_loop.h"

namespace mosaic::app {

const ClientRequest& readiness_request();
bool says_ready(const ClientResponse& response);

}  // namespace mosaic::app
