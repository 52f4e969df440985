#include "app/client/readiness.h"

#include "app/parse_json.h"

namespace mosaic::app {

const ClientRequest& readiness_request() {
  static const ClientRequest kRequest{.target = "/v1/status", .timeout = std::chrono::seconds(5)};
  return kRequest;
}

bool says_ready(const ClientResponse& response) {
  auto status = parse_json_or_null(response.body);
  return response.ok() && status.is_object() && status["ready"] == true;
}

}  // namespace mosaic::app
