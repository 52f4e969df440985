#include "app/http/message.h"

#include <arpa/inet.h>

#include "app/http/json.h"
#include "app/http/text.h"
#include "app/peer/addresses.h"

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

// A proxy appends its own client to the header, and whatever stands before that may be made up.
std::string HttpRequest::client_name() const {
  const std::string_view header = forwarded_for;
  std::string forwarded(trimmed(header.substr(header.rfind(',') + 1)));
  // As in [2001:db8::1]:5000.
  if (forwarded.starts_with('[')) {
    forwarded = forwarded.substr(1, forwarded.find(']') - 1);
  }
  if (!is_local(client) || forwarded.empty()) {
    return Address{client.host, 0}.text();
  }
  // One line has a whole /64.
  if (in6_addr six{}; inet_pton(AF_INET6, forwarded.c_str(), &six) == 1) {
    return IN6_IS_ADDR_V4MAPPED(&six) ? forwarded : std::string(std::begin(six.s6_addr), std::begin(six.s6_addr) + 8);
  }
  // Some proxies add the port.
  return forwarded.substr(0, std::min<size_t>(forwarded.rfind(':'), INET6_ADDRSTRLEN));
}

Failure BodyLimit::refusal() const {
  return {Failure::Kind::too_large, fmt::format("the body is over the limit of {} bytes{}", bytes, advice)};
}

HttpResponse HttpResponse::of(const Failure& failure) {
  const ErrorCode code = code_of(failure.kind);
  Json answer = {{"error", code.name}, {"message", failure.message}};
  if (!failure.unseen_version.empty()) {
    answer[failure.unseen_is_ending ? "ended_at" : "changed_at"] = failure.unseen_version;
  }
  if (failure.is_unknown_route) {
    answer["unknown_route"] = true;
  }
  HttpResponse response = json_response(answer);
  response.status = code.status;
  response.headers = code.headers;
  return response;
}

}  // namespace mosaic::app
