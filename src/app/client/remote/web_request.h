// One request to a web server. libcurl speaks HTTP, and takes nothing from the user's files but certificates.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "app/client/remote/destination.h"

namespace mosaic::app::client {

// In libcurl's own form, which says where each may be sent.
using Cookies = std::vector<std::string>;

struct WebRequest {
  // Gets the decoded body. With none, only the head is asked for.
  std::filesystem::path file;
  size_t most_bytes = 0;
  // The `ETag` of a body that is not wanted.
  std::string unless_tag;
  Cookies cookies;
};

struct WebAnswer {
  // Zero if no answer came, or its body is not whole.
  long status = 0;
  // Why the status is zero.
  std::string error;
  bool has_timed_out = false;
  // An absolute URL, if it redirects.
  std::string location;
  std::chrono::seconds retry_after{0};
  std::string tag;
  // The body's date and length. Empty if another body might have the same.
  std::string stamp;
  // Those of the request, as the answer has changed them.
  Cookies cookies;
};

// Connects to no other address than those of `to`, if it has any, or a proxy. Follows no redirect.
// Throws Rejected as soon as the body is known to be too long.
WebAnswer ask(const Destination& to, const WebRequest& request);

[[noreturn]] void reject_as_longer_than(size_t most_bytes);

}  // namespace mosaic::app::client
