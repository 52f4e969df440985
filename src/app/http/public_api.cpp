#include "app/http/public_api.h"

#include <fmt/format.h>

#include "app/http/text.h"

namespace mosaic::app {
namespace {

constexpr size_t kMaxPictureBytes = size_t{32} << 20;
// Half of the extractor's queue, so that the peer's own users keep the rest.
constexpr size_t kMostSearches = 16;

bool is_search(const HttpRequest& request) { return request.method == "POST"; }
// It may read as much as a search does.
bool is_dear(const HttpRequest& request) { return is_search(request) || request.path == "/v1/profiles"; }
bool is_preflight(const HttpRequest& request) { return request.method == "OPTIONS"; }

}  // namespace

std::string origin_of(std::string_view url) {
  if (url == "*") {
    return "*";
  }
  std::string_view rest = url;
  const std::string scheme = lower_case(take_until(rest, "://"));
  std::string host = lower_case(take_until(rest, "/"));
  if ((scheme != "http" && scheme != "https") || host.empty() ||
      host.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.:[]") != std::string::npos) {
    throw std::runtime_error(fmt::format(
        "--allow-origin takes one site in ASCII, such as https://museum.example, or * for all, and not '{}'", url));
  }
  if (host.ends_with(scheme == "http" ? ":80" : ":443")) {
    host.erase(host.rfind(':'));
  }
  return scheme + "://" + host;
}

HttpLimits PublicApi::limits(size_t most_connections) {
  return {.connections = most_connections, .connections_of_a_stranger = 32, .idle_time = 30s, .transfer_time = 5min};
}

Outcome<BodyLimit> PublicApi::screen(HttpRequest& request) {
  request.is_public = true;
  // An <img> of any site may show a thumbnail, and only scripts and forms send an origin.
  request.fetch_site.clear();
  if (Access::check_site(request) && permission_for(request.origin).empty()) {
    return Failure{
        Failure::Kind::forbidden,
        fmt::format("pages of {:.100} may not use this peer, unless --allow-origin names it", request.origin)};
  }
  Outcome<std::shared_ptr<void>> place =
      allowances_.admit(request, is_dear(request) ? Allowances::Kind::search : Allowances::Kind::read);
  if (!place) {
    return place.failure();
  }
  request.place = std::move(*place);
  if (is_preflight(request)) {
    return BodyLimit{};
  }
  Outcome<BodyLimit> limit = api_.screen(request);
  if (limit && limit->bytes > kMaxPictureBytes) {
    return BodyLimit{kMaxPictureBytes, " for a visitor; send a smaller copy"};
  }
  return limit;
}

Task<HttpResponse> PublicApi::answer(HttpRequest request) {
  if (is_preflight(request)) {
    co_return HttpResponse{.headers = "Access-Control-Allow-Headers: Content-Type\r\nAccess-Control-Max-Age: 7200\r\n"};
  }
  if (!is_search(request)) {
    if (request.path == "/web/views.js") {
      request.path = "/web/public_views.js";
    }
    co_return co_await api_.answer(std::move(request));
  }
  if (searches_ == kMostSearches) {
    note_busy(request);
    co_return HttpResponse::of({Failure::Kind::busy, "too many visitors are searching; try again shortly"});
  }
  ++searches_;
  HttpResponse response = co_await api_.answer(std::move(request));
  --searches_;
  co_return response;
}

std::string PublicApi::common_headers(std::string_view origin) const {
  const std::string_view permission = permission_for(origin);
  return permission.empty() ? ""
                            : fmt::format(
                                  "Access-Control-Allow-Origin: {}\r\nAccess-Control-Expose-Headers: Retry-After\r\n"
                                  "Vary: Origin\r\n",
                                  permission);
}

std::string_view PublicApi::permission_for(std::string_view origin) const {
  const auto found =
      std::ranges::find_if(origins_, [&](const std::string& one) { return one == origin || one == "*"; });
  return found == origins_.end() ? std::string_view() : *found;
}

}  // namespace mosaic::app
