// Asking a peer whether it is ready to serve.
#pragma once

#include "app/client/http_loop.h"

namespace mosaic::app {

const HttpRequest& readiness_request();
bool says_ready(const HttpResponse& response);

}  // namespace mosaic::app
