// Who may use the HTTP interface. docs/security.md gives the reasons.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "app/http/message.h"

namespace mosaic::app {

struct Access {
  std::string token;
  // Domain names that requests may address this peer by. Numeric addresses and names without a dot always work.
  std::vector<std::string> host_names;

  // Refuses a domain that is not ours, since its owner could point it at this machine (DNS rebinding).
  std::optional<Failure> check_host(const HttpRequest& request) const;
  // Refuses what a browser sends on behalf of another site's page.
  static std::optional<Failure> check_site(const HttpRequest& request);
  std::optional<Failure> check_token(const HttpRequest& request) const;
};

}  // namespace mosaic::app
