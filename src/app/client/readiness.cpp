#include "app/client/readiness.h"

#include <nlohmann/json.hpp>

namespace mosaic::app {

const HttpRequest& readiness_request() {
  static const HttpRequest kRequest{.target = "/v1/status", .timeout = std::chrono::seconds(5)};
  return kRequest;
}

bool says_ready(const HttpResponse& response) {
  auto status = nlohmann::json::parse(response.body, nullptr, false);
  return response.ok() && status.is_object() && status["ready"] == true;
}

}  // namespace mosaic::app
