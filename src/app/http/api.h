#pragma once

#include <map>

#include "app/http/access.h"
#include "app/http/client_shares.h"
#include "app/http/repeats.h"
#include "app/http/routes.h"
#include "app/http/run_clock.h"
#include "app/http/server.h"

namespace mosaic::app {

// Leads each request to its route, or to a file of the web page.
class Api final : public HttpService {
 public:
  Api(Site site, Access access) : site_(std::move(site)), access_(std::move(access)), clock_(site_.runtime) {}

  Outcome<BodyLimit> screen(HttpRequest& request) override;
  Task<HttpResponse> answer(HttpRequest request) override;
  void note_busy(const HttpRequest& request) override;
  std::string common_headers(std::string_view origin) const override;

 private:
  Reply dispatch(HttpRequest request, double client_share, bool* settles_try);
  // Before the peer ends: refuses new requests, and waits a while for those that it has taken.
  Task<> finish_requests();

  Site site_;
  Access access_;
  RunClock clock_;
  ClientShares clients_{site_.runtime.clock};
  Repeats repeats_{site_.runtime, site_.node.dht()};
  // Requests being answered, by their route.
  std::map<Reply (*)(Call), size_t> in_flight_;
  bool is_ending_ = false;
};

}  // namespace mosaic::app
