// HTTP requests and responses, free of the library that carries them.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "dht/reads/read_proof.h"
#include "runtime/clock.h"
#include "runtime/network.h"
#include "search/outcome.h"

namespace mosaic::app {

using search::bad_request;
using search::Failure;
using search::Outcome;

// A header that was not sent is empty.
struct HttpRequest {
  // The other end of the connection, which may be a proxy.
  Address client{};
  std::string method;
  std::string path;
  // Still percent-encoded, without the question mark.
  std::string query;
  std::string host;
  std::string origin;
  std::string fetch_site;
  std::string authorization;
  std::string content_type;
  std::string not_after;
  std::string try_id;
  std::string forwarded_for;
  std::string body;
  // How long its last bytes waited for this peer's thread. Zero if that was too short to tell.
  Duration waited{};
  // Whether the client has closed the connection, or its own half of it. It may be asked until the answer is ready.
  std::function<bool()> client_has_gone = [] { return false; };
  // For a search. Its far round trip overlaps the upload and the reading of the picture.
  std::shared_ptr<dht::ReadProof> proof{};
  // It came to the public port.
  bool is_public = false;
  bool has_token = false;
  // Counts it among its client's requests under way.
  std::shared_ptr<void> place{};

  // The same for all requests from one address, also through a proxy nearby.
  std::string client_name() const;
  // Whose share of the connections, the memory and the extractors it uses. Empty for all that have the token.
  std::string tenant() const { return has_token ? "" : "from " + client_name(); }
};

struct HttpResponse {
  int status = 200;
  std::string_view media_type = "application/json";
  std::string body;
  // Takes the place of `body`, for one that is large and goes to many.
  std::shared_ptr<const std::string> shared_body;
  // Further header lines, each ending in CRLF.
  std::string headers;
  // No other copy of the request's try can be carried out after the client's next one. See repeats.h.
  bool settles_try = false;
  // Ends the peer, once the response has been sent or could not be.
  std::function<void()> afterwards;

  std::string_view bytes() const { return shared_body ? *shared_body : body; }
  static HttpResponse of(const Failure& failure);
};

// What may follow a request's headers.
struct BodyLimit {
  size_t bytes = 0;
  // Ends the sentence "the body is over the limit of N bytes".
  std::string_view advice;

  Failure refusal() const;
};

// As in an error's JSON.
std::string_view error_code(Failure::Kind kind);

}  // namespace mosaic::app
