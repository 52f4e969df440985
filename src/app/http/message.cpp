#include "app/http/message.h"

#include "app/http/json.h"

namespace mosaic::app {

namespace {

struct ErrorCode {
  int status;
  std::string_view name;
  std::string_view headers;
};

ErrorCode code_of(Failure::Kind kind) {
  switch (kind) {
    case Failure::Kind::bad_request:
      return {400, "bad_request", ""};
    case Failure::Kind::unauthorized:
      return {401, "unauthorized", "WWW-Authenticate: Bearer\r\n"};
    case Failure::Kind::forbidden:
      return {403, "forbidden", ""};
    case Failure::Kind::not_found:
      return {404, "not_found", ""};
    case Failure::Kind::too_large:
      return {413, "too_large", ""};
    case Failure::Kind::unsupported_type:
      return {415, "unsupported_type", ""};
    case Failure::Kind::no_features:
      return {422, "no_features", ""};
    case Failure::Kind::busy:
      break;
  }
  return {503, "busy", "Retry-After: 1\r\n"};
}

}  // namespace

std::string_view error_code(Failure::Kind kind) { return code_of(kind).name; }

Failure BodyLimit::refusal() const {
  return {Failure::Kind::too_large, fmt::format("the body is over the limit of {} bytes{}", bytes, advice)};
}

HttpResponse HttpResponse::of(const Failure& failure) {
  const ErrorCode code = code_of(failure.kind);
  Json answer = {{"error", code.name}, {"message", failure.message}};
  if (!failure.unseen_version.empty()) {
    answer[failure.unseen_is_ending ? "ended_at" : "changed_at"] = failure.unseen_version;
  }
  HttpResponse response = json_response(answer);
  response.status = code.status;
  response.headers = code.headers;
  return response;
}

}  // namespace mosaic::app
