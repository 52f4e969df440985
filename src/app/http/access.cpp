#include "app/http/access.h"

#include <fmt/format.h>
#include <sodium.h>

#include "app/http/text.h"
#include "runtime/network.h"

namespace mosaic::app {

std::optional<Failure> Access::check_host(const HttpRequest& request) const {
  std::string_view authority = request.host;
  const std::string host = lower_case(take_until(authority, ":"));
  const auto is_host = [&](const std::string& name) { return lower_case(name) == host; };
  if (host.find('.') == std::string::npos || Address::parse(host + ":80") || std::ranges::any_of(host_names, is_host)) {
    return std::nullopt;
  }
  return Failure{Failure::Kind::forbidden,
                 fmt::format("this peer does not answer to the name {:.100}; use its numeric address, or start it with "
                             "--http-name",
                             host)};
}

std::optional<Failure> Access::check_site(const HttpRequest& request) {
  const bool own_origin = request.origin.empty() || request.origin == "http://" + request.host ||
                          request.origin == "https://" + request.host;
  const bool own_site =
      request.fetch_site.empty() || request.fetch_site == "same-origin" || request.fetch_site == "none";
  if (own_origin && own_site) {
    return std::nullopt;
  }
  return Failure{Failure::Kind::forbidden, "pages of other sites may not use this peer; open the peer's own page"};
}

std::optional<Failure> Access::check_token(const HttpRequest& request) const {
  std::string_view credentials = request.authorization;
  if (lower_case(take_until(credentials, " ")) != "bearer") {
    return Failure{Failure::Kind::unauthorized,
                   "this request needs the header 'Authorization: Bearer TOKEN', with the token from the peer's token "
                   "file (by default ~/.config/mosaic/token) or from cluster.json"};
  }
  const std::string_view given = trimmed(credentials);
  if (given.size() != token.size() || sodium_memcmp(given.data(), token.data(), token.size()) != 0) {
    return Failure{Failure::Kind::unauthorized, "that is not this peer's token; see its token file or cluster.json"};
  }
  return std::nullopt;
}

}  // namespace mosaic::app
