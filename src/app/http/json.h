#pragma once

#include <nlohmann/json.hpp>

#include "app/http/message.h"

namespace mosaic::app {

using Json = nlohmann::ordered_json;

// Text that is not UTF-8, which only another peer could have supplied, is mended rather than refused.
inline HttpResponse json_response(const Json& body) {
  return {.body = body.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n'};
}

}  // namespace mosaic::app
